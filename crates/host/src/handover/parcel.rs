//! A value and the descriptors that it names, all queued in one socket.
//!
//! The kernel keeps the descriptors open while they are queued, and closes them with that socket. Reading
//! takes them out. So no second process can find them, and go on from a place that the first has passed.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::fs::{FileType, MemfdFlags, fstat, memfd_create};
use rustix::net::RecvFlags;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::FORMAT;
use crate::rights::{self, Received};

/// Each message is one of these bytes. The first has the file with the value.
const FIRST: u8 = b'v';
const FURTHER: u8 = b'd';

/// Stands for a descriptor, within a parcel's value.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Descriptor(u32);

/// They are only borrowed, so their owners can go on if the parcel is not sent after all.
#[derive(Default)]
pub struct Outgoing<'a>(Vec<BorrowedFd<'a>>);

impl<'a> Outgoing<'a> {
    pub fn add(&mut self, descriptor: &'a impl AsFd) -> Descriptor {
        self.0.push(descriptor.as_fd());
        Descriptor(self.0.len() as u32 - 1)
    }
}

/// Those that nobody takes are closed with it.
pub struct Incoming(Vec<Option<OwnedFd>>);

impl Incoming {
    pub fn take<T: From<OwnedFd>>(&mut self, descriptor: Descriptor) -> io::Result<T> {
        let found = self.0.get_mut(descriptor.0 as usize).and_then(Option::take);
        found.map(T::from).ok_or_else(|| io::Error::other("the parcel lacks a descriptor"))
    }

    /// What is in the last descriptor, if that is a file. All others are sockets.
    pub fn read_file(&mut self) -> Option<Vec<u8>> {
        let is_file = |it: &mut OwnedFd| {
            fstat(it).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file())
        };
        read_all(self.0.last_mut()?.take_if(is_file)?).ok()
    }
}

pub struct Parcel(OwnedFd);

impl Parcel {
    pub fn pack(value: &impl Serialize, descriptors: &Outgoing) -> io::Result<Self> {
        let file = file_with(&encode(value)?)?;
        let (sender, receiver) = UnixStream::pair()?;
        send(&sender, FIRST, &[file.as_fd()])?;
        for some in descriptors.0.chunks(rights::DESCRIPTORS_MAX) {
            send(&sender, FURTHER, some)?;
        }
        Ok(Self(receiver.into()))
    }

    /// Closes what is in it, whoever else has its socket open.
    pub fn discard(self) {
        while let Ok(Some(_)) = receive(self.as_fd()) {}
    }
}

impl AsFd for Parcel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// It empties the parcel even if it fails.
pub fn open<T: DeserializeOwned>(parcel: impl AsFd) -> io::Result<(T, Incoming)> {
    let messages = std::iter::from_fn(|| receive(parcel.as_fd()).transpose());
    let messages: Vec<_> = messages.collect::<io::Result<_>>()?;
    if messages.first().is_none_or(|it| it.kind != FIRST) {
        return Err(io::Error::other("another process has opened the parcel"));
    }
    if messages.iter().any(|it| it.is_cut_short) {
        return Err(io::Error::other("the parcel has more descriptors than this process may open"));
    }
    let mut descriptors = messages.into_iter().flat_map(|it| it.descriptors);
    let bytes = read_all(descriptors.next().ok_or(io::ErrorKind::InvalidData)?)?;
    Ok((decode(&bytes)?, Incoming(descriptors.map(Some).collect())))
}

/// It is in memory.
pub fn file_with(bytes: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create("baton-handover", MemfdFlags::CLOEXEC)?);
    file.write_all(bytes).map(|()| file)
}

fn read_all(file: OwnedFd) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::from(file), Vec::new());
    file.rewind().and_then(|()| file.read_to_end(&mut bytes)).map(|_| bytes)
}

pub fn encode(value: &impl Serialize) -> io::Result<Vec<u8>> {
    postcard::to_stdvec(&(FORMAT, value)).map_err(io::Error::other)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(bytes).map_err(io::Error::other)? {
        (FORMAT, rest) => match postcard::take_from_bytes(rest).map_err(io::Error::other)? {
            (value, []) => Ok(value),
            _ => Err(io::Error::other("the parcel has more than is understood")),
        },
        (other, _) => Err(io::Error::other(format!("the parcel has format {other}"))),
    }
}

fn send(socket: &UnixStream, kind: u8, descriptors: &[BorrowedFd]) -> io::Result<()> {
    rights::send(socket, &[kind], descriptors)
}

struct Message {
    kind: u8,
    descriptors: Vec<OwnedFd>,
    is_cut_short: bool,
}

/// `None` once it is empty.
fn receive(socket: BorrowedFd) -> io::Result<Option<Message>> {
    let mut kind = [0];
    let Received { bytes, descriptors, is_cut_short } =
        match rights::receive(socket, &mut kind, RecvFlags::DONTWAIT) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
            other => other?,
        };
    Ok((bytes > 0).then_some(Message { kind: kind[0], descriptors, is_cut_short }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The far ends of so many connections, and a parcel that alone keeps those open.
    fn packed(count: usize) -> (Vec<UnixStream>, Parcel) {
        let (ours, theirs): (Vec<_>, Vec<_>) =
            (0..count).map(|_| UnixStream::pair().unwrap()).unzip();
        let mut outgoing = Outgoing::default();
        let value: Vec<_> = ours.iter().map(|it| outgoing.add(it)).collect();
        (theirs, Parcel::pack(&value, &outgoing).unwrap())
    }

    fn is_closed(mut stream: &UnixStream) -> bool {
        stream.set_nonblocking(true).unwrap();
        stream.read(&mut [0]).is_ok_and(|length| length == 0)
    }

    #[test]
    fn each_descriptor_arrives_in_its_place_and_only_once() {
        let (clients, parcel) = packed(rights::DESCRIPTORS_MAX + 2);
        let (value, mut incoming) = open::<Vec<Descriptor>>(&parcel).unwrap();
        for (number, (descriptor, mut client)) in value.into_iter().zip(clients).enumerate() {
            write!(incoming.take::<UnixStream>(descriptor).unwrap(), "{number}").unwrap();
            assert_eq!(io::read_to_string(&mut client).unwrap(), number.to_string());
        }
        assert!(open::<Vec<Descriptor>>(&parcel).is_err());
    }

    #[test]
    fn a_parcel_that_was_opened_in_part_or_is_not_understood_closes_its_connections() {
        let (clients, parcel) = packed(2);
        receive(parcel.as_fd()).unwrap();
        assert!(!clients.iter().any(is_closed));
        assert!(open::<Vec<Descriptor>>(&parcel).is_err());
        assert!(clients.iter().all(is_closed));

        let (clients, parcel) = packed(2);
        assert!(open::<[u64; 9]>(&parcel).is_err());
        assert!(clients.iter().all(is_closed));
    }
}

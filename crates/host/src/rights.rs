//! Messages with file descriptors, over Unix sockets.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, recvmsg};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

/// The most that Linux takes in one message.
pub const DESCRIPTORS_MAX: usize = 253;
const SPACE_BYTES: usize = rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX));

pub struct Received {
    /// 0 at the end of the stream.
    pub bytes: usize,
    pub descriptors: Vec<OwnedFd>,
    /// Part of a packet was dropped, or descriptors that this process had no room for.
    pub is_cut_short: bool,
}

/// It never waits.
pub fn send(socket: impl AsFd, bytes: &[u8], descriptors: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); SPACE_BYTES];
    let mut control = SendAncillaryBuffer::new(&mut space);
    let fits = control.push(SendAncillaryMessage::ScmRights(descriptors));
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    match fits && sendmsg(socket, &[IoSlice::new(bytes)], &mut control, flags)? == bytes.len() {
        true => Ok(()),
        false => Err(io::Error::other("a message is too long for its socket")),
    }
}

pub fn receive(socket: impl AsFd, buffer: &mut [u8], flags: RecvFlags) -> io::Result<Received> {
    let mut space = [MaybeUninit::uninit(); SPACE_BYTES];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let (buffers, flags) = (&mut [IoSliceMut::new(buffer)], flags | RecvFlags::CMSG_CLOEXEC);
    let received = rustix::io::retry_on_intr(|| recvmsg(&socket, buffers, &mut control, flags))?;
    let mut descriptors = Vec::new();
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(more) = message {
            descriptors.extend(more);
        }
    }
    let is_cut_short = received.flags.intersects(ReturnFlags::CTRUNC | ReturnFlags::TRUNC);
    Ok(Received { bytes: received.bytes, descriptors, is_cut_short })
}

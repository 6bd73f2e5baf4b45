//! The part of a client whose connection [lasts](crate::lasting).

use std::io;

use baton_core::agent::Completion;
use baton_proto::Generation;
use mio::net::UnixStream;
use mio::{Registry, Token};
use serde::{Deserialize, Serialize};

use super::{Client, ClientError, Intake, Phase};
use crate::lasting::{Connection, Holder, Lease, Record};
use crate::nbd::{Errno, Outbox, Request, Terms};

pub struct Lasting {
    pub record: Record,
    /// The answers that wait for those of earlier writes.
    waiting: Vec<(Request, Result<Completion, Errno>)>,
    _lease: Lease,
}

/// What a record is about.
#[derive(Serialize, Deserialize)]
struct About {
    generation: Generation,
    is_device: bool,
    terms: Terms,
}

impl Client {
    /// `export` is its disk's name. It does nothing for a client that is leaving, or lasts already.
    pub fn start_lasting(&mut self, holder: &Holder, export: &str) -> io::Result<()> {
        let Phase::Transmission(terms) = self.phase else { return Ok(()) };
        if self.lasting.is_some() || self.has_disconnected() || self.resends.is_some() {
            return Ok(());
        }
        let (generation, is_device) = (self.generation, self.is_device);
        let about = postcard::to_stdvec(&About { generation, is_device, terms })
            .map_err(io::Error::other)?;
        let arriving =
            self.receiving.iter().flat_map(|(it, data)| [&it.encode_write()[..], data].concat());
        let input = Vec::from_iter(self.unread.iter().copied().chain(arriving));
        let contents = [&input[..], &self.outbox.to_bytes()];
        let (record, file) = Record::create(&about, is_device, contents, self.unanswered)?;
        let connection = Connection { socket: self.clone_socket()?, record: file };
        let _lease = holder.keep(connection, (!is_device).then(|| export.to_owned()))?;
        self.lasting = Some(Box::new(Lasting { record, waiting: Vec::new(), _lease }));
        Ok(())
    }

    /// It goes on as a connection that a crash would close.
    pub fn stop_lasting(&mut self) {
        let waiting = self.lasting.take().map(|it| it.waiting).unwrap_or_default();
        waiting.into_iter().for_each(|(request, result)| self.reply(&request, result));
    }

    /// Whether an earlier, unanswered write overlaps this one. Only a lasting connection can tell.
    pub fn is_behind_a_write(&self, request: &Request) -> bool {
        self.lasting.as_ref().is_some_and(|it| it.record.must_wait(request))
    }

    /// See [`Record::note_waiting`]. A device's requests are replayed last instead, since the kernel would resend them.
    pub fn note_waiting(&mut self, write: &Request) {
        if let Some(lasting) = self.lasting.as_mut().filter(|_| !self.is_device) {
            lasting.record.note_waiting(write);
        }
    }

    /// See [`Record::trim`].
    pub fn trim_record(&mut self) -> bool {
        self.lasting.as_mut().is_some_and(|it| it.record.trim())
    }

    /// A client that an earlier agent has left, and the input that it must [replay](Self::replay).
    pub fn recover(
        connection: Connection,
        holder: &Holder,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Option<(Self, Vec<u8>)>> {
        let (socket, about) = (connection.socket.try_clone()?, Record::about(&connection.record)?);
        let record = Record::recover(&connection.record);
        let _lease = holder.keep(connection, None)?;
        // What a client leaves as it hangs up must not land behind the writes of whoever has followed it.
        let Some(mut record) = record.filter(|_| !super::has_hung_up(&socket)) else {
            return Ok(None);
        };
        let About { generation, is_device, terms } =
            postcard::from_bytes(&about).map_err(io::Error::other)?;
        let mut this = Self::new(generation, UnixStream::from_std(socket), registry, token)?;
        let [input, unsent] = record.contents();
        (this.phase, this.is_device, this.is_readable) =
            (Phase::Transmission(terms), is_device, true);
        this.replayed = record.writes();
        (this.is_vetted, this.outbox) = (true, Outbox::with(unsent.into()));
        this.lasting = Some(Box::new(Lasting { record, waiting: Vec::new(), _lease }));
        Ok(Some((this, input)))
    }

    /// It takes all but the last `unread_bytes_max`, whether the agent has room or not.
    pub fn replay(
        &mut self,
        mut input: &[u8],
        unread_bytes_max: usize,
        intake: &mut impl Intake,
    ) -> Result<(), ClientError> {
        while input.len() > unread_bytes_max
            && !self.is_leaving
            && self.take_message(&mut input, &[], intake)?
        {}
        if !self.is_leaving {
            (self.unread, self.is_held_up) = (input.to_vec(), !input.is_empty());
        }
        Ok(())
    }

    /// Call it before so many bytes are read.
    pub(super) fn review_record(&mut self, bytes: usize) {
        if self
            .lasting
            .as_ref()
            .is_some_and(|it| it.record.is_declined() || !it.record.has_room(bytes))
        {
            self.stop_lasting();
        }
    }

    /// Writes that overlap are answered in their order, so that a replay of the unanswered ones undoes no other.
    pub(super) fn reply_in_order(&mut self, request: &Request, result: Result<Completion, Errno>) {
        let mut next = Some((*request, result));
        while let Some((request, result)) = next.take() {
            let Some(lasting) = &mut self.lasting else { return self.put_reply(&request, result) };
            if lasting.record.must_wait(&request) {
                return lasting.waiting.push((request, result));
            }
            let before = self.outbox.len();
            self.put_reply(&request, result);
            let bytes = self.outbox.len() - before;
            self.review_record(bytes);
            let Some(Lasting { record, waiting, .. }) = self.lasting.as_deref_mut() else { return };
            record.answer(&request, bytes, |reply| self.outbox.copy_last(reply));
            next =
                waiting.iter().position(|it| !record.must_wait(&it.0)).map(|it| waiting.remove(it));
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_samples::{Postcard, sheet};

    #[test]
    fn what_a_record_is_about_matches_the_samples() {
        sheet("record", |sheet| sheet.add_fixed::<super::About>("about", Postcard));
    }
}

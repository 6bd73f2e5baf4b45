//! Asking the controllers to approve a write-off, for a node that has yet to start its shards. Meanwhile
//! it tells them what it can, so that its volumes go on without it.

use std::io::{self, ErrorKind};
use std::time::Duration;

use baton_core::transcript::Transcripts;
use baton_net::{Credentials, Directory, Endpoint, Event, Place, now, until};
use baton_proto::admin::{AdminMessage, Command, CommandError, Done, DriveCommand, WriteOff};
use baton_proto::gateway::{ControlMessage, Forwarded};
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::{Link, Message, Party, Time};
use mio::{Events, Poll};

use crate::Config;
use crate::catalog_marks::CatalogMarks;
use crate::deposits::Deposits;

/// The node speaks as a shard that no node has, so that nothing meant for a real one waits for it.
const NO_SHARD: u16 = u16::MAX;

pub struct Approval {
    me: Party,
    wanted: WriteOff,
    transcripts: Transcripts,
    catalog_marks: CatalogMarks,
    poll: Poll,
    endpoint: Endpoint,
    directory: Directory,
    deposits: Deposits,
    ask_at: Time,
}

impl Approval {
    pub fn ask(
        config: &Config,
        credentials: &Credentials,
        wanted: WriteOff,
        transcripts: Transcripts,
    ) -> io::Result<Self> {
        let (poll, place) =
            (Poll::new()?, Place { address: config.address, listen: None, shard: 0 });
        let mut endpoint = Endpoint::new(poll.registry(), credentials, place)?;
        let directory = Directory::open(config.data.join("directory"));
        endpoint.join(directory.clone(), &config.controllers);
        Ok(Self {
            me: credentials.identity().party(NO_SHARD),
            wanted,
            transcripts,
            catalog_marks: CatalogMarks::open(&config.data),
            poll,
            endpoint,
            directory,
            deposits: Deposits::new(&config.data),
            ask_at: now(),
        })
    }

    /// Returns whether it is given within `limit`.
    pub fn wait(&mut self, limit: Duration) -> io::Result<bool> {
        let (deadline, mut events) = (now() + limit, Events::with_capacity(16));
        while now() < deadline {
            let wake_at = deadline.min(self.ask_at).min(self.endpoint.poll_timeout());
            match self.poll.poll(&mut events, until(wake_at)) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => events.iter().for_each(|event| _ = self.endpoint.handle_ready(event)),
            }
            if self.turn(now()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn turn(&mut self, now: Time) -> bool {
        let mut is_given = false;
        self.endpoint.receive(now);
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                Event::Link(Party::Control(_), Link::Up) => self.ask_at = now,
                Event::Message(from @ Party::Control(_), Message::Forwarded(forwarded)) => {
                    let ControlMessage::Admin(AdminMessage::Command { tag, command }) =
                        forwarded.message
                    else {
                        continue;
                    };
                    let approves =
                        command == Command::Drive(DriveCommand::WriteOff(self.wanted.id));
                    let result = match command {
                        _ if approves => Ok(Done::Drives(Vec::new())),
                        Command::Roster(command) => self.directory.obey(command),
                        Command::Deposit(command) => self.deposits.obey(command),
                        // A controller that has rebooted may need this node's word to use its catalog.
                        Command::CatalogMark => {
                            Ok(Done::CatalogMark(self.directory.catalog_mark()))
                        }
                        Command::FlushedCatalogMarks => {
                            Ok(Done::CatalogMarks(self.catalog_marks.list()))
                        }
                        Command::FlushCatalogMark(mark) => self.catalog_marks.flush(mark),
                        Command::AnswerQuestions(it) => {
                            Ok(Done::Answers(self.transcripts.answer(it)))
                        }
                        _ => Err(CommandError::Late),
                    };
                    self.send(from, AdminMessage::Done { tag, result });
                    is_given |= approves;
                }
                _ => {}
            }
        }
        if now >= self.ask_at {
            self.ask_at = now + REPORT_INTERVAL;
            for controller in self.endpoint.parties().collect::<Vec<_>>() {
                let wish = AdminMessage::WantsWriteOff(self.wanted.clone());
                self.send(controller, wish);
            }
        }
        self.endpoint.flush(now);
        is_given
    }

    fn send(&mut self, controller: Party, message: AdminMessage) {
        self.endpoint.send(controller, Forwarded::wrap(self.me, ControlMessage::Admin(message)));
    }
}

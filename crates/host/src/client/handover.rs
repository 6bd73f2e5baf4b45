//! A connection's exact place in each direction, for the agent's next process.

use std::io;

use baton_proto::Generation;
use bytes::Bytes;
use mio::{Registry, Token};
use serde::{Deserialize, Serialize};

use super::{Client, Phase, Refusal};
use crate::handover::{Descriptor, Incoming, Outgoing};
use crate::nbd::{Knock, Outbox, Request};

#[derive(Serialize, Deserialize)]
pub struct Saved {
    stream: Descriptor,
    generation: Generation,
    is_device: bool,
    phase: Phase,
    unread: Bytes,
    receiving: Option<(Request, Bytes)>,
    is_leaving: bool,
    is_gone: bool,
    unanswered: usize,
    unsent: Bytes,
    knock: Knock,
    refusal: Option<Refusal>,
    /// It comes in the annex.
    #[serde(skip)]
    pub replayed: Vec<Request>,
}

impl Client {
    pub fn save<'a>(&'a self, descriptors: &mut Outgoing<'a>) -> Saved {
        let Self { generation, is_device, is_leaving, is_gone, unanswered, .. } = *self;
        Saved {
            stream: descriptors.add(&self.stream),
            generation,
            is_device,
            phase: self.phase.clone(),
            unread: self.unread.clone().into(),
            receiving: self.receiving.clone().map(|(request, data)| (request, data.into())),
            is_leaving,
            is_gone,
            unanswered,
            unsent: self.outbox.to_bytes(),
            knock: self.knock.clone(),
            refusal: self.refusal,
            replayed: Vec::new(),
        }
    }

    /// Its socket may have input that no event will tell of.
    pub fn restore(
        saved: Saved,
        descriptors: &mut Incoming,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut this =
            Self::new(saved.generation, descriptors.take(saved.stream)?, registry, token)?;
        (this.is_device, this.phase, this.knock) = (saved.is_device, saved.phase, saved.knock);
        (this.is_leaving, this.is_gone, this.refusal) =
            (saved.is_leaving, saved.is_gone, saved.refusal);
        (this.is_readable, this.is_held_up) = (true, !saved.unread.is_empty());
        (this.unread, this.unanswered) = (saved.unread.into(), saved.unanswered);
        this.receiving = saved.receiving.map(|(request, so_far)| {
            let mut data = Vec::with_capacity(request.payload_bytes());
            data.extend_from_slice(&so_far);
            (request, data)
        });
        (this.outbox, this.replayed) = (Outbox::with(saved.unsent), saved.replayed);
        Ok(this)
    }

    /// Call it for each request that a restored client has had no answer to.
    pub fn restore_unanswered(&mut self, request: &Request) {
        self.unanswered_bytes += request.payload_bytes();
    }
}

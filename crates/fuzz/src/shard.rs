//! Messages that decode, given to three live shards.
//!
//! A host is not trusted: nothing that it sends may reach the Raft library's assertions, or change
//! a volume that it doesn't hold. Another node is trusted to tell the truth, but even its nonsense
//! must not bring a shard down.

use baton_core::store::prelude::*;
use baton_proto::{Message, Party};
use bytes::{Buf, BufMut};

use crate::trio::{GRANT, NEIGHBOUR, Trio, encoded, shard_id};

/// The input is a series of: the sender, the receiver, a length, and a message of that length.
pub fn run(mut input: &[u8]) {
    let mut trio = Trio::new();
    let neighbour =
        |trio: &Trio| trio.shards[0].store().state(NEIGHBOUR).map(|s| s.ownership.clone());
    let (before, mut only_the_host) = (neighbour(&trio), true);
    while let (Ok(from), Ok(to), Ok(length)) =
        (input.try_get_u8(), input.try_get_u8(), input.try_get_u16())
        && let Some(frame) = input.split_off(..length.into())
    {
        let from =
            if from < 3 { Party::Shard(shard_id(from.into())) } else { Party::Host(GRANT.host) };
        only_the_host &= matches!(from, Party::Host(_));
        if let Ok(message) = Message::decode(frame) {
            trio.send(from, usize::from(to) % 3, message);
        }
    }
    trio.run_ms(if only_the_host { 5 } else { 150 });
    if only_the_host {
        assert_eq!(neighbour(&trio), before);
        assert!(trio.shards.iter().all(|shard| shard.stats().panics == 0));
    }
}

pub fn samples() -> Vec<Vec<u8>> {
    let framed = |(from, to, message): &(Party, usize, Message)| {
        let (frame, mut input) = (encoded(message), Vec::new());
        input.put_u8(if let Party::Shard(shard) = from { shard.node.0 as u8 } else { 3 });
        input.put_u8(*to as u8);
        input.put_u16(frame.len() as u16);
        [input, frame].concat()
    };
    let framed: Vec<_> = Trio::after_a_long_life().overheard.iter().map(framed).collect();
    framed.windows(2).map(<[_]>::concat).chain(framed.iter().cloned()).collect()
}

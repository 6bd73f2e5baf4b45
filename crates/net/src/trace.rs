//! Throwaway: stamps messages.
use std::cell::RefCell;
use std::io::Write;
use std::sync::atomic::Ordering::Relaxed;

use baton_proto::peer::{Body, PeerMessage};
use baton_proto::{Answer, Message, Op, Record};

#[derive(Default)]
struct Trace {
    queued: Vec<(usize, [u64; 5])>,
    out: Vec<u8>,
}
thread_local! { static TRACE: RefCell<Trace> = RefCell::default(); }

fn key(message: &Message) -> Option<[u64; 5]> {
    Some(match message {
        Message::Request(it) => match &it.op {
            Op::Commit(Record::Write { blocks, .. }) => [0, 1, it.volume.0, it.tag, blocks.count.into()],
            _ => return None,
        },
        Message::Reply(it) => match it.answer {
            Answer::Committed { index, .. } => [0, 2, it.volume.0, it.tag, index],
            _ => return None,
        },
        Message::Peer(PeerMessage::Replica(it)) => match &it.body {
            Body::Append { previous, entries, .. } if !entries.is_empty() => [0, 3, it.volume.0, previous.index + 1, entries.len() as u64],
            Body::Appended(ack) => [0, 4, it.volume.0, ack.index, 0],
            _ => return None,
        },
        _ => return None,
    })
}

fn put(out: &mut Vec<u8>, record: [u64; 5], other: u64) {
    record.iter().chain([&other]).for_each(|it| out.extend(it.to_le_bytes()));
}

pub fn code(party: Option<baton_proto::Party>) -> u64 {
    use std::hash::BuildHasher;
    rustc_hash::FxBuildHasher.hash_one(party)
}

#[inline]
pub fn is_on() -> bool {
    baton_proto::trial::TRACING.load(Relaxed)
}

#[cold]
pub fn queued(token: usize, message: &Message) {
    key(message).into_iter().for_each(|it| TRACE.with_borrow_mut(|t| t.queued.push((token, it))));
}

#[cold]
pub fn sending(token: usize, to: u64) {
    let now = crate::now().0;
    TRACE.with_borrow_mut(|Trace { queued, out }| {
        for (_, mut it) in queued.extract_if(.., |it| it.0 == token) {
            it[0] = now;
            put(out, it, to);
        }
        if out.len() > 1 << 14 {
            let path = format!("{}/{}-{:?}", std::env::var("TR_TRACE").unwrap(), std::process::id(), std::thread::current().id());
            std::fs::OpenOptions::new().create(true).append(true).open(path).unwrap().write_all(out).unwrap();
            out.clear();
        }
    })
}

#[cold]
pub fn received(turn: u64, message: &Message, me: u64) {
    if let Some(mut it) = key(message) {
        (it[0], it[1]) = (turn, it[1] + 4);
        TRACE.with_borrow_mut(|t| put(&mut t.out, it, me));
    }
}

//! Pins what each record does to a volume's state. Replicas on two builds apply one log, and would
//! drift apart unseen if those differed.

use std::collections::{BTreeSet, HashSet};
use std::mem::discriminant;

use baton_proto::{DiskId, Entry, Epoch, NodeId, Outcome, RackId, Record, ShardId, Stamp, State};
use baton_proto::{Generation, checksum};

use crate::{Encoding, Postcard, sheet};

const TRIES: usize = 20_000;
const RECORDS_MAX: usize = 24;

/// A generator of its own, since a library's may change its numbers.
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) as usize % bound
    }

    /// Decodes small numbers, so that records often meet in their hosts, generations and snapshots.
    fn record(&mut self, kind: usize) -> Option<Record> {
        (0..64).find_map(|_| {
            let mut bytes = [(); 64].map(|()| [0, 0, 0, 1, 1, 1, 1, 1, 2, 2, 3, 4][self.below(12)]);
            bytes[0] = kind as u8;
            postcard::from_bytes(&bytes).ok()
        })
    }
}

fn new_state() -> State {
    let founder = |it| (ShardId { node: NodeId(it), index: 0 }, RackId::default(), DiskId(it));
    State::new(3, [0, 1, 2].map(founder))
}

fn apply(state: &mut State, record: &Record) -> Outcome {
    let index = state.applied.index + 1;
    let stamp = Stamp { epoch: Epoch(1 + index / 2), index };
    state.apply(&Entry { stamp, record: record.clone() })
}

/// Of many random histories, those in which a kind of record meets a new fate, or a new kind of state.
fn histories() -> Vec<String> {
    let mut dice = Dice(1);
    let kinds = (0..).take_while(|&kind| dice.record(kind).is_some()).count();
    let (mut seen, mut applied, mut kept) = (HashSet::new(), HashSet::new(), BTreeSet::new());
    for _ in 0..TRIES {
        let (mut state, mut records, mut length) = (new_state(), Vec::new(), 0);
        for count in 1..=RECORDS_MAX {
            let offered = state.ownership.offered.as_ref().filter(|_| dice.below(3) == 0);
            let kind = dice.below(kinds);
            let claim = offered.map(|it| Record::Claim(it.grant));
            let Some(record) = claim.or_else(|| dice.record(kind)) else { break };
            let (before, outcome) = (state.clone(), apply(&mut state, &record));
            let owner = before.ownership.owner.as_ref().map(|it| it.grant.generation);
            let fate = [
                owner.is_some(),
                before.ownership.offered.is_some(),
                before.ownership.highest > Generation(0),
                before.ownership == state.ownership,
                before.snapshots == state.snapshots,
                before.labels == state.labels,
                before.placement == state.placement,
            ];
            if seen.insert((discriminant(&record), discriminant(&outcome), fate)) {
                length = count;
            }
            applied.extend((outcome != Outcome::Fenced).then(|| discriminant(&record)));
            records.push(Postcard.encode(&record));
        }
        kept.extend((length > 0).then(|| records[..length].join(" ")));
    }
    assert_eq!(applied.len(), kinds, "some kind of record has never got past the fence");
    kept.into_iter().collect()
}

/// The last outcome, and a checksum of all the outcomes and states.
fn run(history: &str) -> String {
    let (mut state, mut trail, mut last) = (new_state(), Vec::new(), Outcome::Applied);
    for record in history.split(' ') {
        last = apply(&mut state, &Postcard.decode(record).expect("a record is still read"));
        trail.extend(postcard::to_stdvec(&(last, &state)).expect("it is plain data"));
    }
    format!("{} {:08x}", Postcard.encode(&last), checksum(&trail))
}

#[test]
fn the_effects_of_records_match_the_samples() {
    sheet("histories", |sheet| sheet.add_runs("history", histories, run));
}

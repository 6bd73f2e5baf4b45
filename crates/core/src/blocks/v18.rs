//! Translates a [`Fetch`] to and from the four kinds of message that version 18 has for it.
//!
//! Those say less. An origin's blocks have no versions, are asked for as a whole extent or run, and come
//! all or not at all. So an answer that leaves any of them for later is sent as "not now".

use baton_proto::fetch::{Fetch, Image, Members, Reading, Step, View};
use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS};
use baton_proto::peer::{Body, Content, Envelope, Patch, PatchBlock, PeerMessage, Want};
use baton_proto::v18::{Glean, Gleaned, Loan};
use baton_proto::{Blocks, Epoch, Payload};

use super::Verdict;
use super::found::{Found, payload_of};

pub fn message(Fetch { volume, view, step }: Fetch) -> PeerMessage {
    let extent = match &step {
        Step::Get { want, .. } | Step::Got(Patch { want, .. }) => want.extent,
        Step::Receipt(extent) => *extent,
    };
    let in_volume = |block: u8| extent * EXTENT_BLOCKS as u32 + u32::from(block);
    let is_answer = matches!(step, Step::Got(_));
    let envelope = |Members { asker, source }, epoch, body| {
        let (from, to) = if is_answer { (source, asker) } else { (asker, source) };
        PeerMessage::Replica(Envelope { volume, from, to, epoch, body })
    };
    let loan = |Image { volume: source, snapshot, index, version }| Loan {
        borrower: volume,
        version,
        source,
        snapshot,
        index,
        extent,
    };
    match (view, step) {
        (View::Versions(members), step) => {
            let body = match step {
                Step::Get { want, is_awaited } => Body::Fetch { want, is_awaited },
                Step::Got(patch) => Body::Patch(patch),
                Step::Receipt(extent) => Body::Patched(extent),
            };
            envelope(members, Epoch(0), body)
        }
        (View::Current(members, it), Step::Get { want, .. }) => {
            let Reading { epoch, tag, applied, snapshot } = it;
            let blocks = want.damaged.into_iter().map(in_volume).collect();
            envelope(members, epoch, Body::Glean(Glean { tag, applied, snapshot, blocks }))
        }
        (View::Current(members, Reading { epoch, tag, .. }), Step::Got(patch)) => {
            let good = |it: &PatchBlock| Some((in_volume(it.block), payload_of(&it.content)?));
            let has_tried = !patch.blocks.is_empty();
            let blocks = has_tried.then(|| patch.blocks.iter().filter_map(good).collect());
            envelope(members, epoch, Body::Gleaned(Gleaned { tag, blocks }))
        }
        (View::Origin(image, None), Step::Get { is_awaited, .. }) => {
            PeerMessage::Borrow { loan: loan(image), is_awaited }
        }
        (View::Origin(image, None), Step::Got(patch)) => {
            let is_whole = patch.blocks.len() as u64 == EXTENT_BLOCKS;
            let blocks =
                patch.blocks.into_iter().filter(|_| is_whole).map(|it| it.content).collect();
            PeerMessage::Lent { loan: loan(image), blocks, is_final: is_whole && !patch.has_unread }
        }
        (View::Origin(image, None), Step::Receipt(_)) => PeerMessage::Repaid(loan(image)),
        (View::Origin(image, Some(blocks)), Step::Get { .. }) => {
            PeerMessage::Peek { loan: loan(image), blocks }
        }
        (View::Origin(image, Some(blocks)), Step::Got(patch)) => {
            let mut found = Found::of_run(blocks);
            found.add(patch.blocks);
            PeerMessage::Shown { loan: loan(image), blocks, data: found.payload() }
        }
        (_, Step::Receipt(_)) => unreachable!("a fetch for one read has no receipt"),
    }
}

pub fn is_fetch(body: &Body) -> bool {
    use Body::{Fetch, Glean, Gleaned, Patch, Patched};
    matches!(body, Fetch { .. } | Patch(_) | Patched(_) | Glean(_) | Gleaned(_))
}

/// Undoes [`message`].
pub fn fetch(message: PeerMessage) -> Option<Fetch> {
    let (loan, run, step) = match message {
        PeerMessage::Replica(envelope) => return between_members(envelope),
        PeerMessage::Borrow { loan, is_awaited } => {
            (loan, None, Step::Get { want: Found::of_extent(loan.extent).want(), is_awaited })
        }
        PeerMessage::Lent { loan, blocks, is_final } => {
            let verdict = match is_final {
                _ if blocks.len() as u64 != EXTENT_BLOCKS => Verdict::Postponed,
                true => Verdict::Lost,
                false => Verdict::Unreadable,
            };
            (loan, None, answer(Found::of_extent(loan.extent), (0..).zip(blocks), verdict))
        }
        PeerMessage::Repaid(loan) => (loan, None, Step::Receipt(loan.extent)),
        PeerMessage::Peek { loan, blocks } => {
            (loan, Some(blocks), Step::Get { want: Found::of_run(blocks).want(), is_awaited: true })
        }
        PeerMessage::Shown { loan, blocks, data } => {
            let contents = (blocks.first..=u32::MAX).zip(data.iter().flat_map(split));
            (loan, Some(blocks), answer(Found::of_run(blocks), contents, Verdict::Postponed))
        }
        _ => return None,
    };
    let Loan { borrower, version, source, snapshot, index, .. } = loan;
    let image = Image { volume: source, snapshot, index, version };
    Some(Fetch { volume: borrower, view: View::Origin(image, run), step })
}

fn between_members(Envelope { volume, from, to, epoch, body }: Envelope) -> Option<Fetch> {
    let (asks, answers) =
        (Members { asker: from, source: to }, Members { asker: to, source: from });
    let extent_of = |first: Option<u32>| Blocks { first: first.unwrap_or(0), count: 1 }.extent();
    let (view, step) = match body {
        Body::Fetch { want, is_awaited } => (View::Versions(asks), Step::Get { want, is_awaited }),
        Body::Patch(patch) => (View::Versions(answers), Step::Got(patch)),
        Body::Patched(extent) => (View::Versions(asks), Step::Receipt(extent)),
        Body::Glean(Glean { tag, applied, snapshot, blocks }) => {
            let extent = extent_of(blocks.first().copied());
            let damaged = blocks.into_iter().map(|block| block as u8).collect();
            let want = Want { extent, damaged, ..Want::default() };
            let view = View::Current(asks, Reading { epoch, tag, applied, snapshot });
            (view, Step::Get { want, is_awaited: true })
        }
        Body::Gleaned(Gleaned { tag, blocks }) => {
            let verdict = if blocks.is_some() { Verdict::Unreadable } else { Verdict::Postponed };
            let blocks = blocks.unwrap_or_default();
            let found = Found::of_extent(extent_of(blocks.first().map(|it| it.0)));
            let contents = blocks.into_iter().map(|(block, data)| (block, Content::Data(data)));
            let view = View::Current(answers, Reading { epoch, tag, applied: 0, snapshot: None });
            (view, answer(found, contents, verdict))
        }
        _ => return None,
    };
    Some(Fetch { volume, view, step })
}

/// The blocks are numbered within the volume or the extent. `verdict` is on those that are not good.
fn answer(
    mut found: Found,
    blocks: impl Iterator<Item = (u32, Content)>,
    verdict: Verdict,
) -> Step {
    let block = |(number, content)| PatchBlock { block: number as u8, version: 0, content };
    found.add(blocks.map(block).collect());
    Step::Got(found.into_answer(verdict))
}

fn split(payload: &Payload) -> impl Iterator<Item = Content> {
    payload.data.chunks(BLOCK_BYTES).zip(payload.sums.iter()).map(|(block, &sum)| {
        let sums = std::iter::once(sum).collect();
        Content::Data(Payload { data: payload.data.slice_ref(block), sums })
    })
}

#[cfg(test)]
mod tests {
    use baton_proto::{ReplicaId, SnapshotId, VolumeId};

    use super::*;

    const RUN: Blocks = Blocks { first: 770, count: 3 };
    const MEMBERS: Members = Members { asker: ReplicaId(1), source: ReplicaId(2) };
    const IMAGE: Image =
        Image { volume: VolumeId(9), snapshot: SnapshotId(4), index: 5, version: 1 };
    const READING: Reading = Reading { epoch: Epoch(2), tag: 6, applied: 0, snapshot: None };

    fn there_and_back(view: View, step: Step) -> Step {
        let sent = message(Fetch { volume: VolumeId(7), view, step });
        assert!(!matches!(&sent, PeerMessage::Replica(it) if !is_fetch(&it.body)));
        let back = fetch(sent).unwrap();
        assert_eq!((back.volume, back.view), (VolumeId(7), view));
        back.step
    }

    fn wanted(view: View) -> Found {
        if view.is_for_read() { Found::of_run(RUN) } else { Found::of_extent(RUN.extent()) }
    }

    fn views() -> [View; 4] {
        let origin = |run| View::Origin(IMAGE, run);
        [View::Versions(MEMBERS), View::Current(MEMBERS, READING), origin(None), origin(Some(RUN))]
    }

    #[test]
    fn every_request_and_receipt_arrives_as_it_was_sent() {
        for view in views() {
            let get = Step::Get { want: wanted(view).want(), is_awaited: true };
            for step in [get].into_iter().chain((!view.is_for_read()).then_some(Step::Receipt(3))) {
                assert_eq!(there_and_back(view, step.clone()), step);
            }
        }
    }

    #[test]
    fn an_answer_keeps_its_data_and_calls_nothing_lost_that_its_source_did_not() {
        let block = |&block: &u8| {
            let data = Content::Data(Payload::new(vec![block; BLOCK_BYTES].into()));
            PatchBlock {
                block,
                version: 1,
                content: if block == 3 { Content::Zeros } else { data },
            }
        };
        let verdicts = [Verdict::Sound, Verdict::Postponed, Verdict::Unreadable, Verdict::Lost];
        for (view, verdict) in views().into_iter().flat_map(|view| verdicts.map(|it| (view, it))) {
            let (mut sent, mut got) = (wanted(view), wanted(view));
            let lacking = usize::from(verdict != Verdict::Sound);
            sent.add(sent.want().damaged.iter().skip(lacking).map(block).collect());
            let data = sent.payload();
            let Step::Got(patch) = there_and_back(view, Step::Got(sent.into_answer(verdict)))
            else {
                panic!("it is no answer")
            };
            let word = got.add_answer(patch).filter(|_| !got.is_complete());
            assert_eq!(got.payload(), data);
            let said = verdict.is_hopeless().then_some(verdict);
            match view.is_for_read() {
                true => assert_ne!(word, Some(Verdict::Lost)),
                false => assert_eq!(word, said),
            }
        }
    }

    #[test]
    fn not_now_arrives_as_not_now() {
        for view in views() {
            let not_now = Step::Got(wanted(view).into_answer(Verdict::Postponed));
            let Step::Got(patch) = there_and_back(view, not_now) else { panic!("it is no answer") };
            assert_eq!(wanted(view).add_answer(patch), None);
        }
    }
}

//! Who may have a block, the order in which they are asked, and what their answers add up to.

use baton_proto::limits::{HICCUP, REPLICAS};
use baton_proto::peer::Patch;
use baton_proto::{Member, MemberRole, ReplicaId, ShardId, Time, VolumeId};

use super::Env;
use crate::context::Context;
use crate::health::is_far_slower;
use crate::peers::Touch;
use crate::tuning::{FETCH_TIME, STUCK_AFTER};

/// What one source, or all of them, can do about what is missing. Of two, the earlier here stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// What was asked for is here.
    Sound,
    /// Not now: a member that might help can't be asked, or some drive may yet read its copy.
    Postponed,
    /// Not now, and only a learner, the origin or a member that is being replaced might help. Reads
    /// wait for that one, but the volume's rebuild does not.
    Away,
    /// As `Unreadable`, but that drive fails as a whole. Reads wait until it returns or is written off.
    DriveOut,
    /// Some drive has long failed to read its copy, or is in a node that has been expelled. Reads are
    /// refused, but the block is not lost, and nothing that may hold it is given up.
    Unreadable,
    /// There will never be more.
    Lost,
}

impl Verdict {
    /// Whether it is of no use for a repair or a fill to wait.
    pub fn is_hopeless(self) -> bool {
        self >= Self::DriveOut
    }

    pub fn refuses_reads(self) -> bool {
        self >= Self::Unreadable
    }

    /// The worst that this shard may say of blocks that it lacks, given whether its drives have
    /// failed to read some.
    pub fn of_own_drives(cx: &Context, has_unread: bool) -> Self {
        let is_stuck = u128::from(cx.health().flush_us) >= STUCK_AFTER.as_micros();
        match has_unread {
            true if is_stuck || cx.store.usage().has_lapsed_drive => Self::DriveOut,
            true => Self::Unreadable,
            false => Self::Lost,
        }
    }

    /// What an answer says of the blocks that it gives as damaged.
    pub fn of_answer(answer: &Patch) -> Self {
        match answer.has_unread {
            true if answer.is_drive_out.0 => Self::DriveOut,
            true => Self::Unreadable,
            false => Self::Lost,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Member(ShardId, ReplicaId),
    /// A shard that may hold the origin's snapshot.
    Origin(ShardId),
}

impl Source {
    pub fn shard(self) -> ShardId {
        let (Self::Member(shard, _) | Self::Origin(shard)) = self;
        shard
    }
}

#[derive(Clone, Copy)]
pub struct Candidate {
    pub source: Source,
    pub is_in_reach: bool,
    /// What it counts as until it has given its last word.
    pub silence: Verdict,
}

/// The volume's other members, any of which may hold the last good copy of a block. Of the healthy
/// voters the target comes first, since it is the surest to have applied all that we lack.
pub fn members(env: &Env, volume: VolumeId) -> Vec<Candidate> {
    let cx = &*env.cx;
    let (Some(role), Some(state)) = (env.copies.replica(volume), cx.store.state(volume)) else {
        return Vec::new();
    };
    let is_learner = |it: &Member| it.role == MemberRole::Learner;
    let is_slow = |it: &Member| cx.peers.reach(it).is_some_and(|peer| peer.verdict().is_slow());
    let mut others: Vec<_> = state.members.iter().filter(|it| it.id != role.id).collect();
    others.sort_by_key(|it| (is_learner(it), is_slow(it), role.target != Some(it.id)));
    let candidate = |it: &Member| {
        let is_away = cx.peers.reach(it).is_none();
        let is_leaving = is_away && !state.placement.shards.contains(&it.shard);
        let silence = if is_away && cx.absences.is_node_expelled(it.shard.node) {
            Verdict::Unreadable
        } else if is_learner(it) || is_leaving {
            Verdict::Away
        } else {
            Verdict::Postponed
        };
        Candidate { source: Source::Member(it.shard, it.id), is_in_reach: !is_away, silence }
    };
    others.into_iter().map(candidate).collect()
}

/// The holders of the copy's origin. This shard comes first if it is one, and those that are slow come
/// last. Otherwise each asker begins with a different one.
///
/// A holder is any shard whose server can find the image, so a nearer copy needs only a place here.
pub fn origin(cx: &mut Context, copy: VolumeId) -> Vec<Candidate> {
    let Some(state) = cx.store.state(copy) else { return Vec::new() };
    let mut shards = match state.snapshots.origin().map(|origin| &origin.source) {
        None => return Vec::new(),
        Some(Some((_, placement))) => placement.shards,
        // A revert's origin is one of the copy's own snapshots.
        Some(None) if copy.is_remnant() => [cx.id; REPLICAS],
        Some(None) => state.placement.shards,
    };
    let spread = copy.0.wrapping_add(cx.store.vote(copy).me.0) as usize % REPLICAS;
    let first = shards.iter().position(|shard| *shard == cx.id).unwrap_or(spread);
    shards.rotate_left(first);
    shards.iter().for_each(|&shard| cx.need_peer(shard));
    shards.sort_by_key(|&shard| match cx.peers.get(shard) {
        Some(peer) if shard != cx.id => peer.verdict().is_slow() || peer.latency() >= HICCUP,
        _ => cx.verdict().is_slow(),
    });
    let candidate = |shard| {
        let is_in_reach = is_in_touch(cx, shard);
        let is_gone = !is_in_reach && cx.absences.is_node_long_expelled(shard.node);
        let silence = if is_gone { Verdict::Unreadable } else { Verdict::Away };
        Candidate { source: Source::Origin(shard), is_in_reach, silence }
    };
    shards.map(candidate).into()
}

pub fn is_in_touch(cx: &Context, shard: ShardId) -> bool {
    shard == cx.id || cx.peers.touch(shard) > Touch::Lost
}

/// Whether a request would wait far less at that shard than here.
pub fn is_far_quicker(cx: &Context, shard: ShardId) -> bool {
    let own = cx.peers.monitor().advertised_latency();
    let peer = cx.peers.get(shard).filter(|_| shard != cx.id && is_in_touch(cx, shard));
    peer.is_some_and(|peer| is_far_slower(own, peer.latency()))
}

/// The sources that have been asked for something, each once, and what they have said.
#[derive(Default)]
pub struct Round {
    words: Vec<(Source, Word)>,
    until: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Word {
    Awaited,
    NotNow,
    Last(Verdict),
}

impl Round {
    /// Those that can still be asked, best first.
    pub fn unasked(&self, all: &[Candidate]) -> impl Iterator<Item = Source> {
        let in_reach = all.iter().filter(|it| it.is_in_reach).map(|it| it.source);
        in_reach.filter(|&source| self.word(source).is_none())
    }

    /// A fetch that is awaited stands in no queue, and so is given less time.
    pub fn note_asked(&mut self, now: Time, source: Source, is_awaited: bool) {
        self.until = now + if is_awaited { FETCH_TIME / 4 } else { FETCH_TIME };
        self.set(source, Word::Awaited);
    }

    /// `last` is the source's last word on all that is still missing, if it has given one.
    pub fn note_answer(&mut self, source: Source, last: Option<Verdict>) {
        self.set(source, last.map_or(Word::NotNow, Word::Last));
    }

    pub fn awaited(&self) -> impl Iterator<Item = Source> {
        self.words.iter().filter(|it| it.1 == Word::Awaited).map(|it| it.0)
    }

    /// When to stop waiting, if any answer is awaited.
    pub fn deadline(&self) -> Option<Time> {
        self.awaited().next().map(|_| self.until)
    }

    /// Stops waiting for those sources.
    pub fn pass_over(&mut self, which: impl Fn(Source) -> bool) {
        let awaited = self.words.iter_mut().filter(|it| it.1 == Word::Awaited && which(it.0));
        awaited.for_each(|it| it.1 = Word::NotNow);
    }

    /// Stops waiting, and lets those that were awaited be asked again.
    pub fn interrupt(&mut self) {
        self.words.retain(|it| it.1 != Word::Awaited);
    }

    pub fn void_last_words(&mut self) {
        self.words.iter_mut().for_each(|it| it.1 = Word::NotNow);
    }

    /// The most hopeful word stands, so a block is lost only when every source says so.
    pub fn verdict(&self, all: &[Candidate]) -> Verdict {
        let of = |it: &Candidate| self.last_word(it.source).unwrap_or(it.silence);
        all.iter().map(of).min().unwrap_or(Verdict::Lost)
    }

    /// The least hopeful word that any source has given.
    pub fn worst(&self) -> Option<Verdict> {
        self.words.iter().filter_map(|it| self.last_word(it.0)).max()
    }

    /// The most hopeful one.
    pub fn best(&self) -> Option<Verdict> {
        self.words.iter().filter_map(|it| self.last_word(it.0)).min()
    }

    fn last_word(&self, source: Source) -> Option<Verdict> {
        if let Word::Last(verdict) = self.word(source)? { Some(verdict) } else { None }
    }

    fn word(&self, source: Source) -> Option<Word> {
        self.words.iter().find(|it| it.0 == source).map(|it| it.1)
    }

    fn set(&mut self, source: Source, word: Word) {
        self.words.retain(|it| it.0 != source);
        self.words.push((source, word));
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::NodeId;

    use super::*;

    fn three() -> [Candidate; 3] {
        [1, 2, 3].map(|node| Candidate {
            source: Source::Origin(ShardId { node: NodeId(node), index: 0 }),
            is_in_reach: true,
            silence: Verdict::Away,
        })
    }

    #[test]
    fn a_block_is_lost_only_when_every_source_says_so() {
        let words = [None, Some(Verdict::Unreadable), Some(Verdict::Lost)];
        for nth in 0..27 {
            let (all, said) = (three(), [nth % 3, nth / 3 % 3, nth / 9].map(|at| words[at]));
            let mut round = Round::default();
            all.iter().zip(said).for_each(|(it, word)| round.note_answer(it.source, word));
            assert_eq!(round.verdict(&all) == Verdict::Lost, said == [Some(Verdict::Lost); 3]);
            assert_eq!(round.verdict(&all).is_hopeless(), !said.contains(&None));
        }
    }

    #[test]
    fn each_source_in_reach_is_asked_once_and_one_out_of_reach_still_counts() {
        let (mut all, mut round, mut asked) = (three(), Round::default(), Vec::new());
        all[1].is_in_reach = false;
        while let Some(source) = { round.unasked(&all).next() } {
            round.note_asked(Time(0), source, false);
            assert_eq!(round.deadline(), Some(Time(0) + FETCH_TIME));
            round.note_answer(source, Some(Verdict::Lost));
            asked.push(source);
        }
        assert_eq!(asked, [all[0].source, all[2].source]);
        assert_eq!((round.deadline(), round.verdict(&all)), (None, Verdict::Away));
    }
}

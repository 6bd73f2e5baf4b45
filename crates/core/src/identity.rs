//! How a shard finds out that its disk has gone back in time (P7).
//!
//! A disk that was restored from a backup, or that lied about a flush, looks sound from the inside.
//! So the shard keeps a [`Bookmark`] outside it, in its machine's memory, which is never behind
//! anything that the shard has said. After a restart it checks that against its own list of runs, and
//! of how far each run got. If the disk has lost something, it takes a new identity. Its replicas then
//! rejoin their volumes as new members, and nobody relies on their old votes or writes.
//!
//! A reboot leaves no bookmark. The replicas are then in doubt, until `replication::doubt` ends that
//! for each. The shard's peers and the catalog are witnesses too: each remembers the highest [`Mark`]
//! that it has seen on the disk. Those may be stale, so they can condemn a disk, and clear none.
//!
//! A bookmark can't tell that a *copy* of its disk has run elsewhere. But that copy began in doubt, so
//! each other voter has a durable mark of its run, and a replica heeds none that it has not checked.
//!
//! The list has the end of every run, and not just the latest position. Otherwise an old disk could
//! write its way past a mark before that witness had been heard.

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::peer::Remembered;
use baton_proto::planted::Bug;
use baton_proto::{BootId, DiskId, Mark, Position, Record, Time, VolumeId};
use serde::{Deserialize, Serialize};

use crate::store::Store;

/// How many runs are kept once the catalog and a peer have vouched for the disk. Only then are the
/// oldest forgotten, since any mark from before the list is taken on trust.
const RUNS_KEPT: usize = 64;
/// A shard that keeps restarting unheard forgets runs from the middle of the list. A mark from one
/// of those is not borne, which errs on the safe side.
const RUNS_MAX: usize = 1024;
/// How many marks of one disk are kept beside the highest. The oldest is always among them.
const UNSHOWN_MAX: usize = 8;

/// How far a shard has flushed. Its driver keeps the latest where that outlives the process, and not
/// the machine's boot, before it sends anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bookmark {
    pub disk: DiskId,
    pub mark: Mark,
}

/// The part that is kept on the disk.
#[derive(Default, Serialize, Deserialize)]
struct Notes {
    disk: DiskId,
    /// Where each run ended, oldest first. The last is this run, which has no end yet.
    runs: Vec<Mark>,
    /// The highest mark that we have seen on each other disk.
    witnessed: BTreeMap<DiskId, Mark>,
    /// The last run of this identity that began with no bookmark, or 0.
    rebooted_in: u64,
    /// The volumes whose replicas may have forgotten something from before that.
    in_doubt: BTreeSet<VolumeId>,
    /// An operator has since said to go on with whatever the disk has.
    is_trusted: bool,
}

impl Notes {
    /// `found` is where the last run ended.
    fn begin_run(&mut self, boot: BootId, found: Position) {
        let mut run = 1;
        if let Some(last) = self.runs.last_mut() {
            last.position = found;
            run = last.run + 1;
        }
        self.runs.push(Mark { run, boot, position: Position(u64::MAX) });
        if self.runs.len() > RUNS_MAX {
            self.runs.remove(RUNS_MAX - RUNS_KEPT);
        }
    }

    fn bears(&self, mark: Mark) -> bool {
        let covers = |run: &Mark| run.boot == mark.boot && run.position >= mark.position;
        mark.run < self.runs[0].run || self.runs.iter().any(covers)
    }
}

/// All that an [`Identity`] has left on its disk.
pub struct Saved {
    notes: Option<Notes>,
    final_answers: BTreeMap<VolumeId, Remembered>,
    unshown: BTreeMap<DiskId, Vec<Mark>>,
    trusting: BTreeSet<DiskId>,
}

impl Saved {
    pub fn read(bytes: &[u8]) -> Self {
        let (notes, rest) = postcard::take_from_bytes::<Notes>(bytes).ok().unzip();
        let (final_answers, rest) =
            rest.and_then(|it| postcard::take_from_bytes(it).ok()).unwrap_or_default();
        let (unshown, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let trusting = postcard::from_bytes(rest).unwrap_or_default();
        Self { notes, final_answers, unshown, trusting }
    }

    pub fn disk(&self) -> Option<DiskId> {
        self.notes.as_ref().map(|it| it.disk)
    }

    pub fn final_answer(&self, volume: VolumeId) -> Option<&Remembered> {
        self.final_answers.get(&volume)
    }

    /// Those that it would show that disk.
    pub fn marks_of(&self, disk: DiskId) -> Vec<Mark> {
        let highest = self.notes.as_ref().and_then(|it| it.witnessed.get(&disk));
        self.unshown.get(&disk).into_iter().flatten().chain(highest).copied().collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Witness {
    Catalog,
    Peer(DiskId),
}

pub struct Identity {
    notes: Notes,
    /// What each replica that a salvage froze had last to tell those in doubt. On the disk these
    /// follow the notes, if there are any.
    final_answers: BTreeMap<VolumeId, Remembered>,
    /// Marks that a peer's word has outranked. An old disk may have got that higher mark from a witness
    /// that knew no better, so it must still be shown these. On the disk they come next, in every
    /// version: a build of version 18 reads the notes, and ignores what follows them.
    unshown: BTreeMap<DiskId, Vec<Mark>>,
    /// The disks whose shards have last said that they trust flushes. On the disk they come last, if there
    /// are any. That takes version 21.
    trusting: BTreeSet<DiskId>,
    /// When this run first sent each disk all of those.
    shown_at: BTreeMap<DiskId, Time>,
    pub boot: BootId,
    /// Nobody hears of this run or identity before it is durable here.
    durable_at: Position,
    /// The identity dates from this run, so there is no past to forget.
    fresh: bool,
    /// The witnesses whose marks the disk has been found to bear, in this run.
    vouchers: BTreeSet<Witness>,
    /// Those that are not heard by now are not waited for.
    is_done_waiting: bool,
    /// The start found that the disk had lost writes, and renewed the identity.
    pub began_with_a_loss: bool,
    /// A doubt has ended, or been waived, since the notes were saved.
    is_unsaved: bool,
    /// When the latest run that we have witnessed on each disk is durable. `None` until that is saved.
    runs_durable_at: Option<Position>,
}

impl Identity {
    /// Begins a run. `spare` becomes the identity of a disk that has none, or has lost writes.
    pub fn start(
        store: &mut dyn Store,
        boot: BootId,
        spare: DiskId,
        bookmark: Option<Bookmark>,
    ) -> Self {
        let Saved { notes: found, final_answers, unshown, trusting } = Saved::read(store.notes());
        let fresh = found.is_none();
        let mut notes = found.unwrap_or(Notes { disk: spare, ..Notes::default() });
        notes.begin_run(boot, store.flushed());
        // One of another disk says nothing of this one, which may only have been out of its bay.
        let bookmark =
            bookmark.filter(|it| it.disk == notes.disk && it.mark.run >= notes.runs[0].run);
        // Nor does one clear a disk that has since begun a run without it, as in another machine.
        let is_current = bookmark.is_some_and(|it| it.mark.run >= notes.rebooted_in);
        if !is_current && !fresh && !Bug::RebootIsTrusted.is_planted() {
            notes.rebooted_in = notes.runs.last().expect("one has just begun").run;
            notes.is_trusted = false;
            notes.in_doubt = store.volumes().into_iter().filter(|&id| !id.is_remnant()).collect();
        }
        let is_behind_bookmark = bookmark.is_some_and(|it| !notes.bears(it.mark))
            && !Bug::BookmarkIsIgnored.is_planted();
        let began_with_a_loss =
            store.has_lost_writes() || is_behind_bookmark || has_damaged_entry(store, notes.disk);
        let mut identity = Self {
            notes,
            final_answers,
            unshown,
            trusting,
            shown_at: BTreeMap::new(),
            boot,
            durable_at: Position(0),
            fresh,
            vouchers: BTreeSet::new(),
            is_done_waiting: false,
            began_with_a_loss,
            is_unsaved: false,
            runs_durable_at: None,
        };
        // One change does both, since the store reports its loss only until it has made one.
        match began_with_a_loss {
            true => identity.renew(store, spare),
            false => identity.durable_at = identity.save(store),
        }
        identity
    }

    pub fn renew(&mut self, store: &mut dyn Store, disk: DiskId) {
        self.notes.disk = disk;
        self.notes.runs.drain(..self.notes.runs.len() - 1);
        (self.notes.rebooted_in, self.notes.in_doubt, self.notes.is_trusted) = Default::default();
        self.fresh = true;
        self.final_answers.clear();
        self.vouchers.clear();
        store.distrust();
        self.durable_at = self.save(store);
    }

    pub fn save(&mut self, store: &mut dyn Store) -> Position {
        self.is_unsaved = false;
        let bytes = match self.final_answers.is_empty() {
            _ if !self.trusting.is_empty() => postcard::to_stdvec(&(
                &self.notes,
                &self.final_answers,
                &self.unshown,
                &self.trusting,
            )),
            _ if !self.unshown.is_empty() => {
                postcard::to_stdvec(&(&self.notes, &self.final_answers, &self.unshown))
            }
            true => postcard::to_stdvec(&self.notes),
            false => postcard::to_stdvec(&(&self.notes, &self.final_answers)),
        };
        let at = store.save_notes(bytes.expect("notes are plain data"));
        self.runs_durable_at.get_or_insert(at);
        at
    }

    /// Returns the position from which no restart forgets a run that we have witnessed.
    pub fn save_witnessed_runs(&mut self, store: &mut dyn Store) -> Position {
        self.runs_durable_at.unwrap_or_else(|| self.save(store))
    }

    /// There is none until this run is durable, with the doubts that it began in.
    pub fn bookmark(&self, flushed: Position) -> Option<Bookmark> {
        let run = self.notes.runs.last().filter(|_| self.is_durable(flushed))?;
        Some(Bookmark { disk: self.disk(), mark: Mark { position: flushed, ..*run } })
    }

    pub fn doubts(&self, volume: VolumeId) -> bool {
        self.notes.in_doubt.contains(&volume)
    }

    pub fn doubts_after(&self, volume: VolumeId) -> impl Iterator<Item = VolumeId> {
        self.notes.in_doubt.range(volume..).copied().filter(move |it| *it > volume)
    }

    pub fn has_doubts(&self) -> bool {
        !self.notes.in_doubt.is_empty()
    }

    /// To be called before a replica is installed. The disk may have had that very member before a
    /// reboot, and lost it; unless the member is known to be no older than a run since then.
    pub fn doubt_newcomer(&mut self, store: &mut dyn Store, volume: VolumeId, of: Option<BootId>) {
        let Notes { runs, rebooted_in, in_doubt, .. } = &mut self.notes;
        let is_later = runs.iter().any(|it| Some(it.boot) == of && it.run >= *rebooted_in);
        if *rebooted_in > 0 && !is_later && in_doubt.insert(volume) {
            self.save(store);
        }
    }

    pub fn end_doubt(&mut self, volume: VolumeId) {
        self.is_unsaved |= self.notes.in_doubt.remove(&volume);
    }

    pub fn final_answer(&self, volume: VolumeId) -> Option<&Remembered> {
        self.final_answers.get(&volume)
    }

    /// To be called after the replica is frozen, so that no restart finds it running beside this.
    pub fn keep_final_answer(&mut self, store: &mut dyn Store, volume: VolumeId, it: Remembered) {
        self.final_answers.insert(volume, it);
        self.save(store);
    }

    pub fn forget_final_answer(&mut self, volume: VolumeId) {
        self.is_unsaved |= self.final_answers.remove(&volume).is_some();
    }

    /// Called at the end of each turn, so that no doubt which has ended returns with a mere restart.
    pub fn save_ended_doubts(&mut self, store: &mut dyn Store) {
        if self.is_unsaved {
            self.save(store);
        }
    }

    pub fn disk(&self) -> DiskId {
        self.notes.disk
    }

    pub fn is_durable(&self, flushed: Position) -> bool {
        flushed >= self.durable_at
    }

    /// Whether this disk still holds all that it held when it was marked, or need not.
    pub fn bears(&self, mark: Mark) -> bool {
        self.notes.is_trusted || self.notes.bears(mark) || Bug::WitnessesAreIgnored.is_planted()
    }

    /// No witness condemns the disk until the next reboot. One that could has the writes that were
    /// given up, and so becomes a remnant itself: the volume can't lose both.
    pub fn set_trusted(&mut self, is_trusted: bool) {
        (self.notes.is_trusted, self.is_unsaved) = (is_trusted, true);
    }

    /// Records that the disk bears this witness's mark. Returns whether that is news.
    pub fn vouch(&mut self, witness: Witness) -> bool {
        let is_news = self.vouchers.insert(witness);
        if self.vouchers.contains(&Witness::Catalog) && self.vouchers.len() > 1 {
            self.notes.runs.drain(..self.notes.runs.len().saturating_sub(RUNS_KEPT));
        }
        is_news
    }

    pub fn is_vouched_for_by_catalog(&self) -> bool {
        self.vouchers.contains(&Witness::Catalog)
    }

    /// Returns whether that is news.
    pub fn stop_waiting(&mut self) -> bool {
        !std::mem::replace(&mut self.is_done_waiting, true)
    }

    /// Whether a replica that is not in doubt may vote and answer, given the disks of its volume's
    /// other voters. Its disk needs no witness. But they bring the news that its history is over, so it waits for
    /// a moment for all of those, or for one of them and the catalog. The sender of a message,
    /// `caller`, counts as one of them: it may have become a voter while we were away.
    pub fn is_vouched_for(
        &self,
        peers: impl Iterator<Item = DiskId> + Clone,
        caller: Option<DiskId>,
    ) -> bool {
        let vouched = |disk| self.vouchers.contains(&Witness::Peer(disk));
        self.fresh
            || self.is_done_waiting
            || peers.clone().map(vouched).min() == Some(true)
            || (self.vouchers.contains(&Witness::Catalog) && peers.chain(caller).any(vouched))
    }

    /// Whether this peer has had its chance to condemn the disk.
    pub fn has_faced(&self, peer: Option<DiskId>) -> bool {
        self.fresh || peer.is_some_and(|disk| self.vouchers.contains(&Witness::Peer(disk)))
    }

    /// Our present mark. A witness gets it only once we have checked the mark that it holds, or an
    /// old disk could overwrite the evidence against it.
    pub fn mark_for(&self, witness: Witness, flushed: Position) -> Option<Mark> {
        let run = self.notes.runs.last().filter(|_| self.vouchers.contains(&witness))?;
        Some(Mark { position: flushed, ..*run })
    }

    pub fn witness(&mut self, disk: DiskId, mark: Mark) {
        let highest = self.notes.witnessed.entry(disk).or_insert_with(|| {
            self.runs_durable_at = None;
            mark
        });
        if mark.height() > highest.height() {
            self.runs_durable_at.take_if(|_| highest.boot != mark.boot);
            *highest = mark;
        }
    }

    /// Takes in a mark that a third shard has passed on.
    pub fn hear_of(&mut self, disk: DiskId, mark: Mark) {
        let outranked = self
            .testimony(disk)
            .filter(|held| held.boot != mark.boot && held.run <= mark.run)
            .map(|held| if mark.height() > held.height() { held } else { mark });
        if let Some(outranked) = outranked {
            let unshown = self.unshown.entry(disk).or_default();
            if !unshown.contains(&outranked) {
                unshown.truncate(UNSHOWN_MAX - 1);
                unshown.push(outranked);
                self.shown_at.remove(&disk);
                self.runs_durable_at = None;
            }
        }
        self.witness(disk, mark);
    }

    /// The outranked marks that a heartbeat of this time takes to the disk.
    pub fn show(&mut self, now: Time, disk: DiskId) -> Vec<Mark> {
        let Some(marks) = self.unshown.get(&disk) else { return Vec::new() };
        self.shown_at.entry(disk).or_insert(now);
        marks.clone()
    }

    /// The disk has kept its identity after our heartbeat of that time.
    pub fn note_shown(&mut self, disk: DiskId, sent: Time) {
        if self.shown_at.get(&disk).is_some_and(|at| sent > *at) {
            self.shown_at.remove(&disk);
            self.unshown.remove(&disk);
        }
    }

    pub fn note_trust(&mut self, disk: DiskId, trusts_flushes: bool) {
        match trusts_flushes {
            true => self.trusting.insert(disk),
            false => self.trusting.remove(&disk),
        };
    }

    /// It is remembered across restarts, since that disk may be away.
    pub fn is_trusting(&self, disk: DiskId) -> bool {
        self.trusting.contains(&disk)
    }

    pub fn testimony(&self, disk: DiskId) -> Option<Mark> {
        self.notes.witnessed.get(&disk).copied()
    }

    pub fn testimonies(&self) -> Vec<(DiskId, Mark)> {
        self.notes.witnessed.iter().map(|(&disk, &mark)| (disk, mark)).collect()
    }
}

/// Whether a member on this disk has lost the data of a write in its log. As a target it would pass the
/// damage on, in place of a write that is then acknowledged. A copy that is kept from an earlier
/// identity is no member, and its loss has been acted on.
fn has_damaged_entry(store: &dyn Store, disk: DiskId) -> bool {
    let is_member = |&id: &VolumeId| {
        let me = store.state(id).and_then(|state| state.member(store.vote(id).me));
        !id.is_remnant() && me.is_some_and(|me| me.disk == disk)
    };
    let mut entries =
        store.volumes().into_iter().filter(is_member).flat_map(|id| store.unapplied(id));
    entries.any(|it| matches!(it.record, Record::Write { .. }) && !it.record.is_well_formed())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_restarts_keep_the_list_bounded_and_bear_no_mark_that_was_lost() {
        let mut notes = Notes::default();
        (1..=5000).for_each(|boot| notes.begin_run(BootId(boot), Position(10)));
        assert_eq!(notes.runs.len(), RUNS_MAX);
        let bears = |run, at| notes.bears(Mark { run, boot: BootId(run), position: Position(at) });
        assert!(bears(1, 10) && bears(4999, 10));
        assert!((1..5000).all(|run| !bears(run, 11)));
    }

    #[test]
    fn version_18_reads_notes_that_end_with_unshown_marks() {
        let mark = Mark { run: 1, boot: BootId(1), position: Position(1) };
        let notes = Notes { runs: vec![mark], ..Notes::default() };
        let answers = BTreeMap::<VolumeId, Remembered>::new();
        let unshown = BTreeMap::from([(DiskId::default(), vec![mark])]);
        let bytes = postcard::to_stdvec(&(&notes, answers, unshown)).unwrap();
        assert_eq!(postcard::from_bytes::<Notes>(&bytes).unwrap().runs, [mark]);
    }

    #[test]
    fn the_notes_match_the_samples() {
        baton_samples::sheet("notes", |sheet| {
            sheet.add_fixed::<super::Notes>("notes", baton_samples::Postcard);
            type Tail = (BTreeMap<VolumeId, Remembered>, BTreeMap<DiskId, Vec<Mark>>);
            sheet.add_fixed::<Tail>("tail", baton_samples::Postcard);
            sheet.add_fixed::<super::BTreeSet<DiskId>>("trusting", baton_samples::Postcard);
        });
    }
}

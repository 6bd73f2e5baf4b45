//! Opening a node's stores, in two steps.
//!
//! 1. [`Replayed::new`] reads one shard's root, checkpoint and log, and writes nothing. Shards can
//!    do that side by side.
//! 2. [`Replayed::open_all`] has each claim from the pool what its index points to. All else is free.
//!
//! The second step writes off whatever the first could not find, and there is no way back. So a node
//! first asks each shard what it [`lacks`](Replayed::lacks), and waits for approval.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;

use baton_core::transcript::{LogEnd, Transcript, Transcripts};
use baton_proto::admin::HeldReplica;
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::planted::Bug;
use baton_proto::{Position, UnknownVersion, Version};
use bytes::Bytes;

use crate::drive::{Device, Queue, read_now, with_retries};
use crate::engine::{Engine, ImageSize, References, least_demand};
use crate::index::{Change, Image, InChunk, Index, KnownDrive, Logged, Loss, Mark, Place};
use crate::io::run_length;
use crate::layout::{
    Address, COLD_START, DriveId, DriveNumber, Location, RootHead, RowId, Slab, UNIT_BLOCKS, bytes,
    header, unseal_sector,
};
use crate::log::{
    ColdLog, Found, Log, Reader, Root, RootWriter, Segments, Sink, Tail, root_quorum,
};
use crate::probe::StoredMark;
use crate::space::{Footprint, Lease, RowPrice, look_again};
use crate::sums::SumKey;
use crate::{Config, Pool, Roster, ShardStore};

/// Blocks that are read to save an operation: a frame's header, and one more.
const READ_HOLES: u64 = 2;
/// A root that replaces one which can't be read must still be the newer, should a copy of that come back.
const RUN_PAST_ANY: u64 = 1 << 40;
/// The same, if that can only be from a start that was cut short. Many of these are less than one of the other.
const RUN_PAST_UNFINISHED: u64 = 1 << 16;

/// What opening a store found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recovery {
    /// There was a store, but its root or checkpoint is damaged or on a drive that is gone. This is a new one.
    pub is_replaced: bool,
    /// The log is damaged before its end, so changes that were reported flushed are lost. The store
    /// is as it was at some earlier time, and its flushed position says when: an old disk.
    pub cut_short: bool,
    /// Drives or sectors that are lost may have had the only copies of a later root, and the log's true end.
    /// A log leaves a drive that fails, and can't say so on that drive.
    pub may_be_cut_short: bool,
    /// Unapplied writes whose data fails its checksums. They keep their place in the log, and
    /// their blocks count as damaged once they are applied and read.
    pub damaged_entries: u64,
    /// Drives that are gone, empty or old. What they held must be repaired.
    pub lost_drives: u64,
    pub replayed_bytes: u64,
    /// The changes in those bytes, apart from the checkpoint.
    pub replayed_changes: u64,
}

impl Recovery {
    /// Whether the shard may have lost changes that were reported flushed.
    pub fn has_lost_writes(&self) -> bool {
        self.has_lost_changes() || self.damaged_entries > 0
    }

    /// The same, but for damaged entries. Those stay in the log, and every opening finds them again.
    pub(crate) fn has_lost_changes(&self) -> bool {
        self.cut_short || self.may_be_cut_short
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lack {
    /// The end of its log, or what it has on a drive that is gone, empty or old.
    Part,
    /// Its root or checkpoint, and so all of its replicas.
    All,
}

/// One shard's store, read but not yet open.
pub struct Replayed<D> {
    config: Config,
    lease: Lease<D>,
    /// As it will be written for this run.
    root: Root,
    index: Index,
    /// The slabs that the log still needs, each with the address from which it holds.
    slabs: Vec<(Address, Slab)>,
    end: Address,
    footprint: Footprint,
    references: References,
    loss: Loss,
    /// A mark is damaged, so its drive may be old.
    is_in_doubt: bool,
    /// The log is cut short, or the index points to a drive that is lost. No earlier opening knew that.
    has_lost_data: bool,
    /// The shard has never run on these drives.
    is_new: bool,
    has_failed_reads: bool,
    recovery: Recovery,
}

/// The index as one pass over the log rebuilds it.
struct Replay<'a, D> {
    lease: &'a Lease<D>,
    salt: u64,
    index: Index,
    /// The changes that lie among the image's pieces, until that is whole. Their records take far less room.
    deferred: Option<Vec<(Box<[u8]>, Address)>>,
    earlier_slabs: Vec<(Address, Slab)>,
    /// A restart may give a segment's number out again, so the latest slab for it holds.
    cold_slabs: BTreeMap<Address, Slab>,
    /// Where the shard last saved its notes, which is how it acts on a loss.
    noted: Position,
    is_malformed: bool,
    /// The latest that any record is in.
    version: Version,
    /// The image's bytes so far, and once it is whole its size.
    image_bytes: u64,
    image_size: ImageSize,
    changes: u64,
}

impl<D: Device> Replayed<D> {
    /// What a drive fails to read is [lacking](Self::lacks), and no error.
    pub fn new(pool: &Pool<D>, shard: u16) -> io::Result<Self> {
        let lease = pool.lease(shard);
        let Found { newest, unsure, has_unknown, has_failed_reads } = Root::find(&lease);
        let start = lease.geometry().addresses(1).start;
        let run = newest.as_ref().map_or(0, |it| it.head.run);
        let mut replayed = Self {
            config: pool.config().clone(),
            root: Root::new(run, pool.random(), start),
            lease,
            index: Index::default(),
            slabs: Vec::new(),
            end: start,
            footprint: Footprint::default(),
            references: References::default(),
            loss: Loss::default(),
            is_in_doubt: false,
            has_lost_data: false,
            is_new: false,
            has_failed_reads: false,
            recovery: Recovery::default(),
        };
        let is_hidden;
        if let Some(root) = newest {
            // The labels may have missed a rise. A store that went back would drop what is new.
            let refusal = |it| io::Error::other(format!("it was left untouched: its log has {it}"));
            pool.raise_version(replayed.replay(root).map_err(refusal)?);
            replayed.check_marks();
            is_hidden = replayed.may_lack_latest_root(pool, &unsure)
                && unsure.iter().any(|id| !replayed.has_left(*id));
            replayed.recovery.may_be_cut_short =
                is_hidden || replayed.may_lack_latest_root(pool, &[]);
            replayed.has_lost_data |= is_hidden;
            replayed.load_entries();
            replayed.survey();
        } else {
            // Roots that read as zeros look like those of a shard that has never run.
            let roster = pool.roster();
            let has_run = shard < roster.shards() && roster.absent(&pool.drive_ids()).is_empty();
            is_hidden = has_failed_reads || !unsure.is_empty() || has_run;
            (replayed.recovery.is_replaced, replayed.is_new) = (is_hidden, !is_hidden);
        }
        replayed.has_failed_reads |= is_hidden && has_failed_reads;
        let RootHead { run, revision, .. } = replayed.root.head;
        let run = run + 1 + u64::from(has_unknown) * RUN_PAST_UNFINISHED;
        let run = run + u64::from(is_hidden) * RUN_PAST_ANY;
        replayed.root.head = RootHead { run, revision: revision + 1, is_in_use: true };
        replayed.root.has_lost_writes |= replayed.recovery.has_lost_changes();
        Ok(replayed)
    }

    /// What opening the store would give up, although it may be intact on some drive.
    pub fn lacks(&self) -> Option<Lack> {
        self.recovery.is_replaced.then_some(Lack::All).or(self.has_lost_data.then_some(Lack::Part))
    }

    /// Whether the log has been read to its true end, so that [`Self::states`] lacks no volume.
    /// A shard that seems never to have run may have all of its log on drives that are not mounted.
    pub fn has_whole_log(&self) -> bool {
        let Recovery { is_replaced, cut_short, may_be_cut_short, .. } = self.recovery;
        !(self.is_new || is_replaced || cut_short || may_be_cut_short)
    }

    /// Whether opening the store may lose something that it had logged.
    pub fn may_lose_writes(&self) -> bool {
        !self.has_whole_log() || self.recovery.has_lost_writes()
    }

    pub fn states(&self) -> impl Iterator<Item = (baton_proto::VolumeId, &baton_proto::State)> {
        self.index.copies().map(|(id, volume)| (id, &volume.replica().state))
    }

    /// As in [`baton_proto::admin::WriteOff`]. If `has_all_drives`, no drive is away: each is in its
    /// place, though it may be empty or old. What those lack is then destroyed, and not at stake.
    pub fn held(shards: &[Self], has_all_drives: bool) -> Option<Vec<HeldReplica>> {
        let is_final = Self::is_loss_final(shards, has_all_drives);
        let mut held = Vec::new();
        for shard in shards {
            if !is_final && !shard.has_whole_log() {
                return None;
            }
            for (volume, copy) in shard.index.copies() {
                if volume.is_remnant() {
                    return None;
                }
                let (state, last) = (&copy.replica().state, copy.replica().unapplied.back());
                // An unapplied entry that is intact stays in the log.
                let last = last.filter(|_| !is_final && shard.recovery.damaged_entries > 0);
                let at_stake = last.map_or(state.applied, |it| it.entry.stamp);
                held.push(HeldReplica { volume, salvages: state.salvages(), at_stake });
            }
        }
        Some(held)
    }

    /// What each shard can tell replicas in doubt before it starts. `has_all_drives` is as for [`Self::held`].
    pub fn transcripts(shards: &[Self], has_all_drives: bool) -> Transcripts {
        let is_final =
            Self::is_loss_final(shards, has_all_drives) || Bug::AbsentLogIsDestroyed.is_planted();
        let transcribe = |shard: &Self| {
            let end = match shard.has_whole_log() {
                true => LogEnd::Read,
                false => is_final.then_some(LogEnd::Destroyed)?,
            };
            let (index, key) = (&shard.index, SumKey::new(shard.root.salt, shard.lease.version()));
            let mut transcript = Transcript::new(index.notes(), end, index.tombstones().clone());
            for (volume, copy) in index.copies() {
                let replica = copy.replica();
                let mut unapplied =
                    Vec::from_iter(replica.unapplied.iter().map(|it| it.whole(key)));
                let intact = unapplied.iter().take_while(|it| it.record.is_well_formed()).count();
                // An entry whose data is destroyed is no longer at stake.
                unapplied.truncate(if is_final { intact } else { unapplied.len() });
                transcript.add_copy(volume, &replica.state, replica.vote, unapplied);
            }
            Some(transcript)
        };
        Transcripts::new(shards.iter().map(transcribe).collect())
    }

    fn is_loss_final(shards: &[Self], has_all_drives: bool) -> bool {
        has_all_drives && !shards.iter().any(Self::has_failed_reads)
    }

    /// Whether it lacks something that a drive has failed to read, and may yet give.
    pub fn has_failed_reads(&self) -> bool {
        self.has_failed_reads
    }

    /// The drives that were in the pool when the shard last ran.
    pub fn known_drives(&self) -> impl Iterator<Item = DriveId> {
        self.index.drives().values().map(|known| known.id)
    }

    /// Whether the node lacks a drive on which any of these shards may have more than it
    /// [`lacks`](Self::lacks). If so, going on is a write-off.
    pub fn is_any_drive_missed(shards: &[Self], roster: &Roster, pool: &Pool<D>) -> bool {
        let absent = roster.absent(&pool.drive_ids());
        absent.iter().any(|id| shards.iter().any(|shard| !shard.has_left(*id)))
    }

    /// Whether its root says that the drive is being drained, so that no later one is on that alone.
    fn has_left(&self, id: DriveId) -> bool {
        let mut drives = self.index.drives().iter();
        drives.any(|(number, known)| known.id == id && self.root.leaving.contains(number.get()))
    }

    /// Drops the shard's store, so that the pool can be opened without it.
    pub fn erase(pool: &Pool<D>, shard: u16) -> io::Result<()> {
        let lease = pool.lease(shard);
        let Found { newest, has_unknown, .. } = Root::find(&lease);
        let run = newest.map_or(0, |root| root.head.run) + 1;
        let run = run + u64::from(has_unknown) * RUN_PAST_ANY;
        let mut root = Root::new(run, pool.random(), lease.geometry().addresses(1).start);
        root.head = RootHead { run, revision: 1, is_in_use: false };
        RootWriter::open_all(vec![(root, &lease)]).map(drop)
    }

    /// Takes every shard of the pool, in order, each with its queue.
    ///
    /// A log that has gone back in time may point to space that has been reused. Whichever shard
    /// claims it first keeps it, and the other repairs what it thought was there. That is safe
    /// either way, thanks to the checksums, but those that know of a loss go last.
    ///
    /// The last shards are left out if they are new, and their logs would leave the others no room.
    pub fn open_all<Q: Queue<Device = D>>(
        mut shards: Vec<(Self, Q)>,
    ) -> io::Result<Vec<ShardStore<Q>>> {
        let mut segments: Vec<_> =
            shards.iter().map(|(it, _)| Segments::new(it.lease.geometry())).collect();
        for has_lost_writes in [false, true] {
            let is_its_turn = |it: &Self| {
                (it.root.has_lost_writes || it.recovery.has_lost_writes()) == has_lost_writes
            };
            for ((shard, _), segments) in
                shards.iter_mut().zip(&mut segments).filter(|((it, _), _)| is_its_turn(it))
            {
                shard.claim_log(segments);
            }
            Self::claim_units(
                shards.iter_mut().map(|(it, _)| it).filter(|it| is_its_turn(it)).collect(),
            );
        }
        for (Self { lease, index, references, config, .. }, _) in &mut shards {
            let price = RowPrice::new(config, lease.outlook().capacity_units, lease.version());
            lease.tell(least_demand(index, references.image_size, lease.geometry(), price));
        }
        let last_old = shards.iter().rev().find(|(it, _)| !it.is_new);
        let least = last_old.or(shards.last()).map_or(0, |(it, _)| it.lease.shard() + 1);
        let count = shards.first_mut().map_or(0, |(it, _)| it.lease.fit_shards(least));
        if shards.extract_if(.., |(it, _)| it.lease.shard() >= count).count() > 0 {
            tracing::error!(shards = count, "the drives have no room for the logs of more `cores`");
        }
        let roots = shards.iter().map(|(it, _)| (it.root.clone(), &it.lease));
        let roots = RootWriter::open_all(roots.collect())?;
        let all = shards.into_iter().zip(roots).zip(segments);
        Ok(all
            .map(|(((shard, queue), root), segments)| shard.open(queue, root, segments))
            .collect())
    }

    fn open<Q: Queue<Device = D>>(
        self,
        queue: Q,
        root: RootWriter,
        mut segments: Segments,
    ) -> ShardStore<Q> {
        let Self { config, lease, index, end, references, loss, is_in_doubt, recovery, .. } = self;
        let cold = ColdLog::new(lease.geometry(), segments.split_off(COLD_START));
        let log = Log::new(root, segments, end, config.commit_bytes_max, &lease);
        let mut engine = Engine::new(config, index, log, cold, queue, lease, references);
        engine.reconcile_drives(loss);
        if is_in_doubt {
            engine.record(Change::Distrust);
        }
        ShardStore::new(engine, recovery)
    }

    /// Returns the latest version in the log. One that this build doesn't know is no damage.
    fn replay(&mut self, mut root: Root) -> Result<Version, UnknownVersion> {
        let mut version = Version::OLDEST;
        for checkpoint in [root.checkpoint, root.previous] {
            let mut replay = Replay {
                lease: &self.lease,
                salt: root.salt,
                index: Index::default(),
                deferred: (checkpoint.last > Position(0)).then(Vec::new),
                earlier_slabs: Vec::new(),
                cold_slabs: BTreeMap::new(),
                noted: Position(0),
                is_malformed: false,
                version: Version::OLDEST,
                image_bytes: 0,
                image_size: ImageSize::default(),
                changes: 0,
            };
            let reader = Reader::new(&self.lease, &root, checkpoint);
            let Tail { last, end, slabs, is_cut_short, is_unreadable } = reader.replay(&mut replay);
            version = version.max(replay.version).check()?;
            self.has_failed_reads |= is_unreadable;
            if replay.deferred.is_some() || replay.is_malformed {
                continue;
            }
            self.recovery.cut_short =
                is_cut_short || (root.has_lost_writes && replay.noted <= root.inherited);
            self.has_lost_data = is_cut_short;
            self.recovery.replayed_bytes = bytes(end - checkpoint.start);
            self.recovery.replayed_changes = replay.changes;
            (root.checkpoint, root.inherited, root.has_lost_writes) = (checkpoint, last, false);
            root.detours.retain(|(from, _)| (checkpoint.start..=end).contains(from));
            // An emergency checkpoint's image is made before its first slab is known.
            let first = self.lease.geometry().segment(checkpoint.start);
            let has_first = replay
                .earlier_slabs
                .last()
                .is_some_and(|(from, _)| self.lease.geometry().segment(*from) == first);
            let is_in_image = |(from, _): &(Address, Slab)| has_first && *from == checkpoint.start;
            self.references.image_size = replay.image_size;
            self.references.changes = replay.changes;
            replay.earlier_slabs.extend(slabs.into_iter().filter(|it| !is_in_image(it)));
            replay.earlier_slabs.extend(replay.cold_slabs);
            (self.root, self.index, self.slabs, self.end) =
                (root, replay.index, replay.earlier_slabs, end);
            return Ok(version);
        }
        tracing::error!(shard = self.lease.shard(), "the checkpoint is damaged or gone");
        self.recovery.is_replaced = true;
        Ok(version)
    }

    fn check_marks(&mut self) {
        let reached = Mark { run: self.root.head.run, position: self.root.inherited };
        for (&number, known) in self.index.drives() {
            match Standing::of(&self.lease, self.root.salt, number, known) {
                Standing::Lost => {
                    self.loss.drives.push(number);
                    // It is old. The roster makes a start wait only for one that is absent.
                    self.has_lost_data |=
                        self.lease.drive(number).is_some_and(|it| it.id == known.id);
                }
                Standing::InDoubt => self.is_in_doubt = true,
                Standing::Marked(mark) if mark > reached => {
                    (self.recovery.cut_short, self.has_lost_data) = (true, true)
                }
                Standing::Marked(_) => {}
            }
        }
        self.recovery.lost_drives = self.loss.drives.len() as u64;
    }

    /// Whether a quorum for a root could be made of lost and `unsure` drives alone. The smallest pool in
    /// which one of them could have taken a root is itself and the drives that the index knows and still has.
    fn may_lack_latest_root(&self, pool: &Pool<D>, unsure: &[DriveId]) -> bool {
        let (known, roster) = (self.index.drives(), pool.roster());
        let mut lost = roster.absent(&pool.drive_ids());
        lost.extend(self.loss.drives.iter().map(|number| known[number].id));
        lost.extend(unsure);
        let kept = known.len() - self.loss.drives.len();
        lost.iter().any(|id| !roster.is_former(*id) && !self.has_left(*id))
            && lost.len() >= root_quorum(kept + usize::from(unsure.is_empty()))
    }

    /// What can't be found or read counts as zeros, and so fails its checksum.
    fn load_entries(&mut self) {
        let mut segments = Segments::new(self.lease.geometry());
        self.slabs.iter().for_each(|(from, slab)| segments.insert(*from, *slab));
        let (lease, loss, damaged) = (&self.lease, &self.loss, &mut self.recovery.damaged_entries);
        let key = SumKey::new(self.root.salt, lease.version());
        let locate = |logged: &Logged, block, place| {
            let location = match place {
                Place::Log(address) => segments
                    .slab(address)
                    .and_then(|it| lease.device_of(it))
                    .and(segments.locate(address)),
                _ => logged
                    .home_of(block)
                    .filter(|unit| !loss.has_unit(*unit))
                    .map(|it| it.start().plus(u64::from(block) % UNIT_BLOCKS)),
            };
            location.and_then(|at| Some((at, &lease.drive(at.drive)?.device)))
        };
        let entries = self.index.volumes().flat_map(|(_, volume)| &volume.replica().unapplied);
        let wanted = entries.flat_map(|logged| {
            logged.places().filter_map(move |(block, place)| locate(logged, block, place))
        });
        let mut found = read_in_runs(wanted.collect(), lease.geometry().slab_blocks);
        let mut has_failed = false;
        let assemble = |logged: &Logged, found: &mut BTreeMap<Location, Bytes>| {
            let (mut data, mut has_failed) = (Vec::new(), false);
            for (block, place) in logged.places() {
                let read =
                    locate(logged, block, place).map(|(at, device)| match found.remove(&at) {
                        Some(block) => Ok(block),
                        None => with_retries(|| read_now(device, at.block, 1)).map(Bytes::from),
                    });
                has_failed |= matches!(read, Some(Err(_)));
                match read.and_then(Result::ok) {
                    Some(block) => data.extend_from_slice(&block),
                    None => data.resize(data.len() + BLOCK_BYTES, 0),
                }
            }
            let data = Bytes::from(data);
            let is_intact =
                Logged { data: data.clone(), ..logged.clone() }.whole(key).record.is_well_formed();
            (data, is_intact || logged.blocks().is_none(), has_failed)
        };
        let Ok(()) = self.index.load_entries(|logged: &Logged| {
            let (mut data, mut is_intact, is_unread) = assemble(logged, &mut found);
            has_failed |= is_unread;
            let places = || logged.places().map(|(block, place)| locate(logged, block, place));
            if !is_intact
                && !has_failed
                && let Some(wanted) = places().collect::<Option<Vec<_>>>()
            {
                let devices: BTreeMap<_, _> =
                    wanted.iter().map(|(at, it)| (at.drive, *it)).collect();
                let again = look_again(&Vec::from_iter(devices.into_values()), || {
                    let mut found = read_in_runs(wanted.clone(), lease.geometry().slab_blocks);
                    match assemble(logged, &mut found) {
                        (_, false, true) => Err(std::io::ErrorKind::Other.into()),
                        (data, is_intact, _) => Ok(is_intact.then_some(data)),
                    }
                });
                has_failed |= again.is_err();
                if let Ok(Some(right)) = again {
                    (data, is_intact) = (right, true);
                }
            }
            *damaged += u64::from(!is_intact);
            Ok::<_, Infallible>(data)
        });
        self.has_failed_reads |= has_failed;
        self.has_lost_data |= has_failed;
    }

    /// The one pass over the whole index.
    fn survey(&mut self) {
        let Self { index, footprint, references, loss, lease, slabs, has_lost_data, .. } = self;
        let geometry = lease.geometry();
        let mut add_unit = |unit| match loss.has_unit(unit) {
            true => *has_lost_data = true,
            false => footprint.add(unit),
        };
        let add_place = |references: &mut References, key, place| {
            if let Place::Log(address) = place {
                references.add_referrer(geometry.segment(address), key);
            }
        };
        for ((id, first), chunk) in index.chunks(Default::default()) {
            let key = |within| (id, RowId(first.0 + u64::from(within)));
            chunk.survey(|within, found| match found {
                InChunk::Home(unit) => add_unit(unit),
                InChunk::Cells(unit, cells) => references.add_cells(unit, cells),
                InChunk::Page(cell) => references.add_page(cell),
                InChunk::Logged(address) => add_place(references, key(within), Place::Log(address)),
                InChunk::Stranded => references.add_promotion(key(within)),
            });
        }
        references.close().for_each(&mut add_unit);
        for (id, volume) in index.volumes() {
            for (logged, row) in
                volume.replica().unapplied.iter().filter_map(|it| Some((it, it.noted_row()?)))
            {
                logged.units.iter().copied().for_each(&mut add_unit);
                logged.places().for_each(|(_, place)| add_place(references, (id, row), place));
            }
        }
        let needed: BTreeSet<_> = references.segments().collect();
        *has_lost_data |= slabs.iter().any(|(from, slab)| {
            needed.contains(&geometry.segment(*from)) && loss.drives.contains(&slab.drive)
        });
    }

    /// All at once, since they share most slabs. Each loses those that were claimed before it.
    fn claim_units(mut shards: Vec<&mut Self>) {
        let mut all = Footprint::default();
        shards.iter_mut().for_each(|it| it.loss.units = all.add_all(&it.footprint));
        let taken = shards.first_mut().map(|it| it.lease.claim_units(&all)).unwrap_or_default();
        for Self { loss, footprint, .. } in shards {
            let footprint = std::mem::take(footprint);
            loss.units.extend(taken.iter().filter(|unit| footprint.contains(**unit)));
            loss.units.sort_unstable();
            loss.units.dedup();
        }
    }

    /// A slab that it can't have counts as one on a drive that is gone.
    fn claim_log(&mut self, segments: &mut Segments) {
        let geometry = self.lease.geometry();
        let replayed = geometry.segment(self.root.checkpoint.start);
        let mut unplaced: BTreeSet<_> = self.references.segments().collect();
        for slabs in self.slabs.chunk_by(|a, b| geometry.segment(a.0) == geometry.segment(b.0)) {
            let segment = geometry.segment(slabs[0].0);
            let is_replayed = segment >= replayed && !geometry.is_cold(segment);
            if !unplaced.remove(&segment) && !is_replayed {
                continue;
            }
            for &(from, slab) in slabs {
                // Nothing has checked what an old drive holds of the others.
                let is_old = !is_replayed && self.loss.drives.contains(&slab.drive);
                let is_shared = segments.sharers(slab).any(|other| other != segment);
                let is_ours = !is_old && (is_shared || self.lease.claim_slab(slab));
                segments.insert(from, if is_ours { slab } else { slab.into_lost() });
            }
        }
        self.loss.log.extend(unplaced.into_iter().map(|segment| geometry.addresses(segment)));
    }
}

/// What has become of a drive that the index knows of.
enum Standing {
    /// It is gone, empty or old.
    Lost,
    /// Its mark is damaged.
    InDoubt,
    Marked(Mark),
}

impl Standing {
    fn of<D: Device>(lease: &Lease<D>, salt: u64, number: DriveNumber, known: &KnownDrive) -> Self {
        let Some(drive) = lease.drive(number).filter(|drive| drive.id == known.id) else {
            return Self::Lost;
        };
        let Ok(block) = read_now(&drive.device, header::mark(lease.shard()), 1) else {
            return Self::InDoubt;
        };
        let mark = match unseal_sector::<StoredMark>(&block) {
            Some(stored) if stored.salt == salt => stored.mark,
            None if block.iter().any(|byte| *byte != 0) => return Self::InDoubt,
            _ => Mark::default(),
        };
        if mark < known.mark { Self::Lost } else { Self::Marked(mark) }
    }
}

impl<D: Device> Sink for Replay<'_, D> {
    fn is_lost(&self, drive: DriveNumber) -> bool {
        let standing = |known| Standing::of(self.lease, self.salt, drive, known);
        matches!(self.index.drives().get(&drive).map(standing), Some(Standing::Lost))
    }

    fn take(&mut self, record: &[u8], position: Position, address: Address) {
        self.version = record.first().map_or(self.version, |it| self.version.max(Version(*it)));
        let Some((format, change)) = decode(record) else { return self.is_malformed = true };
        if let Change::Notes(_) = change {
            self.noted = position;
        }
        match change {
            Change::Image(_) => self.image_bytes += record.len() as u64,
            _ => self.changes += 1,
        }
        match (change, &mut self.deferred) {
            (Change::ColdSegment(from, slab), _) => drop(self.cold_slabs.insert(from, slab)),
            (Change::Image(Image::End(mut slabs)), Some(_)) => {
                self.cold_slabs.extend(slabs.extract_if(.., |(from, _)| *from >= COLD_START));
                self.earlier_slabs = slabs;
                self.image_size = ImageSize::new(self.index.image_blocks(), self.image_bytes);
                for (record, address) in self.deferred.take().into_iter().flatten() {
                    let (format, change) = decode(&record).expect("it has been decoded before");
                    self.index.make(change, format, address, &mut Vec::new());
                }
            }
            (Change::Image(piece), Some(_)) => self.index.load(piece),
            (_, Some(deferred)) => deferred.push((record.into(), address)),
            (change, None) => drop(self.index.make(change, format, address, &mut Vec::new())),
        }
    }
}

fn decode(record: &[u8]) -> Option<(Version, Change)> {
    let (format, change) = Version::unstamp(record, |it| postcard::from_bytes(it)).ok()?;
    Some((format, change.ok()?))
}

/// Reads these blocks with few operations. It leaves out all of each run that fails, since one bad
/// sector is enough for that.
fn read_in_runs<D: Device>(
    mut wanted: Vec<(Location, &D)>,
    slab_blocks: u64,
) -> BTreeMap<Location, Bytes> {
    wanted.sort_unstable_by_key(|(at, _)| *at);
    wanted.dedup_by_key(|(at, _)| *at);
    let (mut runs, mut rest) = (Vec::new(), &wanted[..]);
    while let Some(&(_, device)) = rest.first() {
        let count = run_length(rest.iter().map(|(at, _)| *at), READ_HOLES, slab_blocks);
        runs.push((device, Vec::from_iter(rest[..count].iter().map(|(at, _)| *at))));
        rest = &rest[count..];
    }
    let read = |device: &D, run: &Vec<Location>| {
        let (first, last) = (run[0].block, run[run.len() - 1].block);
        let data = Bytes::from(read_now(device, first, last + 1 - first).ok()?);
        let block = |&at: &Location| {
            let start = bytes(at.block - first) as usize;
            (at, data.slice(start..start + BLOCK_BYTES))
        };
        Some(Vec::from_iter(run.iter().map(block)))
    };
    D::for_each(&runs, read).into_iter().flatten().flatten().collect()
}

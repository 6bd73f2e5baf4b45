//! What a clone lacks because its base does.
//!
//! A gap of the base's is an unfilled extent to a clone that still has its origin, and a missing block
//! to any other. A missing block counts only in blocks that the clone or one of its snapshots still
//! inherits, so a guest can mend a lost block by writing it, as on any volume.

use baton_proto::peer::Want;
use baton_proto::{Extent, Index, Version, VolumeId};
use roaring::RoaringBitmap;

use crate::drive::Queue;
use crate::engine::Engine;
use crate::index::{BASE_GAP, Volume};
use crate::jobs::Jobs;

pub struct Heir<'a, Q: Queue> {
    engine: &'a Engine<Q>,
    jobs: &'a Jobs,
    clone: &'a Volume,
    extents: &'a RoaringBitmap,
    base_id: VolumeId,
}

impl<'a, Q: Queue> Heir<'a, Q> {
    /// `None` if the volume has no base.
    pub fn new(engine: &'a Engine<Q>, jobs: &'a Jobs, clone: &'a Volume) -> Option<Self> {
        Some(Self {
            engine,
            jobs,
            clone,
            extents: clone.inherited_extents()?,
            base_id: clone.base()?,
        })
    }

    pub fn next_unfilled(&self, from: Extent) -> Option<Extent> {
        let first = self.is_filling().then(|| first_in_both(self.gaps(), self.extents, from))??;
        match self.skipped().filter(|it| it.contains(first)) {
            Some(skipped) => first_in_both(&(self.gaps() - skipped), self.extents, first),
            None => Some(first),
        }
    }

    pub fn unfilled_extents(&self) -> u64 {
        if !self.is_filling() {
            return 0;
        }
        let gaps = self.gaps() & self.extents;
        self.skipped().map_or(gaps.len(), |skipped| gaps.difference_len(skipped))
    }

    /// What it lacks of the extent, incomplete or unfilled.
    pub fn want(&self, extent: Extent) -> Want {
        let needed = self.clone.needed_of_base(extent);
        let fills = self.fills(extent);
        let mut want = self.jobs.want(self.engine, self.base_id, extent);
        want.damaged.retain(|block| needed.contains(*block));
        want.gaps.retain(|_| fills || !needed.is_empty());
        want
    }

    /// The first incomplete extent from this one on, if that comes before `end`.
    pub fn next_incomplete(&self, mut from: Extent, end: Option<Extent>) -> Option<Extent> {
        let gaps = self.needed_gaps();
        loop {
            let damaged = self.base().replica().missing_blocks.extents().range(from..).next();
            let unread = self.jobs.unreadable_extents(self.base_id, from).next();
            let next = [damaged, unread, gaps.range(from..).next()].into_iter().flatten().min();
            let next = next.filter(|next| end.is_none_or(|end| *next < end))?;
            if self.is_lacking(next) {
                return Some(next);
            }
            from = next + 1;
        }
    }

    /// How many extents are incomplete, apart from these.
    pub fn incomplete_beside(&self, counted: &RoaringBitmap) -> u64 {
        let mut incomplete = self.base().replica().missing_blocks.extents().clone();
        incomplete.extend(self.jobs.unreadable_extents(self.base_id, 0));
        incomplete |= self.needed_gaps();
        ((incomplete & self.extents) - counted).iter().filter(|it| self.is_lacking(*it)).count()
            as u64
    }

    /// As [`MissingBlocks::gaps_end`](baton_core::store::MissingBlocks::gaps_end).
    pub fn gaps_end(&self) -> Option<Index> {
        let unread = self.jobs.unreadable_extents(self.base_id, 0);
        let mut damaged = self.base().replica().missing_blocks.extents().iter().chain(unread);
        let end = self.next_incomplete(0, None).map_or(0, |_| BASE_GAP.end);
        (!damaged.any(|it| self.is_lacking(it))).then_some(end)
    }

    /// The base's id, if the clone lacks something of this extent there.
    pub fn base_if_lacking(&self, extent: Extent) -> Option<VolumeId> {
        self.is_lacking(extent).then_some(self.base_id)
    }

    fn is_lacking(&self, extent: Extent) -> bool {
        let want = self.want(extent);
        !(want.gaps.is_empty() && want.damaged.is_empty())
    }

    fn is_filling(&self) -> bool {
        self.clone.is_filling_base()
    }

    fn fills(&self, extent: Extent) -> bool {
        self.is_filling()
            && self.extents.contains(extent)
            && !self.skipped().is_some_and(|it| it.contains(extent))
    }

    /// The extents that its fill leaves as gaps, as if they had been filled and then freed.
    fn skipped(&self) -> Option<&'a RoaringBitmap> {
        let may_shrink = self.engine.lease().version() >= Version::SHRINKING_BASES;
        may_shrink.then(|| self.clone.replaced_extents())
    }

    /// The base's gaps that only another replica can fill for it.
    fn needed_gaps(&self) -> RoaringBitmap {
        match self.is_filling() {
            true => RoaringBitmap::new(),
            false => (self.gaps() - self.clone.replaced_extents()) & self.extents,
        }
    }

    fn base(&self) -> &'a Volume {
        self.engine.index().volume(self.base_id)
    }

    fn gaps(&self) -> &'a RoaringBitmap {
        self.base().replica().missing_blocks.unfilled()
    }
}

fn first_in_both(a: &RoaringBitmap, b: &RoaringBitmap, mut from: Extent) -> Option<Extent> {
    loop {
        let in_a = a.range(from..).next()?;
        from = b.range(in_a..).next()?;
        if from == in_a {
            return Some(from);
        }
    }
}

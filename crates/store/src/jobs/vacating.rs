//! Moving a row's blocks out of their homes and cells, once they have been read.
//!
//! A damaged block may be the last copy, and yet read right. So it keeps its place until it does, or is
//! replaced.

use bytes::Bytes;

use super::{Block, Jobs};
use crate::bits::Bits;
use crate::compaction::Lifted;
use crate::drive::Queue;
use crate::engine::Engine;
use crate::index::{Change, ExtentRef, Page, Place, Slot, unit_of};
use crate::layout::{ExtentKey, Unit};
use crate::promotion::Run;

/// What a row is to let go of.
#[derive(Default)]
pub struct Places {
    pub homes: Vec<Unit>,
    /// The cells of these blocks.
    pub loose: Bits,
}

/// How the blocks of a place that is vacated reach their next one.
#[derive(Clone, Copy)]
pub enum Route {
    ByCommit,
    /// By way of [`Jobs::take_lifted`].
    Direct,
    /// Loose blocks go to their units' homes, by way of [`Jobs::take_promoted`].
    Home,
}

type ReadBlock = (u8, Slot, Bytes);

/// The places whose blocks have all been read, and have not changed since.
struct Movable {
    /// Each by its unit's number in the extent.
    homes: Vec<(usize, Vec<ReadBlock>)>,
    /// The loose blocks that may do without their cells, and those of them that must be written anew.
    loose: Bits,
    loose_data: Vec<ReadBlock>,
}

impl Places {
    /// The row's homes and cells in the units that pass a test.
    pub fn of(extent: ExtentRef, must_move: impl Fn(Unit) -> bool) -> Self {
        let loose = extent.loose.placed().filter(|(_, cell)| must_move(cell.unit));
        Self {
            homes: extent.row.homes.into_iter().flatten().filter(|it| must_move(*it)).collect(),
            loose: loose.map(|(block, _)| block).collect(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.homes.is_empty() && self.loose.is_empty()
    }

    /// The blocks that rest in them.
    pub(super) fn blocks(&self, extent: ExtentRef) -> Bits {
        let is_there = |block: &u8| match extent.loose.get(*block) {
            Some(cell) => cell.is_some() && self.loose.contains(*block),
            None => extent.row.homes[unit_of(*block)].is_some_and(|it| self.homes.contains(&it)),
        };
        extent.at_home().iter().filter(is_there).collect()
    }
}

impl Jobs {
    /// Whether the row has a page, home or cell on a draining drive, with nothing damaged or unreadable in it.
    pub fn may_drain_any_of<Q: Queue>(
        &self,
        engine: &Engine<Q>,
        key @ (id, row): ExtentKey,
    ) -> bool {
        let (volume, must_move) =
            (engine.index().volume(id), |it: Unit| !engine.lease().is_active(it.drive));
        let extent = volume.map().extent(row);
        let bad = volume.replica().missing_blocks.damaged(row) | self.unreadable.blocks(key);
        let is_sound = |home| {
            (Places { homes: vec![home], loose: Bits::NONE }.blocks(extent) & bad).is_empty()
        };
        let Places { homes, loose } = Places::of(extent, must_move);
        self.unreadable.pages(id, row.extent()).all(|it| it != row)
            && (extent.row.page.is_some_and(|it| must_move(it.unit))
                || !(loose & !bad).is_empty()
                || homes.into_iter().any(is_sound))
    }

    pub(super) fn rewrite<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        key: ExtentKey,
        page: Option<&Page>,
        (places, route): (Places, Route),
        read: &[Block],
    ) {
        let Movable { homes, loose, loose_data } = movable(engine, key, page, &places, read);
        if let Route::Direct = route {
            let homes = homes.iter().filter_map(|(at, it)| Lifted::home(engine, key, *at, it));
            let cells = loose_data.iter().filter_map(|it| Lifted::cell(engine, key, it.0, &it.2));
            return self.lifted.extend(homes.chain(cells));
        }
        let extent = engine.index().volume(key.0).map().extent(key.1);
        let has_usable_home = |block| {
            extent.row.homes[unit_of(block)].is_none_or(|home| engine.lease().is_usable(home.drive))
        };
        // A home on a drive that fails or is leaving is write-back's to deal with.
        if let Route::Home = route
            && loose.iter().all(has_usable_home)
        {
            let blocks = loose_data.iter().map(|(block, _, data)| (*block, data));
            return self.promoted.extend(Run::all(engine, key, blocks));
        }
        let stranded = extent.stranded();
        // Blocks that have a home to go to free their cells, and take nothing.
        let may_move = match (loose & !stranded).is_empty() {
            true => engine.takes_copies(loose.len()),
            false => engine.takes_data(),
        };
        if may_move && !loose.is_empty() {
            engine.stats_mut().promoted_blocks += (loose & stranded).len();
            for unit in loose_data.chunk_by(|a, b| unit_of(a.0) == unit_of(b.0)) {
                engine.put_unit(key, unit.to_vec(), false, None);
            }
            let still_loose = engine.index().volume(key.0).map().extent(key.1).loose.blocks();
            let cells = Vec::from_iter((loose & still_loose).iter().map(|block| (block, None)));
            if !cells.is_empty() {
                engine.record(Change::Cells { key, cells });
            }
        }
        for (at, blocks) in homes {
            if engine.takes_data() {
                engine.put_unit(key, blocks, true, Some(at));
            }
        }
    }
}

fn movable<Q: Queue>(
    engine: &Engine<Q>,
    key: ExtentKey,
    page: Option<&Page>,
    places: &Places,
    read: &[Block],
) -> Movable {
    let view = engine.index().volume(key.0).view(key.1, page);
    let (needless, extent) = (engine.index().needless(key), view.extent);
    let is_needed = |block: &u8| match view.slot(*block).place {
        Place::Damaged => {
            view.may_read_right(*block)
                && view.in_log(*block).is_none()
                && !needless.contains(*block)
        }
        place => place == Place::Home,
    };
    let with_data = |block: u8| {
        Some((block, view.slot(block), read.iter().find(|it| it.number == block)?.data.clone()?))
    };
    let homes = extent.row.homes.into_iter().enumerate();
    let homes = homes.filter(|(_, home)| home.is_some_and(|it| places.homes.contains(&it)));
    let homes = homes.filter_map(|(at, _)| {
        let needed = (extent.homed() & Bits::of_groups(1 << at)).iter().filter(is_needed);
        Some((at, needed.map(with_data).collect::<Option<_>>()?))
    });
    let placed = places.loose & extent.loose.placed().map(|(block, _)| block).collect();
    let needed: Bits = placed.iter().filter(is_needed).collect();
    let loose_data = Vec::from_iter(needed.iter().filter_map(with_data));
    let loose = (placed & !needed) | loose_data.iter().map(|it| it.0).collect();
    Movable { homes: homes.collect(), loose, loose_data }
}

//! For tests: counts a node's room from scratch, and compares that with the accounts that it keeps as it goes.

use std::collections::{BTreeMap, BTreeSet};

use crate::compaction::Compaction;
use crate::drive::Queue;
use crate::engine::{Engine, SharedUnits};
use crate::fold::Fold;
use crate::index::{Garbage, Place, Tally, Volume};
use crate::layout::{Cell, DriveId, Unit};

type Shard<'a, Q> = (&'a Engine<Q>, &'a Fold, &'a Compaction);

/// It must be given all of the node's shards.
pub fn check<Q: Queue>(shards: &[Shard<Q>]) -> Result<(), String> {
    let mut drives = BTreeMap::<DriveId, BTreeSet<Unit>>::new();
    for &shard @ (engine, ..) in shards {
        check_tally(engine)?;
        engine.lease().drives().iter().for_each(|drive| _ = drives.entry(drive.id).or_default());
        for unit in units(shard)? {
            let drive = engine.lease().drive(unit.drive).ok_or(format!("{unit:?} has no drive"))?;
            require(drives.entry(drive.id).or_default().insert(unit), "a unit has two uses", unit)?;
        }
    }
    drives.into_iter().try_for_each(|(id, units)| {
        let counts = (shards[0].0.lease().used_units(id), units.len() as u64);
        require(counts.0.is_none_or(|it| it == counts.1), "the pool has miscounted units", counts)
    })
}

/// Each that the shard has taken from the pool.
fn units<Q: Queue>((engine, fold, compaction): Shard<Q>) -> Result<Vec<Unit>, String> {
    let rows = engine.index().chunks(Default::default()).flat_map(|(_, it)| it.places());
    let entries = engine.index().volumes().flat_map(|(_, it)| &it.replica().unapplied);
    let places = rows
        .chain(entries.flat_map(|it| &it.units).copied().map(Garbage::Unit))
        .chain(engine.garbage().cloned().flat_map(Garbage::into_parts))
        .chain(fold.unrecorded())
        .chain(compaction.unrecorded(engine));
    let (mut units, mut pages, mut cells) = (Vec::new(), Vec::new(), Vec::new());
    for place in places {
        match place {
            Garbage::Unit(unit) => units.push(unit),
            Garbage::Page(page) => pages.push(page.cell()),
            Garbage::Cell(cell) => cells.push(cell),
            Garbage::Chunk(_) | Garbage::Group(_) => unreachable!("it was taken apart"),
        }
    }
    check_cells(pages, engine.pages())?;
    check_cells(cells, engine.cells())?;
    units.extend(engine.pages().units().chain(engine.cells().units()));
    Ok(units)
}

fn check_cells(mut found: Vec<Cell>, shared: &SharedUnits) -> Result<(), String> {
    found.sort_unstable();
    let counts = (shared.used_cells(), found.len() as u64);
    require(counts.0 == counts.1 && shared.cells().eq(found), "cells are miscounted", counts)
}

/// The tally is what the pool is told is owed.
fn check_tally<Q: Queue>(engine: &Engine<Q>) -> Result<(), String> {
    let mut all = Tally::default();
    for (id, volume) in engine.index().volumes() {
        let tallies = (volume.map().tally(), volume.map().recount());
        require(tallies.0 == tallies.1, "a map's tally is off", (id, tallies))?;
        check_places(volume)?;
        all += volume.tally();
    }
    require(all == engine.index().tally(), "the index's tally is off", all)
}

fn check_places(volume: &Volume) -> Result<(), String> {
    volume.map().extents(Default::default()).try_for_each(|(row, extent)| {
        let view = volume.view(row, None);
        let is_placed = |it: u8| view.slot(it).place != Place::Home || extent.cell(it).is_some();
        require(extent.row.data.iter().all(is_placed), "a block at rest has no place", row)?;
        require((extent.loose.blocks() & !extent.row.data).is_empty(), "zeros are loose", row)
    })
}

fn require(holds: bool, what: &str, detail: impl std::fmt::Debug) -> Result<(), String> {
    if holds { Ok(()) } else { Err(format!("the account of room is wrong: {what}: {detail:?}")) }
}

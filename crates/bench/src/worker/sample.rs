//! Reading a sample of a snapshot.
//!
//! A snapshot that is not of one instant is most likely to show it in the writes nearest to its
//! call. Writes from any other time show whether it has since changed or lost anything.

use std::collections::BTreeSet;
use std::ops::Range;

use baton_nbd_client::{Client, Error};
use rand::seq::IndexedRandom;

use crate::clock::Micros;
use crate::history::{DiskHistory, Kind, Op, Seen};
use crate::image::{self, Image};
use crate::stamp::Stamper;
use crate::traffic::Rng;

/// How many of a disk's writes are taken from before the call, from during and after it, and at most
/// how many from anywhere.
const BEFORE: usize = 8;
const AFTER: usize = 16;
const ANYWHERE: usize = 8;
/// Of a long write, the first and the last units are read.
const ENDS_UNITS: u64 = 2;

/// What to read of one disk.
pub struct Sample {
    tag: u64,
    unit: u64,
    units: BTreeSet<u64>,
}

impl Sample {
    pub fn of(disk: &DiskHistory, tag: u64, call: &Range<Micros>, rng: &mut Rng) -> Self {
        let (before, after) =
            disk.ops.split_at(disk.ops.partition_point(|op| op.sent < call.start));
        let is_write = |op: &&Op| op.access.kind == Kind::Write;
        let writes = (before.iter().rev().filter(is_write).take(BEFORE))
            .chain(after.iter().filter(is_write).take(AFTER))
            .chain(disk.ops.sample(rng, ANYWHERE).filter(is_write));
        let ends = |units: Range<u64>| {
            let Range { start, end } = units;
            units.filter(move |unit| unit - start < ENDS_UNITS || end - unit <= ENDS_UNITS)
        };
        Self { tag, unit: disk.unit, units: writes.flat_map(|op| ends(disk.units(op))).collect() }
    }
}

/// Blocks until it has each unit's disk, number and value.
pub fn read(
    samples: &[Sample],
    images: &[Image],
    exports: &[String],
) -> Result<Vec<(usize, u64, Seen)>, Error> {
    let (stamper, mut found) = (Stamper::new(), Vec::new());
    for (disk, (Sample { tag, unit, units }, uri)) in samples.iter().zip(exports).enumerate() {
        let mut export = Client::connect(uri)?;
        for &number in units {
            let data = export.read(number * unit, *unit as u32)?;
            found.push((
                disk,
                number,
                image::judge(&stamper, images.get(disk), &data, number * unit, *tag),
            ));
        }
    }
    Ok(found)
}

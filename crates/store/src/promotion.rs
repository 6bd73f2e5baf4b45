//! Promotion: once a unit has a home, its loose blocks leave their cells for that.
//!
//! They are read, verified and logged again, which frees the cells, and write-back does the rest. So only
//! write-back ever writes to a home that is in use. Until then each is read from its cell, and both its
//! cell and the home count as used. So nothing waits for this, and it needs no room but the log's.

use std::time::Duration;

use baton_proto::Time;

use crate::drive::Queue;
use crate::engine::{BLOCK_COST, EXTENT_COST, Engine};
use crate::jobs::{Jobs, Permit, Places, Route, Task};
use crate::layout::{ExtentKey, UNIT_BLOCKS, blocks};

/// How many rows are read at once.
const WIDTH: usize = 8;
/// The pause between two rounds. The second finds what could not move during the first.
const REST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Promotion {
    cursor: ExtentKey,
    rest_until: Time,
    moving: Permit,
}

impl Promotion {
    /// Returns when it wants another turn, other than for an operation's end.
    pub fn step<Q: Queue>(
        &mut self,
        now: Time,
        engine: &mut Engine<Q>,
        jobs: &mut Jobs,
    ) -> Option<Time> {
        engine.next_promotion(ExtentKey::default())?;
        while now >= self.rest_until {
            let is_behind =
                engine.log().backlog_blocks() > blocks(engine.config().commit_bytes_max);
            if self.moving.lent() >= WIDTH || is_behind {
                return None;
            }
            let next = engine.next_promotion(self.cursor);
            let Some(key) = next.filter(|_| engine.takes_copies(UNIT_BLOCKS)) else {
                (self.cursor, self.rest_until) = (next.unwrap_or_default(), now + REST);
                break;
            };
            self.cursor = (key.0, key.1.next());
            // Repair brings a damaged block to the log, which frees its cell too.
            let loose = engine.index().get(key.0).map(|volume| {
                let damaged = volume.replica().missing_blocks.damaged(key.1);
                volume.map().extent(key.1).stranded() & !damaged
            });
            let loose = loose.unwrap_or_default();
            if loose.is_empty() {
                engine.end_promotion(key);
            } else {
                let places = Places { homes: Vec::new(), loose };
                jobs.start(engine, key, Task::Vacate(self.moving.clone(), places, Route::ByCommit));
            }
            if !engine.spend(EXTENT_COST + BLOCK_COST * loose.len()) {
                return Some(now);
            }
        }
        Some(self.rest_until)
    }
}

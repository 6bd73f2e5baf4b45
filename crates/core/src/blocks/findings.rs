//! What earlier fetches have learnt of the blocks that a copy still lacks.

use std::time::Duration;

use baton_proto::fetch::Image;
use baton_proto::{Extent, Time};
use roaring::RoaringBitmap;

use super::Verdict;

#[derive(Default)]
pub struct Findings {
    pub members: Hopeless,
    pub origin: Hopeless,
    /// If the origin is a remnant: the extents of which it has said that it lacks some blocks.
    pub torn: RoaringBitmap,
    /// Since when the origin has given nothing that was asked of it.
    silent_since: Option<Time>,
    /// The origin that those three are about.
    image: Option<Image>,
}

impl Findings {
    /// Drops what was found of any other origin.
    pub fn set_origin(&mut self, image: Option<Image>) {
        if self.image != image {
            *self = Self { members: std::mem::take(&mut self.members), image, ..Self::default() };
        }
    }

    pub fn of_origin(&self, image: Image, extent: Extent) -> Verdict {
        if self.image == Some(image) { self.origin.get(extent) } else { Verdict::Postponed }
    }

    pub fn note_origin(&mut self, now: Time, has_answered: bool) {
        self.silent_since = (!has_answered).then(|| self.silent_since.unwrap_or(now));
    }

    pub fn origin_silent_for(&self, now: Time) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn is_empty(&self) -> bool {
        [&self.members.all, &self.origin.all, &self.torn].iter().all(|it| it.is_empty())
            && self.silent_since.is_none()
    }
}

/// The extents whose last fetch was hopeless, as far as some sources go.
#[derive(Default)]
pub struct Hopeless {
    all: RoaringBitmap,
    lost: RoaringBitmap,
    drive_out: RoaringBitmap,
}

impl Hopeless {
    pub fn get(&self, extent: Extent) -> Verdict {
        match () {
            () if self.lost.contains(extent) => Verdict::Lost,
            () if self.drive_out.contains(extent) => Verdict::DriveOut,
            () if self.all.contains(extent) => Verdict::Unreadable,
            () => Verdict::Postponed,
        }
    }

    /// What is lost stays so, though a source can't be asked again.
    pub fn set(&mut self, extent: Extent, verdict: Verdict) {
        match verdict {
            Verdict::DriveOut => self.drive_out.insert(extent),
            _ => self.drive_out.remove(extent),
        };
        match verdict {
            Verdict::Postponed | Verdict::Away if self.lost.contains(extent) => {}
            Verdict::Lost => _ = (self.all.insert(extent), self.lost.insert(extent)),
            Verdict::DriveOut | Verdict::Unreadable => {
                _ = (self.all.insert(extent), self.lost.remove(extent))
            }
            _ => _ = (self.all.remove(extent), self.lost.remove(extent)),
        }
    }
}

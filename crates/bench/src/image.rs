//! The image that one disk of each of a class's VMs is cloned from. It holds that disk's working set.

use baton_nbd_client::{Client, Error};
use rustc_hash::FxHashSet;

use crate::history::Seen;
use crate::protocol::Plan;
use crate::stamp::{Author, Stamper};
use crate::traffic::{self, Scatter};
use crate::workload::MIB;

pub struct Image {
    /// Marks its stamps.
    tag: u64,
    unit: u64,
    /// Where its clones have their working sets.
    pub scatter: Scatter,
    /// The numbers of the MiB that have data.
    runs: FxHashSet<u64>,
}

impl Image {
    /// One for each disk, or none if the class is not cloned. Every worker makes the same.
    pub fn all_of(plan: &Plan, class: usize) -> Vec<Self> {
        let spec = &plan.classes[class];
        let image = |(disk, size)| {
            let number = (class << 16) + disk;
            let scatter =
                Scatter::new(size / MIB, &mut traffic::stream(plan.seed, "image", number));
            let runs = (0..spec.working_set_mib).map(|run| scatter.place(run)).collect();
            Self {
                tag: plan.nonce.wrapping_sub(1 + number as u64),
                unit: spec.unit(),
                scatter,
                runs,
            }
        };
        spec.volumes().enumerate().filter(|_| spec.cloned).map(image).collect()
    }

    /// It blocks.
    pub fn write_to(&self, uri: &str) -> Result<(), Error> {
        let (stamper, mut export) = (Stamper::new(), Client::connect(uri)?);
        let mut data = vec![0; MIB as usize];
        for start in self.runs.iter().map(|run| run * MIB) {
            for (unit, i) in data.chunks_exact_mut(self.unit as usize).zip(0..) {
                let author = Author { disk: self.tag, write: 0, host: 0, time: 0 };
                stamper.write(unit, start + i * self.unit, author);
            }
            export.write(start, &data)?;
        }
        Ok(())
    }
}

/// What a read has found in one unit of the disk with this tag. The checker takes the image's data for
/// the zeros that a disk starts with, and so zeros in its place are damage.
pub fn judge(stamper: &Stamper, image: Option<&Image>, unit: &[u8], offset: u64, tag: u64) -> Seen {
    let image = image.filter(|it| it.runs.contains(&(offset / MIB)));
    match (stamper.read(unit, offset, tag), image) {
        (Seen::Zeros, Some(_)) => Seen::Damaged,
        (Seen::Misplaced, Some(it)) if stamper.read(unit, offset, it.tag) == Seen::Write(0) => {
            Seen::Zeros
        }
        (seen, _) => seen,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clone_starts_with_its_own_image_and_with_nothing_else() {
        let scatter = Scatter::new(9, &mut traffic::stream(1, "test", 0));
        let image = Image { tag: 5, unit: 512, scatter, runs: [0].into_iter().collect() };
        let stamper = Stamper::new();
        let found = |disk: Option<u64>, offset| {
            let mut unit = [0; 512];
            let author = disk.map(|disk| Author { disk, write: 0, host: 0, time: 0 });
            author.into_iter().for_each(|it| stamper.write(&mut unit, offset, it));
            judge(&stamper, Some(&image), &unit, offset, 7)
        };
        let authors = [Some(5), Some(6), Some(7), None];
        use Seen::*;
        assert_eq!(authors.map(|it| found(it, 0)), [Zeros, Misplaced, Write(0), Damaged]);
        assert_eq!(authors.map(|it| found(it, MIB)), [Misplaced, Misplaced, Write(0), Zeros]);
    }
}

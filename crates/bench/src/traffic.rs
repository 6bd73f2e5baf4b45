//! When a VM's requests are due, and where on its disks they go.

use std::ops::Range;

use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand_distr::{Exp1, Zipf};
use rand_pcg::Pcg64Mcg;

use crate::clock::{Micros, SECOND};
use crate::history::Kind;
use crate::image::Image;
use crate::workload::{BLOCK, Burst, Class, MIB};

pub type Rng = Pcg64Mcg;

/// One of a seed's many independent streams.
pub fn stream(seed: u64, purpose: &str, number: usize) -> Rng {
    use std::hash::BuildHasher;
    rand::SeedableRng::seed_from_u64(rustc_hash::FxBuildHasher.hash_one((seed, purpose, number)))
}

/// A Poisson process. Bursts lie within its rate, which is the average over a whole period.
pub struct Arrivals {
    quiet_per_s: f64,
    burst: Burst,
    phase_s: f64,
    /// Kept finer than a microsecond, or rounding would bend high rates.
    last_s: f64,
}

impl Arrivals {
    pub fn new(per_s: f64, burst: Option<Burst>, rng: &mut Rng) -> Self {
        let burst = burst.unwrap_or(Burst { every_s: 1.0, for_s: 1.0, times: 1.0 });
        let quiet_per_s = per_s / (1.0 + (burst.times - 1.0) * burst.for_s / burst.every_s);
        Self { quiet_per_s, burst, phase_s: rng.random::<f64>() * burst.every_s, last_s: 0.0 }
    }

    pub fn is_idle(&self) -> bool {
        self.quiet_per_s == 0.0
    }

    /// The next arrival in a span, whose start is time 0 of the process.
    pub fn next(&mut self, span: &Range<Micros>, rng: &mut Rng) -> Option<Micros> {
        let peak = self.burst.times.max(1.0);
        loop {
            self.last_s += rng.sample::<f64, _>(Exp1) / (self.quiet_per_s * peak);
            let due = span.start.saturating_add((self.last_s * SECOND as f64) as Micros);
            if self.is_idle() || due >= span.end {
                self.last_s = 0.0;
                return None;
            }
            // Thinning: draw at the peak rate, and keep the share that this moment calls for.
            let bursting = (self.last_s + self.phase_s) % self.burst.every_s < self.burst.for_s;
            if rng.random_bool(if bursting { self.burst.times } else { 1.0 } / peak) {
                return Some(due);
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Access {
    pub kind: Kind,
    pub offset: u64,
    pub length: u64,
}

/// A class, made ready for drawing requests.
pub struct Mix {
    pub class: Class,
    pub unit: u64,
    /// One for each disk, if they are clones.
    pub images: Vec<Image>,
    sizes: Vec<u64>,
    weights: WeightedIndex<f64>,
}

impl Mix {
    pub fn new(class: Class, images: Vec<Image>) -> Self {
        let (sizes, weights): (_, Vec<_>) = class.sizes().unzip();
        let weights = WeightedIndex::new(weights).expect("the workload was checked");
        Self { unit: class.unit(), class, images, sizes, weights }
    }
}

/// A permutation of `0..count` that needs no table.
#[derive(Clone)]
pub struct Scatter {
    count: u64,
    stride: u64,
    start: u64,
}

impl Scatter {
    pub fn new(count: u64, rng: &mut Rng) -> Self {
        fn gcd(a: u64, b: u64) -> u64 {
            if b == 0 { a } else { gcd(b, a % b) }
        }
        // A stride near the golden section spreads any prefix evenly.
        let stride = ((count as f64 * 0.618) as u64..).find(|stride| gcd(*stride, count) == 1);
        Self { count, stride: stride.unwrap_or(1), start: rng.random_range(0..count) }
    }

    pub fn place(&self, index: u64) -> u64 {
        let far = u128::from(index) * u128::from(self.stride) + u128::from(self.start);
        (far % u128::from(self.count)) as u64
    }
}

/// One disk's requests. Positions are counted along the disk's 1 MiB runs in scattered order: the
/// working set is the first of them, and fresh writes take the rest.
pub struct Pattern {
    size: u64,
    runs: Scatter,
    working_bytes: u64,
    units: Scatter,
    popularity: Zipf<f64>,
    last_end: u64,
    fresh_end: u64,
}

impl Pattern {
    pub fn new(size: u64, mix: &Mix, rng: &mut Rng) -> Self {
        let working_bytes = match mix.class.working_set_mib {
            0 => size / MIB / 2 * MIB,
            mib => mib * MIB,
        };
        let units = working_bytes / mix.unit;
        Self {
            size,
            runs: Scatter::new(size / MIB, rng),
            working_bytes,
            units: Scatter::new(units, rng),
            popularity: Zipf::new(units as f64, mix.class.block_skew).expect("it was checked"),
            last_end: 0,
            fresh_end: working_bytes,
        }
    }

    /// With its working set where an image has its data.
    #[must_use]
    pub fn placed_by(self, runs: Scatter) -> Self {
        Self { runs, ..self }
    }

    pub fn next(&mut self, mix: &Mix, rng: &mut Rng) -> Access {
        let (class, length) = (&mix.class, mix.sizes[rng.sample(&mix.weights)]);
        if rng.random_bool(class.read_share) {
            return self.in_working_set(Kind::Read, length, mix, rng);
        }
        let fresh = onward(self.fresh_end, length);
        if rng.random_bool(class.fresh_share) && fresh < self.size {
            self.fresh_end = fresh + length;
            return self.access(Kind::Write, fresh, length);
        }
        self.in_working_set(Kind::Write, length, mix, rng)
    }

    /// A 4 KiB write to a popular place.
    pub fn probe(&self, mix: &Mix, rng: &mut Rng) -> Access {
        self.access(Kind::Write, self.popular(mix, rng) / BLOCK * BLOCK, BLOCK)
    }

    /// The write that fills one run of the working set.
    pub fn fill(&self, run: u64) -> Access {
        self.access(Kind::Write, run * MIB, MIB)
    }

    /// The 4 KiB writes that overwrite a share of the working set. Each is drawn on its own, so
    /// some blocks are written twice and others not at all, as on a disk that has been in use.
    pub fn age(&self, share: f64, class: &Class, rng: &mut Rng) -> Vec<Access> {
        let blocks = class.working_set_mib * MIB / BLOCK;
        let write = |_| self.access(Kind::Write, rng.random_range(0..blocks) * BLOCK, BLOCK);
        (0..(blocks as f64 * share).round() as u64).map(write).collect()
    }

    fn in_working_set(&mut self, kind: Kind, length: u64, mix: &Mix, rng: &mut Rng) -> Access {
        let position = if rng.random_bool(mix.class.sequential_share) {
            onward(self.last_end, length) % self.working_bytes
        } else {
            let drawn = self.popular(mix, rng);
            drawn.min(drawn / MIB * MIB + MIB.saturating_sub(length))
        };
        self.last_end = position + length;
        self.access(kind, position, length)
    }

    fn popular(&self, mix: &Mix, rng: &mut Rng) -> u64 {
        self.units.place(rng.sample(self.popularity) as u64 - 1) * mix.unit
    }

    fn access(&self, kind: Kind, position: u64, length: u64) -> Access {
        let offset = self.runs.place(position / MIB) * MIB + position % MIB;
        Access { kind, offset: offset.min(self.size - length), length }
    }
}

/// Where a request goes on from `position`: right there if it fits in the run, else at the next.
fn onward(position: u64, length: u64) -> u64 {
    if position % MIB + length <= MIB { position } else { position.next_multiple_of(MIB) }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use super::*;

    const DRAWS: usize = 20_000;

    /// Requests, and the runs of the working set.
    fn draw(keys: &str) -> (Vec<Access>, HashSet<u64>) {
        let text = format!("class='a'\ncount=1\nvolumes_gib=[20]\nworking_set_mib=8\n{keys}");
        let (mix, rng) =
            (Mix::new(toml::from_str(&text).unwrap(), Vec::new()), &mut stream(1, "test", 0));
        let mut pattern = Pattern::new(20 << 30, &mix, rng);
        let runs = (0..8).map(|run| pattern.fill(run).offset / MIB).collect();
        ((0..DRAWS).map(|_| pattern.next(&mix, rng)).collect(), runs)
    }

    fn assert_share(count: usize, share: f64) {
        assert!((count as f64 / DRAWS as f64 - share).abs() < 0.015, "{count} is not {share}");
    }

    #[test]
    fn bursts_change_when_requests_come_but_not_how_many() {
        let (rng, span) = (&mut stream(1, "test", 0), SECOND..101 * SECOND);
        let burst = Burst { every_s: 10.0, for_s: 2.0, times: 6.0 };
        let mut arrivals = Arrivals::new(2000.0, Some(burst), rng);
        let mut counts = [0; 100];
        while let Some(due) = arrivals.next(&span, rng) {
            counts[(due / SECOND - 1) as usize] += 1;
        }
        assert!((198_000..202_000).contains(&counts.iter().sum::<u32>()));
        assert!((850..1000).contains(counts.iter().min().unwrap()));
        assert!((6000..6400).contains(counts.iter().max().unwrap()));
    }

    #[test]
    fn requests_keep_their_shares_and_stay_in_the_scattered_working_set() {
        let (accesses, runs) = draw("read_share=0.3\nsizes_kib={4=0.8,256=0.2}");
        assert_share(accesses.iter().filter(|access| access.kind == Kind::Read).count(), 0.3);
        assert_share(accesses.iter().filter(|access| access.length == 4096).count(), 0.8);
        assert!(runs.iter().all(|run| !runs.contains(&(run + 1))) && runs.len() == 8);
        for Access { offset, length, .. } in accesses {
            assert!(runs.contains(&(offset / MIB)) && offset % MIB + length <= MIB);
        }
    }

    #[test]
    fn ageing_spreads_small_writes_evenly_over_the_working_set_whatever_the_skew() {
        let text = "class='a'\ncount=1\nvolumes_gib=[20]\nworking_set_mib=8\nblock_skew=1";
        let (mix, rng) =
            (Mix::new(toml::from_str(text).unwrap(), Vec::new()), &mut stream(1, "test", 0));
        let pattern = Pattern::new(20 << 30, &mix, rng);
        let writes = pattern.age(2.5, &mix.class, rng);
        assert_eq!(writes.len(), 5120);
        assert!(writes.iter().all(|it| (it.kind, it.length) == (Kind::Write, BLOCK)));
        for run in (0..8).map(|run| pattern.fill(run).offset / MIB) {
            let count = writes.iter().filter(|it| it.offset / MIB == run).count();
            assert!((560..720).contains(&count), "{count} writes to one run");
        }
    }

    #[test]
    fn fresh_writes_fill_new_runs_in_order() {
        let (mut accesses, runs) = draw("fresh_share=0.25");
        accesses.retain(|access| !runs.contains(&(access.offset / MIB)));
        assert_share(accesses.len(), 0.25);
        let offsets: HashSet<_> = accesses.iter().map(|access| access.offset).collect();
        assert_eq!(offsets.len(), accesses.len());
        assert!(accesses.iter().zip(0..).all(|(access, i)| access.offset % MIB == i * BLOCK % MIB));
    }

    #[test]
    fn sequential_requests_start_where_the_last_ended() {
        let (accesses, _) = draw("sequential_share=0.6");
        let pairs = accesses.windows(2);
        assert_share(pairs.filter(|pair| pair[1].offset == pair[0].offset + BLOCK).count(), 0.6);
    }

    #[test]
    fn skew_gives_the_hottest_block_its_zipf_share() {
        let mut counts = HashMap::new();
        draw("block_skew=1").0.iter().for_each(|it| *counts.entry(it.offset).or_insert(0) += 1);
        let harmonic: f64 = (1..=2048).map(|rank| 1.0 / f64::from(rank)).sum();
        assert_share(counts.into_values().max().unwrap(), 1.0 / harmonic);
    }
}

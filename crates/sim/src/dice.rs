//! The one source of chance. Everything that a run does follows from its seed.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

pub struct Dice(Pcg64Mcg);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Pcg64Mcg::seed_from_u64(seed))
    }

    /// Dice for one part, so that how often it rolls changes nothing for the others.
    pub fn fork(&mut self) -> Self {
        Self::new(self.entropy())
    }

    pub fn entropy(&mut self) -> u64 {
        self.0.random()
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        self.below(100) < chance
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        self.0.random_range(0..bound)
    }

    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn index(&mut self, length: usize) -> usize {
        self.below(length as u64) as usize
    }

    /// One of `options`, which must not be empty.
    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.index(options.len())].clone()
    }

    pub fn choose<T>(&mut self, options: impl IntoIterator<Item = T>) -> Option<T> {
        let mut options: Vec<T> = options.into_iter().collect();
        (!options.is_empty()).then(|| options.swap_remove(self.index(options.len())))
    }

    /// Each doubling is as likely as any other, since races hide at every scale of time.
    pub fn span(&mut self, shortest: Duration, longest: Duration) -> Duration {
        let (low, high) = (shortest.as_micros().max(1) as u64, longest.as_micros() as u64);
        let floor = low << self.within(0..=(high / low).max(1).ilog2().into());
        Duration::from_micros(self.within(floor..=high.clamp(floor, 2 * floor)))
    }
}

pub const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

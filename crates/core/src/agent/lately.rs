//! Sums over the last few seconds, which need no timer.

use std::time::Duration;

use baton_proto::Time;

const PERIOD_US: u64 = 2_000_000;

/// One `T` for the period under way, and one for the period before.
#[derive(Default)]
pub struct Lately<T> {
    period: u64,
    current: T,
    previous: T,
}

impl<T: Default> Lately<T> {
    /// The time that [`parts`](Self::parts) covers.
    pub fn span(now: Time) -> Duration {
        Duration::from_micros(PERIOD_US + now.0 % PERIOD_US)
    }

    pub fn current(&mut self, now: Time) -> &mut T {
        let period = now.0 / PERIOD_US;
        if period > self.period {
            let ended = std::mem::take(&mut self.current);
            self.previous = if period == self.period + 1 { ended } else { T::default() };
            self.period = period;
        }
        &mut self.current
    }

    pub fn parts(&self, now: Time) -> impl Iterator<Item = &T> {
        let age = (now.0 / PERIOD_US).saturating_sub(self.period);
        [&self.previous, &self.current].into_iter().skip(age as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_lies_within_the_span_counts() {
        let at = |periods| Time(periods * PERIOD_US + 1);
        let mut sums = Lately::<u32>::default();
        *sums.current(at(7)) += 1;
        *sums.current(at(8)) += 10;
        assert_eq!([8, 9, 10].map(|it| sums.parts(at(it)).sum::<u32>()), [11, 10, 0]);
        *sums.current(at(10)) += 100;
        assert_eq!(sums.parts(at(10)).sum::<u32>(), 100);
    }
}

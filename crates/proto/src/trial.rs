//! Throwaway: variants that take turns in slices of time.
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

static VARIANTS: LazyLock<(Vec<[Option<u64>; 26]>, u64)> = LazyLock::new(|| {
    let text = std::env::var("TR").unwrap_or_default();
    let parse = |variant: &str| {
        let mut values = [None; 26];
        for pair in variant.split(',').filter(|it| it.len() > 1) {
            values[usize::from(pair.as_bytes()[0] - b'a')] = pair[1..].parse().ok();
        }
        values
    };
    let slice = std::env::var("TR_SLICE").ok().and_then(|it| it.parse().ok()).unwrap_or(200_000);
    (text.split(' ').map(parse).collect(), slice)
});
static CURRENT: AtomicUsize = AtomicUsize::new(0);
static END: AtomicU64 = AtomicU64::new(0);
static VALUES: [AtomicU64; 26] = [const { AtomicU64::new(u64::MAX) }; 26];
thread_local! { pub static HOLD: std::cell::Cell<bool> = const { std::cell::Cell::new(false) }; }
pub static TRACING: AtomicBool = AtomicBool::new(false);

#[inline]
pub fn tick(now: u64) {
    if now >= END.load(Relaxed) {
        switch(now);
    }
}

#[cold]
fn switch(now: u64) {
    let (variants, slice) = &*VARIANTS;
    let (n, count) = (now / slice, variants.len() as u64);
    let round = n / count;
    let at = (if round % 2 == 0 { n % count } else { count - 1 - n % count } + round / 2) % count;
    CURRENT.store(at as usize, Relaxed);
    for (to, value) in VALUES.iter().zip(variants[at as usize]) {
        to.store(value.unwrap_or(u64::MAX), Relaxed);
    }
    END.store((n + 1) * slice, Relaxed);
    TRACING.store(std::env::var_os("TR_TRACE").is_some_and(|it| std::path::Path::new(&it).join("on").exists()), Relaxed);
}

pub fn variant() -> usize {
    CURRENT.load(Relaxed)
}

#[inline]
pub fn get(letter: u8, default: u64) -> u64 {
    Some(VALUES[usize::from(letter - b'a')].load(Relaxed)).filter(|it| *it != u64::MAX).unwrap_or(default)
}

#[inline]
pub fn on(letter: u8) -> bool {
    get(letter, 0) != 0
}

//! The sizes that blocks are rounded up to.

pub const ALIGN: usize = 16;

/// Classes are 16 bytes apart up to 128, and then four to each doubling, as mimalloc's are.
pub const fn class_of(bytes: usize) -> usize {
    let units = bytes.saturating_sub(1) / ALIGN;
    let shift = (units | 4).ilog2() as usize - 2;
    4 * shift + (units >> shift)
}

pub const fn size_of_class(class: usize) -> usize {
    let shift = (class / 4).saturating_sub(1);
    ((class - 4 * shift + 1) << shift) * ALIGN
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_gets_the_shortest_class_that_holds_it() {
        for bytes in 1..=1 << 20 {
            let class = class_of(bytes);
            assert!(size_of_class(class) >= bytes && size_of_class(class).is_multiple_of(ALIGN));
            assert!(class == 0 || size_of_class(class - 1) < bytes);
        }
    }
}

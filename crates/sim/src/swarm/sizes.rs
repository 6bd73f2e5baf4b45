//! Volumes that end within a block, or at the largest size. It has dice of its own.

use crate::dice::Dice;
use crate::window::Window;

#[derive(Default)]
pub struct OddSize {
    /// These come before all that the guests use.
    pub more_blocks: u64,
    pub fewer_sectors: u64,
}

impl OddSize {
    pub fn new(seed: u64) -> Self {
        let mut dice = Dice::new(seed.rotate_left(40) ^ 0x51);
        let is_huge = dice.percent(70);
        Self {
            more_blocks: if is_huge { Window::LAST.first_block } else { 0 },
            fewer_sectors: if is_huge && dice.percent(50) { 0 } else { dice.within(1..=7) },
        }
    }
}

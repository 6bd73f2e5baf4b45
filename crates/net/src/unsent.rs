//! How much a connection's socket may hold that TCP has yet to send.
//!
//! Nothing can pass those bytes, and on a full link the kernel would take seconds' worth. So a
//! connection that stays backlogged leaves it only enough to go on sending until our next turn.

/// The largest packet that TCP makes, and more than any socket's buffer.
const BYTES_MIN: usize = 64 * 1024;
const BYTES_MAX: usize = 64 << 20;
/// The limit is this part of what was delivered between two inspections. That is about 25 ms of the
/// link's time, or more if our turns are slow.
const PARTS: u64 = 4;

pub(crate) struct UnsentLimit {
    bytes: usize,
    /// As of the last inspection.
    delivered: u64,
    was_backlogged: bool,
}

impl UnsentLimit {
    pub fn new() -> Self {
        Self { bytes: BYTES_MAX, delivered: 0, was_backlogged: false }
    }

    /// Takes in an inspection, with TCP's total of `delivered` bytes. Returns the limit, if it has changed.
    pub fn review(&mut self, delivered: u64, is_backlogged: bool) -> Option<usize> {
        let part = (delivered.saturating_sub(self.delivered) / PARTS) as usize;
        let wanted = match (self.was_backlogged, is_backlogged) {
            (true, true) => part,
            (false, true) => part.max(self.bytes),
            // The limit itself may be why it has run dry.
            (_, false) => part.max(2 * self.bytes),
        };
        (self.delivered, self.was_backlogged) = (delivered, is_backlogged);
        let wanted = wanted.clamp(BYTES_MIN, BYTES_MAX).next_power_of_two();
        (std::mem::replace(&mut self.bytes, wanted) != wanted).then_some(wanted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_backlog_lowers_the_limit_and_it_follows_the_link_back_up() {
        let mut limit = UnsentLimit::new();
        assert_eq!(limit.review(0, true), None);
        assert_eq!(limit.review(1 << 20, true), Some(1 << 18));
        assert_eq!(limit.review(1 << 20, true), Some(BYTES_MIN));
        assert_eq!(limit.review(1 << 20, false), Some(2 * BYTES_MIN));
        assert_eq!(limit.review(65 << 20, true), Some(16 << 20));
    }
}

//! How soon a thread that is woken gets a CPU, when all of them are busy.

use std::time::Duration;

/// Longer than a usual turn. Linux's own is about 3 ms.
const SLICE: Duration = Duration::from_micros(300);

/// Has this thread run in short slices. Since Linux 6.12 it may then interrupt one that has longer slices,
/// such as a guest's CPU. Its share of the time stays the same, and so do a policy and a nice value that
/// an operator has set. It needs no privilege, and an older kernel ignores it.
#[allow(unsafe_code)]
pub fn ask_for_short_slices() {
    let Some(mut attributes) = attributes() else { return };
    if attributes.sched_policy == libc::SCHED_OTHER as u32 {
        attributes.sched_runtime = SLICE.as_nanos() as u64;
        // SAFETY: the kernel reads as many bytes as it has itself written there.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

#[allow(unsafe_code)]
fn attributes() -> Option<libc::sched_attr> {
    // SAFETY: it is all integers, so zeros are a valid one.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let length = size_of_val(&attributes);
    // SAFETY: the kernel writes at most `length` bytes.
    let result =
        unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, length, 0) };
    (result == 0).then_some(attributes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_slice_changes() {
        let before = attributes().unwrap();
        ask_for_short_slices();
        let after = attributes().unwrap();
        assert_eq!(
            (after.sched_policy, after.sched_nice),
            (before.sched_policy, before.sched_nice)
        );
        if before.sched_runtime > 0 && before.sched_policy == libc::SCHED_OTHER as u32 {
            assert_eq!(Duration::from_nanos(after.sched_runtime), SLICE);
        }
    }
}

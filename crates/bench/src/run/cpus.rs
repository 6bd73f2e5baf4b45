//! Giving the nodes cores of their own, as they would have on machines of their own.

use std::io;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Below this the load is light, and several such runs may well share the machine.
const SHARDS_MIN: usize = 6;

/// Returns a CPU for each shard, and keeps this thread and all that it starts off them. It takes
/// none unless as many are left for the hosts.
pub fn set_aside(shards: usize) -> io::Result<Vec<usize>> {
    let mut rest = sched_getaffinity(None)?;
    if shards < SHARDS_MIN || (rest.count() as usize) < 2 * shards {
        return Ok(Vec::new());
    }
    let taken: Vec<_> = (0..CpuSet::MAX_CPU).filter(|cpu| rest.is_set(*cpu)).take(shards).collect();
    taken.iter().for_each(|cpu| rest.unset(*cpu));
    sched_setaffinity(None, &rest)?;
    Ok(taken)
}

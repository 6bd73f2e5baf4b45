//! Writes a list into a checkpoint as runs: each is an item, and how many more follow from it.
//!
//! A trim needs no room, yet it makes a row or deltas in each extent that the replica lacks. Those are
//! alike, so a long trim adds little to the checkpoint for which a full node has kept slabs.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub trait Run: Clone {
    /// Whether it is the [`next`](Self::next) of that one.
    fn follows(&self, earlier: &Self) -> bool;

    fn next(&self) -> Self {
        self.clone()
    }
}

pub fn serialize<T: Run + Serialize, S: Serializer>(all: &[T], to: S) -> Result<S::Ok, S::Error> {
    let runs = all.chunk_by(|a, b| b.follows(a)).flat_map(|run| run.chunks(1 << u8::BITS));
    Vec::from_iter(runs.map(|run| (&run[0], (run.len() - 1) as u8))).serialize(to)
}

pub fn deserialize<'de, T: Run + Deserialize<'de>, D: Deserializer<'de>>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    let runs = Vec::<(T, u8)>::deserialize(from)?;
    let mut all = Vec::with_capacity(runs.iter().map(|(_, more)| 1 + usize::from(*more)).sum());
    for (first, more) in runs {
        all.push(first);
        (0..more).for_each(|_| all.push(all[all.len() - 1].next()));
    }
    Ok(all)
}

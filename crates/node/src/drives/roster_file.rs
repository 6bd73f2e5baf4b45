//! The file that keeps the node's [`Roster`].
//!
//! Rot can turn one drive's id into another, so the file has each line three times, and two outvote one.
//! Earlier releases wrote each line once, and take no notice of repeats.

use std::io::{self, ErrorKind};
use std::path::Path;

use baton_store::Roster;

pub fn encode(roster: &Roster) -> String {
    roster.to_string().repeat(3)
}

pub fn read(file: &Path) -> io::Result<Roster> {
    match std::fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Roster::default()),
        bytes => decode(&bytes?),
    }
}

/// A line that is damaged is left out. If it has no twin, the shards' indexes make up for it, as for a
/// roster that is lost.
fn decode(bytes: &[u8]) -> io::Result<Roster> {
    let text = String::from_utf8_lossy(bytes);
    let has_twin = |line: &str| text.lines().filter(|it| *it == line).count() > 1;
    let is_repeated = text.lines().any(has_twin);
    let (sound, damaged): (Vec<_>, Vec<_>) =
        text.lines().partition(|it| it.parse::<Roster>().is_ok() && has_twin(it) == is_repeated);
    if !damaged.is_empty() {
        tracing::error!(?damaged, "the file `roster` is damaged");
    }
    sound.join("\n").parse().map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONCE: &str = "closed\nshards 2\ncurrent 0123456789abcdef\nformer fedcba9876543210\n";

    #[test]
    fn no_flipped_bit_changes_a_roster() {
        let roster: Roster = ONCE.parse().unwrap();
        let right = encode(&roster).into_bytes();
        for bit in 0..8 * right.len() {
            let mut rotten = right.clone();
            rotten[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&rotten).unwrap(), roster, "bit {bit}");
        }
    }

    #[test]
    fn a_roster_passes_to_and_from_a_release_that_has_each_line_once() {
        let roster: Roster = ONCE.parse().unwrap();
        assert_eq!(decode(ONCE.as_bytes()).unwrap(), roster);
        assert_eq!(encode(&roster).parse::<Roster>().unwrap(), roster);
    }
}

//! What follows a row's JSON: a random number, and a checksum.
//!
//! Swaps compare values. Without the number, a row that was changed and changed back would let a
//! late copy of the first change through. etcd's file has no checksums of its own.
//!
//! Releases up to 0.4.0 ignore all that follows the JSON, and write no checksum.

use super::backend::Value;

/// No JSON of ours, and no key, has a tab. There are two, so that one still tells of the checksum
/// if the other has rotted.
const BEFORE_SUM: &str = "\t\t";
const SUM_BYTES: usize = BEFORE_SUM.len() + 8;

pub fn add(mut json: Value) -> Value {
    json.extend(format!(" #{:x}", rand::random::<u64>()).bytes());
    json.extend(sum(&json).bytes());
    json
}

/// A value that has no checksum passes.
pub fn is_sound(value: &[u8]) -> bool {
    let (summed, kept) = value.split_at(value.len().saturating_sub(SUM_BYTES));
    !kept.contains(&b'\t') || kept == sum(summed).as_bytes()
}

fn sum(bytes: &[u8]) -> String {
    format!("{BEFORE_SUM}{:08x}", baton_proto::checksum(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// L1147.
    #[test]
    fn every_flipped_bit_is_noticed() {
        let json = br#"{"name":"scratch","id":2}"#;
        let value = add(json.into());
        assert!(is_sound(&value) && is_sound(&[&json[..], b" #5b0e19c2"].concat()));
        for bit in 0..value.len() * 8 {
            let mut rotten = value.clone();
            rotten[bit / 8] ^= 1 << (bit % 8);
            assert!(!is_sound(&rotten), "bit {bit}");
        }
    }
}

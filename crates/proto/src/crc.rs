//! CRC-32C, with which each block travels between agents and stores.

#![allow(unsafe_code)]

/// It finds damage, and does not tell one block from another: whole families of real blocks have the same.
/// A store has sums for that.
pub fn checksum(bytes: &[u8]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if let Ok(block) = bytes.try_into()
        && !is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("sse4.2")
        && is_x86_feature_detected!("pclmulqdq")
    {
        // SAFETY: the CPU has both features.
        return unsafe { x86::of_block(block) };
    }
    crc_fast::crc32_iscsi(bytes)
}

/// The library is made for long inputs, and works out anew at each call how to join its lanes. For a block
/// those factors are constants. With AVX-512 the library is quicker all the same (journal/large-requests.md).
#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use crate::limits::BLOCK_BYTES;

    /// Enough to hide the instruction's latency.
    const LANES: usize = 4;
    const LANE_BYTES: usize = BLOCK_BYTES / LANES;

    /// What moves a CRC past this many bytes: x^(8 * bytes - 33), modulo the polynomial. The product and
    /// its reduction bring the other 33.
    const fn factor(bytes: usize) -> i64 {
        let (mut power, mut left) = (1u32 << 31, 8 * bytes - 33);
        while left > 0 {
            (power, left) = ((power >> 1) ^ (0x82f6_3b78 * (power & 1)), left - 1);
        }
        power as i64
    }

    const FACTORS: [i64; LANES - 1] =
        [factor(3 * LANE_BYTES), factor(2 * LANE_BYTES), factor(LANE_BYTES)];

    #[target_feature(enable = "sse4.2,pclmulqdq")]
    pub fn of_block(block: &[u8; BLOCK_BYTES]) -> u32 {
        // The CPU would not foresee four streams within one page.
        block
            .iter()
            .step_by(64)
            .for_each(|it| _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(it).cast()));
        let (words, mut crcs) = (block.as_chunks().0, [u32::MAX.into(), 0, 0, 0]);
        for at in 0..LANE_BYTES / 8 {
            for (lane, crc) in crcs.iter_mut().enumerate() {
                *crc = _mm_crc32_u64(*crc, u64::from_le_bytes(words[lane * LANE_BYTES / 8 + at]));
            }
        }
        let mut moved = 0;
        for (crc, factor) in crcs.into_iter().zip(FACTORS) {
            let [crc, factor] = [_mm_cvtsi64_si128(crc as i64), _mm_cvtsi64_si128(factor)];
            moved ^= _mm_cvtsi128_si64(_mm_clmulepi64_si128::<0>(crc, factor));
        }
        !(_mm_crc32_u64(0, moved as u64) ^ crcs[LANES - 1]) as u32
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::x86::of_block;
    use crate::limits::BLOCK_BYTES;

    /// A CRC is affine, so zeros and each single bit settle it for every block.
    #[test]
    fn every_block_has_the_librarys_crc() {
        assert!(is_x86_feature_detected!("sse4.2") && is_x86_feature_detected!("pclmulqdq"));
        // SAFETY: the CPU has both features.
        let checksum = |block: &_| unsafe { of_block(block) };
        let mut block = [0; BLOCK_BYTES];
        assert_eq!(checksum(&block), crc_fast::crc32_iscsi(&block));
        for bit in 0..8 * BLOCK_BYTES {
            block[bit / 8] = 1 << (bit % 8);
            assert_eq!(checksum(&block), crc_fast::crc32_iscsi(&block), "bit {bit}");
            block[bit / 8] = 0;
        }
    }
}

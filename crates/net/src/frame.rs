//! A frame is four bytes of length, little-endian, and then that many bytes.

use baton_proto::limits::FRAME_BYTES_MAX;

use crate::fault::Fault;

const HEADER_BYTES: usize = size_of::<u32>();

/// Appends a frame that holds whatever `encode` appends, and returns the length of that.
pub(crate) fn append(buffer: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) -> usize {
    let start = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    encode(buffer);
    let length = buffer.len() - start - HEADER_BYTES;
    buffer[start..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    length
}

/// Finds the frames in a stream. It holds memory only while one has arrived in part.
#[derive(Default)]
pub(crate) struct Deframer {
    partial: Vec<u8>,
}

impl Deframer {
    pub fn feed(
        &mut self,
        mut bytes: &[u8],
        mut deliver: impl FnMut(&[u8]) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        while !bytes.is_empty() {
            if self.partial.is_empty()
                && let Some((frame, rest)) = bytes.split_at_checked(needed(bytes)?)
            {
                deliver(&frame[HEADER_BYTES..])?;
                bytes = rest;
                continue;
            }
            let missing = needed(&self.partial)? - self.partial.len();
            let (more, rest) = bytes.split_at(missing.min(bytes.len()));
            self.partial.reserve_exact(missing);
            self.partial.extend_from_slice(more);
            bytes = rest;
            if self.partial.len() == needed(&self.partial)? {
                deliver(&std::mem::take(&mut self.partial)[HEADER_BYTES..])?;
            }
        }
        Ok(())
    }
}

/// The length of the frame that starts with `bytes`, header included, as far as they tell.
fn needed(bytes: &[u8]) -> Result<usize, Fault> {
    match bytes.first_chunk().map_or(0, |header| u32::from_le_bytes(*header) as usize) {
        length @ ..=FRAME_BYTES_MAX => Ok(HEADER_BYTES + length),
        length => Err(Fault::HugeFrame(length)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_come_out_whole_however_the_stream_is_cut() {
        let frames: Vec<Vec<u8>> = [3, 0, 1, 40, 0].map(|length| (0..length).collect()).into();
        let mut stream = Vec::new();
        for frame in &frames {
            append(&mut stream, |buffer| buffer.extend(frame));
        }
        for size in 1..=stream.len() {
            let (mut deframer, mut found) = (Deframer::default(), Vec::new());
            for chunk in stream.chunks(size) {
                let deliver = |frame: &[u8]| {
                    found.push(frame.to_vec());
                    Ok(())
                };
                deframer.feed(chunk, deliver).unwrap();
            }
            assert_eq!(found, frames, "in chunks of {size}");
            assert_eq!(deframer.partial.capacity(), 0);
        }
    }

    #[test]
    fn a_huge_frame_is_refused_by_its_header() {
        let header = (FRAME_BYTES_MAX as u32 + 1).to_le_bytes();
        assert!(matches!(Deframer::default().feed(&header, |_| Ok(())), Err(Fault::HugeFrame(_))));
    }
}

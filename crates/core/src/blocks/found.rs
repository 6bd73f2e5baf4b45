//! Blocks of one extent that are put together from several answers.

use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS};
use baton_proto::peer::{Content, Patch, PatchBlock, Want};
use baton_proto::{Blocks, Extent, Payload, Since};

use super::Verdict;

pub struct Found {
    extent: Extent,
    /// Sorted.
    missing: Vec<u8>,
    good: Vec<PatchBlock>,
}

impl Found {
    pub fn of(want: &Want) -> Self {
        Self::new(want.extent, want.damaged.iter().copied())
    }

    pub fn of_extent(extent: Extent) -> Self {
        Self::new(extent, 0..=u8::MAX)
    }

    pub fn of_run(blocks: Blocks) -> Self {
        Self::new(blocks.extent(), blocks.range().take(EXTENT_BLOCKS as usize).map(|it| it as u8))
    }

    fn new(extent: Extent, blocks: impl Iterator<Item = u8>) -> Self {
        let mut missing = Vec::from_iter(blocks);
        missing.sort_unstable();
        Self { extent, missing, good: Vec::new() }
    }

    /// What is still to be asked for.
    pub fn want(&self) -> Want {
        Want { extent: self.extent, damaged: self.missing.clone(), ..Want::default() }
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    pub fn has_any(&self) -> bool {
        !self.good.is_empty()
    }

    /// Keeps the good ones that were missing, and returns whether there were any.
    pub fn add(&mut self, blocks: Vec<PatchBlock>) -> bool {
        let before = self.good.len();
        for block in blocks.into_iter().filter(|it| it.content != Content::Damaged) {
            if let Ok(at) = self.missing.binary_search(&block.block) {
                self.missing.remove(at);
                self.good.push(block);
            }
        }
        self.good.len() > before
    }

    /// The volume ends at this block, so what is missing from there on is not lost.
    pub fn add_zeros_from(&mut self, size_blocks: u64) {
        let first = u64::from(self.extent) * EXTENT_BLOCKS;
        let beyond = self.missing.iter().filter(|it| first + u64::from(**it) >= size_blocks);
        let zeros = beyond.map(|&block| PatchBlock { block, version: 0, content: Content::Zeros });
        self.add(zeros.collect());
    }

    /// Adds a source's answer. Returns its last word, if it has given one on each block still missing.
    pub fn add_answer(&mut self, mut answer: Patch) -> Option<Verdict> {
        let damaged = answer.blocks.iter().filter(|it| it.content == Content::Damaged);
        let given_up = Vec::from_iter(damaged.map(|it| it.block));
        answer.blocks.retain(|it| match &it.content {
            Content::Data(payload) => payload.blocks() == 1 && payload.is_intact(),
            _ => true,
        });
        let word = Verdict::of_answer(&answer);
        self.add(answer.blocks);
        self.missing.iter().all(|block| given_up.contains(block)).then_some(word)
    }

    /// The good ones.
    pub fn take_blocks(&mut self) -> Vec<PatchBlock> {
        std::mem::take(&mut self.good)
    }

    /// A source's answer, which gives this verdict on those that are missing.
    pub fn into_answer(self, verdict: Verdict) -> Patch {
        let Self { extent, missing, good: mut blocks } = self;
        let has_unread = !missing.is_empty() && verdict != Verdict::Lost;
        let is_drive_out = Since(has_unread && verdict == Verdict::DriveOut);
        let given_up = missing.into_iter().filter(|_| verdict.is_hopeless());
        blocks.extend(given_up.map(|block| PatchBlock {
            block,
            version: 0,
            content: Content::Damaged,
        }));
        blocks.sort_by_key(|it| it.block);
        let want = Want { extent, ..Want::default() };
        Patch { want, blocks, has_unread, is_drive_out, ..Patch::default() }
    }

    /// The whole extent, in which each block that has not been found is damaged.
    pub fn into_contents(self) -> Vec<Content> {
        let mut contents = vec![Content::Damaged; EXTENT_BLOCKS as usize];
        self.good.into_iter().for_each(|it| contents[usize::from(it.block)] = it.content);
        contents
    }

    /// All of them in order, once they are complete.
    pub fn payload(&mut self) -> Option<Payload> {
        self.is_complete().then(|| {
            self.good.sort_by_key(|it| it.block);
            let parts = Vec::from_iter(self.good.iter().filter_map(|it| payload_of(&it.content)));
            let data = Vec::from_iter(parts.iter().map(|it| &it.data[..])).concat();
            Payload { data: data.into(), sums: parts.iter().map(|it| it.sums[0]).collect() }
        })
    }
}

pub fn payload_of(content: &Content) -> Option<Payload> {
    match content {
        Content::Data(payload) => Some(payload.clone()),
        Content::Zeros => Some(Payload::new(bytes::Bytes::from_static(&[0; BLOCK_BYTES]))),
        Content::Damaged => None,
    }
}

/// How many of the answer's blocks carry data.
pub fn data_blocks(answer: &Patch) -> usize {
    answer.blocks.iter().filter(|it| matches!(it.content, Content::Data(_))).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUN: Blocks = Blocks { first: 258, count: 2 };

    fn data(block: u8) -> PatchBlock {
        let content = Content::Data(Payload::new(vec![block; BLOCK_BYTES].into()));
        PatchBlock { block, version: 1, content }
    }

    fn answer(blocks: Vec<PatchBlock>, verdict: Verdict) -> Patch {
        let mut found = Found::of_run(RUN);
        found.add(blocks);
        found.into_answer(verdict)
    }

    #[test]
    fn a_read_is_put_together_from_sources_that_each_lack_one_of_its_blocks() {
        let mut found = Found::of_run(RUN);
        assert_eq!(found.add_answer(answer(vec![data(3)], Verdict::Lost)), Some(Verdict::Lost));
        assert_eq!(found.payload(), None);
        let zeros = PatchBlock { content: Content::Zeros, ..data(2) };
        found.add_answer(answer(vec![zeros], Verdict::Lost));
        let expected = [[0; BLOCK_BYTES], [3; BLOCK_BYTES]].concat();
        assert_eq!(found.payload(), Some(Payload::new(expected.into())));
    }

    /// W936.
    #[test]
    fn a_source_gives_up_no_block_beyond_its_end() {
        let mut found = Found::of_run(RUN);
        found.add_zeros_from(259);
        let contents = found.into_answer(Verdict::Lost).blocks.into_iter().map(|it| it.content);
        assert_eq!(Vec::from_iter(contents), [Content::Damaged, Content::Zeros]);
    }

    #[test]
    fn only_a_hopeless_verdict_arrives_as_a_last_word() {
        use Verdict::{Away, DriveOut, Lost, Postponed, Unreadable};
        for verdict in [Postponed, Away, DriveOut, Unreadable, Lost] {
            let word = Found::of_run(RUN).add_answer(answer(vec![data(2)], verdict));
            assert_eq!(word, verdict.is_hopeless().then_some(verdict));
        }
    }

    #[test]
    fn a_block_that_arrives_spoilt_is_neither_taken_nor_given_up() {
        let mut spoilt = data(2);
        let Content::Data(payload) = &mut spoilt.content else { unreachable!() };
        payload.sums[0] ^= 1;
        let mut found = Found::of_run(RUN);
        assert_eq!(found.add_answer(answer(vec![spoilt], Verdict::Lost)), None);
        assert!(!found.has_any());
    }
}

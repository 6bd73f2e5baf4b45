//! What `workloads/drain.toml` asks of one of its twelve shards.

use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::{Blocks, VolumeId};
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp, Zipf};
use rand_pcg::Pcg64;

pub const EXTENT: u32 = EXTENT_BLOCKS as u32;

struct Class {
    volumes: u64,
    working_set_extents: u32,
    writes_per_s: f64,
    reads_per_s: f64,
    volume_skew: f64,
    block_skew: f64,
    sequential_share: f64,
    fresh_share: f64,
    /// Blocks in a request, each as likely as the others.
    sizes: &'static [u32],
}

/// A shard has a quarter of the fleet's volumes and writes, and a twelfth of its reads.
#[rustfmt::skip]
const CLASSES: [Class; 3] = [
    Class {
        volumes: 22, working_set_extents: 32, writes_per_s: 2100.0, reads_per_s: 300.0,
        volume_skew: 1.1, block_skew: 0.9, sequential_share: 0.0, fresh_share: 0.02,
        sizes: &[1, 1, 1, 2, 4],
    },
    Class {
        volumes: 235, working_set_extents: 2, writes_per_s: 1500.0, reads_per_s: 160.0,
        volume_skew: 0.8, block_skew: 0.6, sequential_share: 0.0, fresh_share: 0.0,
        sizes: &[1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 4, 4, 4, 4, 4, 16],
    },
    Class {
        volumes: 15, working_set_extents: 8, writes_per_s: 125.0, reads_per_s: 0.0,
        volume_skew: 0.5, block_skew: 0.0, sequential_share: 0.9, fresh_share: 0.2,
        sizes: &[16, 16, 16, 16, 16, 16, 16, 64, 64, 64],
    },
];

pub struct Request {
    pub volume: VolumeId,
    pub blocks: Blocks,
    pub is_write: bool,
}

struct Volume {
    working_set_blocks: u32,
    last_end: u32,
    fresh_end: u32,
}

pub struct Load {
    /// By class.
    volumes: Vec<Vec<Volume>>,
    size: f64,
    random: Pcg64,
}

fn volume_id(class: usize, number: usize) -> VolumeId {
    VolumeId((class * 1_000_000 + number) as u64)
}

impl Load {
    /// `size` scales the data, and leaves the rate of requests as it is.
    pub fn new(seed: u64, size: f64) -> Self {
        let volumes = CLASSES.iter().map(|class| {
            let blocks = class.working_set_extents * EXTENT;
            let volume = |_| Volume { working_set_blocks: blocks, last_end: 0, fresh_end: blocks };
            (0..(class.volumes as f64 * size).ceil() as usize).map(volume).collect()
        });
        Self { volumes: volumes.collect(), size, random: Pcg64::seed_from_u64(seed) }
    }

    /// Each volume, with the blocks to fill first.
    pub fn working_sets(&self) -> impl Iterator<Item = (VolumeId, u32)> {
        self.volumes.iter().enumerate().flat_map(|(class, volumes)| {
            let volumes = volumes.iter().enumerate();
            volumes.map(move |(number, v)| (volume_id(class, number), v.working_set_blocks))
        })
    }

    pub fn gap_us(&mut self) -> f64 {
        1e6 * self.random.sample(Exp::new(Self::rate()).expect("the rate is positive"))
    }

    pub fn request(&mut self) -> Request {
        let random = &mut self.random;
        let mut draw = random.random_range(0.0..Self::rate());
        let kind = CLASSES.iter().position(|class| {
            draw -= class.writes_per_s + class.reads_per_s;
            draw < 0.0
        });
        let kind = kind.unwrap_or(0);
        let (class, volumes) = (&CLASSES[kind], &mut self.volumes[kind]);
        let is_write = draw < -class.reads_per_s;
        let number = zipf(random, volumes.len() as u32, class.volume_skew) as usize;
        let volume = &mut volumes[number];
        let count = class.sizes[random.random_range(0..class.sizes.len())];
        let fresh = is_write && random.random_bool(class.fresh_share * self.size.min(1.0));
        let first = if fresh {
            volume.fresh_end
        } else if random.random_bool(class.sequential_share) {
            volume.last_end % volume.working_set_blocks
        } else {
            // An odd multiplier scatters the hot blocks over the working set.
            let rank = zipf(random, volume.working_set_blocks, class.block_skew);
            rank.wrapping_mul(0x9e37_79b1) % volume.working_set_blocks
        };
        let count = count.min(EXTENT - first % EXTENT);
        *if fresh { &mut volume.fresh_end } else { &mut volume.last_end } = first + count;
        Request { volume: volume_id(kind, number), blocks: Blocks { first, count }, is_write }
    }

    fn rate() -> f64 {
        CLASSES.iter().map(|class| class.writes_per_s + class.reads_per_s).sum()
    }
}

fn zipf(random: &mut Pcg64, count: u32, skew: f64) -> u32 {
    random.sample(Zipf::new(f64::from(count), skew).expect("the skew is not negative")) as u32 - 1
}

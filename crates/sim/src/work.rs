//! How often the stores have taken each of their paths, to show that the runs reach them all.

use baton_store::Stats;

macro_rules! counts {
    (of_stores: $($stat:ident),*; of_nodes: $($own:ident),*) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Work {
            $(pub $stat: u64,)*
            $(pub $own: u64,)*
        }

        impl From<Stats> for Work {
            fn from(stats: Stats) -> Self {
                Self { $($stat: stats.$stat,)* ..Self::default() }
            }
        }

        impl std::ops::Add for Work {
            type Output = Self;

            fn add(self, more: Self) -> Self {
                Self { $($stat: self.$stat + more.$stat,)* $($own: self.$own + more.$own,)* }
            }
        }

        impl Work {
            pub fn counts(self) -> Vec<(&'static str, u64)> {
                vec![$((stringify!($stat), self.$stat),)* $((stringify!($own), self.$own),)*]
            }
        }
    };
}

counts! {
    of_stores: direct_blocks, written_back_blocks, cold_blocks, relogged_blocks, pages_written,
        checkpoints, detours, rescues, merged_blocks, adopted_segments, loosened_blocks,
        promoted_blocks, compacted_cells, masked_blocks;
    of_nodes: torn_write_backs, lost_drives, write_offs, removed_drives,
        snapshots, reverts, clones, long_read_failures, rotten_fills, rotten_bases, lost_bases,
        yielded_moves, withdrawn_yields, stale_guests, stopped_copies, living_salvages,
        demotions, reinstatements
}

//! A store whose cluster is finalised while it runs.

use baton_proto::{Blocks, Version};
use baton_store::Config;

use crate::memory_disk::MemoryDisk;
use crate::pools::VOLUME;
use crate::rig::{Rig, payload};

#[test]
fn blocks_of_both_versions_outlast_a_power_cut_at_any_point_of_a_finalisation() {
    let blocks = |at: u32| Blocks { first: 32 * at + 15, count: 18 };
    for later in 0..6 {
        let config = Config { version_if_new: Version(18), ..Config::tiny() };
        let mut rig = Rig::open(vec![MemoryDisk::new(1)], config).unwrap();
        rig.create(VOLUME);
        (0..3).for_each(|at| rig.commit(VOLUME, blocks(8 * at), at.into()));
        rig.write(VOLUME, blocks(8 * 3), 3);
        rig.pool.raise_version(Version::FAST_SUMS);
        (4..4 + later).for_each(|at| rig.commit(VOLUME, blocks(8 * at), at.into()));
        rig.flush();
        let mut rig = rig.lose_power();
        for seconds in [0, 8] {
            rig.rest(seconds);
            for at in 0..4 + later {
                assert_eq!(rig.read(VOLUME, blocks(8 * at)), Ok(payload(at.into(), 18)));
            }
        }
    }
}

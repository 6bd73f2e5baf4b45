//! More than the cluster can serve.

use baton_core::store::Store;
use baton_sim::{Ailments, Fault, Verb};

use super::*;

const MIB: usize = 1 << 20;

#[test]
fn overload_is_pushed_back_and_changes_no_target() {
    tell(|world| {
        // Each disk now takes about 12 MiB a second, and is offered twice that.
        for node in world.node_pids() {
            world.inflict(
                Fault::Disk(node, Ailments { delay: ms(20), ..Ailments::default() }),
                ms(2000),
            );
        }
        for round in 0..64 {
            for volume in world.volumes() {
                world.request(Verb::Write, volume, round % 12 * 512..(round % 12 + 1) * 512);
            }
            world.run_for(ms(30))?;
            for shard in world.node_pids().filter_map(|node| world.shard(node)) {
                let held = shard.buffered_bytes() + shard.store().usage().backlog_bytes;
                assert!(held < 16 * MIB, "a shard holds {held} bytes");
                assert_eq!(shard.report().degraded.count, 0);
            }
        }
        assert!(world.take_longest_stall() > ms(500), "that was no overload");
        drain(world, ms(5000))?;
        assert_eq!(changes(world), [0, 0, 0]);
        Ok(())
    });
}

//! A small write's third copy waits for company, and nothing waits long for it.

use baton_sim::{Ailments, Fault, Kind, Verb};

use super::*;

const WRITES: usize = 200;

/// Writes one block, every `gap`. Returns the median latency.
fn write_each(world: &mut World, gap: Duration) -> Verdict<Duration> {
    world.take_latencies();
    for _ in 0..WRITES {
        world.request(Verb::Write, LEAD, 0..8);
        world.run_for(gap)?;
    }
    let mut latencies: Vec<_> = world.take_latencies().into_iter().map(|(_, took)| took).collect();
    latencies.sort_unstable();
    Ok(latencies[WRITES / 2])
}

#[test]
fn small_writes_share_the_appends_of_their_third_copies() {
    tell(|world| {
        rest(world)?;
        world.take_traffic();
        write_each(world, ms(2))?;
        let traffic = world.take_traffic();
        assert_eq!(world.targets(LEAD), [TARGET]);
        println!("{} appends", traffic.messages(Kind::Append));
        assert!(traffic.messages(Kind::Append) < 2 * WRITES as u64 * 9 / 10);
        Ok(())
    });
}

#[test]
fn a_lone_write_soon_has_three_copies() {
    tell(|world| {
        rest(world)?;
        for _ in 0..20 {
            world.take_traffic();
            world.request(Verb::Write, LEAD, 0..8);
            world.run_for(ms(25))?;
            assert_eq!(world.take_traffic().data_bytes(Kind::Append), 2 * 4096);
        }
        Ok(())
    });
}

/// Each stall comes unannounced, so its write has been sent to only one follower.
#[test]
fn a_write_does_not_wait_for_any_one_disk_that_stalls() {
    for node in [TARGET, 1, 2] {
        tell(|world| {
            rest(world)?;
            let mut latencies = Vec::new();
            for _ in 0..20 {
                write_each_of(world, 3)?;
                let stall = Ailments { delay: ms(15), ..Ailments::default() };
                world.inflict(Fault::Disk(node, stall), ms(5));
                latencies.push(write_each_of(world, 1)?);
            }
            latencies.sort_unstable();
            println!("{latencies:?}");
            assert!(latencies[15] < ms(5), "{latencies:?}");
            Ok(())
        });
    }
}

/// Writes that are far apart. Returns the last one's latency.
fn write_each_of(world: &mut World, count: usize) -> Verdict<Duration> {
    world.take_latencies();
    for _ in 0..count {
        world.request(Verb::Write, LEAD, 0..8);
        world.run_for(ms(40))?;
    }
    Ok(world.take_latencies().pop().expect("it was answered").1)
}

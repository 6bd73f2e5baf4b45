//! How soon the same fleet, when it is calm, gives up on nodes that fall silent, and what it sits out.

use super::*;

const STALL_MAX: Duration = ms(70);

impl Fleet {
    /// Long enough to forget any late heartbeat. It ends under load, and at any point between two heartbeats.
    fn calm_down(&mut self) -> Verdict {
        self.world.run_for(ms(10_000))?;
        let span = self.dice.span(ms(200), ms(300));
        self.write_for(span)?;
        self.longest_wait = Duration::ZERO;
        Ok(())
    }

    fn cut_off(&mut self, these: &[Pid], span: Duration) {
        let rest =
            Vec::from_iter(self.world.everyone().into_iter().filter(|it| !these.contains(it)));
        self.world.partition(these, &rest, span);
    }

    fn stall_when_silent(mut self, nodes: &[Pid]) -> Verdict<Duration> {
        self.calm_down()?;
        self.cut_off(nodes, FOREVER);
        self.write_for(ms(2500))?;
        self.assert_only_slowed(&[nodes, &[0]].concat());
        println!("{nodes:?} stalled a write for {:?}", self.longest_wait);
        Ok(self.longest_wait)
    }
}

#[test]
fn a_silent_node_or_rack_stalls_no_write_for_long() -> Verdict {
    [vec![3], rack(1), rack(4)].into_iter().zip(0..).try_for_each(|(nodes, seed)| {
        let stall = Fleet::new(seed)?.stall_when_silent(&nodes)?;
        assert!(stall <= STALL_MAX, "{nodes:?} stalled a write for {stall:?}");
        Ok(())
    })
}

/// T200.
#[test]
fn one_nodes_pause_slows_no_later_failover_of_other_nodes() -> Verdict {
    let mut fleet = Fleet::new(0)?;
    fleet.world.inflict(Fault::Pause(0), ms(600));
    fleet.write_for(ms(1000))?;
    let stall = fleet.stall_when_silent(&rack(1))?;
    assert!(stall <= STALL_MAX, "a write waited for {stall:?}");
    Ok(())
}

#[test]
fn no_pause_of_40_ms_moves_a_target() -> Verdict {
    let mut fleet = Fleet::new(0)?;
    for node in 0..6 {
        fleet.calm_down()?;
        fleet.world.inflict(Fault::Pause(node), ms(40));
        fleet.write_for(ms(300))?;
    }
    fleet.assert_only_slowed(&[]);
    Ok(())
}

#[test]
fn writes_that_were_lost_with_their_connections_are_sent_again_at_once() -> Verdict {
    let mut fleet = Fleet::new(0)?;
    for at in 0..NODES {
        fleet.world.filter_messages(move |from, to, _| from != at || to >= NODES);
        fleet.write_for(ms(10))?;
        fleet.world.filter_messages(|_, _, _| true);
        for peer in (0..NODES).filter(|&it| it != at) {
            fleet.world.inflict(Fault::Reset { at, peer }, Duration::ZERO);
        }
        fleet.write_for(ms(210))?;
    }
    fleet.assert_only_slowed(&[]);
    assert!(fleet.longest_wait <= STALL_MAX, "a write waited for {:?}", fleet.longest_wait);
    Ok(())
}

#[test]
fn no_short_glitch_of_a_node_and_none_of_everything_moves_a_target() -> Verdict {
    let mut fleet = Fleet::new(0)?;
    for span in [10, 20, 30].map(ms) {
        fleet.calm_down()?;
        fleet.cut_off(&[2], span);
        fleet.write_for(ms(700))?;
    }
    for span in [20, 35, 45, 60, 90].map(ms) {
        fleet.calm_down()?;
        // The hosts still reach every node, and so have their requests relayed.
        for node in 1..NODES {
            fleet.world.partition(&[node], &Vec::from_iter(0..node), span);
        }
        fleet.write_for(ms(700))?;
        fleet.calm_down()?;
        (0..NODES).for_each(|node| fleet.cut_off(&[node], span));
        fleet.write_for(ms(700))?;
    }
    fleet.assert_only_slowed(&[]);
    Ok(())
}

//! The faults that destroy nothing. Any number of them may overlap, on any processes.

use std::time::Duration;

use baton_proto::Time;

use super::{Role, World};
use crate::check::Verdict;
use crate::clock::Clock;
use crate::dice::ms;
use crate::disk::Ailments;
use crate::network::{Pid, Presence};

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// One direction only.
    Cut {
        from: Pid,
        to: Pid,
    },
    Lag {
        from: Pid,
        to: Pid,
        by: Duration,
    },
    /// The machine takes in no more than this, from all senders together.
    Bottleneck {
        to: Pid,
        bytes_per_s: u64,
    },
    /// This share of messages is lost, repeated or reordered.
    Garble {
        from: Pid,
        to: Pid,
        percent: u64,
    },
    /// A connection breaks.
    Reset {
        at: Pid,
        peer: Pid,
    },
    Pause(Pid),
    /// The process dies, and is started again when the fault ends.
    Kill(Pid),
    /// The same, but its connections aren't closed, and its disk loses what isn't flushed.
    PowerOff(Pid),
    Disk(Pid, Ailments),
    ClockJump(Pid, Duration),
    /// The clock runs at this percentage of the true rate.
    Drift(Pid, u64),
}

impl World {
    pub fn inflict(&mut self, fault: Fault, span: Duration) {
        let now = self.now;
        self.trace.note(now, format_args!("FAULT {fault:?} for {span:?}"));
        self.faults.push((now + span, fault));
        match fault {
            Fault::Cut { from, to } => self.network.cut(from, to),
            Fault::Lag { from, to, by } => self.network.set_lag(from, to, by),
            Fault::Bottleneck { to, bytes_per_s } => {
                self.network.set_bottleneck(to, Some(bytes_per_s));
            }
            Fault::Garble { from, to, percent } => {
                self.network.set_garbling(now, from, to, percent)
            }
            Fault::Reset { at, peer } => self.network.reset(now, at, peer),
            Fault::Pause(pid) if self.network.presence(pid) == Presence::Running => {
                self.network.set_presence(now, pid, Presence::Paused);
            }
            Fault::Pause(_) => {}
            Fault::Kill(pid) => self.stop(pid, Presence::Dead),
            Fault::PowerOff(pid) => self.stop(pid, Presence::Off),
            Fault::Disk(node, ailments) => {
                self.logbook.space_was_short |= ailments.free_bytes.is_some();
                self.nodes[node].disk.device().afflict(ailments);
            }
            Fault::ClockJump(pid, by) => self.machines[pid].clock.jump(now, by),
            Fault::Drift(pid, percent) => self.machines[pid].clock.run_at(now, percent),
        }
        self.wake_all();
    }

    /// Cuts every path from one of `senders` to one of `receivers`.
    pub fn cut(&mut self, senders: &[Pid], receivers: &[Pid], span: Duration) {
        for &from in senders {
            for &to in receivers.iter().filter(|&&to| to != from) {
                self.inflict(Fault::Cut { from, to }, span);
            }
        }
    }

    pub fn partition(&mut self, a: &[Pid], b: &[Pid], span: Duration) {
        self.cut(a, b, span);
        self.cut(b, a, span);
    }

    pub fn everyone(&self) -> Vec<Pid> {
        (0..self.machines.len()).collect()
    }

    /// Ends every fault now.
    pub fn heal(&mut self) -> Verdict {
        self.faults.iter_mut().for_each(|(until, _)| *until = self.now);
        self.mend_due()
    }

    pub(super) fn mend_due(&mut self) -> Verdict {
        let now = self.now;
        while let Some(due) = self.faults.iter().position(|&(until, _)| until <= now) {
            let (_, fault) = self.faults.remove(due);
            self.trace.note(now, format_args!("MEND {fault:?}"));
            match fault {
                Fault::Cut { from, to } => self.network.mend(now, from, to),
                Fault::Lag { from, to, .. } => self.network.set_lag(from, to, Duration::ZERO),
                Fault::Bottleneck { to, .. } => self.network.set_bottleneck(to, None),
                Fault::Garble { from, to, .. } => self.network.set_garbling(now, from, to, 0),
                Fault::Pause(pid) | Fault::Kill(pid) | Fault::PowerOff(pid) => self.revive(pid)?,
                Fault::Disk(node, _) => self.nodes[node].disk.device().afflict(Ailments::default()),
                Fault::Drift(pid, _) => self.machines[pid].clock.run_at(now, 100),
                Fault::Reset { .. } | Fault::ClockJump(..) => {}
            }
        }
        self.wake_all();
        Ok(())
    }

    pub(super) fn boot(&mut self, pid: Pid) -> Verdict {
        let (now, controller) = (self.now, self.controller_pid());
        // After a reboot, a monotonic clock may show anything.
        let local = Time(0) + self.dice.span(ms(1000), ms(100_000));
        self.machines[pid].clock = Clock::new(now, local);
        self.machines[pid].wake_at = now;
        self.network.set_presence(now, pid, Presence::Running);
        match self.role(pid) {
            Role::Node(node) => {
                self.nodes[node].disk.device().advance(now);
                self.nodes[node].start(local, &mut self.dice)?;
            }
            Role::Host(host) => self.hosts[host].start(now, local),
            Role::Controller => {
                self.controller.restart();
                return Ok(());
            }
        }
        self.network.connect(now, pid, controller);
        Ok(())
    }

    fn stop(&mut self, pid: Pid, presence: Presence) {
        if self.network.presence(pid) != Presence::Off {
            self.network.set_presence(self.now, pid, presence);
        }
        match self.role(pid) {
            Role::Node(node) => {
                self.losses.forget_testimony(node);
                let node = &mut self.nodes[node];
                node.shard = None;
                let mut device = node.disk.device();
                device.advance(self.now);
                if presence == Presence::Off { device.lose_power() } else { device.abandon() }
            }
            Role::Host(host) => self.hosts[host].stop(),
            Role::Controller => {}
        }
    }

    /// Lets the process run, unless another fault still holds it.
    fn revive(&mut self, pid: Pid) -> Verdict {
        let holds = |(_, fault): &(Time, Fault)| matches!(*fault, Fault::Pause(p) | Fault::Kill(p) | Fault::PowerOff(p) if p == pid);
        match self.network.presence(pid) {
            _ if self.faults.iter().any(holds) => {}
            Presence::Dead | Presence::Off => self.boot(pid)?,
            _ => self.network.set_presence(self.now, pid, Presence::Running),
        }
        Ok(())
    }
}

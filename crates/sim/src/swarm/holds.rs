//! Held migrations, in which the hypervisors take any step that they could, amid the seed's own faults.
//! They come last in a run, so that a seed which failed before there were any still does all that it did.

use strum::VariantArray;

use super::Swarm;
use crate::check::Verdict;
use crate::dice::{ms, us};
use crate::{End, Fault, Kind, Load, Pid, Source};

#[derive(Clone, Copy, VariantArray)]
enum Step {
    /// The destination starts, and the source's hypervisor knows.
    Migrate,
    /// The destination starts, and the source, which misses the answer, goes on.
    LoseAnswer,
    AnnouncePostCopy,
    ResumeSource,
    DestroyCopy,
    /// Late or repeated.
    Event,
    SourceWrites,
    CopyWrites,
    RestartAgent,
    Fault,
}

impl Swarm {
    pub(super) fn drill_holds(&mut self) -> Verdict {
        for _ in 0..self.dice.within(1..=4) {
            let Self { dice, world, load, .. } = self;
            let pause = dice.pick(&[None, None, Some(ms(10)), load.pause]);
            world.set_load(Load { pause, depth: 2, large_percent: 0, ..*load });
            world.run_for(dice.span(ms(1), ms(500)))?;
            let vm = world.vm_of(dice.pick(&world.volumes()));
            let host = dice.choose(world.host_pids().filter(|&it| Some(it) != world.home(vm)));
            if !world.begin_held(vm, host.expect("there are two hosts")) {
                continue;
            }
            for _ in 0..self.dice.within(2..=16) {
                self.await_moment()?;
                let step = self.dice.pick(Step::VARIANTS);
                self.take(step)?;
            }
            self.await_moment()?;
            self.world.end_held(self.dice.pick(&[End::Finish, End::Abort]));
        }
        self.world.set_load(self.load);
        Ok(())
    }

    fn await_moment(&mut self) -> Verdict {
        let span = self.dice.span(us(50), ms(300));
        match self.dice.pick(&[
            None,
            None,
            Some(Kind::Yield),
            Some(Kind::Claim),
            Some(Kind::Committed),
        ]) {
            Some(kind) => self.world.run_until_sent(span.max(ms(20)), kind).map(drop),
            None => self.world.run_for(span),
        }
    }

    /// What often follows a step.
    fn take_some(&mut self, steps: &[Step]) -> Verdict {
        for &step in steps {
            if self.dice.percent(if matches!(step, Step::RestartAgent) { 25 } else { 65 }) {
                self.take(step)?;
                self.await_moment()?;
            }
        }
        Ok(())
    }

    fn take(&mut self, step: Step) -> Verdict {
        self.maybe_hand_over();
        let Self { dice, world, .. } = self;
        let (vm, from, to) = (world.held().vm, world.held().from, world.held().to);
        let disk = dice.choose(world.volumes().into_iter().filter(|&it| world.vm_of(it) == vm));
        let disk = disk.expect("a VM on the move keeps its disks");
        match step {
            Step::Migrate | Step::LoseAnswer if !world.held().has_copy() => {
                if world.held().source() == Source::Runs {
                    world.set_source(Source::Paused);
                }
                if world.run_until(ms(500), |world| world.may_start_copy())? {
                    world.start_copy();
                    if dice.percent(40) {
                        world.write_at(to, disk);
                    }
                    world.run_for(dice.span(us(10), ms(250)))?;
                    let is_known = matches!(step, Step::Migrate);
                    world.set_source(if is_known { Source::Left } else { Source::Runs });
                    use Step::*;
                    self.take_some(&[Event, RestartAgent, SourceWrites, CopyWrites])?;
                }
            }
            Step::AnnouncePostCopy if !world.held().has_copy() => {
                world.set_source(Source::Left);
                world.prompt_source();
                self.await_moment()?;
                self.take_some(&[Step::LoseAnswer])?;
            }
            Step::ResumeSource => world.set_source(Source::Runs),
            Step::DestroyCopy => {
                world.destroy_copy(dice.percent(50));
                self.take_some(&[Step::Migrate])?;
            }
            Step::SourceWrites => world.write_at(from, disk),
            Step::CopyWrites => world.write_at(to, disk),
            Step::RestartAgent => {
                let host = dice.pick(&[from, from, to]).host.0 as Pid;
                world.inflict(Fault::Kill(host), dice.span(us(10), ms(50)));
            }
            Step::Fault => {
                let (act, victim, other) =
                    (self.dice.pick(&self.acts), self.victim(), self.victim());
                self.act(act, victim, other)?;
            }
            _ => world.prompt_source(),
        }
        Ok(())
    }
}

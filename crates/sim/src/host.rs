//! A hypervisor: what `baton-host` does, with guests in place of NBD.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_core::agent::{Agent, DiskKey, Event, Question, Standing};
use baton_proto::admin::{AdminMessage, Command, CommandError, Done, Export};
use baton_proto::{Generation, HostId, Message, Output, Party, Time};

use crate::check::{Author, SECTOR_BYTES, Verdict, Wiretap, require};
use crate::clock::{Clock, NEVER};
use crate::controller::CONTROL;
use crate::dice::{Dice, ms, us};
use crate::guest::{Guest, Load, Logbook};
use crate::network::Input;
use crate::window::Window;

/// How long what the agent has learnt by itself may wait to be saved.
const SAVE_DELAY: Duration = ms(500);

pub struct Host {
    pub id: HostId,
    dice: Dice,
    agent: Option<Agent>,
    run: u32,
    /// What the agent keeps on its own disk.
    exports: BTreeMap<Generation, Export>,
    /// Changes on their way there, oldest first, each with when it arrives.
    unsaved: Vec<(Time, Export)>,
    pub guests: BTreeMap<Generation, Guest>,
    /// Commands that are answered once their sessions are open.
    exporting: Vec<(u64, Generation)>,
    /// Those that are answered once their markers have landed.
    marking: BTreeSet<u64>,
    /// Answers for the controller.
    done: Vec<Output>,
    /// The hypervisor's events, and its answers with when each arrives.
    prompts: Vec<Generation>,
    answers: Vec<(Time, Question, bool)>,
    /// The requests of guests that have been destroyed, and whether the agent is to notice at once.
    orphans: Vec<(DiskKey, u64)>,
    notices_orphans: bool,
}

impl Host {
    pub fn new(id: HostId, dice: Dice) -> Self {
        Self {
            id,
            dice,
            agent: None,
            run: 0,
            exports: BTreeMap::new(),
            unsaved: Vec::new(),
            guests: BTreeMap::new(),
            exporting: Vec::new(),
            marking: BTreeSet::new(),
            done: Vec::new(),
            prompts: Vec::new(),
            answers: Vec::new(),
            orphans: Vec::new(),
            notices_orphans: false,
        }
    }

    pub fn start(&mut self, now: Time, local: Time) {
        self.run += 1;
        self.agent = Some(Agent::new(self.dice.entropy(), local));
        for export in self.exports.clone().into_values() {
            self.export(now, local, export).expect("it was exported before");
        }
    }

    /// What its guests have in flight is never answered.
    pub fn stop(&mut self, now: Time) {
        for (_, export) in self.unsaved.drain(..).filter(|(saved_at, _)| *saved_at <= now) {
            self.exports.entry(export.grant.generation).and_modify(|saved| *saved = export);
        }
        self.agent = None;
        self.guests.clear();
        self.exporting.clear();
        self.marking.clear();
        self.answers.clear();
        self.orphans.clear();
    }

    /// A new process goes on with the guests' requests. Controllers repeat their commands.
    pub fn hand_over(&mut self, local: Time) {
        let predecessor = self.agent.replace(Agent::new(self.dice.entropy(), local));
        let (predecessor, agent) = (predecessor.expect("it is running"), self.agent());
        for export in predecessor.generations().filter_map(|it| predecessor.exported(it)) {
            agent.export(local, export).expect("it was exported before");
        }
        agent.take_over(predecessor.hand_over());
        self.exporting.clear();
        self.marking.clear();
        self.answers.clear();
    }

    /// Whether a turn has passed on all that the agent had to say.
    pub fn may_hand_over(&self) -> bool {
        self.agent.as_ref().is_some_and(|agent| !agent.has_events())
    }

    pub fn prompt(&mut self, generation: Generation) {
        self.prompts.push(generation);
    }

    pub fn hang_up(&mut self, generation: Generation, is_noticed: bool) {
        self.orphans.extend(self.guests.get(&generation).into_iter().flat_map(Guest::requests));
        self.notices_orphans = is_noticed;
    }

    pub fn accepts(&self, key: DiskKey) -> bool {
        self.agent.as_ref().is_some_and(|agent| agent.accepts(key))
    }

    pub fn handle(&mut self, now: Time, local: Time, from: Party, input: Input) {
        match input {
            Input::Message(message) => self.handle_message(now, local, from, message),
            Input::Link(link) => self.agent().handle_link(local, from, link),
        }
    }

    fn handle_message(&mut self, now: Time, local: Time, from: Party, message: Message) {
        match message {
            Message::Admin(AdminMessage::Command { tag, command: Command::Export(export) }) => {
                let generation = export.grant.generation;
                match self.export(now, local, *export) {
                    Ok(()) => self.exporting.push((tag, generation)),
                    Err(error) => self.answer(tag, Err(error)),
                }
            }
            Message::Admin(AdminMessage::Command {
                tag,
                command: Command::Unexport { generation },
            }) => {
                self.agent().unexport(generation);
                self.exports.remove(&generation);
                self.guests.remove(&generation);
                self.answer(tag, Ok(Done::Ok));
            }
            Message::Admin(AdminMessage::Command {
                tag,
                command: Command::Mark { snapshot, disks },
            }) => {
                let disks =
                    disks.into_iter().map(|(volume, generation)| DiskKey { volume, generation });
                if self.marking.insert(tag)
                    && let Err(error) =
                        self.agent().mark(local, tag, snapshot, &Vec::from_iter(disks))
                {
                    self.marking.remove(&tag);
                    self.answer(tag, Err(error));
                }
            }
            message => self.agent().handle_message(local, from, message),
        }
    }

    /// Returns what the agent asks of the network, and when the host next needs a turn.
    pub fn turn(
        &mut self,
        (now, clock): (Time, &Clock),
        load: &Load,
        logbook: &mut Logbook,
        wiretap: &mut Wiretap,
    ) -> Verdict<(Vec<Output>, Time)> {
        let local = clock.read(now);
        let agent = self.agent.as_mut().expect("only a running host has turns");
        for guest in self.guests.values_mut() {
            if !logbook.may_run(guest) {
                continue;
            }
            for (id, key, io) in guest.burst(now, load, &mut self.dice, logbook) {
                agent.submit(local, id, key, io);
            }
        }
        self.prompts.drain(..).for_each(|generation| agent.prompt(local, generation));
        for (_, question, has_left) in self.answers.extract_if(.., |(at, ..)| *at <= now) {
            agent.handle_answer(local, question, has_left);
        }
        agent.turn(local);
        let mut lifted = Vec::new();
        while let Some(event) = agent.poll_event() {
            match event {
                Event::ExportChanged(generation) => {
                    self.unsaved
                        .extend(agent.exported(generation).map(|it| (now + SAVE_DELAY, it)));
                }
                Event::HoldLifted(generation) => lifted.push(generation),
                Event::AskHypervisor { generation, question } => {
                    let has_left =
                        logbook.migration.as_ref().is_some_and(|it| it.has_left(generation));
                    for _ in 0..self.dice.pick(&[0, 1, 1, 1, 1, 2]) {
                        self.answers.push((
                            now + self.dice.span(us(50), ms(500)),
                            question,
                            has_left,
                        ));
                    }
                }
                Event::HeldLong(_) | Event::Superseded(_) | Event::AskAboutGuests { .. } => {}
                Event::Marked { id: tag } => {
                    self.marking.remove(&tag);
                    let done = AdminMessage::Done { tag, result: Ok(Done::Ok) };
                    self.done.push(Output::Send(CONTROL, Message::Admin(done)));
                }
                Event::Done { id, result } => {
                    let guest = self.guests.values_mut().find(|guest| guest.awaits(id));
                    let Some(guest) = guest else { continue };
                    logbook
                        .trace
                        .note(now, format_args!("{} #{id} {:?}", self.id, result.as_ref().err()));
                    guest.complete(now, id, result, logbook, wiretap)?;
                }
            }
        }
        if std::mem::take(&mut self.notices_orphans) || !lifted.is_empty() {
            for (key, id) in self.orphans.drain(..).filter(|&(key, id)| agent.cancel(key, id)) {
                let guest = self.guests.get_mut(&key.generation).expect("it is exported");
                guest.note_cancelled(id, logbook)?;
            }
        }
        lifted.into_iter().for_each(|generation| agent.release(local, generation));
        let is_idle = self.guests.values().all(|guest| guest.waiting_since().is_none());
        let held = agent.stats().window_bytes;
        require!(
            BoundedMemory,
            !is_idle || held == 0,
            "{} is idle, and holds {held} bytes",
            self.id
        );

        for (tag, generation) in std::mem::take(&mut self.exporting) {
            match self.agent().standing(generation) {
                Some(Standing::Opening) => self.exporting.push((tag, generation)),
                Some(Standing::Open) => self.answer(tag, Ok(Done::Ok)),
                _ => self.answer(tag, Err(CommandError::Fenced)),
            }
        }
        let mut outputs = std::mem::take(&mut self.done);
        outputs.extend(std::iter::from_fn(|| self.agent().poll_output()));
        let timeout = self.agent().poll_timeout().map_or(NEVER, |at| clock.reaches(at));
        let running = self.guests.values().filter(|guest| logbook.may_run(guest));
        let bursts = running.filter_map(|guest| guest.next_burst(load));
        Ok((outputs, bursts.chain(self.answers.iter().map(|it| it.0)).fold(timeout, Time::min)))
    }

    fn agent(&mut self) -> &mut Agent {
        self.agent.as_mut().expect("only a running host has input")
    }

    fn export(&mut self, now: Time, local: Time, export: Export) -> Result<(), CommandError> {
        let generation = export.grant.generation;
        self.agent().export(local, export)?;
        let export = self.agent().exported(generation).expect("it has just been exported");
        let guest = self.guests.entry(generation).or_insert_with(|| {
            let vm = export.attachment.parse().expect("a VM's name is its number");
            let volumes = export.volumes.iter().map(|volume| volume.id).collect();
            let resumes_at = now + self.dice.span(us(100), ms(800));
            Guest::new(vm, volumes, Author { generation, run: self.run }, resumes_at)
        });
        for volume in &export.volumes {
            let bytes = volume.size_bytes() - Window::for_size(volume.size_blocks).first_byte();
            guest.sizes.insert(volume.id, bytes / SECTOR_BYTES);
        }
        if export.claimed {
            guest.resumes_at = now;
        }
        self.unsaved.retain(|(_, it)| it.grant.generation != generation);
        self.exports.insert(generation, export);
        Ok(())
    }

    fn answer(&mut self, tag: u64, result: Result<Done, CommandError>) {
        self.done.push(Output::Send(CONTROL, Message::Admin(AdminMessage::Done { tag, result })));
    }
}

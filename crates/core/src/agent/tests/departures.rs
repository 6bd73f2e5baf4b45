//! The agent is the source of a held migration of two disks. The story plays the destination.

use super::*;

const DESTINATION: Grant = Grant { generation: Generation(5), host: HostId(9) };

impl Story {
    fn source() -> Self {
        let mut story = Self::owner(2);
        story.offer_both(DESTINATION);
        story
    }

    /// Its guest has written since the offer, so only its hypervisor's word can make it yield.
    fn busy_source() -> Self {
        let mut story = Self::source();
        story.save(1);
        story
    }

    fn yielded_source() -> Self {
        let mut story = Self::busy_source();
        story.send_yield();
        story.serve_all();
        assert!(!story.is_held());
        story
    }

    fn offer_both(&mut self, to: Grant) {
        (1..=2).for_each(|volume| self.offer_held(volume, GRANT.generation, to));
    }

    fn save(&mut self, volume: u64) {
        let write = self.write(volume, 0, 4 * KIB, 7);
        self.serve_all();
        assert!(self.is_acknowledged(write));
    }

    fn prompt(&mut self) {
        self.agent.prompt(self.now, GRANT.generation);
        self.turn();
    }

    /// The latest that the agent has put to its hypervisor, since this was last called.
    fn question(&mut self) -> Option<Question> {
        self.events.drain(..).rev().find_map(|event| match event {
            Event::AskHypervisor { question, .. } => Some(question),
            _ => None,
        })
    }

    fn prompted_question(&mut self) -> Question {
        self.prompt();
        self.serve_all();
        self.question().expect("it asks its hypervisor")
    }

    fn say(&mut self, question: Question, has_left: bool) {
        self.agent.handle_answer(self.now, question, has_left);
        self.turn();
    }

    fn send_yield(&mut self) {
        let question = self.prompted_question();
        self.say(question, true);
        assert_eq!(self.sent(), ["n1: v1 yield"]);
    }

    fn destination_waits(&mut self) {
        self.hear(Answer::Awaited(DESTINATION.generation));
    }

    fn is_held(&self) -> bool {
        self.ownership(1).is_held(DESTINATION)
    }

    fn claim_lead(&mut self) -> Outcome {
        let Answer::Committed { outcome, .. } = self.commit(1, &Record::Claim(DESTINATION)) else {
            unreachable!()
        };
        outcome
    }

    #[track_caller]
    fn assert_second_disk_refuses(&mut self) {
        let write = self.write(2, 0, 4 * KIB, 8);
        self.serve_all();
        assert_eq!(self.result(write), Some(Err(IoError::Fenced)));
        assert!(self.volumes[&VolumeId(2)].blocks.is_empty());
    }
}

#[test]
fn a_held_offer_can_be_claimed_once_the_hypervisor_says_that_the_guest_has_left() {
    let mut story = Story::busy_source();
    story.destination_waits();
    let question = story.prompted_question();
    story.say(question, false);
    story.serve_all();
    assert_eq!(story.claim_lead(), Outcome::Held);

    story.send_yield();
    story.serve_all();
    assert_eq!(story.claim_lead(), Outcome::Applied);
}

#[test]
fn an_idle_source_yields_once_the_destination_has_a_write_waiting_and_no_sooner() {
    let mut story = Story::owner(2);
    story.save(2);
    story.offer_both(DESTINATION);
    story.prompted_question();
    story.sectors(1, 1);
    assert!(story.is_held());
    assert_eq!(story.agent.poll_timeout(), None, "an offer costs an idle source no timer");

    story.destination_waits();
    story.serve_all();
    assert!(!story.is_held());
}

#[test]
fn a_snapshot_of_an_idle_source_does_not_count_as_a_write() {
    let mut story = Story::source();
    story.agent.mark(story.now, 1, SnapshotId(7), &[key(1), key(2)]).unwrap();
    story.destination_waits();
    story.serve_all();
    assert!(story.marked == [1] && !story.is_held());
}

#[test]
fn a_write_after_a_yield_withdraws_the_offer_before_it_goes_to_any_disk() {
    let mut story = Story::yielded_source();
    let writes = [2, 1].map(|volume| story.write(volume, 0, 4 * KIB, 8));
    assert_eq!(
        story.sent(),
        ["n1: v1 withdraw", "n1: v2 ask about the hold", "n1: v1 ask about the hold"]
    );
    story.serve_all();
    assert!(writes.iter().all(|&write| story.is_acknowledged(write)));
    assert_eq!(story.claim_lead(), Outcome::Fenced);
}

#[test]
fn a_write_counts_though_the_agent_had_yet_to_hear_of_the_offer() {
    let mut story = Story::busy_source();
    for _ in 0..2 {
        story.destination_waits();
        story.serve_all();
        assert!(story.is_held());
        story.restart();
    }
}

#[test]
fn a_write_or_a_trim_of_any_disk_keeps_the_hold() {
    let zero = |keeps_space| Io::Zero { offset: 0, length: MIB, keeps_space };
    for io in [Io::Write { offset: 512, data: vec![7; 512].into() }, zero(true), zero(false)] {
        let mut story = Story::source();
        story.submit(2, io);
        story.serve_all();
        story.destination_waits();
        story.serve_all();
        assert!(story.is_held());
    }
}

#[test]
fn nothing_is_asked_while_a_write_is_in_no_log_yet() {
    let mut story = Story::source();
    story.write(2, 0, 4 * KIB, 7);
    story.destination_waits();
    story.serve_all_but("write");
    assert!(story.is_held() && story.question().is_none());

    story.serve_all();
    assert!(story.is_held() && story.question().is_some());
}

#[test]
fn a_write_between_the_question_and_its_answer_voids_the_answer() {
    let mut story = Story::busy_source();
    let question = story.prompted_question();
    story.save(2);
    story.prompted_question();
    for _ in 0..2 {
        story.say(question, true);
        assert_eq!(story.sent(), NOTHING);
    }
}

#[test]
fn a_write_voids_what_the_logs_have_said() {
    let mut story = Story::source();
    story.prompted_question();
    story.save(2);
    story.destination_waits();
    story.serve_all();
    assert!(story.is_held());
}

#[test]
fn a_slow_answer_counts_though_the_question_has_been_asked_again() {
    let mut story = Story::busy_source();
    let [first, second] = [(); 2].map(|()| story.prompted_question());
    assert_ne!(first, second);
    story.say(first, true);
    assert_eq!(story.sent(), ["n1: v1 yield"]);
}

#[test]
fn a_yield_stops_writes_as_soon_as_it_is_sent() {
    let mut story = Story::busy_source();
    story.send_yield();
    let write = story.write(2, 0, 4 * KIB, 8);
    assert_eq!(story.sent(), ["n1: v1 yield", "n1: v1 withdraw", "n1: v2 ask about the hold"]);
    story.serve_all_but("yield");
    assert!(story.is_acknowledged(write));
    story.serve_all();
    assert_eq!(story.claim_lead(), Outcome::Fenced);
}

#[test]
fn a_late_yield_or_withdrawal_does_nothing_to_the_next_migration() {
    let mut story = Story::busy_source();
    story.send_yield();
    let write = story.write(2, 0, 4 * KIB, 8);
    story.commit_on_all(&Record::Withdraw(DESTINATION.generation));
    let next = Grant { generation: Generation(6), ..DESTINATION };
    story.offer_both(next);
    story.serve_all();
    assert!(story.is_acknowledged(write) && story.ownership(1).is_held(next));
}

#[test]
fn a_yield_from_the_agents_last_run_is_refused() {
    let mut story = Story::busy_source();
    story.send_yield();
    story.restart();
    let write = story.write(2, 0, 4 * KIB, 8);
    story.serve_all_but("yield");
    assert!(story.is_acknowledged(write));
    story.serve_all();
    assert!(story.is_held());
}

#[test]
fn after_a_restart_no_disk_is_written_until_the_lead_has_said_whether_it_had_yielded() {
    let mut story = Story::yielded_source();
    story.restart();
    let write = story.write(2, 0, 4 * KIB, 8);
    story.serve_all_but("v1");
    assert!(story.volumes[&VolumeId(2)].blocks.is_empty());

    story.serve_all();
    assert!(story.is_acknowledged(write));
    assert_eq!(story.claim_lead(), Outcome::Fenced);
}

#[test]
fn after_a_restart_every_disk_refuses_writes_if_the_lead_has_been_claimed() {
    let mut story = Story::yielded_source();
    story.claim_lead();
    story.restart();
    story.assert_second_disk_refuses();
}

#[test]
fn after_a_withdrawal_that_came_too_late_every_disk_refuses_writes() {
    let mut story = Story::yielded_source();
    story.claim_lead();
    story.assert_second_disk_refuses();
}

#[test]
fn an_abort_after_a_yield_leaves_the_source_its_disks() {
    for restarts in [false, true] {
        let mut story = Story::yielded_source();
        story.commit(1, &Record::Withdraw(DESTINATION.generation));
        if restarts {
            story.restart();
        }
        story.save(2);
        story.save(1);
    }
}

#[test]
fn the_other_disks_go_on_after_an_abort_though_the_lead_has_left_the_vm() {
    for is_deleted in [false, true] {
        let mut story = Story::yielded_source();
        story.commit_on_all(&Record::Withdraw(DESTINATION.generation));
        story.commit(1, &Record::Release(GRANT.generation));
        let write = story.write(2, 0, 4 * KIB, 8);
        story.serve_all_but(if is_deleted { "v1" } else { "v2" });
        story.serve_all_but("v1");
        assert!(story.is_acknowledged(write));
    }
}

#[test]
fn no_yield_comes_before_every_log_has_the_offer() {
    let mut story = Story::owner(2);
    story.offer_held(1, GRANT.generation, DESTINATION);
    let question = story.prompted_question();
    story.say(question, true);
    assert_eq!(story.sent(), NOTHING);
}

#[test]
fn a_disk_that_was_plugged_in_later_is_one_of_the_vms() {
    let mut story = Story::owner(2);
    let plugged = Grant { generation: Generation(3), ..GRANT };
    let volumes = story.export.volumes.split_off(1);
    story.export_again();
    for record in [Record::Offer(plugged), Record::Claim(plugged)] {
        story.commit(2, &record);
    }
    let disks = vec![(VolumeId(1), GRANT.generation), (VolumeId(2), plugged.generation)];
    for volume in 1..=2 {
        let (is_lead, disks) = (volume == 1, disks.clone());
        let offer = HeldOffer {
            grant: DESTINATION,
            is_lead,
            disks,
            label: None,
            counts_writes: Since(true),
            hears_released: Since(true),
        };
        story.commit(volume, &Record::HeldOffer(Box::new(offer)));
    }
    story.destination_waits();
    story.serve_all();
    assert!(story.is_held(), "the agent has yet to be given that disk");

    let export = Export { grant: plugged, volumes, ..story.export.clone() };
    story.agent.export(story.now, export).unwrap();
    story.destination_waits();
    story.serve_all();
    assert!(!story.is_held());
    for asked in [GRANT.generation, plugged.generation] {
        let is_about = |it: &Event| matches!(it, Event::AskHypervisor { generation, .. } if *generation == asked);
        assert!(story.events.iter().any(is_about), "the guest may have that disk alone");
    }

    let key = DiskKey { volume: VolumeId(2), generation: plugged.generation };
    story.agent.submit(story.now, 99, key, Io::Write { offset: 0, data: vec![8; 4096].into() });
    story.turn();
    assert_eq!(story.sent(), ["n1: v1 withdraw", "n1: v2 ask about the hold"]);
    story.serve_all();
    assert!(story.is_acknowledged(99));
}

/// Its guest may have gone on here after its copy had started.
#[test]
fn a_busy_source_with_no_libvirt_never_yields() {
    let mut story = Story::busy_source();
    for _ in 0..100 {
        story.destination_waits();
        story.serve_all();
        story.wait_ms(100);
    }
    assert!(story.is_held());
}

#[test]
fn a_yield_is_due_from_the_hypervisors_news_until_it_has_committed() {
    let mut story = Story::busy_source();
    assert!(!story.agent.is_yield_due());
    story.prompt();
    assert!(story.agent.is_yield_due());
    story.serve_all();
    let question = story.question().unwrap();
    story.say(question, true);
    assert!(story.agent.is_yield_due());
    story.serve_all();
    assert!(!story.agent.is_yield_due() && !story.is_held());
}

#[test]
fn a_successor_yields_on_no_answer_that_its_predecessor_asked_for() {
    let mut story = Story::busy_source();
    story.prompted_question();
    story.hand_over();
    story.serve_all();
    assert!(story.is_held());
    let question = story.question().expect("it asks anew");
    story.say(question, true);
    story.serve_all();
    assert!(!story.is_held());
}

/// H260. The controller has died after releasing these.
#[test]
fn a_source_that_has_been_released_from_any_of_its_disks_still_yields() {
    for released in [&[1][..], &[2], &[1, 2]] {
        for has_written in [false, true] {
            let mut story = if has_written { Story::busy_source() } else { Story::source() };
            released
                .iter()
                .for_each(|&it| _ = story.commit(it, &Record::Release(GRANT.generation)));
            story.destination_waits();
            story.serve_all();
            if has_written {
                assert!(story.is_held());
                story.send_yield();
                story.serve_all();
            }
            assert_eq!(story.claim_lead(), Outcome::Applied, "{released:?}, {has_written}");
        }
    }
}

#[test]
fn a_source_whose_lead_is_released_withdraws_its_yield_before_it_writes_another_disk() {
    let mut story = Story::busy_source();
    story.commit(1, &Record::Release(GRANT.generation));
    story.send_yield();
    story.serve_all();
    story.write(2, 0, 4 * KIB, 8);
    story.serve_all();
    assert_eq!(story.claim_lead(), Outcome::Fenced);
}

#[test]
fn a_released_sources_yield_from_the_agents_last_run_is_refused() {
    let mut story = Story::busy_source();
    let session = story.ownership(1).owner.as_ref().unwrap().session.unwrap();
    story.commit(1, &Record::Release(GRANT.generation));
    story.restart();
    story.serve_all();
    let word = baton_proto::OwnerOnOffer { owner: GRANT, session, offer: DESTINATION.generation };
    story.commit(1, &Record::Yield(word));
    assert!(story.is_held());
}

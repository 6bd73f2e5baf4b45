//! The agent is the destination of a held migration of two disks. The story plays the source.

use super::*;

const SOURCE: Grant = Grant { generation: Generation(1), host: HostId(9) };
const SESSION: SessionId = SessionId(1);
const LIFTED: Event = Event::HoldLifted(GRANT.generation);

impl Story {
    fn held() -> Self {
        let mut story = Self::unoffered(2);
        story.commit_on_all(&Record::Offer(SOURCE));
        story.commit_on_all(&Record::Claim(SOURCE));
        story.commit_on_all(&Record::Open {
            grant: SOURCE,
            previous: None,
            session: SESSION,
            serial: Since::default(),
        });
        (1..=2).for_each(|volume| story.offer_held(volume, SOURCE.generation, GRANT));
        story.restart();
        story.serve_all();
        story
    }

    fn source_writes(&mut self, volume: u64) {
        let writer = baton_proto::Writer { grant: SOURCE, session: SESSION, sequence: 0 };
        let blocks = baton_proto::Blocks { first: 0, count: 1 };
        self.commit(volume, &Record::Zero { writer, blocks });
        assert!(self.ownership(volume).hold().unwrap().is_written);
    }

    fn source_yields(&mut self) {
        let word = OwnerOnOffer { owner: SOURCE, session: SESSION, offer: GRANT.generation };
        self.commit(1, &Record::Yield(word));
    }

    fn hear_of_yield(&mut self) {
        self.source_yields();
        self.hear(Answer::Lifted(GRANT.generation));
        self.serve_all();
    }

    #[track_caller]
    fn release(&mut self) {
        assert_eq!((self.events.pop(), self.sent()), (Some(LIFTED), vec![]));
        assert!(self.volumes.values().all(|volume| volume.blocks.is_empty()));
        self.agent.release(self.now, GRANT.generation);
        self.wait_ms(0);
    }

    /// Answers what the driver has been asked since the last call, and says whether it was asked anything.
    fn tell_of_guests(&mut self, guests: Guests) -> bool {
        let asked = self.events.extract_if(.., |it| matches!(it, Event::AskAboutGuests { .. }));
        let Some(Event::AskAboutGuests { question, .. }) = asked.last() else { return false };
        self.agent.handle_guests(self.now, question, guests);
        self.wait_ms(0);
        true
    }

    /// With block devices, that have a write waiting.
    fn held_on_devices(is_source_busy: bool) -> (Self, u64) {
        let mut story = Story::held();
        story.agent.set_has_devices(true);
        if is_source_busy {
            story.source_writes(2);
        }
        let write = story.write(1, 0, 4 * KIB, 7);
        story.serve_for_ms(1000);
        (story, write)
    }

    fn serve_for_ms(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.serve_all();
            self.wait_ms(10);
        }
        self.serve_all();
    }
}

#[test]
fn no_claim_or_write_leaves_before_the_hold_is_seen_to_be_lifted() {
    let mut story = Story::held();
    for restarts in [false, true] {
        if restarts {
            story.restart();
        }
        story.write(1, 0, 4 * KIB, 7);
        story.write(2, 0, 4 * KIB, 7);
        while !story.wire.is_empty() {
            assert!(story.sent().iter().all(|it| it.ends_with("open") || it.ends_with("hold")));
            story.serve_one(story.wire.len() - 1);
        }
        assert!(story.agent.is_held(GRANT.generation));
        assert_eq!(story.sectors(2, 1), [0], "reads go on");
    }
}

#[test]
fn a_write_whose_client_has_gone_is_dropped_between_the_lifting_and_the_release() {
    let mut story = Story::held();
    let orphan = story.write(1, 512, 2 * MIB, 7);
    story.hear_of_yield();
    assert!(story.agent.cancel(key(1), orphan));
    story.release();
    assert_eq!((story.result(orphan), story.sent()), (None, vec![]));
    assert_eq!(story.agent.stats().window_bytes, 0);

    let write = story.write(1, 0, 4 * KIB, 8);
    assert!(!story.agent.cancel(key(1), write), "it has been sent");
    story.serve_all();
    assert!(story.is_acknowledged(write));
}

#[test]
fn after_a_yield_the_lead_is_still_claimed_first() {
    let mut story = Story::held();
    let write = story.write(2, 0, 4 * KIB, 7);
    story.hear_of_yield();
    story.release();
    assert_eq!(story.sent(), ["n1: v1 claim"]);

    story.commit(1, &Record::Withdraw(GRANT.generation));
    story.serve_all();
    assert_eq!(story.result(write), Some(Err(IoError::Fenced)));
    assert!(!story.ownership(2).has_owned(GRANT.generation));
}

#[test]
fn a_yield_on_the_lead_frees_every_disk_though_the_news_of_it_is_lost() {
    let mut story = Story::held();
    let writes = [1, 2].map(|volume| story.write(volume, 0, 4 * KIB, 7));
    story.serve_all();
    story.source_yields();
    story.serve_for_ms(100);
    story.release();
    story.serve_all();
    assert!(writes.iter().all(|&write| story.is_acknowledged(write)));
}

#[test]
fn a_switch_lifts_the_hold_whether_the_log_or_a_controller_tells_of_it() {
    for is_told in [false, true] {
        let mut story = Story::held();
        let write = story.write(2, 0, 4 * KIB, 7);
        story.serve_all();
        story.commit_on_all(&Record::Switch(GRANT));
        story.export.claimed = is_told;
        story.export_again();
        story.serve_for_ms(if is_told { 0 } else { 100 });
        story.release();
        story.serve_all();
        assert!(story.is_acknowledged(write));
    }
}

#[test]
fn a_write_that_is_held_for_long_is_reported_once_and_fails_at_an_abort() {
    let mut story = Story::held();
    let write = story.write(2, 0, 4 * KIB, 7);
    story.serve_for_ms(10_000);
    assert_eq!(story.events, [Event::HeldLong(GRANT.generation)]);

    story.commit(1, &Record::Withdraw(GRANT.generation));
    story.serve_for_ms(1000);
    story.release();
    story.serve_all();
    assert_eq!(story.result(write), Some(Err(IoError::Fenced)));
}

/// H184, and L111.
#[test]
fn a_hold_ends_with_its_sources_release_only_if_every_disk_is_released_and_unwritten() {
    for written in [None, Some(1), Some(2)] {
        let mut story = Story::held();
        let write = story.write(2, 0, 4 * KIB, 7);
        for volume in [1, 2] {
            assert_eq!(story.events, []);
            if written == Some(volume) {
                let writer = baton_proto::Writer { grant: SOURCE, session: SESSION, sequence: 0 };
                let blocks = baton_proto::Blocks { first: 0, count: 1 };
                story.commit(volume, &Record::Zero { writer, blocks });
            }
            story.commit(volume, &Record::Release(SOURCE.generation));
            story.serve_for_ms(300);
        }
        assert_eq!(story.ownership(1).is_held(GRANT), written.is_some());
        if written.is_none() {
            story.release();
            story.serve_all();
            assert!(story.is_acknowledged(write));
        }
    }
}

/// K22.
#[test]
fn an_agent_that_restarts_between_its_claims_gets_the_leads_key_again() {
    let mut story = Story::unoffered(2);
    for volume in [1, 2] {
        let (offer, key) = (GRANT.generation, baton_proto::ClaimKey(7));
        let lock = baton_proto::ClaimLock { offer, key, is_lead: volume == 1 };
        story.commit(volume, &Record::Lock(lock));
    }
    story.commit_on_all(&Record::Offer(GRANT));
    story.commit_on_all(&Record::Claim(GRANT));
    story.commit(2, &Record::ClaimWithKey(GRANT, baton_proto::ClaimKey(8)));
    assert!(!story.ownership(2).has_owned(GRANT.generation));
    story.restart();
    let write = story.write(2, 0, 4 * KIB, 7);
    story.serve_for_ms(100);
    assert!(story.is_acknowledged(write));
}

#[test]
fn a_hold_outlasts_its_lead_volume() {
    let mut story = Story::held();
    story.export.volumes.remove(0);
    story.restart();
    let write = story.write(2, 0, 4 * KIB, 7);
    story.serve_for_ms(1000);
    assert_eq!(story.events, []);

    story.commit(2, &Record::Switch(GRANT));
    story.serve_for_ms(100);
    story.release();
    story.serve_all();
    assert!(story.is_acknowledged(write));
}

#[test]
fn a_hold_of_version_18_lasts_until_the_lead_is_claimed_and_asks_nothing_new() {
    let mut story = Story::unoffered(1);
    story.commit_on_all(&Record::Offer(GRANT));
    story.export.holds_writes = true;
    story.restart();
    story.serve_all();
    let write = story.write(1, 0, 4 * KIB, 7);
    assert_eq!(story.sent(), ["n1: v1 ask if finished"]);
    story.serve_for_ms(1000);
    assert_eq!(story.events, []);

    story.commit(1, &Record::Claim(GRANT));
    story.serve_for_ms(1000);
    story.release();
    story.serve_all();
    assert!(story.is_acknowledged(write));
}

/// L234. The kernel's client outlives its guest, so nothing cancels the write.
#[test]
fn a_devices_write_from_a_failed_attempt_is_not_applied_when_the_next_attempt_succeeds() {
    for (written, pause_ms) in [(1, 500), (2, 500), (1, 0), (2, 0)] {
        let mut story = Story::held();
        story.agent.set_has_devices(true);
        let stale = story.write(1, 0, 4 * KIB, 7);
        story.serve_for_ms(500);
        story.source_writes(written);
        story.serve_for_ms(pause_ms);
        assert_eq!(story.result(stale).is_some(), pause_ms > 0, "it fails before any switch");
        let good = story.write(2, 0, 4 * KIB, 8);
        story.hear_of_yield();
        story.tell_of_guests(Guests::One);
        story.release();
        story.serve_all();
        assert_eq!(story.result(stale), Some(Err(IoError::Fenced)));
        assert!(story.is_acknowledged(good));
        assert_eq!(story.sectors(1, 1), [0], "the dead guest's write has landed");
    }
}

/// H961.
#[test]
fn a_rings_write_stays_held_beside_a_devices_that_fails() {
    let (mut story, of_device) = Story::held_on_devices(false);
    let of_ring = story.write(1, 4 * KIB, 4 * KIB, 8);
    story.agent.keep_held(key(1), of_ring);
    story.serve_for_ms(500);
    story.source_writes(1);
    story.serve_for_ms(500);
    assert_eq!(story.result(of_device), Some(Err(IoError::Fenced)));
    story.hear_of_yield();
    story.tell_of_guests(Guests::One);
    story.release();
    story.serve_all();
    assert!(story.is_acknowledged(of_ring));
}

#[test]
fn a_snapshot_at_the_source_fails_no_held_write_of_a_device() {
    let mut story = Story::held();
    story.agent.set_has_devices(true);
    let write = story.write(1, 0, 4 * KIB, 7);
    story.serve_for_ms(500);
    // All that a marker does to the fence.
    let writer = baton_proto::Writer { grant: SOURCE, session: SESSION, sequence: 0 };
    story.volumes.values_mut().for_each(|it| _ = it.state.ownership.write(writer));
    story.serve_for_ms(500);
    story.hear_of_yield();
    story.tell_of_guests(Guests::One);
    story.release();
    story.serve_all();
    assert!(story.is_acknowledged(write));
}

/// L235.
#[test]
fn a_devices_write_fails_if_the_source_writes_soon_after_it() {
    let mut story = Story::held();
    story.agent.set_has_devices(true);
    story.write(1, 4 * KIB, 4 * KIB, 7);
    story.serve_for_ms(4500);
    story.write(1, 0, 4 * KIB, 7);
    story.serve_all();
    story.source_writes(2);
    story.hear_of_yield();
    story.tell_of_guests(Guests::One);
    story.release();
    story.serve_all();
    assert_eq!(story.sectors(1, 16), [0; 16], "the dead guest's write has landed");
}

/// L235. The write came after the source's last, so it may as well be a dead guest's as a good one's.
#[test]
fn a_busy_sources_yield_frees_a_device_only_once_it_is_known_to_have_had_one_guest() {
    let (mut story, write) = Story::held_on_devices(true);
    story.hear_of_yield();
    for _ in 0..3 {
        assert!(!story.events.contains(&LIFTED), "the dead guest's write may land");
        assert!(story.tell_of_guests(Guests::Unknown));
        story.serve_for_ms(3000);
    }
    story.tell_of_guests(Guests::One);
    story.release();
    story.serve_all();
    assert!(story.is_acknowledged(write));
}

#[test]
fn a_switch_frees_a_device_once_the_driver_has_caught_up_or_the_hypervisor_has_hung() {
    for hangs in [false, true] {
        let (mut story, write) = Story::held_on_devices(true);
        story.hear_of_yield();
        story.tell_of_guests(Guests::Unknown);
        story.commit_on_all(&Record::Switch(GRANT));
        story.serve_for_ms(100);
        assert!(!story.events.contains(&LIFTED), "news of a guest's end may be on its way");
        if hangs {
            story.serve_for_ms(3000);
        } else {
            story.tell_of_guests(Guests::Unknown);
        }
        story.release();
        story.serve_all();
        assert!(story.is_acknowledged(write));
    }
}

#[test]
fn an_idle_sources_yield_frees_a_device_that_no_hypervisor_watches() {
    let (mut story, write) = Story::held_on_devices(false);
    story.hear_of_yield();
    story.tell_of_guests(Guests::Unknown);
    story.release();
    story.serve_all();
    assert!(story.is_acknowledged(write));
}

/// The successor's `Open` meets no hold, but the driver has yet to drop the clients that have gone.
#[test]
fn a_held_write_is_released_by_the_driver_though_the_switch_came_during_a_handover() {
    let mut story = Story::held();
    let write = story.write(1, 0, 4 * KIB, 7);
    story.lose_all();
    story.hand_over();
    story.source_yields();
    story.commit_on_all(&Record::Claim(GRANT));
    story.serve_all();
    story.release();
    story.serve_all();
    assert!(story.is_acknowledged(write));
}

#[test]
fn a_destination_needs_no_call_though_its_idle_source_is_dead() {
    baton_known_bug::known_bug!("T120" fails with "its writes are still held");
    let mut story = Story::held();
    story.write(1, 0, 4 * KIB, 7);
    story.serve_for_ms(10_000);
    assert!(story.events.contains(&LIFTED), "its writes are still held");
}

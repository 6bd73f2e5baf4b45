//! The agent's process is replaced, and its successor goes on with the unanswered requests.

use baton_proto::planted::Bug;

use super::*;

impl Story {
    /// What the last process sent stays on the wire.
    pub(super) fn hand_over(&mut self) {
        let handover = postcard::to_stdvec(&self.agent.hand_over()).unwrap();
        self.export = self.agent.exported(GRANT.generation).unwrap();
        self.start_agent();
        self.agent.export(self.now, self.export.clone()).unwrap();
        self.agent.take_over(postcard::from_bytes(&handover).unwrap());
        self.turn();
    }

    /// The request lands, and its answer is lost.
    fn land_one(&mut self, index: usize) {
        let (to, request) = self.wire.remove(index).unwrap();
        self.execute(to, &request);
    }
}

/// Each sector's history is that of the writes to it, in the order of their issue, whatever is lost or late.
/// So each read finds what was acknowledged or read before it was issued, or something later.
fn play(seed: u64) -> Result<(), String> {
    const SECTORS: usize = 48;
    let mut rng = Pcg64Mcg::seed_from_u64(seed);
    let mut story = Story::owner(1);
    // A write's bytes are its number. Each sector has the numbers of its changes, and whether they zero it.
    let mut histories = vec![vec![(0, true)]; SECTORS];
    let (mut floors, mut changes, mut reads) = ([0; SECTORS], BTreeMap::new(), BTreeMap::new());
    for number in 1..=160 {
        if number <= 60 {
            let first = rng.random_range(0..SECTORS);
            let end = rng.random_range(first..SECTORS).min(first + 20) + 1;
            let (offset, length) = (first as u64 * 512, (end - first) as u64 * 512);
            let io = match rng.random_range(0..8) {
                kind @ (0 | 1) => Io::Zero { offset, length, keeps_space: kind == 0 },
                _ => Io::Write { offset, data: vec![number; length as usize].into() },
            };
            let zeros = matches!(io, Io::Zero { .. });
            histories[first..end].iter_mut().for_each(|it| it.push((number, zeros)));
            changes.insert(story.submit(1, io), (number, first..end));
        } else if !changes.is_empty() {
            story.serve_all();
            story.wait_ms(100);
        }
        while number <= 60 && !story.wire.is_empty() && rng.random_ratio(9, 10) {
            let index = rng.random_range(0..story.wire.len());
            match rng.random_range(0..24) {
                0 => drop(story.wire.remove(index)),
                1 => story.wait_ms(1100),
                2..=4 => story.land_one(index),
                5 => story.hand_over(),
                6..=8 => {
                    let read = Io::Read { offset: 0, length: SECTORS as u64 * 512 };
                    reads.insert(story.submit(1, read), floors);
                }
                _ => story.serve_one(index),
            }
            take_answers(&mut story, &histories, &mut floors, &mut changes, &mut reads)?;
        }
        take_answers(&mut story, &histories, &mut floors, &mut changes, &mut reads)?;
    }
    let last = histories.iter().map(|it| it[it.len() - 1]);
    let expected: Vec<_> = last.map(|(number, zeros)| if zeros { 0 } else { number }).collect();
    match story.sectors(1, SECTORS as u64) {
        _ if !changes.is_empty() => Err(format!("{changes:?} are never answered")),
        found if found != expected => Err(format!("it ends as {found:?}, and not as {expected:?}")),
        _ => Ok(()),
    }
}

fn take_answers<const N: usize>(
    story: &mut Story,
    histories: &[Vec<(u8, bool)>],
    floors: &mut [u8; N],
    changes: &mut BTreeMap<u64, (u8, std::ops::Range<usize>)>,
    reads: &mut BTreeMap<u64, [u8; N]>,
) -> Result<(), String> {
    for (id, result) in story.done.drain(..) {
        match result {
            Ok(Completion::Ok) => {
                let (number, sectors) = changes.remove(&id).expect("it is answered once");
                floors[sectors].iter_mut().for_each(|floor| *floor = number.max(*floor));
            }
            Ok(Completion::Data(data)) => {
                let (data, then) = (data.concat(), reads.remove(&id).expect("it is answered once"));
                for (sector, history) in histories.iter().enumerate() {
                    let byte = data[sector * 512];
                    let fits = |&&(number, zeros): &&(u8, bool)| {
                        number >= then[sector] && byte == if zeros { 0 } else { number }
                    };
                    let gone_back =
                        || format!("sector {sector} goes from {} to {byte}", then[sector]);
                    let (number, _) = history.iter().find(fits).ok_or_else(gone_back)?;
                    floors[sector] = floors[sector].max(*number);
                }
            }
            other => return Err(format!("request {id} comes to {other:?}")),
        }
    }
    Ok(())
}

#[test]
fn no_write_lands_after_a_later_one_however_often_the_agent_is_replaced() {
    (0..500).for_each(|seed| assert_eq!(play(seed), Ok(()), "seed {seed}"));
}

#[test]
fn a_successor_that_repeats_what_has_landed_is_caught() {
    for bug in [Bug::HandoverRepeatsWrites, Bug::HandoverForgetsFlights] {
        Bug::plant_in_thread(Some(bug));
        assert!((0..500).any(|seed| play(seed).is_err()), "{bug:?}");
    }
}

#[test]
fn a_write_that_has_landed_is_acknowledged_only_once_the_successor_has_every_disk() {
    let mut story = Story::destination(2);
    let write = story.write(1, 0, 4 * KIB, 7);
    story.serve_all_but("v2 claim");
    story.lose_all();
    story.hand_over();
    story.serve_all_but("v2 claim");
    assert_eq!((story.result(write), story.payloads()), (None, vec!["n1: v2 claim".into()]));
    story.serve_all();
    assert!(story.is_acknowledged(write));
    assert_eq!(story.sectors(1, 1), [7]);
}

#[test]
fn a_former_owners_successor_knows_which_writes_had_landed() {
    let mut story = Story::owner(1);
    let (landed, late) = (story.write(1, 0, 4 * KIB, 7), story.write(1, 0, 4 * KIB, 8));
    story.land_one(0);
    story.take_over(1);
    story.lose_all();
    story.hand_over();
    story.lose_all();
    story.hand_over();
    story.serve_all();
    assert!(story.is_acknowledged(landed));
    assert_eq!(story.result(late), Some(Err(IoError::Fenced)));
}

#[test]
fn another_agents_writes_do_not_pass_for_the_predecessors() {
    let mut story = Story::owner(1);
    let lost = story.write(1, 0, 4 * KIB, 7);
    story.lose_all();
    let handover = story.agent.hand_over();
    story.restart();
    story.write(1, MIB, 4 * KIB, 8);
    story.serve_all();
    story.start_agent();
    story.agent.export(story.now, story.export.clone()).unwrap();
    story.agent.take_over(handover);
    story.turn();
    story.serve_all();
    assert_eq!(story.result(lost), Some(Err(IoError::Unconfirmed)));
}

#[test]
fn a_write_that_has_failed_in_part_gets_its_error_once_the_rest_cannot_land() {
    let mut story = Story::owner(1);
    let write = story.write(1, 512, 8 * KIB, 7);
    let read = story.sent().iter().position(|it| it.contains("read 0+1")).unwrap();
    story.answer_one(read, Answer::Refused(Refusal::Damaged));
    let late = story.lose_all();
    story.hand_over();
    assert_eq!(story.result(write), None);
    story.serve_all();
    assert_eq!(story.result(write), Some(Err(IoError::Damaged)));
    late.iter().for_each(|(to, request)| story.deliver(*to, request));
    assert_eq!(story.sectors(1, 24), [0; 24]);
}

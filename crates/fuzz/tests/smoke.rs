//! Each fuzz target on its samples, on random edits of them, and on every input that has ever
//! crashed it.

use std::fs;
use std::path::Path;

use baton_fuzz::{JOURNAL, NBD, SHARD, Target, VHOST_USER, WIRE};
use baton_sim::Dice;

fn smoke(target: &Target, edited: usize) {
    let crashes = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/crashes").join(target.name);
    for crash in fs::read_dir(crashes).into_iter().flatten() {
        (target.run)(&fs::read(crash.unwrap().path()).unwrap());
    }
    let (samples, mut dice) = ((target.samples)(), Dice::new(0));
    samples.iter().for_each(|sample| (target.run)(sample));
    for _ in 0..edited {
        let mut input = dice.pick(&samples);
        for _ in 0..dice.within(1..=3) {
            // Payloads come last, and the fields before them matter more.
            let reach = input.len().min(dice.pick(&[32, 128, usize::MAX]));
            let (at, any) = (dice.index(reach), dice.entropy() as u8);
            input[at] = dice.pick(&[0, 1, 0x7f, 0xff, input[at].wrapping_add(1), any]);
        }
        (target.run)(&input);
    }
}

#[test]
fn no_nbd_client_can_crash_an_agent_or_make_it_send_nonsense() {
    smoke(&NBD, 20_000);
}

#[test]
fn a_frame_is_refused_or_decodes_to_what_would_encode_it() {
    smoke(&WIRE, 100_000);
}

#[test]
fn no_message_crashes_a_shard_and_no_host_touches_anothers_volume() {
    smoke(&SHARD, 1500);
}

#[test]
fn a_damaged_journal_is_refused_or_yields_only_what_was_written() {
    smoke(&JOURNAL, 1500);
}

#[test]
fn no_ring_or_message_crashes_an_agent_or_has_it_write_a_page_unlogged() {
    smoke(&VHOST_USER, 3000);
}

//! A record whose user may end after any store or call.

use std::cell::Cell;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use baton_nbd_client::wire;

use super::*;

thread_local! {
    /// How many more stores this thread's user lives for.
    static STORES_LEFT: Cell<Option<u64>> = const { Cell::new(None) };
}

pub fn after_store() {
    if let Some(left) = STORES_LEFT.get() {
        STORES_LEFT.set(left.checked_sub(1));
        if left == 0 {
            resume_unwind(Box::new("killed"));
        }
    }
}

struct Random(u64);

impl Random {
    fn below(&mut self, end: usize) -> usize {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) as usize % end
    }
}

fn bytes_of(cookie: u64, length: usize) -> Vec<u8> {
    (0..length).map(|it| (cookie as usize * 7 + it % 251) as u8).collect()
}

fn write(cookie: u64, offset: u64, length: usize) -> Vec<u8> {
    let header =
        wire::Request { command: wire::Command::Write, cookie, offset, length: length as u32 };
    [&header.encode()[..], &bytes_of(cookie, length)].concat()
}

/// A reply is its request again, data and all. It answers them in any order.
fn serve(record: &mut Record, mut input: Vec<u8>, socket: &UnixStream, random: &mut Random) {
    let mut taken = Vec::new();
    for _ in 0..40 {
        let wanted = [1 + random.below(40), 1 + random.below(50_000)][random.below(2)];
        input.extend(record.receive(socket, wanted).unwrap_or_default());
        while let Some(request) = decode_request(&input).unwrap()
            && input.len() >= REQUEST_BYTES + request.payload_bytes()
        {
            taken.push((
                request,
                Vec::from_iter(input.drain(..REQUEST_BYTES + request.payload_bytes())),
            ));
        }
        for _ in 0..random.below(taken.len() + 1) {
            let (request, bytes) = taken.swap_remove(random.below(taken.len()));
            record.answer(&request, bytes.len(), |reply| reply.copy_from_slice(&bytes));
        }
        record.send(socket).unwrap();
        if random.below(20) == 0 {
            record.trim();
        }
    }
}

#[test]
fn each_request_gets_one_whole_reply_wherever_its_agents_end() {
    let (ours, mut client) = UnixStream::pair().unwrap();
    rustix::net::sockopt::set_socket_send_buffer_size(&ours, 10_000).unwrap();
    [&ours, &client].iter().for_each(|it| it.set_nonblocking(true).unwrap());
    let (record, file) = Record::create(&[], false, [&[], &[]], 0).unwrap();
    std::mem::forget(record);
    let (mut random, mut last_cookie) = (Random(1), 0);
    let (mut unsent, mut replies, mut awaited) = (Vec::new(), Vec::new(), Vec::new());
    for life in 0.. {
        // At times it stops asking, so that the record empties.
        while life < 5000 && life % 50 < 30 && awaited.len() < 16 {
            last_cookie += 1;
            awaited.push(write(last_cookie, 0, [0, 512, 30_000][random.below(3)]));
            unsent.extend(awaited.last().unwrap());
        }
        if life >= 5000 && awaited.is_empty() {
            break;
        }
        let some = random.below(unsent.len() + 1).max(unsent.len().min(20));
        unsent.drain(..client.write(&unsent[..some]).unwrap_or(0));

        file.write_all_at(&[0], std::mem::offset_of!(Head, replays) as u64).unwrap();
        STORES_LEFT.set(Some(random.below(70) as u64));
        let ended = catch_unwind(AssertUnwindSafe(|| {
            let mut record = Record::recover(&file).unwrap();
            let [input, _] = record.contents();
            serve(&mut record, input, &ours, &mut random);
            STORES_LEFT.set(Some(0));
            after_store();
        }));
        assert_eq!(ended.unwrap_err().downcast_ref(), Some(&"killed"));

        client.read_to_end(&mut replies).unwrap_err();
        while let Some(request) = decode_request(&replies).unwrap()
            && replies.len() >= REQUEST_BYTES + request.payload_bytes()
        {
            let reply = Vec::from_iter(replies.drain(..REQUEST_BYTES + request.payload_bytes()));
            awaited.remove(awaited.iter().position(|it| *it == reply).expect("it is awaited"));
        }
        assert!(life < 10_000, "{} requests are lost", awaited.len());
    }
    assert!(last_cookie > 1000 && replies.is_empty(), "{last_cookie}");
}

fn with_requests(requests: &[Vec<u8>], unrecorded: usize) -> (Record, File, Vec<Request>) {
    let (record, file) = Record::create(&[], false, [&requests.concat(), &[]], unrecorded).unwrap();
    (record, file, requests.iter().map(|it| decode_request(it).unwrap().unwrap()).collect())
}

#[test]
fn a_write_waits_only_for_earlier_ones_that_it_overlaps() {
    let writes = [write(1, 0, 1024), write(2, 1024, 512), write(3, 512, 512)];
    let (mut record, _file, requests) = with_requests(&writes, 0);
    assert_eq!(
        Vec::from_iter(requests.iter().map(|it| record.must_wait(it))),
        [false, false, true]
    );
    record.answer(&requests[0], 0, |_| {});
    assert!(!record.must_wait(&requests[2]));
}

#[test]
fn a_record_is_whole_only_between_its_last_unrecorded_answer_and_its_drop() {
    let (mut record, file, _) = with_requests(&[write(2, 0, 512)], 1);
    assert!(!Flags::of(&file).is_whole && Record::recover(&file).is_none());
    let earlier = decode_request(&write(1, 0, 512)).unwrap().unwrap();
    assert!(!record.must_wait(&earlier));
    record.answer(&earlier, 0, |_| {});
    assert!(Flags::of(&file).is_whole);
    drop(record);
    assert!(!Flags::of(&file).is_whole && Record::recover(&file).is_none());
}

/// L1301.
#[test]
fn a_record_is_not_whole_while_one_of_its_writes_waits_for_another_connections() {
    let writes = [write(1, 0, 512), write(2, 512, 512), write(3, 1024, 512)];
    let (mut record, file, requests) = with_requests(&writes, 0);
    assert!(Flags::of(&file).is_whole);
    requests[..2].iter().for_each(|it| record.note_waiting(it));
    for request in &requests[..2] {
        assert!(!Flags::of(&file).is_whole && Record::recover(&file).is_none());
        record.answer(request, 0, |_| {});
    }
    assert!(Flags::of(&file).is_whole);
}

#[test]
fn a_request_that_no_agent_lives_to_answer_is_not_replayed_for_ever() {
    let (record, file, _) = with_requests(&[write(1, 0, 512)], 0);
    std::mem::forget(record);
    let recoveries = std::iter::from_fn(|| Record::recover(&file).map(std::mem::forget));
    assert_eq!(recoveries.take(100).count(), usize::from(REPLAYS_MAX));
}

#[test]
fn a_trim_gives_back_the_memory_of_a_burst() {
    use std::os::unix::fs::MetadataExt;
    let (mut record, file, requests) = with_requests(&[write(1, 0, 8 << 20)], 0);
    let (ours, _client) = UnixStream::pair().unwrap();
    record.answer(&requests[0], 16, |_| {});
    record.send(ours).unwrap();
    assert_eq!([record.trim(), record.trim()], [true, false]);
    assert!(file.metadata().unwrap().blocks() * 512 <= 2 * KEPT_BYTES as u64);
}

//! A connection over a real socket pair, with this test as both the client and the agent.

use std::io::{Read, Write};

use baton_core::agent::Io;
use baton_proto::admin::ExportedSnapshot;
use bytes::BufMut;

use super::*;

const SIZE_BYTES: u64 = 1 << 30;
const READ: u16 = 0;
const WRITE: u16 = 1;
const DISCONNECT: u16 = 2;
const TRIM: u16 = 4;
const WRITE_ZEROES: u16 = 6;
const BLOCK_STATUS: u16 = 7;

#[derive(Default)]
struct Taken {
    requests: Vec<(Request, Result<Io, Errno>)>,
    room: usize,
}

impl Intake for Taken {
    fn has_room(&self, _: VolumeId) -> bool {
        self.requests.len() < self.room
    }

    fn take(&mut self, terms: &Terms, request: Request, data: Bytes) {
        self.requests.push((request, terms.io(&request, data)));
    }
}

struct Pair {
    poll: mio::Poll,
    server: Client,
    peer: UnixStream,
    taken: Taken,
    snapshot: Option<ExportedSnapshot>,
}

impl Pair {
    fn greeted() -> Self {
        let poll = mio::Poll::new().unwrap();
        let (ours, peer) = UnixStream::pair().unwrap();
        let server = Client::new(Generation(1), ours, poll.registry(), Token(1)).unwrap();
        let taken = Taken { room: 100, ..Taken::default() };
        let mut pair = Self { poll, server, peer, taken, snapshot: None };
        assert_eq!(pair.replies(), b"NBDMAGICIHAVEOPT\0\x03");
        pair.say(&3u32.to_be_bytes()).unwrap();
        pair
    }

    fn transmitting() -> Self {
        let mut pair = Self::greeted();
        pair.say(&option(1, b"disk")).unwrap();
        assert_eq!(pair.replies()[..8], SIZE_BYTES.to_be_bytes());
        pair
    }

    fn say(&mut self, bytes: &[u8]) -> Result<(), ClientError> {
        self.peer.write_all(bytes).unwrap();
        let mut events = mio::Events::with_capacity(4);
        self.poll.poll(&mut events, Some(std::time::Duration::ZERO)).unwrap();
        events.iter().for_each(|event| self.server.handle_ready(event));
        let disks = [Offered {
            description: "vm".into(),
            name: "disk".into(),
            volume: VolumeId(1),
            size_bytes: SIZE_BYTES,
            snapshot: self.snapshot.clone(),
        }];
        while self.server.has_input() && self.server.may_proceed(|v| self.taken.has_room(v)) {
            self.server.receive(&mut [0; 32 * 1024], &disks, &mut self.taken)?;
        }
        Ok(())
    }

    fn replies(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        while !self.server.outbox.is_empty() {
            self.server.send(self.poll.registry(), Token(1)).unwrap();
            self.peer.read_to_end(&mut bytes).unwrap_err();
        }
        bytes
    }

    /// The kind of each reply to an option.
    fn ask(&mut self, code: u32, data: &[u8]) -> Vec<u32> {
        self.say(&option(code, data)).unwrap();
        let (replies, mut kinds) = (self.replies(), Vec::new());
        let mut rest = &replies[..];
        while !rest.is_empty() {
            assert_eq!((rest.get_u64(), rest.get_u32()), (0x3_e889_0455_65a9, code));
            kinds.push(rest.get_u32());
            let length = rest.get_u32();
            rest.advance(length as usize);
        }
        kinds
    }

    fn answer_last(&mut self, result: Result<Completion, Errno>) {
        let (request, _) = self.taken.requests.pop().unwrap();
        self.server.reply(&request, result);
    }

    /// Leaves the reply to a long read unread.
    fn backlog(&mut self) {
        self.say(&request(READ, 0, 4 << 20)).unwrap();
        self.answer_last(Ok(Completion::Data([vec![0; 4 << 20].into()].into())));
        self.server.send(self.poll.registry(), Token(1)).unwrap();
    }

    fn commands(&self) -> Vec<Command> {
        self.taken.requests.iter().map(|(request, _)| request.command).collect()
    }

    fn ios(&self) -> Vec<Result<Io, Errno>> {
        self.taken.requests.iter().map(|(_, io)| io.clone()).collect()
    }
}

fn option(code: u32, data: &[u8]) -> Vec<u8> {
    [b"IHAVEOPT", &code.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data].concat()
}

fn request(command: u16, offset: u64, length: u32) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.put_u32(0x2560_9513);
    bytes.put_u32(command.into());
    bytes.put_u64(77);
    bytes.put_u64(offset);
    bytes.put_u32(length);
    bytes
}

#[test]
fn a_bad_option_is_refused_and_the_handshake_goes_on() {
    let mut pair = Pair::greeted();
    assert_eq!(pair.ask(99, b"whatever"), [1 << 31 | 1]);
    assert_eq!(pair.ask(7, b"\xff\xff\xff\xffdisk\0\0"), [1 << 31 | 3]);
    assert_eq!(pair.ask(7, b"\0\0\0\x04none\0\0"), [1 << 31 | 6]);
    assert_eq!(pair.ask(3, b""), [2, 1]);
    assert!(pair.server.terms_mut().is_none());
    assert_eq!(pair.ask(7, b"\0\0\0\x04disk\0\0"), [3, 3, 1]);
    assert!(pair.server.terms_mut().is_some());
}

#[test]
fn garbage_and_huge_lengths_end_the_connection() {
    let error = |mut pair: Pair, bytes: &[u8]| match pair.say(bytes) {
        Err(ClientError::Protocol(error)) => error,
        other => panic!("{other:?}"),
    };
    let huge_option = b"IHAVEOPT\0\0\0\x07\xff\xff\xff\xff";
    let too_long = ProtocolError::TooLong(u32::MAX);
    assert_eq!(error(Pair::greeted(), &[9; 16]), ProtocolError::Magic);
    assert_eq!(error(Pair::greeted(), huge_option), too_long);
    assert_eq!(error(Pair::transmitting(), &[9; 28]), ProtocolError::Magic);
    assert_eq!(error(Pair::transmitting(), &request(WRITE, 0, u32::MAX)), too_long);
}

#[test]
fn requests_are_the_same_however_their_bytes_are_split() {
    let data = Bytes::from_iter((0..40_960).map(|i| i as u8));
    let stream = [&request(WRITE, 512, 40_960), &data[..], &request(READ, 0, 512)].concat();
    let ios = [Ok(Io::Write { offset: 512, data }), Ok(Io::Read { offset: 0, length: 512 })];
    for size in [1, 27, 28, 29, 4096, 40_988, 50_000] {
        let mut pair = Pair::transmitting();
        stream.chunks(size).for_each(|part| pair.say(part).unwrap());
        assert_eq!(pair.ios(), ios, "in parts of {size}");
    }
}

#[test]
fn a_write_past_the_end_is_out_of_space_and_other_bad_requests_are_invalid() {
    let mut pair = Pair::transmitting();
    pair.say(&[request(WRITE, SIZE_BYTES, 512), vec![0; 512]].concat()).unwrap();
    for (command, offset) in [(READ, SIZE_BYTES), (TRIM, u64::MAX), (BLOCK_STATUS, 0), (42, 0)] {
        pair.say(&request(command, offset, 512)).unwrap();
    }
    let expected = [Errno::NoSpc, Errno::Inval, Errno::Inval, Errno::Inval, Errno::Inval];
    assert_eq!(pair.ios(), expected.map(Err));
}

/// W462.
#[test]
fn a_fast_zeroing_is_refused_if_it_must_keep_its_space() {
    let (no_hole, fast) = (1 << 1, 1 << 4);
    let mut pair = Pair::transmitting();
    for flags in [fast | no_hole, fast, no_hole] {
        let mut zeroing = request(WRITE_ZEROES, 0, 4096);
        zeroing[5] = flags;
        pair.say(&zeroing).unwrap();
    }
    let zero = |keeps_space| Ok(Io::Zero { offset: 0, length: 4096, keeps_space });
    assert_eq!(pair.ios(), [Err(Errno::NotSup), zero(false), zero(true)]);
}

#[test]
fn requests_that_lack_room_wait_and_none_is_lost() {
    let mut pair = Pair::transmitting();
    pair.say(&request(READ, 0, 512).repeat(2000)).unwrap();
    assert_eq!(pair.ios().len(), 100);
    pair.taken.room = usize::MAX;
    pair.say(&[]).unwrap();
    assert_eq!(pair.ios().len(), 2000);
}

#[test]
fn the_reads_of_a_client_that_leaves_its_replies_unread_wait() {
    let mut pair = Pair::transmitting();
    let data = Bytes::from_iter((0..4 << 20).map(|i| (i / 511) as u8));
    pair.say(&request(READ, 0, 4 << 20)).unwrap();
    pair.answer_last(Ok(Completion::Data([data.clone()].into())));
    pair.server.send(pair.poll.registry(), Token(1)).unwrap();
    pair.say(&request(READ, 0, 512)).unwrap();
    assert_eq!(pair.ios().len(), 0);

    assert!(pair.replies()[16..] == data);
    pair.say(&[]).unwrap();
    assert_eq!(pair.ios().len(), 1);
}

/// H1120.
#[test]
fn a_client_that_reads_no_reply_until_it_has_sent_its_writes_is_served() {
    for (is_device, others_bytes) in [(false, 0), (true, 0), (true, 2 * HELD_BYTES_MAX)] {
        let mut pair = Pair::transmitting();
        (pair.server.is_device, pair.taken.room) = (is_device, usize::MAX);
        pair.backlog();
        pair.server.shared.held_bytes.update(|it| it + others_bytes);
        let write = [request(WRITE, 0, 65_536), vec![1; 65_536]].concat();
        pair.say(&request(READ, 0, 512).repeat(DEVICE_TAGS - 9)).unwrap();
        (0..8).for_each(|_| pair.say(&write).unwrap());
        assert_eq!(pair.commands(), [Command::Write; 8]);

        pair.replies();
        pair.say(&[]).unwrap();
        assert_eq!(pair.commands()[8..], [Command::Read; DEVICE_TAGS - 9]);
    }
}

/// H1120. It is a device that another program has connected, so the agent can't tell it from any client.
#[test]
fn a_client_in_a_crowd_that_reads_no_reply_until_it_has_sent_its_writes_is_served() {
    let mut pair = Pair::transmitting();
    pair.backlog();
    pair.server.shared.held_bytes.update(|it| it + HELD_BYTES_MAX);
    pair.say(&request(READ, 0, 32 << 20)).unwrap();
    for _ in 0..8 {
        pair.say(&[request(WRITE, 0, 65_536), vec![1; 65_536]].concat()).unwrap();
        assert_eq!(pair.commands(), [Command::Write]);
        pair.answer_last(Ok(Completion::Ok));
    }
}

#[test]
fn a_client_that_never_reads_a_reply_is_soon_read_from_no_more() {
    for command in [READ, TRIM] {
        let mut pair = Pair::transmitting();
        pair.backlog();
        for _ in 0..50 {
            pair.say(&request(command, 0, 512).repeat(50)).unwrap();
            (0..pair.ios().len()).for_each(|_| pair.answer_last(Ok(Completion::Ok)));
        }
        assert!(rustix::io::ioctl_fionread(&pair.server.stream).unwrap() > 2000 * 28);
    }
}

#[test]
fn deferred_reads_are_taken_before_the_end_of_a_clients_requests() {
    for end in [request(DISCONNECT, 0, 0), Vec::new()] {
        let mut pair = Pair::transmitting();
        pair.backlog();
        pair.say(&[request(READ, 0, 512), request(TRIM, 0, 512), end.clone()].concat()).unwrap();
        if end.is_empty() {
            pair.peer.shutdown(std::net::Shutdown::Write).unwrap();
            // It reads the end before an event has told of it.
            pair.server.receive(&mut [0; 1024], &[], &mut pair.taken).unwrap();
        }
        pair.replies();
        while pair.server.has_input() && pair.server.may_proceed(|_| true) {
            pair.server.receive(&mut [0; 1024], &[], &mut pair.taken).unwrap();
        }
        assert_eq!(pair.commands(), [Command::Trim, Command::Read]);
        assert!(pair.server.has_disconnected());
    }
}

/// H1122. The agent has room for more, as it does once such writes have been refused and are held.
#[test]
fn a_devices_unanswered_writes_take_bounded_memory() {
    let mut pair = Pair::transmitting();
    (pair.server.is_device, pair.taken.room) = (true, usize::MAX);
    let fitting = KEPT_BYTES_MAX / 65_536;
    for _ in 0..=fitting {
        pair.say(&[request(WRITE, 0, 65_536), vec![1; 65_536]].concat()).unwrap();
    }
    assert_eq!(pair.ios().len(), fitting);
    pair.answer_last(Ok(Completion::Ok));
    pair.say(&[]).unwrap();
    assert_eq!(pair.ios().len(), fitting);
}

#[test]
fn a_client_that_disconnects_is_answered_first() {
    let mut pair = Pair::transmitting();
    pair.say(&[request(TRIM, 0, 512), request(DISCONNECT, 0, 0)].concat()).unwrap();
    assert!(!pair.server.is_finished());
    pair.answer_last(Err(Errno::Perm));
    assert_eq!(pair.replies(), b"\x67\x44\x66\x98\0\0\0\x01\0\0\0\0\0\0\0\x4d");
    assert!(pair.server.is_finished());
}

#[test]
fn block_status_covers_the_range_with_holes_and_data() {
    let mut pair = Pair::greeted();
    let select = b"\0\0\0\x04disk\0\0\0\x01\0\0\0\x0fbase:allocation";
    assert_eq!(pair.ask(10, select), [1 << 31 | 3], "it needs structured replies first");
    assert_eq!(pair.ask(8, b""), [1]);
    assert_eq!(pair.ask(10, select), [4, 1]);
    pair.ask(7, b"\0\0\0\x04disk\0\0");

    pair.say(&request(BLOCK_STATUS, 512, 65_536)).unwrap();
    pair.answer_last(Ok(Completion::Allocated(vec![512..4096, 8192..12_288])));
    let fields: Vec<_> = pair.replies()[24..].chunks(4).map(|mut field| field.get_u32()).collect();
    assert_eq!(fields, [3584, 0, 4096, 3, 4096, 0, 53_760, 3]);
}

#[test]
fn block_status_of_a_snapshot_has_a_chunk_for_each_context_and_only_the_last_ends_it() {
    let mut pair = Pair::greeted();
    pair.snapshot = Some(ExportedSnapshot { since: Some("old".into()) });
    pair.ask(8, b"");
    assert_eq!(pair.ask(9, b"\0\0\0\x04disk\0\0\0\x01\0\0\0\x05qemu:"), [4, 1]);
    let both = b"\0\0\0\x04disk\0\0\0\x02\0\0\0\x0fbase:allocation\0\0\0\x15qemu:dirty-bitmap:old";
    assert_eq!(pair.ask(10, both), [4, 4, 1]);
    pair.ask(7, b"\0\0\0\x04disk\0\0");

    pair.say(&request(BLOCK_STATUS, 0, 8192)).unwrap();
    let [allocated, changed] = [0..8192, 4096..8192].map(|run| vec![run]);
    pair.answer_last(Ok(Completion::Changes { allocated, changed }));
    let words: Vec<_> = pair.replies().chunks(4).map(|mut word| word.get_u32()).collect();
    let (magic, goes_on, done) = (0x668e_33ef, 5, 1 << 16 | 5);
    assert_eq!(words[..8], [magic, goes_on, 0, 77, 12, 1, 8192, 0]);
    assert_eq!(words[8..], [magic, done, 0, 77, 20, 2, 4096, 0, 4096, 1]);
}

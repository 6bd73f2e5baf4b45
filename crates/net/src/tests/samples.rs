//! The wire's format.

use baton_proto::limits::BULK_BYTES_MIN;
use baton_proto::{Answer, Epoch, Message, Payload, Reply, Version, VolumeId, checksum};
use baton_samples::{Postcard, hex, sheet};

use crate::frame::Framer;
use crate::greeting::Greeting;

#[test]
fn messages_match_the_samples() {
    sheet("wire", |sheet| {
        sheet.add::<Greeting>("greeting", Postcard);
        sheet.add::<Message>("message", Postcard);
        sheet.add_text("frames", &frames(sheet.version()));
    });
}

/// A ping, and a reply with bulk: the two ends of that stream, and the checksum of it all.
fn frames(version: Version) -> String {
    let answer = Answer::Data(Payload::new(vec![7; BULK_BYTES_MIN].into()));
    let reply = Reply {
        tag: 1,
        volume: VolumeId(2),
        epoch: Epoch(3),
        target: None,
        late_ms: 0,
        share: Default::default(),
        answer,
    };
    let (mut framer, mut stream) = (Framer::default(), Vec::new());
    framer.push(version, Message::Ping).unwrap();
    framer.push(version, Message::Reply(reply)).unwrap();
    framer.take(usize::MAX, &mut stream);
    let [start, end] = [&stream[..16], &stream[BULK_BYTES_MIN..]].map(hex);
    format!("{start}…{end} {:08x}", checksum(&stream))
}

//! Members that read a message differently must not take each other for compatible.

use std::net::SocketAddr;

use baton_proto::Version;
use baton_proto::admin::{
    AdminMessage, Cause, Command, CommandError, Done, DriveCommand, DriveState, NodeMode,
};
use baton_proto::gateway::{ControlMessage, Gossip};
use baton_proto::health::{Symptom, Verdict};
use baton_proto::peer::{Body, CatchUp, Content, PeerMessage, Round, Space};
use baton_proto::{Answer, Condition, DiskId, Message, NodeId, Op, Outcome, Party, Record};
use baton_proto::{Extents, Label, MemberRole, RackId, Reader, Refusal, Role, ShardId, State};
use crc_fast::{CrcAlgorithm, checksum};
use serde_reflection::{Registry, Result, Samples, Tracer, TracerConfig};

/// The layout of the messages in each version since there has been this test. Only add to it.
const LAYOUTS: &[(u32, u64)] = &[
    (6, 0x1d6a_97af_2ae8_e01f),
    (7, 0xd9e2_7a0d_55fc_8ee7),
    (8, 0x05c3_67b7_3f45_cbd5),
    (9, 0xce2d_5f93_1874_26c4),
    (10, 0xbbc2_852e_d421_8b9a),
    (11, 0x3ca8_f1af_e372_40d8),
    (12, 0x75e7_1603_7aa4_9855),
    (13, 0x9d92_5505_d610_bfe2),
    (14, 0x51da_c728_ac33_e736),
    (15, 0x91b4_d66e_ebd4_bd0c),
    (16, 0xb04c_6dfa_b578_03bf),
    (17, 0xebcf_fccc_fcb7_1c3d),
];

/// Every field and variant that a message can hold. It fails if an enum is missing from the list.
fn layout() -> Result<Registry> {
    let mut tracer = Tracer::new(TracerConfig::default().record_samples_for_structs(true));
    let mut samples = Samples::new();
    macro_rules! trace {
        ($($kind:ty),+) => { $(tracer.trace_type::<$kind>(&samples)?;)+ };
    }
    // The tracer can't make up a valid bitmap.
    tracer.trace_value(&mut samples, &Extents([1].into()))?;
    trace!(Label, NodeMode);
    trace!(Party, Role, MemberRole, Reader, Record, Outcome, Op, Refusal, Condition, Answer);
    let state =
        Box::new(State::new(1, [(ShardId { node: NodeId(1), index: 0 }, RackId(1), DiskId(1)); 3]));
    tracer.trace_value(&mut samples, &CatchUp { state, since: 0, changed: [1].into() })?;
    trace!(Symptom, Verdict);
    trace!(Space, Round, Content, Body, PeerMessage);
    trace!(DriveState, DriveCommand);
    trace!(SocketAddr, Cause, Command, Done, CommandError, std::result::Result<Done, CommandError>);
    trace!(AdminMessage, ControlMessage, Gossip, Message);
    tracer.registry()
}

#[test]
fn the_protocol_version_rises_whenever_a_message_changes() -> Result<()> {
    let digest = checksum(CrcAlgorithm::Crc64Nvme, &postcard::to_stdvec(&layout()?).unwrap());
    assert!(LAYOUTS.is_sorted_by(|earlier, later| earlier.0 < later.0));
    assert!(
        LAYOUTS.last() == Some(&(Version::NEWEST.0.into(), digest)),
        "a message has changed: raise Version::NEWEST, and add it to LAYOUTS with {digest:#018x}"
    );
    Ok(())
}

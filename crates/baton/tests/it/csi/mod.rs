//! The calls of both CSI plug-ins, against real clusters. `make test-kubernetes` has those with kubelets.

mod caller;

use baton_api::{Limits, Page};
use baton_csi::messages::*;
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::json;
use tempfile::TempDir;
use tonic::Code;

use self::caller::Caller;
use crate::harness::{MIB, TestCluster, noise, temporary_folder, wait_until};

const SIZE: i64 = 8 << 20;

fn start(shape: Shape) -> (Caller, TestCluster, TempDir) {
    let (cluster, folder) = (TestCluster::with(shape), temporary_folder());
    (Caller::start(&cluster, folder.path(), cluster.token()), cluster, folder)
}

fn block(mode: i32) -> VolumeCapability {
    VolumeCapability { block: Some(Empty {}), mount: None, access_mode: Some(Kind { value: mode }) }
}

fn mount(mode: i32, fs_type: &str) -> VolumeCapability {
    let mount = Some(Mount { fs_type: fs_type.into(), mount_flags: vec![] });
    VolumeCapability { block: None, mount, ..block(mode) }
}

fn range(required_bytes: i64, limit_bytes: i64) -> Option<CapacityRange> {
    Some(CapacityRange { required_bytes, limit_bytes })
}

fn id(id: &str) -> Id {
    Id { id: id.into() }
}

fn map(entries: &[(&str, &str)]) -> Map {
    entries.iter().map(|(key, value)| (key.to_string(), value.to_string())).collect()
}

fn new(name: &str) -> CreateVolume {
    let volume_capabilities = vec![block(access::MULTI_NODE_MULTI_WRITER)];
    CreateVolume {
        name: name.into(),
        capacity_range: range(SIZE, 0),
        volume_capabilities,
        ..Default::default()
    }
}

fn clone(name: &str, of: &str) -> CreateVolume {
    let source = ContentSource { snapshot: None, volume: Some(id(of)) };
    CreateVolume { volume_content_source: Some(source), ..new(name) }
}

fn restore(name: &str, from: &str) -> CreateVolume {
    let source = ContentSource { snapshot: Some(id(from)), volume: None };
    CreateVolume { volume_content_source: Some(source), ..new(name) }
}

fn snapshot(name: &str, of: &str) -> CreateSnapshot {
    CreateSnapshot { name: name.into(), source_volume_id: of.into(), parameters: Map::new() }
}

fn create(csi: &Caller, request: &CreateVolume) -> Volume {
    csi.ok::<OneVolume>("CreateVolume", request).volume.unwrap()
}

fn open(cluster: &TestCluster, volume: &str) -> Client {
    let attach = json!({ "name": volume, "host": "h1", "volumes": [volume] });
    let attachment: baton_api::Attachment = cluster.api.post("attachments", attach).ok();
    Client::connect(&attachment.exports[volume]).unwrap()
}

fn snapshots_in(cluster: &TestCluster) -> Vec<String> {
    let page: Page<baton_api::Snapshot> = cluster.api.get("snapshots").ok();
    page.items.into_iter().map(|it| it.name).collect()
}

#[test]
fn volumes_are_made_listed_grown_limited_and_deleted() {
    let (csi, cluster, _folder) = start(Shape::default());
    assert_eq!(csi.ok::<PluginInfo>("Identity/GetPluginInfo", &()).name, "baton.csi");
    assert_eq!(csi.ok::<Capabilities>("Identity/GetPluginCapabilities", &()).capabilities.len(), 2);
    csi.ok::<()>("Identity/Probe", &());
    assert_eq!(csi.ok::<Capabilities>("ControllerGetCapabilities", &()).capabilities.len(), 10);

    let parameters = map(&[
        ("iops", "100"),
        ("bytesPerSecond", "9000000"),
        ("csi.storage.k8s.io/pvc/name", "x"),
    ]);
    let request = CreateVolume {
        capacity_range: range(SIZE - 4095, 0),
        parameters,
        mutable_parameters: map(&[("iops", "200")]),
        ..new("a")
    };
    assert_eq!(create(&csi, &request).capacity_bytes, SIZE);
    let limits = || cluster.api.volume("a").limits;
    assert_eq!(limits(), Limits { iops: Some(200), bytes_per_s: Some(9_000_000) });
    let modify = |volume: &str, entries| Modify {
        volume_id: volume.into(),
        mutable_parameters: map(entries),
    };
    csi.ok::<()>("ControllerModifyVolume", &modify("a", &[("iops", "unlimited")]));
    assert_eq!(limits(), Limits { iops: None, bytes_per_s: Some(9_000_000) });
    csi.refused("ControllerModifyVolume", &modify("z", &[]), Code::NotFound, "no volume");

    let grow = |bytes, capability| ControllerExpand {
        volume_id: "a".into(),
        capacity_range: range(bytes, 0),
        volume_capability: Some(capability),
    };
    for (bytes, capability, is_for_node) in
        [(2 * SIZE, block(1), false), (SIZE, mount(1, ""), true)]
    {
        let grown: Expanded = csi.ok("ControllerExpandVolume", &grow(bytes, capability));
        assert_eq!((grown.capacity_bytes, grown.node_expansion_required), (2 * SIZE, is_for_node));
    }
    assert_eq!(open(&cluster, "a").size(), 2 * SIZE as u64);

    ["b", "c"].iter().for_each(|name| _ = create(&csi, &new(name)));
    let list = |token: &str| {
        let page: Volumes = csi.ok(
            "ListVolumes",
            &List { max_entries: 2, starting_token: token.into(), ..List::default() },
        );
        (
            Vec::from_iter(page.entries.into_iter().map(|it| it.volume.unwrap().volume_id)),
            page.next_token,
        )
    };
    let (first, token) = list("");
    assert_eq!(
        (first, list(&token)),
        (vec!["a".into(), "b".into()], (vec!["c".into()], String::new()))
    );
    assert!(csi.call::<Capacity>("GetCapacity", &()).unwrap().available_capacity > 0);
    let unoffered = GetCapacity { volume_capabilities: vec![mount(5, "")] };
    assert_eq!(csi.ok::<Capacity>("GetCapacity", &unoffered).available_capacity, 0);

    csi.refused("DeleteVolume", &id("a"), Code::FailedPrecondition, "attached");
    // It is somebody else's attachment.
    csi.ok::<()>(
        "ControllerUnpublishVolume",
        &ControllerUnpublish { volume_id: "a".into(), node_id: "h1".into() },
    );
    assert_eq!(cluster.api.volume("a").owner.as_deref(), Some("h1"));
    ["b", "never", "../snapshots/s"]
        .iter()
        .for_each(|name| csi.ok::<()>("DeleteVolume", &id(name)));
    assert_eq!(list("").0, ["a", "c"]);
}

#[test]
fn what_the_driver_does_not_offer_is_refused_with_the_reason() {
    let (csi, cluster, folder) = start(Shape::default());
    create(&csi, &new("a"));
    let with =
        |capability| CreateVolume { volume_capabilities: vec![block(1), capability], ..new("b") };
    let sized = |least, most| CreateVolume { capacity_range: range(least, most), ..new("b") };
    let limited = |key, value| CreateVolume { parameters: map(&[(key, value)]), ..new("b") };
    for (request, code, mentions) in [
        (new(""), Code::InvalidArgument, "name is required"),
        (new("a/b"), Code::InvalidArgument, "a name must be"),
        (
            CreateVolume { volume_capabilities: vec![], ..new("b") },
            Code::InvalidArgument,
            "capability",
        ),
        (
            with(mount(access::MULTI_NODE_MULTI_WRITER, "")),
            Code::InvalidArgument,
            "volumeMode: Block",
        ),
        (with(block(3)), Code::InvalidArgument, "access mode"),
        (with(mount(1, "ntfs")), Code::InvalidArgument, "ext4 or xfs"),
        (sized(-1, 0), Code::InvalidArgument, "no range"),
        (sized(1, 4095), Code::OutOfRange, "4 KiB"),
        (sized(i64::MAX, 0), Code::OutOfRange, "limit"),
        (limited("replicas", "2"), Code::InvalidArgument, "no parameter"),
        (limited("iops", "0"), Code::InvalidArgument, "positive"),
        (
            CreateVolume { name: "a".into(), ..sized(2 * SIZE, 0) },
            Code::AlreadyExists,
            "another size",
        ),
        (clone("a", "a"), Code::AlreadyExists, "source"),
        (clone("b", "z"), Code::NotFound, "no volume"),
        (restore("b", "z"), Code::NotFound, "no snapshot"),
        (
            CreateVolume { capacity_range: range(4096, 4096), ..clone("b", "a") },
            Code::OutOfRange,
            "source",
        ),
    ] {
        csi.refused("CreateVolume", &request, code, mentions);
    }
    assert_eq!((cluster.api.get("volumes/b").status, snapshots_in(&cluster)), (404, vec![]));

    let validate = |capability| Validate {
        volume_id: "a".into(),
        volume_capabilities: vec![capability],
        ..Validate::default()
    };
    assert!(
        csi.ok::<Validated>("ValidateVolumeCapabilities", &validate(mount(6, "xfs")))
            .confirmed
            .is_some()
    );
    let denied: Validated = csi.ok("ValidateVolumeCapabilities", &validate(mount(5, "")));
    assert!(denied.confirmed.is_none() && denied.message.contains("ReadWriteOnce"), "{denied:?}");
    let publish = |node: &str, mode| ControllerPublish {
        volume_id: "a".into(),
        node_id: node.into(),
        volume_capability: Some(block(mode)),
    };
    csi.refused(
        "ControllerPublishVolume",
        &publish("h1", 5),
        Code::InvalidArgument,
        "own attacher",
    );
    csi.refused("ControllerPublishVolume", &publish("h9", 1), Code::NotFound, "no host");
    csi.refused(
        "ControllerPublishVolume",
        &publish("h1", 1),
        Code::FailedPrecondition,
        "devices = true",
    );
    csi.refused(
        "ListVolumes",
        &List { starting_token: "7".into(), ..List::default() },
        Code::Aborted,
        "token",
    );
    csi.refused("DeleteVolume", &id(""), Code::InvalidArgument, "required");
    csi.refused("DeleteVolume", &Size { bytes: 1 }, Code::InvalidArgument, "decode");
    csi.refused("Node/NodeGetInfo", &(), Code::Unimplemented, "NodeGetInfo");

    drop(csi);
    let stranger = Caller::start(&cluster, folder.path(), "wrong");
    stranger.refused("DeleteVolume", &id("a"), Code::Unauthenticated, "token");
}

#[test]
fn restores_and_clones_have_their_sources_data_and_leave_nothing_behind() {
    let (csi, cluster, _folder) = start(Shape::default());
    let (long, [before, after]) = ("c".repeat(128), [1, 2].map(|seed| noise(seed, 4096)));
    ["a", "b"].iter().for_each(|name| _ = create(&csi, &new(name)));
    let mut source = open(&cluster, "a");
    source.write(0, &before).unwrap();
    let taken = csi.ok::<OneSnapshot>("CreateSnapshot", &snapshot("s", "a")).snapshot.unwrap();
    assert!(
        taken.ready_to_use && taken.size_bytes == SIZE && taken.creation_time.unwrap().seconds > 0
    );
    csi.refused("CreateSnapshot", &snapshot("s", "b"), Code::AlreadyExists, "exists");
    csi.ok::<OneSnapshot>("CreateSnapshot", &snapshot("t", "b"));
    source.write(0, &after).unwrap();

    let larger = CreateVolume { capacity_range: range(2 * SIZE, 0), ..restore("r", "s") };
    for (request, data, size) in [(larger, &before, 2 * SIZE), (clone(&long, "a"), &after, SIZE)] {
        let made = create(&csi, &request);
        assert_eq!(
            (made.capacity_bytes, made.content_source),
            (size, request.volume_content_source)
        );
        assert_eq!(open(&cluster, &request.name).read(0, 4096).unwrap(), *data);
    }

    // What a crash leaves after each step of a clone.
    for name in ["begun", "made", "given-up"] {
        cluster.api.snapshot(&format!("csi-origin.{name}"), &["a"]);
    }
    cluster.api.clone_of("csi-origin.made", "a", "made");
    let list = |request: List| {
        let page: Snapshots = csi.ok("ListSnapshots", &request);
        Vec::from_iter(page.entries.into_iter().map(|it| it.snapshot.unwrap().snapshot_id))
    };
    assert_eq!(list(List::default()), ["s", "t"]);
    assert_eq!(list(List { max_entries: 1, ..List::default() }), ["s"]);
    assert_eq!(list(List { source_volume_id: "b".into(), ..List::default() }), ["t"]);
    assert_eq!(list(List { snapshot_id: "s".into(), ..List::default() }), ["s"]);
    for name in ["begun", "made"] {
        create(&csi, &clone(name, "a"));
        assert_eq!(open(&cluster, name).read(0, 4096).unwrap(), after);
    }
    csi.ok::<()>("DeleteVolume", &id("given-up"));
    assert_eq!(snapshots_in(&cluster), ["s", "t"]);

    csi.ok::<()>("DeleteVolume", &id("b"));
    create(&csi, &restore("orphans", "t"));
    ["s", "t", "never"].iter().for_each(|name| csi.ok::<()>("DeleteSnapshot", &id(name)));
    assert!(snapshots_in(&cluster).is_empty());
    assert_eq!(open(&cluster, "r").read(0, 4096).unwrap(), before);
}

#[test]
fn an_outage_is_unavailable_and_a_lack_of_room_is_resource_exhausted() {
    let (csi, cluster, _folder) =
        start(Shape { capacity_bytes: Some(128 * MIB), ..Shape::default() });
    create(&csi, &CreateVolume { capacity_range: range(256 << 20, 0), ..new("a") });
    cluster.process("c1").kill().unwrap();
    assert_eq!(csi.send::<()>("CreateVolume", &new("b")).unwrap_err().code(), Code::Unavailable);
    assert_eq!(csi.send::<()>("DeleteVolume", &id("a")).unwrap_err().code(), Code::Unavailable);
    cluster.revive("c1");
    create(&csi, &new("b"));

    let (mut disk, data) = (open(&cluster, "a"), noise(1, MIB as usize));
    assert!((0..256).any(|at| disk.write(at * MIB, &data).is_err()), "it has not filled up");
    let mut names = (0..).map(|number| format!("s{number}"));
    wait_until("a snapshot was refused", || {
        let answer = csi.call::<()>("CreateSnapshot", &snapshot(&names.next().unwrap(), "a"));
        answer.is_err_and(|it| it.code() == Code::ResourceExhausted)
    });
    let copy = CreateVolume { capacity_range: None, ..clone("c", "a") };
    csi.refused("CreateVolume", &copy, Code::ResourceExhausted, "add drives");
    assert!(snapshots_in(&cluster).iter().all(|it| it.starts_with('s')));
}

/// The steps are in `guest/kubelet.sh`.
#[test]
fn the_node_plug_in_stages_and_publishes_real_devices() {
    let programs = ["curl", "mount", "umount", "losetup", "mkfs.ext4", "resize2fs"];
    crate::devices::run_in_guest(crate::devices::Linux::V6_1, "kubelet.sh", &programs, 450);
}

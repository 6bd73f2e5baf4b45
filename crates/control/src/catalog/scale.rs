//! etcd with the catalog of ten times the target fleet. It prints what it measures:
//!
//! ```text
//! cargo test --release -p baton-control scale -- --ignored --nocapture
//! ```

use std::time::Instant;

use baton_api::Change;
use baton_proto::admin::Limits;
use baton_proto::{Generation, Grant, HostId, NodeId, Placement, RackId, ShardId, VolumeId};
use futures_util::{StreamExt, stream};

use super::rows::*;
use super::tests::Etcd;
use super::{Catalog, CatalogError};
use crate::repeat::repeat;

const NODES: u64 = 1000;
const HOSTS: u64 = 6000;
const DISKS: u64 = 3;
const VMS: u64 = 400_002 / DISKS;

fn shard(number: u64) -> ShardId {
    ShardId { node: NodeId::named(&format!("n{}", number % NODES)), index: 0 }
}

/// Every row that creating and attaching a VM leaves.
async fn add_vm(catalog: &Catalog, vm: u64) -> Result<(), CatalogError> {
    let (name, host, generation) =
        (format!("vm{vm}"), format!("h{}", vm % HOSTS), Generation(vm + 1));
    let (mut transaction, mut disks) = (catalog.transaction(), Vec::new());
    for number in vm * DISKS..(vm + 1) * DISKS {
        let id = VolumeId(number + 1);
        let volume = Volume {
            growing_to: None,
            overhang: Default::default(),
            growing_overhang: Default::default(),
            revision: 1,
            last_deed: None,
            salvaging: None,
            lineage: Default::default(),
            limits_version: 0,
            from_id: None,
            name: format!("{name}-{}", number % DISKS),
            id,
            size_blocks: 100 << 18,
            placement: Placement {
                version: 0,
                shards: [0, 1, 2].map(|i| shard(number + i)),
                racks: [0, 1, 2].map(RackId),
                zones: Default::default(),
            },
            founders: None,
            limits: Limits::default(),
            attachment: Some(name.clone()),
            highest: Generation(0),
            owner_changes: 0,
            salvages: 0,
            has_had_snapshots: false,
            from: None,
            source: None,
            creator: None,
            last_vm: Default::default(),
            is_unfinished: Default::default(),
            follows: Default::default(),
            created_ms: 0,
            leaving: Default::default(),
        };
        transaction.get::<Volume>(&volume.name).await?;
        transaction.put(&volume);
        transaction.put(&VolumeName { id, name: volume.name.clone(), deleted: false, era: 0 });
        volume.placed().iter().for_each(|placed| transaction.put(placed));
        for change in [Change::Target, Change::Owner] {
            transaction.put(&Happening::new(
                id,
                1,
                event(change, Some(&host), 1, "it was created"),
            ));
        }
        let stage = DiskStage::Exported { socket: format!("/run/baton/{generation}.sock") };
        let slot = disks.len() as u8;
        disks.push(Disk {
            name: volume.name,
            id,
            slot,
            generation,
            stage,
            owner_changes: 1,
            serial: Default::default(),
            discard_granularity: Default::default(),
            front_end: Default::default(),
        });
    }
    let grant = Grant { generation, host: HostId::named(&host) };
    transaction.put(&Exported { grant, attachment: name.clone() });
    transaction.put(&Attachment { disks, highest: generation, ..Attachment::new(&name, &host) });
    transaction.commit().await
}

/// What a step of a migration reads and guards. A whole one takes three commits.
async fn change_vm(catalog: &Catalog, vm: u64) -> Result<(), CatalogError> {
    let mut transaction = catalog.transaction();
    let mut attachment: Attachment = transaction.get(&format!("vm{vm}")).await?.unwrap();
    let names: Vec<_> = attachment.disks.iter().map(|disk| disk.name.clone()).collect();
    assert!(transaction.get_each::<Volume>(&names).await?.iter().all(Option::is_some));
    attachment.highest.0 += VMS;
    transaction.put(&attachment);
    transaction.commit().await
}

/// The rows of one migration of the VM, and with it of one change of each disk's target.
async fn age_vm(
    catalog: &Catalog,
    vm: u64,
    nth: u64,
    is_remembered: bool,
) -> Result<(), CatalogError> {
    let (mut transaction, id) =
        (catalog.transaction(), format!("connection-{:016x}", vm << 8 | nth));
    let attachment: Attachment = catalog.get(&format!("vm{vm}")).await?.unwrap();
    for disk in &attachment.disks {
        for (change, reason) in [
            (Change::Owner, format!("migration {id}")),
            (Change::Target, "both other replicas lost the last target".into()),
        ] {
            let event = event(change, Some(&attachment.host), nth, reason);
            transaction.put(&Happening::new(disk.id, nth, event));
        }
    }
    if is_remembered {
        transaction.put(&Ended { at_ms: now_ms(), migration: id.clone() });
        transaction.put(&Migration {
            id,
            attachment: attachment.name,
            attachment_id: attachment.id,
            from: attachment.host.clone(),
            to: attachment.host,
            generation: attachment.highest,
            socket: Some("/run/baton/g1000000.01234567.sock".into()),
            disks: attachment.disks,
            state: baton_api::MigrationState::Finished,
            begun_ms: now_ms(),
            may_have_moved: false,
            holds_writes: false,
            is_hold_logged: baton_proto::Since(true),
        });
    }
    transaction.commit().await
}

/// Prints the size of each part of a tenth of that catalog, once its histories and its record of migrations are full.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement, which takes a minute"]
async fn etcd_holds_40_000_volumes_of_any_age() {
    const REMEMBERED: u64 = 60_000;
    let (etcd, vms) = (Etcd::start(1).await, VMS / 10);
    let (catalog, show) = (&etcd.catalog("scale"), || println!("  {} MiB", etcd.bytes() >> 20));
    time("a VM added", vms, 48, async |vm| add_vm(catalog, vm).await).await;
    show();
    let age =
        async |it, is_remembered| age_vm(catalog, it % vms, 2 + it / vms, is_remembered).await;
    time("a migration remembered", REMEMBERED, 48, async |it| age(it, true).await).await;
    show();
    let rest = 15 * vms - REMEMBERED;
    time("one forgotten", rest, 48, async |it| age(REMEMBERED + it, false).await).await;
    show();
}

async fn time<T>(
    what: &str,
    count: u64,
    at_once: usize,
    call: impl AsyncFn(u64) -> Result<T, CatalogError>,
) {
    let (start, call) = (Instant::now(), &call);
    let calls = stream::iter(0..count).map(|i| repeat(move || async move { Ok(call(i).await?) }));
    calls.buffer_unordered(at_once).for_each(async |result| drop(result.unwrap())).await;
    let each = start.elapsed() / count as u32;
    println!("{what}: {each:.1?} each, {:.0} a second", 1.0 / each.as_secs_f64());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement, which takes minutes and about 15 GB of memory"]
async fn etcd_holds_400_000_volumes() {
    let etcd = Etcd::start(3).await;
    let catalog = &etcd.catalog("scale");
    time("a VM added, 48 at once", VMS, 48, async |vm| add_vm(catalog, vm).await).await;
    let spread = |i| i * 7919 % VMS;
    time("a VM read", 1000, 1, async |i| {
        catalog.get::<Attachment>(&format!("vm{}", spread(i))).await
    })
    .await;
    time("a VM changed", 1000, 1, async |i| change_vm(catalog, spread(i)).await).await;
    time("the same, 128 at once", 20_000, 128, async |i| change_vm(catalog, spread(i)).await).await;
    time("a node's volumes", 20, 1, async |i| {
        catalog.all::<Placed>(&format!("{}/", shard(i))).await
    })
    .await;
    time("the unfinished work", 20, 1, async |_| catalog.all::<Unfinished>("").await).await;
    time("the first page of volumes", 20, 1, async |_| catalog.page::<Volume>("", None, 100).await)
        .await;
    time("any page of volumes", 200, 1, async |i| {
        catalog.page::<Volume>("", Some(&format!("vm{}", spread(i))), 100).await
    })
    .await;
    time("the first page, without signposts", 5, 1, async |_| {
        catalog.before::<Volume>("~", 100).await
    })
    .await;
}

//! A year of one rack's calls. The rack has 600 VMs, whose share of the target's 3,000 migrations an hour
//! is 2,880 a day. Each VM writes and is snapshotted daily, and is replaced by a clone of an image monthly.
//!
//! Migrations are remembered for seven days of the clock, which is a minute here. Only `n1` is restarted
//! on the way, so the other processes show what they have gathered all year.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use baton_api::Origin;
use baton_local::{Process, Shape};

use crate::rig::{Rig, for_each};
use crate::{Options, Result};

const VMS: usize = 600;
const DISKS: usize = 2;
const MIGRATIONS_A_DAY: usize = 2880;
const SNAPSHOTS_KEPT: usize = 3;
const LIFE_DAYS: usize = 30;
const DAYS_A_ROW: usize = 15;
const AT_ONCE: usize = 48;
const DISK_BYTES: u64 = 20 << 30;

pub async fn run(options: &Options, days: usize) -> Result {
    // A cache that took all year to fill would look like a leak.
    let emulate = Some([("cache_divisor".into(), 100)].into());
    let shape = Shape { hosts: 4, capacity_bytes: Some(2 << 30), emulate, ..Shape::default() };
    let rig = Rig::start(options, shape, toml::toml! { upkeep = { migration_memory_s = 60 } })?;
    let api = &rig.api;
    api.create_volume("image", DISK_BYTES).await?;
    write(&api.attach("image", "h1", &["image"]).await?.exports["image"], None, 0).await?;
    api.take_snapshot("image", &["image"]).await?;
    println!(
        "| Day | Seconds | MiB: controller, node, host | Descriptors | Catalog, MiB | A node's data, MiB \
         | A host's folder, KiB | A node's restart: wall, CPU, ms |\n{}|",
        "| --- ".repeat(8)
    );
    let began = Instant::now();
    for day in 0..days {
        for_each(VMS, AT_ONCE, async |vm| live(&rig, vm, day).await).await?;
        if (day + 1) % DAYS_A_ROW == 0 || day + 1 == days {
            rig.until_healthy(VMS * DISKS + 1).await?;
            let watched = ["c1", "n2", "h1"].map(|it| rig.cluster.process(it));
            println!(
                "| {} | {} | {:?} | {:?} | {} | {} | {} | {:?} |",
                day + 1,
                began.elapsed().as_secs(),
                watched.map(|it| it.usage().rss_bytes >> 20),
                watched.map(descriptors),
                stored_bytes(&watched[0].entry().data) >> 20,
                api.node("n2").await?.used_bytes >> 20,
                stored_bytes(&watched[2].entry().data) >> 10,
                restart(rig.cluster.process("n1"))?,
            );
            rig.until_healthy(VMS * DISKS + 1).await?;
        }
    }
    for name in ["c1", "n2", "h1"] {
        println!("{name}'s restart: wall, CPU, ms: {:?}", restart(rig.cluster.process(name))?);
    }
    Ok(())
}

/// One day of one VM's life.
async fn live(rig: &Rig, vm: usize, day: usize) -> Result {
    let api = &rig.api;
    let (name, snapshot) = (format!("vm{vm}"), |day| format!("vm{vm}-day{day}"));
    let disks_on = |day| [0, 1].map(|disk| format!("vm{vm}-{}-{disk}", (vm + day) / LIFE_DAYS));
    let migrations_by = |day| (day * MIGRATIONS_A_DAY + vm) / VMS;
    let disks: [_; DISKS] = disks_on(day);
    let is_new = day == 0 || disks != disks_on(day - 1);
    if is_new {
        if day > 0 {
            api.detach(&name).await?;
            // Their snapshots would keep them, and they would count as volumes.
            for old in day.saturating_sub(SNAPSHOTS_KEPT)..day {
                api.delete_snapshot(&snapshot(old)).await?;
            }
            for disk in disks_on(day - 1) {
                api.delete_volume(&disk).await?;
            }
        }
        let image = Origin { snapshot: "image".into(), volume: "image".into() };
        api.clone_volume(&disks[0], image, None).await?;
        api.create_volume(&disks[1], DISK_BYTES).await?;
        api.attach(&name, &rig.host(vm, migrations_by(day)), &disks).await?;
    }
    for nth in migrations_by(day)..migrations_by(day + 1) {
        let id = format!("vm{vm}-move{nth}");
        api.begin_migration(&id, &name, &rig.host(vm, nth + 1)).await?;
        api.finish_migration(&id).await?;
    }
    let last_written = if is_new { 0 } else { day };
    write(&api.attachment(&name).await?.exports[&disks[0]], Some(last_written), day + 1).await?;
    api.take_snapshot(&snapshot(day), &disks).await?;
    if let Some(old) = day.checked_sub(SNAPSHOTS_KEPT) {
        api.delete_snapshot(&snapshot(old)).await?;
    }
    Ok(())
}

/// Replaces the number in the disk's first block, which must be the `old` one.
async fn write(uri: &str, old: Option<usize>, new: usize) -> Result {
    let (uri, block) = (uri.to_owned(), |number: usize| (!number).to_le_bytes().repeat(512));
    tokio::task::spawn_blocking(move || {
        let mut disk = baton_nbd_client::Client::connect(&uri)?;
        let found = disk.read(0, 4096)?;
        assert!(old.is_none_or(|old| found == block(old)), "{uri} has lost a write");
        Ok(disk.write(0, &block(new))?)
    })
    .await?
}

fn restart(process: &Process) -> Result<[u128; 2]> {
    process.kill()?;
    let (began, cpu) = (Instant::now(), process.usage().cpu);
    process.start()?;
    process.wait_ready(Duration::from_secs(60))?;
    Ok([began.elapsed(), process.usage().cpu - cpu].map(|it| it.as_millis()))
}

fn descriptors(process: &Process) -> usize {
    fs::read_dir(format!("/proc/{}/fd", process.entry().pid)).map_or(0, Iterator::count)
}

fn stored_bytes(path: &Path) -> u64 {
    let within = fs::read_dir(path).into_iter().flatten().flatten();
    within.map(|it| stored_bytes(&it.path())).sum::<u64>()
        + path.metadata().map_or(0, |it| it.blocks() * 512)
}

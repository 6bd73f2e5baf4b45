//! Backups: each of a snapshot's volumes as a qcow2 file, `VOLUME@SNAPSHOT.qcow2`. An incremental
//! one holds only the clusters that changed, and has the earlier backup as its backing file.
//!
//! A file starts as an empty overlay on the snapshot's export. qemu-io reads the wanted clusters
//! with copy-on-read, which stores them in the overlay. The export is then swapped for the earlier
//! backup, or for nothing.
//!
//! A snapshot's name can be used again, and a file can be overwritten. So each file has a label
//! that says which snapshot it holds, and another for the one that it builds on. qcow2 has no field
//! for such text, so the labels are the names of empty bitmaps. QEMU marks any later write in those.
//! Two more labels have [its sum](crate::sums), and that of the file that it builds on.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::mem::take;
use std::ops::Range;
use std::os::unix::net::UnixDatagram;
use std::path::{self, Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use baton_api::{Client, Snapshot, SnapshotDisk, SnapshotExport};
use baton_backup::{Bulk, Source};
use baton_proto::union;
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde::Serialize;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use crate::chain::{BASE_SUM, BUILDS_ON, Chain, Format, HOLDS, SUM, file_name, is_labelled};
use crate::draft::Draft;
use crate::error::Error;
use crate::output::{BYTES, Output, Row};
use crate::size;
use crate::sums::{CLUSTER_BYTES, Contents, NO_BASE};
use crate::tool::{Interruptions, QEMU_IMG, QEMU_IO, check_serves, open_export, take_turn};

const READ_BYTES_MAX: u64 = 1 << 20;
const STEPS_AT_ONCE: usize = 16;
const ZERO_BYTES_MAX: u64 = 1 << 30;
const COMPARED_BYTES: usize = 16 << 20;
const MAP_BYTES: u64 = 16 << 30;

#[derive(clap::Args)]
pub struct Backup {
    /// The snapshot
    name: String,
    /// Where to write VOLUME@SNAPSHOT.qcow2, for each of its volumes
    folder: PathBuf,
    /// The host agent that runs on this machine
    #[arg(long)]
    host: String,
    /// Write only what changed since this earlier snapshot, whose backup must be in the folder
    #[arg(long, value_name = "SNAPSHOT")]
    since: Option<String>,
}

/// Checks a chain as a restore would.
pub async fn verify(last: &Path, out: Output) -> Result<(), Error> {
    let chain = Chain::open(last, Some(Format::Qcow2))?;
    chain.verify().await?;
    let last = last.display();
    match chain.sum() {
        Some(_) => out.done(format!("{last} and all that it builds on match their sums")),
        None => Err(Error::Conflict(format!(
            "{last} has no sum, so its data can't be checked. It can be imported all the same"
        ))),
    }
}

/// Two backups of one snapshot on one host would share an export, which the first to end closes.
/// Returns the snapshot as it is once the turn has come.
pub async fn turn_at_snapshot(
    api: &Client,
    name: &str,
    host: &str,
    waiting: impl FnOnce(),
) -> Result<(Snapshot, UnixDatagram), Error> {
    let turn = take_turn((name, api.snapshot(name).await?.created, host), waiting).await?;
    Ok((api.snapshot(name).await?, turn))
}

/// One volume's file.
#[derive(Serialize)]
struct Image {
    volume: String,
    path: PathBuf,
    /// The name of its backing file.
    base: Option<String>,
    /// The data in it.
    copied_bytes: u64,
    #[serde(skip)]
    size_bytes: u64,
    #[serde(skip)]
    labels: Vec<String>,
    /// What it builds on.
    #[serde(skip)]
    chain: Option<Chain>,
}

/// What qemu-io is to do, in whole clusters.
#[derive(Debug, PartialEq)]
enum Step {
    Copy(Range<u64>),
    Zero(Range<u64>),
}

impl Backup {
    pub async fn run(self, api: &Client, out: Output) -> Result<(), Error> {
        let folder = path::absolute(&self.folder).map_err(Error::file(&self.folder))?;
        let waiting = || {
            if !out.json {
                eprintln!("waiting for another backup of {} on {}", self.name, self.host);
            }
        };
        let (snapshot, _turn) = turn_at_snapshot(api, &self.name, &self.host, waiting).await?;
        let since = match &self.since {
            Some(since) => Some(api.snapshot(since).await?),
            None => None,
        };
        let plan = |disk| Image::plan(&folder, &snapshot, disk, since.as_ref());
        let mut images = snapshot.disks.iter().map(plan).collect::<Result<Vec<_>, _>>()?;
        baton_daemon::create_folder(&folder).map_err(Error::file(&folder))?;

        let mut interruptions = Interruptions::catch()?;
        let export = api.export_snapshot(&self.name, &self.host, self.since.as_deref()).await?;
        let copy = async {
            // The export went by names, which may have passed to other snapshots meanwhile.
            for meant in since.iter().chain([&snapshot]) {
                if api.snapshot(&meant.name).await?.id != meant.id {
                    return Err(Error::Conflict(format!("{} is another snapshot now", meant.name)));
                }
            }
            self.copy(&export, &mut images, out).await
        };
        let drafts = interruptions.cut_short(copy).await;
        // An export that was there before is somebody else's.
        let closed = match snapshot.exported.iter().any(|it| it.generation == export.generation) {
            true => Ok(()),
            false => api.meaning(export.meant()).unexport_snapshot(&self.name, &self.host).await,
        };
        drafts?.into_iter().try_for_each(Draft::publish)?;
        closed?;
        out.list(images)
    }

    async fn copy(
        &self,
        export: &SnapshotExport,
        images: &mut [Image],
        out: Output,
    ) -> Result<Vec<Draft>, Error> {
        check_serves(&export.exports, &self.name, &self.host).await?;
        let mut plans = Vec::new();
        for image in images.iter_mut() {
            let uri = &export.exports[&image.volume];
            let since = self.since.as_deref().filter(|_| image.base.is_some());
            let source = open_export(uri, &self.host, since)?;
            let steps = plan(source.clone(), image.size_bytes, since.is_some()).await?;
            image.copied_bytes = steps.iter().map(Step::copied_bytes).sum();
            plans.push((uri, source, steps));
        }
        let total = images.iter().map(|image| image.copied_bytes).sum();
        let bar = out.progress(format!("backing up {}", self.name), total, BYTES);
        let mut drafts = Vec::new();
        for (image, (uri, source, steps)) in images.iter().zip(plans) {
            drafts.push(image.write(uri, source, steps, &bar).await?);
        }
        bar.finish_and_clear();
        Ok(drafts)
    }
}

impl Image {
    fn plan(
        folder: &Path,
        snapshot: &Snapshot,
        SnapshotDisk { volume, size_bytes, .. }: &SnapshotDisk,
        since: Option<&Snapshot>,
    ) -> Result<Self, Error> {
        let file = |snapshot: &Snapshot| file_name(volume, &snapshot.name);
        let identity = |of: &Snapshot| format!("{volume}@{} of {}", of.name, of.created);
        let path = folder.join(file(snapshot));
        if path.symlink_metadata().is_ok() {
            let path = path.display();
            return Err(Error::Conflict(format!("{path} exists; back up to another folder")));
        }
        let mut labels = vec![format!("{HOLDS}{}", identity(snapshot))];
        // A disk that the VM has gained since then starts a chain of its own.
        let since = since.filter(|since| since.volumes.contains(volume));
        let mut chain = None;
        if let Some(since) = since {
            let base = folder.join(file(since));
            // A restore follows no link.
            if base.symlink_metadata().is_ok_and(|it| it.is_file()) {
                chain = Some(Chain::open(&base, Some(Format::Qcow2))?);
            }
            if chain.as_ref().and_then(Chain::holds) != Some(&identity(since)) {
                return Err(Error::Conflict(format!(
                    "{} is not a backup of the snapshot {} that the cluster has; leave out --since",
                    base.display(),
                    since.name
                )));
            }
            labels.push(format!("{BUILDS_ON}{}", identity(since)));
        }
        let base = since.map(file);
        let (volume, size_bytes) = (volume.clone(), *size_bytes);
        Ok(Self { volume, path, base, copied_bytes: 0, size_bytes, labels, chain })
    }

    async fn write(
        &self,
        uri: &str,
        source: Arc<Bulk>,
        steps: Vec<Step>,
        bar: &ProgressBar,
    ) -> Result<Draft, Error> {
        let base_sum = match &self.chain {
            Some(chain) => chain.sum_as_base().await.map_err(|error| match error {
                Error::Usage(damage) => Error::Conflict(format!(
                    "this backup would not restore, so leave out --since. {damage}"
                )),
                error => error,
            })?,
            None => NO_BASE.into(),
        };
        let draft = Draft::create(&self.path)?;
        let (file, cluster) = (draft.target()?, format!("cluster_size={CLUSTER_BYTES}"));
        let overlay = ["create", "-f", "qcow2", "-o", &cluster, "-F", "raw", "-b", uri];
        QEMU_IMG.run(|it| it.args(overlay).arg(&file)).await?;
        carry_out(&steps, &file, bar).await?;
        // These tools write the tables and the labels as they close it, and ignore any failure of that.
        let (overlay, base) = (file.clone(), base_sum.clone());
        let sum =
            move || Handle::current().block_on(sum_if_stored(&*source, &steps, &overlay, &base));
        // Its reads may block for long, and a signal must be noticed.
        let sum = spawn_blocking(sum).await.expect("it does not panic")?;
        let sums = [format!("{SUM}{sum}"), format!("{BASE_SUM}{base_sum}")];
        let labels = [&self.labels[..], &sums].concat();
        // Before it has its base, which qemu-img could not find from this path.
        for label in &labels {
            let add = ["bitmap", "--add", "-f", "qcow2"];
            QEMU_IMG.run(|it| it.args(add).arg(&file).arg(label)).await?;
        }
        let base = match &self.base {
            Some(base) => vec!["-F", "qcow2", "-b", base],
            None => vec!["-b", ""],
        };
        QEMU_IMG.run(|it| it.args(["rebase", "-u", "-f", "qcow2"]).args(base).arg(&file)).await?;
        if !is_labelled(&file, &labels, self.base.as_deref())? {
            return Err(QEMU_IMG.failed("it has not stored the labels; is the folder full?"));
        }
        if let Some(chain) = self.chain.as_ref().filter(|it| it.sum().is_none()) {
            self.compare(&file, chain, uri).await?;
        }
        Ok(draft)
    }

    /// The first sum in a chain vouches for the older files too, which may be damaged already.
    async fn compare(&self, file: &Path, chain: &Chain, uri: &str) -> Result<(), Error> {
        let path = self.path.display();
        if chain.check_private().is_err() {
            eprintln!(
                "warning: {path} builds on files that have no sums, and that others can write to. \
                 They are summed as they are now, and not compared with the snapshot"
            );
            return Ok(());
        }
        let node = |path: &Path| {
            let file = json!({ "driver": "file", "filename": path.to_string_lossy() });
            json!({ "driver": "qcow2", "file": file })
        };
        let mut whole = node(file);
        whole["backing"] = node(&chain.source()?);
        let compare = ["compare", "-q", "-f", "raw", "-F", "qcow2", uri, &format!("json:{whole}")];
        let mut child = QEMU_IMG.spawn(|it| it.args(compare))?;
        match child.wait().await?.code() {
            Some(1) => Err(Error::Conflict(format!(
                "the backups that {path} would build on are damaged: with them it differs from the \
                 snapshot. Leave out --since"
            ))),
            _ => QEMU_IMG.finish(child).await.map(drop),
        }
    }
}

async fn plan(export: Arc<Bulk>, size: u64, is_incremental: bool) -> Result<Vec<Step>, Error> {
    let map = async |start: u64| {
        let (export, bytes) = (export.clone(), start..size.min(start + MAP_BYTES));
        let map = spawn_blocking(move || Source::map(&*export, bytes)).await;
        Ok::<_, Error>(map.expect("it does not panic")?)
    };
    let starts = stream::iter((0..size).step_by(MAP_BYTES as usize));
    let maps: Vec<_> = starts.map(map).buffered(STEPS_AT_ONCE).try_collect().await?;
    let widen = |run: &Range<u64>| {
        run.start / CLUSTER_BYTES * CLUSTER_BYTES..run.end.next_multiple_of(CLUSTER_BYTES).min(size)
    };
    let data = union(maps.iter().flat_map(|it| &it.data).map(widen).collect());
    let changed = union(maps.iter().flat_map(|it| &it.changed).map(widen).collect());
    Ok(steps(if is_incremental { &changed } else { &data }, &data))
}

/// What is `wanted` is copied where it has `data`, and zeroed elsewhere. Both are in order.
fn steps(wanted: &[Range<u64>], data: &[Range<u64>]) -> Vec<Step> {
    let mut steps = Vec::new();
    for run in wanted {
        let mut at = run.start;
        while at < run.end {
            let next = data.get(data.partition_point(|data| data.end <= at));
            let (step, end): (fn(_) -> _, _) = match next {
                Some(data) if data.start <= at => (Step::Copy, data.end.min(at + READ_BYTES_MAX)),
                _ => (Step::Zero, next.map_or(u64::MAX, |it| it.start).min(at + ZERO_BYTES_MAX)),
            };
            steps.push(step(at..end.min(run.end)));
            at = end;
        }
    }
    steps
}

async fn carry_out(steps: &[Step], overlay: &Path, bar: &ProgressBar) -> Result<(), Error> {
    let options = ["--copy-on-read", "-f", "qcow2", "-t", "writeback"];
    let mut child = QEMU_IO.spawn(|it| it.args(options).arg(overlay).stdin(Stdio::piped()))?;
    let (mut input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
    let batch =
        |steps: &[Step]| steps.iter().map(Step::command).collect::<String>() + "aio_flush\n";
    let script: String = steps.chunks(STEPS_AT_ONCE).map(batch).collect();
    // If qemu-io has gone, its own complaint says more than a broken pipe.
    let feed = async move { input.write_all(script.as_bytes()).await.or(Ok(())) };
    // The exit code says nothing of requests that ran in the background, so their reports are counted.
    let follow = async {
        let (mut lines, mut left) = (BufReader::new(output).lines(), steps.len());
        while let Some(line) = lines.next_line().await? {
            let line = line.trim_start_matches("qemu-io> ");
            if line.contains(" failed: ") {
                return Err(QEMU_IO.failed(line));
            } else if let Some((done, _)) = line.split_once(" bytes at offset ") {
                let read = done.strip_prefix("read ").and_then(|it| it.split_once('/'));
                bar.inc(read.and_then(|(bytes, _)| bytes.parse().ok()).unwrap_or(0));
                left -= 1;
            }
        }
        Ok(left)
    };
    let ((), left) = tokio::try_join!(feed, follow)?;
    QEMU_IO.finish(child).await?;
    if left == 0 { Ok(()) } else { Err(QEMU_IO.failed(format!("it skipped {left} requests"))) }
}

/// The overlay's sum, if it has every cluster of the steps itself, and leaves none to its backing file.
/// The sum vouches for the bytes that go into it, so those are compared with the snapshot's.
async fn sum_if_stored(
    source: &dyn Source,
    steps: &[Step],
    overlay: &Path,
    base_sum: &str,
) -> Result<String, Error> {
    let (mut places, mut stored) = (Vec::new(), Vec::new());
    let compare = |places: Vec<Range<u64>>, stored: Vec<u8>| match source
        .read(&places)
        .map_err(io::Error::other)?
        == stored
    {
        true => Ok(()),
        false => {
            Err(io::Error::other("the new file differs from the snapshot; is its drive failing?"))
        }
    };
    let each = |place: Range<u64>, data: &[u8]| {
        let step = steps.get(steps.partition_point(|it| it.bytes().end <= place.start));
        if data.is_empty() && matches!(step, Some(Step::Zero(it)) if it.start <= place.start) {
            return Ok(());
        }
        let end = stored.len() + (place.end - place.start) as usize;
        stored.extend(data);
        stored.resize(end, 0);
        places.push(place);
        match end < COMPARED_BYTES {
            true => Ok(()),
            false => compare(take(&mut places), take(&mut stored)),
        }
    };
    let mut wanted = steps.iter().map(Step::bytes);
    match Contents::visit(&File::open(overlay)?, base_sum, each).await {
        Ok(contents) if wanted.all(|bytes| contents.covers(bytes)) => {
            Ok(compare(places, stored).map(|()| contents.sum)?)
        }
        Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error.into()),
        _ => Err(QEMU_IO.failed("it has not stored all that it read; is the folder full?")),
    }
}

impl Step {
    fn bytes(&self) -> &Range<u64> {
        let (Self::Copy(bytes) | Self::Zero(bytes)) = self;
        bytes
    }

    fn copied_bytes(&self) -> u64 {
        match self {
            Self::Copy(bytes) => bytes.end - bytes.start,
            Self::Zero(_) => 0,
        }
    }

    fn command(&self) -> String {
        match self {
            Self::Copy(Range { start, end }) => format!("aio_read {start} {}\n", end - start),
            Self::Zero(Range { start, end }) => format!("aio_write -z {start} {}\n", end - start),
        }
    }
}

impl Row for Image {
    const HEADER: &[&str] = &["VOLUME", "FILE", "COPIED", "BUILDS ON"];

    fn cells(&self) -> Vec<String> {
        let (path, base) = (self.path.display(), crate::output::or_dash(self.base.as_ref()));
        vec![self.volume.clone(), path.to_string(), size::show(self.copied_bytes), base]
    }
}

#[cfg(test)]
mod tests {
    use super::Step::{Copy, Zero};
    use super::*;

    #[test]
    fn a_change_is_copied_where_there_is_data_and_zeroed_where_it_was_trimmed() {
        let found = steps(&[10..50, 70..80], &[0..20, 30..40, 60..65]);
        assert_eq!(found, [Copy(10..20), Zero(20..30), Copy(30..40), Zero(40..50), Zero(70..80)]);
    }

    #[test]
    fn long_runs_are_cut() {
        let (read, zero) = (READ_BYTES_MAX, ZERO_BYTES_MAX);
        let found = steps(&[0..read + 1, 2 * zero..3 * zero + 1], &[0..zero, 4 * zero..5 * zero]);
        let zeros = [Zero(2 * zero..3 * zero), Zero(3 * zero..3 * zero + 1)];
        assert_eq!(found[..2], [Copy(0..read), Copy(read..read + 1)]);
        assert_eq!(found[2..], zeros);
    }
}

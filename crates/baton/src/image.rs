//! Import and export: a volume is attached to this machine for a while, and qemu-img copies it.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::mem::take;
use std::ops::Range;
use std::path::{self, Path, PathBuf};

use baton_api::{Client, Code, CopyFilter, Meant, NewRemnantExport, RemnantExport, Volume};
use baton_backup::Sink;
use baton_proto::limits::{BLOCK_BYTES, SECTOR_BYTES, SNAPSHOTS_MAX};
use baton_proto::union;
use indicatif::ProgressBar;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::chain::{Chain, Format, Link};
use crate::draft::Draft;
use crate::error::Error;
use crate::filler::Filler;
use crate::output::{BYTES, Output};
use crate::pipe::Pipe;
use crate::remote::if_found;
use crate::sums::{Contents, NO_BASE};
use crate::tool::{Interruptions, QEMU_IMG, check_in_reach, check_serves, open_export};
use crate::unpack::{spool, unpack};
use crate::{foreign, headers, raw_length, size};

#[derive(clap::Args)]
pub struct Import {
    /// The new volume
    name: String,
    /// The file to read, which may end in .gz, .xz or .ova. Of a chain of backups, the last. `-` is the standard input
    image: PathBuf,
    /// The host agent that runs on this machine
    #[arg(long)]
    host: String,
    /// It is never guessed from the contents [default: what the image's name ends in, and
    /// otherwise raw]
    #[arg(long)]
    format: Option<Format>,
    /// The volume's size. A raw image from a pipe must be exactly this long [default: the image's]
    #[arg(long, value_parser = size::parse)]
    size: Option<u64>,
    /// Which file of an .ova that has several disks
    #[arg(long, value_name = "NAME")]
    disk: Option<String>,
    /// Keep each link of a chain of backups as a snapshot, named VOLUME.SNAPSHOT
    #[arg(long)]
    snapshots: bool,
}

#[derive(clap::Args)]
pub struct Export {
    name: String,
    /// The new image
    image: PathBuf,
    /// The host agent that runs on this machine
    #[arg(long)]
    host: String,
    /// [default: what the image's name ends in, and otherwise raw]
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    remnant: crate::volume::Which,
}

impl Import {
    pub async fn run(self, api: &Client, out: Output) -> Result<(), Error> {
        let mut interruptions = Interruptions::catch()?;
        let bar = out.progress("unpacking".into(), u64::MAX, "{bytes}");
        let file = match Pipe::open(&self.image)? {
            Some(_) if self.disk.is_some() || self.snapshots => {
                return Err(Error::Usage(
                    "--disk and --snapshots need a file, and not a pipe".into(),
                ));
            }
            Some(pipe)
                if self
                    .format
                    .or(Format::named_by(&self.image))
                    .is_none_or(|it| it == Format::Raw) =>
            {
                bar.finish_and_clear();
                return self.stream(pipe, interruptions, api, out).await;
            }
            // Any other format is read out of order.
            Some(mut pipe) => interruptions.cut_short(spool(&self.image, &mut pipe, &bar)).await?,
            None => {
                interruptions.cut_short(unpack(&self.image, self.disk.as_deref(), &bar)).await?
            }
        };
        let image = Chain::open(&file.path, self.format.or(Format::named_by(&file.path)))?;
        let (needed, filler) = (image.size_bytes().await?, Filler::new(api, "import").await?);
        let size = self.size.unwrap_or(filler.size_for(needed));
        if size < needed {
            return Err(Error::Usage(format!("the image needs {}", size::show(needed))));
        }
        self.check_unused(api).await?;
        let links = if self.snapshots { self.links(api, &image, size).await? } else { Vec::new() };
        interruptions.cut_short(image.verify()).await?;
        let bar = out.progress(format!("importing {}", self.name), needed, BYTES);
        let copy = async |volume: &Volume, uri: &str| {
            let options = ["-n", "--target-is-zero", "-W", "-f", image.format.name(), "-O", "raw"];
            let source = image.source()?;
            let copy = async {
                if links.is_empty() {
                    return convert(&options, source.as_ref(), uri.as_ref(), &bar).await;
                }
                let export = open_export(uri, &self.host, None)?;
                let mut earlier_bytes = 0;
                for (snapshot, link) in &links {
                    write_link(link, earlier_bytes, &*export, &bar).await?;
                    earlier_bytes = link.size_bytes;
                    filler.take_snapshot(snapshot, volume).await?;
                }
                Ok(())
            };
            interruptions.cut_short(copy).await?;
            image.check_unchanged()
        };
        self.fill(api, &filler, size, &links, copy).await?;
        out.one(api.volume(&self.name).await?)
    }

    /// Copies a raw image as it arrives. With no size given, the volume grows with it.
    async fn stream(
        &self,
        mut pipe: Pipe,
        mut interruptions: Interruptions,
        api: &Client,
        out: Output,
    ) -> Result<(), Error> {
        let filler = Filler::new(api, "import").await?;
        self.check_unused(api).await?;
        let mut piece = interruptions.cut_short(pipe.next_piece()).await?;
        if piece.is_empty() {
            return Err(Error::Usage("the pipe is empty".into()));
        }
        if let Some(why) = foreign::objection(&self.image, &piece, piece.len() as u64, self.format)
        {
            return Err(Error::Usage(format!("what the pipe brings {why}")));
        }
        let mut size = self.size.unwrap_or(filler.size_for(piece.len() as u64));
        let bar = out.progress(format!("importing {}", self.name), u64::MAX, "{bytes}");
        let misfit = |how| Error::Usage(format!("the pipe has brought {how} than --size says"));
        let (first_size, stated) = (size, raw_length::stated_in(&piece));
        let copy = async |volume: &Volume, uri: &str| {
            let mut at = 0;
            while !piece.is_empty() {
                let end = at + piece.len() as u64;
                if end > size && self.size.is_some() {
                    return Err(misfit("more"));
                } else if end > size {
                    size = filler.size_for(end);
                    filler.grow(volume, size).await?;
                }
                // A connection knows only the size that the volume had when it was made.
                let (export, data) = (open_export(uri, &self.host, None)?, take(&mut piece));
                let written = tokio::task::spawn_blocking(move || write_data(&*export, at, data));
                let written = async { Ok::<_, Error>(written.await.map_err(io::Error::other)??) };
                ((), piece) = tokio::try_join!(written, pipe.next_piece())?;
                at = end;
                bar.set_position(at);
            }
            bar.finish();
            // No disk ends within a sector.
            let is_cut = !at.is_multiple_of(SECTOR_BYTES);
            let broken = |why: &str| {
                Error::Usage(format!(
                    "the pipe has ended after {at} bytes, {why}, so it seems to have broken. If that is \
                     the whole image, save it in a file and import that"
                ))
            };
            match (self.size, stated) {
                (Some(_), _) if is_cut || filler.size_for(at) < size => Err(misfit("less")),
                (None, _) if is_cut => Err(broken("within a sector")),
                (None, Some((what, bytes))) if at < bytes => {
                    Err(broken(&format!("but the disk's {what} needs {bytes}")))
                }
                _ => Ok(()),
            }
        };
        let copy =
            async |volume: &Volume, uri: &str| interruptions.cut_short({ copy }(volume, uri)).await;
        self.fill(api, &filler, first_size, &[], copy).await?;
        out.one(api.volume(&self.name).await?)
    }

    fn exists(&self) -> Error {
        Error::Conflict(format!("{} exists; import to a new name", self.name))
    }

    /// So that no volume which was there before is taken for a leftover.
    async fn check_unused(&self, api: &Client) -> Result<(), Error> {
        if_found(api.volume(&self.name).await)?.map_or(Ok(()), |_| Err(self.exists()))
    }

    /// Only a new volume is known to be all zeros, and is ours to delete if the copy fails.
    async fn fill(
        &self,
        api: &Client,
        filler: &Filler<'_>,
        size: u64,
        links: &[(String, Link)],
        copy: impl AsyncFnOnce(&Volume, &str) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let maybe_left =
            |cause| Error::MaybeLeft { name: self.name.clone(), cause: Box::new(cause) };
        let volume = match filler.create(&self.name, size, None).await {
            Err(error) if error.code().map(Code::status) == Some(409) => return Err(self.exists()),
            Err(error) => {
                let error = Error::from(error);
                return Err(if error.is_unanswered() { maybe_left(error) } else { error });
            }
            Ok(volume) => volume,
        };
        let copy = async |uri: &str| {
            copy(&volume, uri).await?;
            Ok(filler.finish(&volume, Default::default()).await?)
        };
        if let Err(error) = while_attached(api, filler.name(), &volume, &self.host, copy).await {
            let undo = async {
                for (name, _) in links {
                    let snapshot = if_found(api.snapshot(name).await)?;
                    if let Some(ours) = snapshot.filter(|it| it.volumes == [&*self.name]) {
                        api.meaning(ours.meant()).delete_snapshot(name).await?;
                    }
                }
                Ok::<_, Error>(api.meaning(Meant::id(volume.id)).delete_volume(&self.name).await?)
            };
            if let Err(left) = undo.await {
                eprintln!("{} is incomplete, and could not be deleted: {left}", self.name);
                return Err(maybe_left(error));
            }
            return Err(error);
        }
        Ok(())
    }

    /// The chain's files from the oldest on, each with the name that its snapshot is to have.
    async fn links(
        &self,
        api: &Client,
        chain: &Chain,
        size_bytes: u64,
    ) -> Result<Vec<(String, Link)>, Error> {
        let name = |(snapshot, link)| (format!("{}.{snapshot}", self.name), link);
        let links = Vec::from_iter(chain.links()?.into_iter().map(name));
        if links.len() > SNAPSHOTS_MAX {
            return Err(Error::Usage(format!("a volume can have only {SNAPSHOTS_MAX} snapshots")));
        }
        if let Some(needed) =
            links.iter().map(|it| it.1.size_bytes).max().filter(|it| *it > size_bytes)
        {
            let why = "an earlier link is of a larger disk, so its snapshot needs";
            return Err(Error::Usage(format!("{why} --size {needed}")));
        }
        for (name, _) in &links {
            if if_found(api.snapshot(name).await)?.is_some() {
                return Err(Error::Conflict(format!(
                    "snapshot {name} exists; import to a new name"
                )));
            }
        }
        Ok(links)
    }
}

/// Leaves out what is all zeros, and fills the last sector up.
fn write_data(export: &dyn Sink, at: u64, mut data: Vec<u8>) -> Result<(), baton_backup::Error> {
    data.resize(data.len().next_multiple_of(SECTOR_BYTES as usize), 0);
    let mut parts = Vec::<(u64, Range<usize>)>::new();
    for (start, block) in (0..).step_by(BLOCK_BYTES).zip(data.chunks(BLOCK_BYTES)) {
        match parts.last_mut() {
            _ if *block == [0; BLOCK_BYTES][..block.len()] => {}
            Some((_, last)) if last.end == start => last.end += block.len(),
            _ => parts.push((at + start as u64, start..start + block.len())),
        }
    }
    export.write(&data, &parts)
}

/// Writes what one file adds to its chain. Whatever the link before it had beyond its end is gone.
async fn write_link(
    link: &Link,
    earlier_bytes: u64,
    export: &dyn Sink,
    bar: &ProgressBar,
) -> Result<(), Error> {
    const CLUSTERS_AT_ONCE: usize = 256;
    let (mut data, mut parts, mut zeros) = (Vec::new(), Vec::new(), Vec::new());
    let each = |place: Range<u64>, cluster: &[u8]| {
        bar.set_position(place.end);
        match cluster.len() {
            0 => zeros.push(place),
            length => parts.push((place.start, data.len()..data.len() + length)),
        }
        data.extend(cluster);
        if parts.len() == CLUSTERS_AT_ONCE {
            export.write(&take(&mut data), &take(&mut parts)).map_err(io::Error::other)?;
        }
        Ok(())
    };
    Contents::visit(&link.file, NO_BASE, each).await?;
    zeros.extend(Some(link.size_bytes..earlier_bytes).filter(|it| !it.is_empty()));
    Ok(export.write(&data, &parts).and_then(|()| export.zero(&union(zeros)))?)
}

impl Export {
    pub async fn run(self, api: &Client, out: Output) -> Result<(), Error> {
        let image = path::absolute(&self.image).map_err(Error::file(&self.image))?;
        if image.symlink_metadata().is_ok() {
            let image = image.display();
            return Err(Error::Conflict(format!("{image} exists; export to a new file")));
        }
        if let Some(kind) = foreign::named_by(&image) {
            return Err(Error::Usage(format!(
                "{} is named like {kind}, which an export is not: export a .raw or .qcow2, and make it of that",
                image.display()
            )));
        }
        let format = self.format.or(Format::named_by(&image)).unwrap_or(Format::Raw);
        let volume = api.volume(&self.name).await?;
        let bar = out.progress(format!("exporting {}", self.name), volume.size_bytes, BYTES);
        let mut interruptions = Interruptions::catch()?;
        let draft = Draft::create(&image)?;
        let mut copy = async |uri: &str| {
            let mut options = vec!["-t", "writeback", "-f", "raw", "-O", format.name()];
            if format == Format::Vhd {
                // Or it is rounded up to whole cylinders.
                options.extend(["-o", "force_size=on"]);
            }
            let target = draft.target()?;
            let copy_and_check = async {
                convert(&options, uri.as_ref(), target.as_ref(), &bar).await?;
                if format == Format::Vmdk {
                    let vmdk = File::options().read(true).write(true).open(&target)?;
                    let name = image.file_name().unwrap_or_default().to_string_lossy();
                    headers::name_extent(&vmdk, &name).map_err(Error::file(&image))?;
                }
                if format == Format::Qcow2 { compare(uri, &target).await } else { Ok(()) }
            };
            interruptions.cut_short(copy_and_check).await
        };
        match open_remnant(api, &volume, &self.host, self.remnant.into()).await? {
            Some(uri) => {
                let copied =
                    async { copy(check_in_reach(&uri, &self.host).map(|()| &uri)?).await }.await;
                copied.and(
                    api.unexport_remnant(&volume.name, &self.host).await.map_err(Error::from),
                )?;
            }
            None => {
                while_attached(api, &unique("unfinished-export"), &volume, &self.host, copy).await?
            }
        }
        draft.publish()?;
        out.done(format!("{} is exported to {}", self.name, self.image.display()))
    }
}

/// The URI of the remnant that is named, or of one that stands in for a volume which has no target.
async fn open_remnant(
    api: &Client,
    volume: &Volume,
    host: &str,
    from: CopyFilter,
) -> Result<Option<String>, Error> {
    let is_unfounded = volume.replicas.is_empty();
    let stands_in = volume.target.is_none() && (volume.former_name.is_some() || is_unfounded);
    if !stands_in && from == CopyFilter::default() {
        return Ok(None);
    }
    let new = NewRemnantExport { host: host.to_owned(), from };
    let RemnantExport { export, from, .. } = api.export_remnant(&volume.name, &new).await?;
    eprintln!(
        "Reading the remnant of {} on {}, which ends at entry {}.",
        from.volume, from.node, from.last_entry
    );
    Ok(Some(export))
}

pub fn unique(name: &str) -> String {
    format!("{name}-{:016x}", rand::random::<u64>())
}

/// Detaches the volume again whatever becomes of the copy.
async fn while_attached(
    api: &Client,
    name: &str,
    volume: &Volume,
    host: &str,
    copy: impl AsyncFnOnce(&str) -> Result<(), Error>,
) -> Result<(), Error> {
    let copied = async {
        let exports = api.attach(name, host, &[&volume.name]).await?.exports;
        if api.volume(&volume.name).await?.id != volume.id {
            return Err(Error::Conflict(format!("{} is another volume now", volume.name)));
        }
        check_serves(&exports, name, host).await?;
        copy(&exports[&volume.name]).await
    };
    let copied = copied.await;
    // Even a call that failed may have attached it. No other attachment ever has this name.
    let detached = api.detach(name).await;
    copied.and(detached.map_err(Error::from))
}

async fn convert(
    options: &[&str],
    from: &OsStr,
    to: &OsStr,
    bar: &ProgressBar,
) -> Result<(), Error> {
    let mut child =
        QEMU_IMG.spawn(|it| it.args(["convert", "-p"]).args(options).args([from, to]))?;
    let mut updates = BufReader::new(child.stdout.take().expect("stdout is piped")).split(b'\r');
    while let Some(update) = updates.next_segment().await? {
        if let (Some(percent), Some(length)) = (percent_in(&update), bar.length()) {
            bar.set_position((length as f64 * percent / 100.0) as u64);
        }
    }
    QEMU_IMG.finish(child).await?;
    bar.finish();
    Ok(())
}

/// qemu-img writes a qcow2 image's tables as it closes it, and ignores any failure of that.
async fn compare(uri: &str, image: &Path) -> Result<(), Error> {
    let compare = ["compare", "-q", "-f", "raw", "-F", "qcow2", uri];
    QEMU_IMG.run(|it| it.args(compare).arg(image)).await.map(drop).map_err(|error| {
        QEMU_IMG.failed(format!("the image does not read back; is its folder full? {error}"))
    })
}

/// Reads `    (12.50/100%)`.
fn percent_in(update: &[u8]) -> Option<f64> {
    str::from_utf8(update).ok()?.trim().strip_prefix('(')?.strip_suffix("/100%)")?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_is_read_as_qemu_img_prints_it() {
        assert_eq!(percent_in(b"    (12.50/100%)"), Some(12.5));
        assert_eq!(percent_in(b"\n"), None);
    }
}

//! Import and export: a volume is attached to this machine for a while, and qemu-img copies it.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::mem::take;
use std::ops::Range;
use std::path::{self, Path, PathBuf};

use baton_api::{Client, Code, CopyFilter, Meant, NewRemnantExport, RemnantExport, Volume};
use baton_backup::Sink;
use baton_proto::limits::{BLOCK_BYTES, SNAPSHOTS_MAX};
use baton_proto::union;
use indicatif::ProgressBar;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::chain::{Chain, Format, Link};
use crate::draft::Draft;
use crate::error::Error;
use crate::filler::Filler;
use crate::output::{BYTES, Output};
use crate::remote::if_found;
use crate::sums::{Contents, NO_BASE};
use crate::tool::{Interruptions, QEMU_IMG, check_in_reach, check_serves, open_export};
use crate::unpack::unpack;
use crate::{foreign, headers, size};

#[derive(clap::Args)]
pub struct Import {
    /// The new volume
    name: String,
    /// The file to read, which may end in .gz, .xz or .ova. Of a chain of backups, the last
    image: PathBuf,
    /// The host agent that runs on this machine
    #[arg(long)]
    host: String,
    /// It is never guessed from the contents [default: what the image's name ends in, and
    /// otherwise raw]
    #[arg(long)]
    format: Option<Format>,
    /// The volume's size [default: the image's]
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
        let file = interruptions.cut_short(unpack(&self.image, self.disk.as_deref(), &bar)).await?;
        let image = Chain::open(&file.path, self.format.or(Format::named_by(&file.path)))?;
        let needed = image.size_bytes().await?;
        let size = self.size.unwrap_or(needed.next_multiple_of(BLOCK_BYTES as u64));
        if size < needed {
            return Err(Error::Usage(format!("the image needs {}", size::show(needed))));
        }
        // Only a new volume is known to be all zeros, and is ours to delete if the copy fails.
        let filler = Filler::new(api, "import").await?;
        let maybe_left =
            |cause| Error::MaybeLeft { name: self.name.clone(), cause: Box::new(cause) };
        let exists = || Error::Conflict(format!("{} exists; import to a new name", self.name));
        // So that no volume which was there before is taken for a leftover.
        match api.volume(&self.name).await {
            Err(error) if error.code().map(Code::status) == Some(404) => {}
            Err(error) => return Err(error.into()),
            Ok(_) => return Err(exists()),
        }
        let links = if self.snapshots { self.links(api, &image, size).await? } else { Vec::new() };
        interruptions.cut_short(image.verify()).await?;
        let volume = match filler.create(&self.name, size, None).await {
            Err(error) if error.code().map(Code::status) == Some(409) => return Err(exists()),
            Err(error) => {
                let error = Error::from(error);
                return Err(if error.is_unanswered() { maybe_left(error) } else { error });
            }
            Ok(volume) => volume,
        };
        let bar = out.progress(format!("importing {}", self.name), needed, BYTES);
        let copy = async |uri: &str| {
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
                    filler.take_snapshot(snapshot, &volume).await?;
                }
                Ok(())
            };
            interruptions.cut_short(copy).await?;
            image.check_unchanged()?;
            Ok(filler.finish(&volume, Default::default()).await?)
        };
        if let Err(error) = while_attached(api, filler.name(), &volume, &self.host, copy).await {
            let undo = async {
                for (name, _) in &links {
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
        out.one(api.volume(&self.name).await?)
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

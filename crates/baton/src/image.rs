//! Import and export: a volume is attached to this machine for a while, and qemu-img copies it.

use std::ffi::OsStr;
use std::fs;
use std::path::{self, Path, PathBuf};

use baton_api::{Client, Code, Volume};
use baton_proto::limits::BLOCK_BYTES;
use indicatif::ProgressBar;
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::error::Error;
use crate::output::{BYTES, Output};
use crate::tool::{Interruptions, QEMU_IMG, check_in_reach};
use crate::{backup, size};

#[derive(clap::Args)]
pub struct Import {
    /// The new volume
    name: String,
    /// The file to read. Of a chain of backups, the last
    image: PathBuf,
    /// The host agent that runs on this machine
    #[arg(long)]
    host: String,
    /// Name it for an image that you don't trust, since a raw one can pose as qcow2 [default: as
    /// its contents suggest]
    #[arg(long)]
    format: Option<Format>,
    /// The volume's size [default: the image's]
    #[arg(long, value_parser = size::parse)]
    size: Option<u64>,
}

#[derive(clap::Args)]
pub struct Export {
    name: String,
    /// The new image
    image: PathBuf,
    /// The host agent that runs on this machine
    #[arg(long)]
    host: String,
    /// [default: qcow2 if the image's name ends in .qcow2, and otherwise raw]
    #[arg(long)]
    format: Option<Format>,
}

#[derive(Clone, Copy, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Format {
    Raw,
    Qcow2,
}

impl Format {
    fn name(self) -> &'static str {
        match self {
            Self::Raw => "raw",
            Self::Qcow2 => "qcow2",
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct ImageInfo {
    format: Format,
    virtual_size: u64,
}

impl Import {
    pub async fn run(self, api: &Client, out: Output) -> Result<(), Error> {
        // qemu-img takes what comes before a colon in a relative path for a protocol.
        let image = path::absolute(&self.image).map_err(Error::file(&self.image))?;
        let ImageInfo { format, virtual_size } = inspect(&image, self.format).await?;
        if let Format::Qcow2 = format {
            backup::check_chain(&image).await?;
        }
        let size = self.size.unwrap_or(virtual_size.next_multiple_of(BLOCK_BYTES as u64));
        if size < virtual_size {
            return Err(Error::Usage(format!("the image needs {}", size::show(virtual_size))));
        }
        // Only a new volume is known to be all zeros, and is ours to delete if the copy fails.
        match api.volume(&self.name).await {
            Err(error) if error.code() == Some(Code::NotFound) => {}
            Err(error) => return Err(error.into()),
            Ok(Volume { name, .. }) => {
                return Err(Error::Conflict(format!("{name} exists; import to a new name")));
            }
        }
        let volume = api.create_volume(&self.name, size).await?;
        let bar = out.progress(format!("importing {}", self.name), virtual_size, BYTES);
        let copy = async |uri: &str| {
            let options = ["-n", "--target-is-zero", "-W", "-f", format.name(), "-O", "raw"];
            convert(&options, image.as_os_str(), uri.as_ref(), &bar).await
        };
        if let Err(error) = while_attached(api, &volume, &self.host, copy).await {
            if let Err(left) = api.delete_volume(&self.name).await {
                eprintln!("{} is incomplete, and could not be deleted: {left}", self.name);
            }
            return Err(error);
        }
        out.one(api.volume(&self.name).await?)
    }
}

impl Export {
    pub async fn run(self, api: &Client, out: Output) -> Result<(), Error> {
        let image = path::absolute(&self.image).map_err(Error::file(&self.image))?;
        if image.exists() {
            let image = image.display();
            return Err(Error::Conflict(format!("{image} exists; export to a new file")));
        }
        let named_qcow2 = image.extension().is_some_and(|extension| extension == "qcow2");
        let format = self.format.unwrap_or(if named_qcow2 { Format::Qcow2 } else { Format::Raw });
        let volume = api.volume(&self.name).await?;
        let bar = out.progress(format!("exporting {}", self.name), volume.size_bytes, BYTES);
        // Half an image must never pass for a backup.
        let draft = image.with_added_extension("partial");
        let copy = async |uri: &str| {
            let options = ["-t", "writeback", "-f", "raw", "-O", format.name()];
            convert(&options, uri.as_ref(), draft.as_os_str(), &bar).await
        };
        let copied = while_attached(api, &volume, &self.host, copy).await;
        copied.inspect_err(|_| drop(fs::remove_file(&draft)))?;
        fs::rename(&draft, &image).map_err(Error::file(&image))?;
        out.done(format!("{} is exported to {}", self.name, self.image.display()))
    }
}

/// Detaches the volume again whatever becomes of the copy, an interruption included.
async fn while_attached(
    api: &Client,
    volume: &Volume,
    host: &str,
    copy: impl AsyncFnOnce(&str) -> Result<(), Error>,
) -> Result<(), Error> {
    let interruptions = Interruptions::catch()?;
    let name = format!("qemu-img-{}-v{}", std::process::id(), volume.id);
    let attachment = api.attach(&name, host, &[&volume.name]).await?;
    let uri = &attachment.exports[&volume.name];
    let copied = match check_in_reach(uri, host) {
        Ok(()) => interruptions.cut_short(copy(uri)).await,
        unreachable => unreachable,
    };
    let detached = api.detach(&name).await;
    copied.and(detached.map_err(Error::from))
}

async fn inspect(image: &Path, format: Option<Format>) -> Result<ImageInfo, Error> {
    let format = format.into_iter().flat_map(|format| ["-f", format.name()]);
    let info =
        QEMU_IMG.run(|it| it.args(["info", "--output=json"]).args(format).arg(image)).await?;
    serde_json::from_slice(&info)
        .map_err(|_| Error::Usage(format!("{} is neither raw nor qcow2", image.display())))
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

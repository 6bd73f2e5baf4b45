//! Getting a disk's image out of `.gz`, `.xz` and `.ova`, as the file's name says.
//!
//! It goes to a file of our own naming, in a private folder. Nothing else of an archive is written
//! anywhere, and no link in one is followed.

use std::env;
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use indicatif::ProgressBar;
use tempfile::TempDir;
use tokio::io::AsyncReadExt;

use crate::chain::Format;
use crate::error::Error;
use crate::ova;
use crate::pipe::Pipe;
use crate::tool::{GZIP, Tool, XZ};

const PIECE_BYTES: usize = 64 << 10;

/// An image that is wrapped in nothing. If it has been unpacked, it is removed when this is dropped.
pub struct Unpacked {
    pub path: PathBuf,
    _folder: Option<TempDir>,
}

enum Wrapper {
    Compressed(Tool),
    Ova,
}

impl Wrapper {
    fn named_by(path: &Path) -> Option<Self> {
        match path.extension()?.to_ascii_lowercase().to_str()? {
            "gz" => Some(Self::Compressed(GZIP)),
            "xz" => Some(Self::Compressed(XZ)),
            "ova" => Some(Self::Ova),
            _ => None,
        }
    }
}

/// `disk` chooses among an OVA's.
pub async fn unpack(
    path: &Path,
    mut disk: Option<&str>,
    bar: &ProgressBar,
) -> Result<Unpacked, Error> {
    let mut image = Unpacked { path: path.to_owned(), _folder: None };
    while let Some(wrapper) = Wrapper::named_by(&image.path) {
        if !fs::metadata(&image.path).map_err(Error::file(path))?.is_file() {
            return Err(Error::Usage(format!("{} is not a plain file", path.display())));
        }
        let file = File::open(&image.path).map_err(Error::file(path))?;
        bar.reset();
        let inner = match wrapper {
            Wrapper::Compressed(tool) => {
                decompress(tool, file, &image.path.with_extension(""), bar).await
            }
            Wrapper::Ova => extract(&file, disk.take(), bar).await,
        };
        image = inner.map_err(|error| match error {
            Error::File { .. } => error,
            _ => Error::Usage(format!("{} can't be unpacked: {error}", path.display())),
        })?;
    }
    bar.finish_and_clear();
    disk.map_or(Ok(image), |_| Err(Error::Usage("--disk is only for an .ova".into())))
}

pub async fn spool(name: &Path, pipe: &mut Pipe, bar: &ProgressBar) -> Result<Unpacked, Error> {
    let mut left = io::Cursor::new(Vec::new());
    let read = async |piece: &mut [u8]| {
        if left.position() == left.get_ref().len() as u64 {
            left = io::Cursor::new(pipe.next_piece().await.map_err(io::Error::other)?);
        }
        Read::read(&mut left, piece)
    };
    store(name, read, bar).await
}

async fn decompress(
    tool: Tool,
    file: File,
    name: &Path,
    bar: &ProgressBar,
) -> Result<Unpacked, Error> {
    let mut child = tool.spawn(|it| it.arg("-dc").env("XZ_DEFAULTS", "-T0").stdin(file))?;
    let mut output = child.stdout.take().expect("it is piped");
    let image = store(name, async |piece| output.read(piece).await, bar).await?;
    tool.finish(child).await.map(|_| image)
}

async fn extract(
    mut file: &File,
    wanted: Option<&str>,
    bar: &ProgressBar,
) -> Result<Unpacked, Error> {
    let contents = ova::Contents::of(file)?;
    let mut disks = Vec::from_iter(contents.members.iter().filter(|it| is_disk(&it.name)));
    let names = Vec::from_iter(disks.iter().map(|it| &it.name));
    disks.retain(|it| wanted.is_none_or(|wanted| it.name.ends_with(wanted)));
    let [disk @ ova::Member { name, at, length, is_sparse }] = disks[..] else {
        return Err(Error::Usage(match names.is_empty() {
            true => {
                "no plain file in it is named like a disk. Run `tar -xf` on it, and import the disk"
                    .into()
            }
            false => format!("choose one of its disks with --disk: {names:?}"),
        }));
    };
    if *is_sparse {
        return Err(Error::Usage(format!(
            "{name:?} is stored as a sparse file. {}",
            ova::WAY_ROUND
        )));
    }
    if at.saturating_add(*length) > file.metadata()?.len() {
        return Err(Error::Usage("it has been cut short".into()));
    }
    io::Seek::seek(&mut file, io::SeekFrom::Start(*at))?;
    let (mut member, mut check) = (file.take(*length), contents.check_of(disk)?);
    let read =
        async |piece: &mut [u8]| member.read(piece).inspect(|&it| check.update(&piece[..it]));
    let image = store(name, read, bar).await?;
    check.finish().map(|()| image)
}

fn is_disk(name: &Path) -> bool {
    let is_compressed = matches!(Wrapper::named_by(name), Some(Wrapper::Compressed(_)));
    let bare = if is_compressed { name.with_extension("") } else { name.to_owned() };
    Format::named_by(&bare).is_some() || bare.extension().is_some_and(|it| it == "img")
}

/// Leaves holes for zeros. Of `name`, only the last part is used.
async fn store(
    name: &Path,
    mut read: impl AsyncFnMut(&mut [u8]) -> io::Result<usize>,
    bar: &ProgressBar,
) -> Result<Unpacked, Error> {
    // /tmp is often in memory.
    let parent = env::var_os("TMPDIR").map_or("/var/tmp".into(), PathBuf::from);
    let failed = |cause: io::Error| {
        Error::file(&parent)(io::Error::other(format!(
            "{cause}; set TMPDIR to a folder with room for the image"
        )))
    };
    let private = Permissions::from_mode(0o700);
    let folder =
        tempfile::Builder::new().prefix("baton-import-").permissions(private).tempdir_in(&parent);
    let folder = folder.map_err(failed)?;
    let path = folder.path().join(name.file_name().unwrap_or("image".as_ref()));
    let file =
        File::options().write(true).create_new(true).mode(0o600).open(&path).map_err(failed)?;
    let (mut piece, mut at) = (vec![0; PIECE_BYTES], 0);
    while let length @ 1.. = read(&mut piece).await? {
        if piece[..length] != [0; PIECE_BYTES][..length] {
            file.write_all_at(&piece[..length], at).map_err(failed)?;
        }
        at += length as u64;
        bar.set_position(at);
        // So that a signal is noticed.
        tokio::task::coop::consume_budget().await;
    }
    file.set_len(at).map_err(failed)?;
    Ok(Unpacked { path, _folder: Some(folder) })
}

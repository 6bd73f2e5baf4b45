//! The files that an image consists of.
//!
//! A qcow2 header can name any file or address as its backing file or data file, and qemu-img opens
//! what it names. An image may be a tenant's, so its header is read here before qemu-img sees it. The
//! only other file that it may lead to is the backup that its label names, in its own folder.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use baton_proto::is_valid_name;
use rustix::fs::OFlags;
use rustix::process::geteuid;
use serde_json::{Value, json};

use crate::error::Error;
use crate::foreign::{SECTOR_BYTES, objection};
use crate::sums::{Contents, NO_BASE};
use crate::tool::{QEMU_IMG, path_of};

/// A backup's labels: each of these, followed by `VOLUME@SNAPSHOT of TIME`.
pub const HOLDS: &str = "baton holds ";
pub const BUILDS_ON: &str = "baton builds on ";
/// And each of these, followed by a [sum](crate::sums). Backups of release 0.1.0 have neither.
pub const SUM: &str = "baton sum ";
pub const BASE_SUM: &str = "baton base sum ";

const WRITABLE_BY_OTHERS: u32 = 0o022;
pub const QCOW2_MAGIC: &[u8] = b"QFI\xfb";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    Raw,
    Qcow2,
    Vmdk,
    Vhdx,
    #[value(alias = "vpc")]
    Vhd,
    Vdi,
}

impl Format {
    /// QEMU's.
    pub fn name(self) -> &'static str {
        match self {
            Self::Raw => "raw",
            Self::Qcow2 => "qcow2",
            Self::Vmdk => "vmdk",
            Self::Vhdx => "vhdx",
            Self::Vhd => "vpc",
            Self::Vdi => "vdi",
        }
    }

    /// The one that a file's name ends in.
    pub fn named_by(path: &Path) -> Option<Self> {
        let extension = path.extension()?.to_str()?;
        // VMware's flat extents are raw.
        let is_flat = path.to_string_lossy().ends_with("-flat.vmdk");
        clap::ValueEnum::from_str(extension, true).ok().filter(|_| !is_flat)
    }

    fn is_foreign(self) -> bool {
        !matches!(self, Self::Raw | Self::Qcow2)
    }
}

/// An image that leads to nothing but its own earlier backups.
pub struct Chain {
    pub format: Format,
    /// Held open, so that no other folder can take its place.
    folder: File,
    path: PathBuf,
    /// The first is the image itself.
    layers: Vec<Layer>,
}

/// One backup of a chain.
pub struct Link {
    pub file: File,
    /// The disk's, when it was made.
    pub size_bytes: u64,
}

#[derive(Default, PartialEq)]
struct Layer {
    /// The inode, and when it last changed.
    stamp: (u64, i64, i64),
    /// Another user, or a guest, may be able to write to it.
    is_shared: bool,
    size_bytes: u64,
    backing: Option<String>,
    backing_format: Option<String>,
    has_data_file: bool,
    bitmaps: Vec<String>,
    /// It is a backup, and QEMU has written to it since, or has it open to.
    is_altered: bool,
}

impl Chain {
    /// With no format it is raw. A guest chooses how its disk begins, so that never picks a format.
    pub fn open(path: &Path, format: Option<Format>) -> Result<Self, Error> {
        let path = fs::canonicalize(path).map_err(Error::file(path))?;
        let folder = path.parent().ok_or_else(|| refuse(&path, "is not a file"))?;
        let folder = open(folder, OFlags::PATH).map_err(Error::file(folder))?;
        let mut chain =
            Self { format: format.unwrap_or(Format::Raw), folder, path, layers: Vec::new() };
        // If it can't be opened, reading the chain says why.
        if let Ok(file) = chain.file(&chain.path) {
            let mut start = Vec::new();
            (&file).take(SECTOR_BYTES).read_to_end(&mut start).map_err(Error::file(&chain.path))?;
            if let Some(why) = objection(&chain.path, &start, file.metadata()?.len(), format) {
                return Err(refuse(&chain.path, why));
            }
        }
        chain.layers = chain.read()?;
        Ok(chain)
    }

    pub async fn size_bytes(&self) -> Result<u64, Error> {
        if !self.format.is_foreign() {
            return Ok(self.layers[0].size_bytes);
        }
        self.check_private()?;
        let alone = self.alone(&self.path)?;
        let info = QEMU_IMG.spawn(|it| it.args(["info", "--output=json", &alone]))?;
        let info = info.wait_with_output().await?;
        let size = serde_json::from_slice(&info.stdout)
            .ok()
            .and_then(|it: Value| it["virtual-size"].as_u64());
        size.ok_or_else(|| {
            let said = String::from_utf8_lossy(&info.stderr).replace(&alone, "it");
            refuse(&self.path, format!("can't be read: {}", said.trim()))
        })
    }

    /// Each file from the oldest on, with the name of the snapshot that it holds.
    pub fn links(&self) -> Result<Vec<(&str, Link)>, Error> {
        let mut links = Vec::new();
        for (path, layer) in self.paths().iter().zip(&self.layers).rev() {
            let (_, snapshot) = layer
                .label(HOLDS)
                .and_then(names_in)
                .ok_or_else(|| refuse(path, "is not a backup"))?;
            let file = self.file(path).map_err(Error::file(path))?;
            links.push((snapshot, Link { file, size_bytes: layer.size_bytes }));
        }
        Ok(links)
    }

    /// The snapshot that it holds, if it is a backup.
    pub fn holds(&self) -> Option<&str> {
        self.layers[0].label(HOLDS)
    }

    /// The sum that it is labelled with.
    pub fn sum(&self) -> Option<&str> {
        self.layers[0].label(SUM)
    }

    /// All that can be checked of an image without copying it.
    pub async fn verify(&self) -> Result<(), Error> {
        self.check_private()?;
        self.check_whole().await?;
        let has_sums = |it: &Layer| it.label(SUM).or(it.label(BASE_SUM)).is_some();
        match self.layers.iter().position(has_sums) {
            Some(newest) => self.check_sums(newest).await.map(drop),
            None => Ok(()),
        }
    }

    /// The sum on which a later backup builds. All of it is read, since that backup needs all of it.
    pub async fn sum_as_base(&self) -> Result<String, Error> {
        self.check_sums(0).await
    }

    /// Reads the layers from the oldest up to this one, and returns its sum.
    async fn check_sums(&self, newest: usize) -> Result<String, Error> {
        let mut sum = NO_BASE.to_owned();
        for (path, layer) in self.paths().iter().zip(&self.layers).skip(newest).rev() {
            let labelled = (layer.label(BASE_SUM), layer.label(SUM));
            if let Some(base) = &layer.backing
                && labelled.0.is_some_and(|wanted| wanted != sum)
            {
                let why = format!("it does not match the sum that {path:?} has of it");
                return Err(damaged(&path.with_file_name(base), why));
            }
            let found = match async { Contents::read(&self.file(path)?, &sum).await }.await {
                Ok(contents) => contents.sum,
                Err(error) => {
                    return Err(match error.kind() {
                        ErrorKind::InvalidData => damaged(path, error),
                        ErrorKind::UnexpectedEof => damaged(path, "it has been cut short"),
                        _ => Error::file(path)(error),
                    });
                }
            };
            if labelled != (None, None) && labelled != (Some(&sum), Some(&found)) {
                return Err(damaged(path, "it does not match its sum"));
            }
            sum = found;
        }
        Ok(sum)
    }

    /// Each layer's.
    fn paths(&self) -> Vec<PathBuf> {
        let below = self.layers.iter().filter_map(|it| it.backing.as_deref());
        [self.path.clone()]
            .into_iter()
            .chain(below.map(|it| self.path.with_file_name(it)))
            .collect()
    }

    /// qemu-img reads zeros for whatever lies beyond the end of a file that has been cut short.
    async fn check_whole(&self) -> Result<(), Error> {
        // It also exits with 3 for clusters that are merely wasted, and with 63 if it has no check.
        const HARMLESS: [Option<i32>; 3] = [Some(0), Some(3), Some(63)];
        for path in self.paths().iter().filter(|_| self.format != Format::Raw) {
            let alone = self.alone(path)?;
            let check = QEMU_IMG.spawn(|it| it.args(["check", "-q"]).arg(alone))?;
            let checked = check.wait_with_output().await?;
            if !HARMLESS.contains(&checked.status.code()) {
                let said = String::from_utf8_lossy(&checked.stderr);
                let said = said.lines().next().unwrap_or_default();
                return Err(refuse(path, format!("is damaged, or has been cut short: {said}")));
            }
            if self.format == Format::Qcow2 {
                let checked = async { crate::qcow2::check_length(&self.file(path)?).await }.await;
                checked.map_err(|error| match error.kind() {
                    ErrorKind::UnexpectedEof => damaged(path, "it has been cut short"),
                    _ => Error::file(path)(error),
                })?;
            }
        }
        Ok(())
    }

    /// The path by which qemu-img is to open it.
    pub fn source(&self) -> io::Result<PathBuf> {
        match self.format.is_foreign() {
            true => self.alone(&self.path).map(PathBuf::from),
            false => self.in_folder(&self.path),
        }
    }

    /// What makes qemu-img open one of its files, and no backing file.
    fn alone(&self, path: &Path) -> io::Result<String> {
        let file = json!({ "driver": "file", "filename": self.in_folder(path)?.to_string_lossy() });
        let mut node = json!({ "driver": self.format.name(), "backing": null, "file": file });
        if self.format == Format::Vhd {
            // For some creators QEMU would go by the geometry, which is rounded down.
            node["force_size_calc"] = "current_size".into();
        }
        Ok(format!("json:{node}"))
    }

    /// A header can be changed and put back unseen, through a mapping or on a device. So qemu-img
    /// may obey only those that nobody else can write.
    pub fn check_private(&self) -> Result<(), Error> {
        let why = "is a device, or another user can write to it or to a backup that it builds on: \
                   import a copy that only you can write to";
        match self.format != Format::Raw && self.layers.iter().any(|layer| layer.is_shared) {
            true => Err(refuse(&self.path, why)),
            false => Ok(()),
        }
    }

    /// Whether qemu-img has seen the files that were checked.
    pub fn check_unchanged(&self) -> Result<(), Error> {
        match self.read()? == self.layers {
            true => Ok(()),
            false => Err(Error::Conflict(format!("{} changed meanwhile", self.path.display()))),
        }
    }

    fn read(&self) -> Result<Vec<Layer>, Error> {
        let layer = |path: &Path| {
            let layer = self.file(path).and_then(|file| Layer::read(&file, self.format));
            match layer {
                Ok(layer) if layer.has_data_file => {
                    Err(refuse(path, "has its data in another file"))
                }
                Ok(layer) if layer.is_altered => Err(refuse(
                    path,
                    "has been written to, and so no longer holds its snapshot. \
                     If you want it all the same, flatten it with `qemu-img convert`",
                )),
                Ok(layer) if layer.label(BUILDS_ON).is_some() && layer.backing.is_none() => {
                    Err(damaged(path, "it builds on an earlier backup, but names no backing file"))
                }
                Err(error) if error.kind() == ErrorKind::InvalidData => Err(refuse(path, error)),
                layer => layer.map_err(Error::file(path)),
            }
        };
        let (mut path, mut layers) = (self.path.clone(), vec![layer(&self.path)?]);
        while let Some(upper @ Layer { backing: Some(name), .. }) = layers.last() {
            let wanted = upper.label(BUILDS_ON).filter(|it| file_of(it).as_ref() == Some(name));
            let Some(wanted) = wanted.filter(|_| upper.backing_format.as_deref() == Some("qcow2"))
            else {
                let why = format!(
                    "has the backing file {name:?}, which is not an earlier backup in its folder. \
                     If you trust it, flatten it with `qemu-img convert`"
                );
                return Err(refuse(&path, why));
            };
            let below = path.with_file_name(name);
            let lower = layer(&below)?;
            if lower.label(HOLDS) != Some(wanted) || layers.contains(&lower) {
                let why =
                    format!("{path:?} builds on {wanted:?}, but {below:?} holds something else");
                return Err(Error::Conflict(why));
            }
            path = below;
            layers.push(lower);
        }
        Ok(layers)
    }

    fn in_folder(&self, path: &Path) -> io::Result<PathBuf> {
        Ok(path_of(&self.folder)?.join(path.file_name().unwrap_or_default()))
    }

    /// Only the image itself may be a device, and none may be a link.
    fn file(&self, path: &Path) -> io::Result<File> {
        let pinned = self.in_folder(path)?;
        let kind = fs::symlink_metadata(&pinned)?.file_type();
        match kind.is_file() || (kind.is_block_device() && path == self.path) {
            true => open(&pinned, OFlags::NOFOLLOW | OFlags::NONBLOCK),
            false => Err(io::Error::new(ErrorKind::InvalidData, "is not a plain file")),
        }
    }
}

impl Layer {
    fn read(mut file: &File, format: Format) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let stamp = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        let layer = match format {
            Format::Raw => Self { size_bytes: file.seek(SeekFrom::End(0))?, ..Self::default() },
            Format::Qcow2 => Self::parse(file).ok_or_else(|| {
                io::Error::new(
                    ErrorKind::InvalidData,
                    "can't be read as qcow2: it is damaged, cut short or of another format",
                )
            })?,
            _ => crate::headers::check(file, format)
                .map(|()| Self::default())
                .map_err(|why| io::Error::new(ErrorKind::InvalidData, why))?,
        };
        let is_ours = [0, geteuid().as_raw()].contains(&metadata.uid());
        let is_shared =
            !metadata.is_file() || !is_ours || metadata.mode() & WRITABLE_BY_OTHERS != 0;
        Ok(Self { stamp, is_shared, ..layer })
    }

    /// The offsets are those of QEMU's docs/interop/qcow2.txt.
    fn parse(file: &File) -> Option<Self> {
        const EXTERNAL_DATA: u64 = 1 << 2;
        const BACKING_FORMAT: u64 = 0xe279_2aca;
        const BITMAPS: u64 = 0x2385_2875;
        const HAS_BITMAPS: u64 = 1;
        const IN_USE: u64 = 1;
        const BITMAPS_MAX: u64 = 65_535;
        const TEXT_BYTES_MAX: u64 = 1023;

        let bytes = |at: u64, length: u64| {
            let mut bytes = vec![0; Some(length).filter(|it| *it <= TEXT_BYTES_MAX)? as usize];
            file.read_exact_at(&mut bytes, at).ok().map(|()| bytes)
        };
        let number = |at, length| {
            Some(bytes(at, length)?.into_iter().fold(0, |sum, byte| sum << 8 | u64::from(byte)))
        };
        let text = |at, length| Some(String::from_utf8_lossy(&bytes(at, length)?).into_owned());

        let (version, backing_at, cluster_bits) = (number(4, 4)?, number(8, 8)?, number(20, 4)?);
        if bytes(0, 4)? != QCOW2_MAGIC || !matches!((version, cluster_bits), (2..=3, 9..=21)) {
            return None;
        }
        let size_bytes = number(24, 8).filter(|size| i64::try_from(*size).is_ok())?;
        let mut layer = Self { size_bytes, ..Self::default() };
        let mut end = 1 << cluster_bits;
        if backing_at != 0 {
            layer.backing = Some(text(backing_at, number(16, 4)?)?).filter(|it| !it.is_empty());
            end = backing_at.min(end);
        }
        let mut at = 72;
        if version == 3 {
            layer.has_data_file = number(72, 8)? & EXTERNAL_DATA != 0;
            at = number(100, 4)?;
        }
        let mut directory = None;
        while at < end {
            let length = number(at + 4, 4)?;
            match number(at, 4)? {
                0 => break,
                BACKING_FORMAT => layer.backing_format = Some(text(at + 8, length)?),
                BITMAPS => directory = Some((number(at + 8, 4)?, number(at + 24, 8)?)),
                _ => {}
            }
            at += 8 + length.next_multiple_of(8);
        }
        let (count, mut at) = directory.unwrap_or_default();
        // A backup that has lost its labels must not pass for a plain image, whose data has no sum.
        if version == 3 && number(88, 8)? & HAS_BITMAPS != 0 && count == 0 {
            return None;
        }
        for _ in 0..count.min(BITMAPS_MAX) {
            let (name_bytes, extra_bytes) = (number(at.checked_add(18)?, 2)?, number(at + 20, 4)?);
            let name = text(at + 24 + extra_bytes, name_bytes)?;
            if name.starts_with(HOLDS) && layer.label(HOLDS).is_none() {
                let (table, entries) = (number(at, 8)?, number(at + 8, 4)?.min(BITMAPS_MAX));
                let bits = |entry| table.checked_add(8 * entry).and_then(|at| number(at, 8));
                layer.is_altered = number(at + 12, 4)? & IN_USE != 0
                    || (0..entries).any(|entry| bits(entry) != Some(0));
            }
            layer.bitmaps.push(name);
            at += (24 + extra_bytes + name_bytes).next_multiple_of(8);
        }
        Some(layer)
    }

    fn label(&self, kind: &str) -> Option<&str> {
        self.bitmaps.iter().find_map(|name| name.strip_prefix(kind))
    }
}

/// Whether a backup that has just been written has these labels, and this backing file.
pub fn is_labelled(path: &Path, labels: &[String], backing: Option<&str>) -> io::Result<bool> {
    Ok(Layer::parse(&File::open(path)?).is_some_and(|layer| {
        !layer.is_altered
            && layer.backing.as_deref() == backing
            && labels.iter().all(|it| layer.bitmaps.contains(it))
    }))
}

/// The name of the backup that a label speaks of.
fn file_of(label: &str) -> Option<String> {
    names_in(label).map(|(volume, snapshot)| file_name(volume, snapshot))
}

/// Long names are cut, to leave room for a draft's ending in the 255 bytes that file systems allow.
pub fn file_name(volume: &str, snapshot: &str) -> String {
    let whole = format!("{volume}@{snapshot}.qcow2");
    if whole.len() + ".partial".len() <= 255 {
        return whole;
    }
    format!("{volume:.100}@{snapshot:.100}+{:.16}.qcow2", blake3::hash(whole.as_bytes()).to_hex())
}

/// A label's volume and snapshot.
fn names_in(label: &str) -> Option<(&str, &str)> {
    let (volume, snapshot) = label.split_once(" of ")?.0.split_once('@')?;
    (is_valid_name(volume) && is_valid_name(snapshot)).then_some((volume, snapshot))
}

fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    File::options().read(true).custom_flags(flags.bits() as i32).open(path)
}

fn damaged(path: &Path, sign: impl std::fmt::Display) -> Error {
    let cure = "Use another copy of it, or an earlier backup. To take what the chain holds all the \
                same, flatten it with `qemu-img convert`";
    refuse(path, format!("is damaged, or has been changed: {sign}. {cure}"))
}

fn refuse(path: &Path, why: impl std::fmt::Display) -> Error {
    Error::Usage(format!("{} {why}", path.display()))
}

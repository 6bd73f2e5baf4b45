//! Files that an import would take for raw disks, though they are archives or of another format.
//!
//! A guest chooses how its disk begins. So contents can get a file refused, but never pick its format.

use std::path::Path;

use crate::chain::{Format, QCOW2_MAGIC};

pub const SECTOR_BYTES: u64 = 512;

struct Kind {
    name: &'static str,
    /// Each with its offset in the first sector.
    magics: &'static [(usize, &'static [u8])],
    extensions: &'static [&'static str],
    /// The command that gets a disk out of it.
    cure: &'static str,
    /// What it can be imported as.
    format: Option<Format>,
}

const fn kind(
    name: &'static str,
    magics: &'static [(usize, &'static [u8])],
    extensions: &'static [&'static str],
    cure: &'static str,
) -> Kind {
    Kind { name, magics, extensions, cure, format: None }
}

const fn image(
    name: &'static str,
    magics: &'static [(usize, &'static [u8])],
    format: Format,
) -> Kind {
    Kind { format: Some(format), ..kind(name, magics, &[], CONVERT) }
}

const CONVERT: &str = "qemu-img convert -O qcow2";

#[rustfmt::skip]
const KINDS: &[Kind] = &[
    kind("a tar or OVA archive", &[(257, b"ustar")], &["ova", "tar", "xva"], "tar -xf"),
    kind("a gzip file", &[(0, b"\x1f\x8b\x08")], &["gz", "tgz"], "gunzip"),
    kind("an xz file", &[(0, b"\xfd7zXZ\0")], &["xz", "txz"], "unxz"),
    kind("a zstd file", &[(0, b"\x28\xb5\x2f\xfd"), (0, b"\x50\x2a\x4d\x18")], &["zst", "zstd"], "unzstd"),
    kind("a bzip2 file", &[(0, b"BZh")], &["bz2"], "bunzip2"),
    kind("a zip archive", &[(0, b"PK\x03\x04"), (0, b"PK\x07\x08")], &["zip"], "unzip"),
    kind("a 7-Zip archive", &[(0, b"7z\xbc\xaf\x27\x1c")], &["7z"], "7z x"),
    kind("a RAR archive", &[(0, b"Rar!\x1a\x07")], &["rar"], "unrar x"),
    kind("an LZ4 file", &[(0, b"\x04\x22\x4d\x18"), (0, b"\x02\x21\x4c\x18")], &["lz4"], "unlz4"),
    kind("an LZMA file", &[(0, b"\x5d\0\0")], &["lzma"], "unlzma"),
    kind("an lzip file", &[(0, b"LZIP")], &["lz"], "lzip -d"),
    kind("an lzop file", &[(0, b"\x89LZO\0")], &["lzo"], "lzop -d"),
    kind("a compressed file", &[(0, b"\x1f\x9d\x90")], &["z"], "uncompress"),
    kind("a Brotli file", &[], &["br"], "brotli -d"),
    kind("a cpio archive", &[(0, b"07070"), (0, b"\xc7\x71")], &["cpio"], "cpio -i"),
    kind("an ar archive", &[(0, b"!<arch>\n")], &[], "ar x"),
    kind("a cabinet archive", &[(0, b"MSCF\0")], &["cab"], "cabextract"),
    kind("a Proxmox archive", &[(0, b"VMA\0")], &["vma"], "vma extract"),
    image("a VMDK image", &[(0, b"KDMV"), (0, b"COWD"), (0, b"# Disk DescriptorFile")], Format::Vmdk),
    image("a VHDX image", &[(0, b"vhdxfile")], Format::Vhdx),
    image("a VHD image", &[(0, b"conectix")], Format::Vhd),
    image("a VDI image", &[(0, b"<<< "), (64, b"\x7f\x10\xda\xbe")], Format::Vdi),
    kind("a QED image", &[(0, b"QED\0")], &["qed"], CONVERT),
    kind("a Parallels image", &[(0, b"WithoutFreeSpace"), (0, b"WithouFreSpacExt")], &[], CONVERT),
];

impl Kind {
    fn is_named_by(&self, path: &Path) -> bool {
        let extension = path.extension().unwrap_or_default();
        self.extensions.iter().any(|it| extension.eq_ignore_ascii_case(it))
    }
}

/// What a file of this name would pass for, if that is nothing that an export writes.
pub fn named_by(path: &Path) -> Option<&'static str> {
    KINDS.iter().find(|it| it.is_named_by(path)).map(|it| it.name)
}

/// Why a file is not to be imported, if it isn't. `start` is its first sector, and `format` is what
/// the user or its name has said that it is.
pub fn objection(
    path: &Path,
    start: &[u8],
    file_bytes: u64,
    format: Option<Format>,
) -> Option<String> {
    if start.starts_with(QCOW2_MAGIC) {
        return format.is_none().then(|| "looks like a qcow2 image: give --format".into());
    }
    let is_named = |it: &&Kind| it.is_named_by(path);
    let has = |&(at, magic): &(usize, _)| start.get(at..).is_some_and(|it| it.starts_with(magic));
    let found = KINDS.iter().find(|kind| kind.magics.iter().any(has));
    let Kind { name, cure, extensions, format: its, .. } = match format {
        None => found.or_else(|| KINDS.iter().find(is_named)),
        // `--format raw` is easily said of what an archive holds.
        Some(Format::Raw) => {
            found.filter(|kind| is_named(kind) || !file_bytes.is_multiple_of(SECTOR_BYTES))
        }
        Some(_) => found.filter(|kind| kind.format != format),
    }?;
    let shortcut = match (its, extensions) {
        (Some(format), _) => format!("give --format {}, or ", format.name()),
        (_, [ending @ ("gz" | "xz" | "ova"), ..]) => format!("end its name in .{ending}, or "),
        _ => String::new(),
    };
    Some(format!(
        "looks like {name}: {shortcut}run `{cure}` on it and import the disk that comes out. A raw \
         disk that only begins like that must be named *.raw, and be whole sectors long"
    ))
}

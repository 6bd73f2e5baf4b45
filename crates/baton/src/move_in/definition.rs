//! The disks in a libvirt domain's XML, and the changes that put one on a volume.

use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use roxmltree::{Document, Node};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::error::Error;
use crate::hypervisor::{in_xml, libvirt_source};
use crate::libvirt::Domain;
use crate::tool::VIRSH;

/// What says where a disk's data is, and how it is read.
const OF_THE_SOURCE: [&str; 5] = ["driver", "source", "backingStore", "auth", "mirror"];
/// Attributes of its driver that suit only the old source.
const OF_THE_OLD_DRIVER: [&str; 5] =
    ["io", "copy_on_read", "detect_zeroes", "discard_no_unref", "rerror_policy"];
const STOP: (&str, &str) = ("error_policy", "stop");
/// The elements of a `<source>`, and their attributes, that tell its data from any other.
const OF_THE_PLACE: [&str; 5] = ["source", "host", "address", "snapshot", "slice"];
const PLACE_ATTRIBUTES: &str = "file dev dir path pool volume protocol name query port socket \
                                namespace domain bus slot function offset size";

/// Where a disk's data is. Unlike the disk's target, it is the same in the running domain and in an edited definition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Source(String);

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Source {
    fn of(source: Node) -> Self {
        let parts = source.descendants().filter(|it| OF_THE_PLACE.contains(&it.tag_name().name()));
        let words = parts.flat_map(|part| {
            PLACE_ATTRIBUTES.split(' ').filter_map(move |key| {
                let value = part.attribute(key)?;
                let real = matches!(key, "file" | "dev").then(|| fs::canonicalize(value).ok());
                Some(real.flatten().map_or(value.into(), |it| it.display().to_string()))
            })
        });
        Self(Vec::from_iter(words).join(" "))
    }
}

/// An NBD export on a Unix socket.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Export {
    pub volume: String,
    pub socket: String,
}

impl Export {
    /// Whether QEMU's name of a disk's file, a URI or JSON, is this. An overlay's name has its backing file's too.
    pub fn is_named_by(&self, file: &str) -> bool {
        let Self { volume, socket } = self;
        let Some(json) = file.strip_prefix("json:") else {
            return file == format!("nbd+unix:///{volume}?socket={socket}");
        };
        let top = serde_json::from_str::<Value>(json).unwrap_or_default();
        std::iter::successors(Some(&top), |node| node.get("file")).any(|node| {
            let path = node.get("server.path").unwrap_or(&node["server"]["path"]);
            node["export"] == *volume && path == socket
        })
    }
}

pub struct Disk {
    /// Such as `vda`.
    pub target: String,
    /// The id of its device in QEMU, while the guest runs.
    pub alias: Option<String>,
    pub export: Option<Export>,
    pub source: Source,
    /// While the guest runs, libvirt numbers each source that it opens. These are the disk's, and its copy's.
    pub index: Option<u32>,
    pub copy_index: Option<u32>,
    /// Its `<source>` element.
    pub source_xml: String,
    /// Such as `raw` or `qcow2`.
    pub format: String,
    /// Its data doesn't pass through QEMU.
    pub is_vhost_user: bool,
    /// A block job is copying it.
    pub is_mirrored: bool,
    /// That copy is whole, and gets each new write.
    pub is_in_step: bool,
    /// An I/O error pauses the guest, which then loses nothing.
    pub stops_on_error: bool,
    /// It is read-only or transient, or other guests use it too.
    pub is_shared: bool,
    pub is_encrypted: bool,
}

pub struct Definition(String);

impl Definition {
    /// The running domain, or the definition of one that is stopped.
    pub async fn current(domain: &Domain) -> Result<Self, Error> {
        Self::parse(domain.virsh("dumpxml", &["--security-info"]).await?)
    }

    /// What its next boot will have. A transient domain has none.
    pub async fn next(domain: &Domain) -> Result<Option<Self>, Error> {
        if !domain.is_persistent().await? {
            return Ok(None);
        }
        Self::parse(domain.virsh("dumpxml", &["--inactive", "--security-info"]).await?).map(Some)
    }

    pub fn parse(xml: String) -> Result<Self, Error> {
        Document::parse(&xml)
            .map_err(|error| VIRSH.failed(format!("its XML is malformed: {error}")))?;
        Ok(Self(xml))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn disks(&self) -> Vec<Disk> {
        let describe = |(target, disk): (&str, Node)| {
            let driver = |name| child(disk, "driver").and_then(|it| it.attribute(name));
            let source = child(disk, "source");
            let index = |of| child(of, "source")?.attribute("index")?.parse().ok();
            Disk {
                index: index(disk),
                copy_index: child(disk, "mirror").and_then(index),
                target: target.into(),
                alias: child(disk, "alias").and_then(|it| it.attribute("name")).map(Into::into),
                export: export(disk),
                source: source.map(Source::of).unwrap_or_default(),
                source_xml: source.map_or("", |it| &self.0[it.range()]).into(),
                format: driver("type").unwrap_or("raw").into(),
                is_vhost_user: disk.attribute("type") == Some("vhostuser"),
                is_mirrored: child(disk, "mirror").is_some(),
                is_in_step: child(disk, "mirror")
                    .is_some_and(|it| it.attribute("ready") == Some("yes")),
                stops_on_error: driver("error_policy") == Some("stop")
                    && driver("rerror_policy").is_none_or(|it| it == "stop"),
                is_shared: ["readonly", "shareable", "transient"]
                    .iter()
                    .any(|it| child(disk, it).is_some()),
                is_encrypted: disk.descendants().any(|it| it.has_tag_name("encryption")),
            }
        };
        disks(&self.document()).map(describe).collect()
    }

    /// How often it would open that source: as a disk, a CD or a backing file.
    pub fn uses_of(&self, source: &Source) -> usize {
        let document = self.document();
        let is_opened = |it: &Node| {
            it.has_tag_name("source") && matches!(parent_name(*it), "disk" | "backingStore")
        };
        document.descendants().filter(is_opened).filter(|it| Source::of(*it) == *source).count()
    }

    /// The text of the metadata in that namespace.
    pub fn metadata(&self, uri: &str) -> Option<String> {
        let document = self.document();
        let element = document.descendants().find(|it| it.tag_name().namespace() == Some(uri))?;
        element.text().map(Into::into)
    }

    /// The text that it gives its firmware under that name.
    pub fn firmware_entry(&self, name: &str) -> Option<String> {
        firmware_entry(&self.document(), name)?.text().map(Into::into)
    }

    /// Puts these in the place of the group of entries that has one of that name.
    pub fn replace_firmware_entries(&mut self, name: &str, entries: Option<String>) {
        let document = self.document();
        let old = firmware_entry(&document, name).and_then(|it| it.parent()).map(|it| it.range());
        let end = document.root_element().range().end - "</domain>".len();
        let group = entries.map(|it| format!("<sysinfo type='fwcfg'>{it}</sysinfo>"));
        self.0.replace_range(old.unwrap_or(end..end), &group.unwrap_or_default());
    }

    /// The absolute paths in the arguments that it passes straight to QEMU. Those of QEMU's own objects are left out.
    pub fn paths_in_arguments(&self) -> Vec<PathBuf> {
        let document = self.document();
        let arguments = document
            .descendants()
            .filter(|it| parent_name(*it) == "commandline" && it.tag_name().name() == "arg");
        // A comma in a value is doubled.
        let arguments =
            arguments.filter_map(|it| it.attribute("value")).map(|it| it.replace(",,", "\0"));
        let paths_of = |argument: String| {
            let values = argument.split([',', '"']).filter_map(|it| {
                let start = it.find('/')?;
                (start == 0 || it[..start].ends_with(['=', ':']))
                    .then(|| it[start..].replace('\0', ","))
            });
            let is_a_file = |it: &String| {
                !["//", "/machine/", "/objects/", "/dev/fdset/"]
                    .iter()
                    .any(|own| it.starts_with(own))
            };
            Vec::from_iter(values.filter(is_a_file).map(PathBuf::from))
        };
        arguments.flat_map(paths_of).collect()
    }

    /// The files, folders and sockets that a new QEMU needs for this domain.
    pub fn paths(&self) -> Vec<PathBuf> {
        fn path<'a>(node: Node<'a, '_>) -> Option<&'a Path> {
            let attribute = |name| node.attribute(name).map(Path::new);
            let kind = node.parent()?.attribute("type").unwrap_or_default();
            match (parent_name(node), node.tag_name().name()) {
                ("os", "kernel" | "initrd" | "dtb" | "loader" | "nvram")
                | ("acpi", "table")
                | ("devices", "emulator")
                | ("source", "path") => node.text().map(Path::new),
                ("disk" | "backingStore" | "filesystem" | "nvram" | "input", "source") => {
                    ["file", "dev", "dir", "path", "socket", "evdev"]
                        .into_iter()
                        .find_map(attribute)
                }
                ("source", "host") => attribute("socket"),
                (_, "rom" | "entry") => attribute("file"),
                // QEMU creates these.
                (_, "log") => attribute("file")?.parent(),
                (_, "source") if kind == "file" => attribute("path")?.parent(),
                (_, "source") if matches!(node.attribute("mode"), Some("connect" | "client")) => {
                    attribute("path")
                }
                (_, "source") if kind == "dev" => attribute("path"),
                _ => None,
            }
        }
        let document = self.document();
        let own = document.descendants().filter(|it| it.tag_name().namespace().is_none());
        own.filter_map(path).filter(|it| it.is_absolute()).map(Into::into).collect()
    }

    /// The values of these attributes, in all elements of that name.
    pub fn values(&self, element: &str, attributes: &[&str]) -> Vec<String> {
        let document = self.document();
        let named = document.descendants().filter(|it| it.tag_name() == element.into());
        named
            .filter_map(|it| attributes.iter().find_map(|key| it.attribute(*key)))
            .map(Into::into)
            .collect()
    }

    /// Changes only what an I/O error on this disk does.
    pub fn stop_on_errors(&mut self, target: &str) {
        self.replace(target, |disk| {
            let driver = child(disk, "driver")?;
            Some((driver.range(), spell_driver(Some(driver), &[STOP], &["rerror_policy"], &[])))
        });
    }

    /// All that the guest sees of the disk stays: its bus, address, serial and so on.
    pub fn put_on(&mut self, target: &str, Export { volume, socket }: &Export) {
        self.replace(target, |disk| {
            let settings = [("type", "raw"), ("cache", "none"), ("discard", "unmap"), STOP];
            let driver = spell_driver(
                child(disk, "driver"),
                &settings,
                &OF_THE_OLD_DRIVER,
                &["metadata_cache"],
            );
            let (source, rest) = (libvirt_source(volume, socket, ""), inside(disk, &OF_THE_SOURCE));
            let attributes = spell_attributes(Some(disk), &[("type", "network")], &[]);
            Some((disk.range(), format!("<disk{attributes}>{driver}{source}{rest}</disk>")))
        });
    }

    fn replace(&mut self, target: &str, edit: impl Fn(Node) -> Option<(Range<usize>, String)>) {
        let edited = disks(&self.document()).find(|it| it.0 == target).and_then(|it| edit(it.1));
        if let Some((range, text)) = edited {
            self.0.replace_range(range, &text);
        }
    }

    fn document(&self) -> Document<'_> {
        Document::parse(&self.0).expect("it has been parsed, and each edit keeps it well formed")
    }
}

/// Each with its target. Drives for CDs and floppies, and SCSI devices that are passed through, are left out.
fn disks<'a>(document: &'a Document<'a>) -> impl Iterator<Item = (&'a str, Node<'a, 'a>)> {
    let devices =
        child(document.root_element(), "devices").into_iter().flat_map(|it| it.children());
    let disks =
        devices.filter(|it| it.has_tag_name("disk") && it.attribute("device") == Some("disk"));
    disks.filter_map(|disk| Some((child(disk, "target")?.attribute("dev")?, disk)))
}

fn firmware_entry<'a>(document: &'a Document<'a>, name: &str) -> Option<Node<'a, 'a>> {
    document
        .descendants()
        .find(|it| parent_name(*it) == "sysinfo" && it.attribute("name") == Some(name))
}

fn export(disk: Node) -> Option<Export> {
    let source = child(disk, "source").filter(|it| it.attribute("protocol") == Some("nbd"))?;
    let (volume, socket) = (source.attribute("name")?, child(source, "host")?.attribute("socket")?);
    Some(Export { volume: volume.into(), socket: socket.into() })
}

/// A definition can hold passwords.
pub fn private_file(text: &str) -> Result<NamedTempFile, Error> {
    let mut file = NamedTempFile::new()?;
    file.write_all(text.as_bytes())?;
    Ok(file)
}

fn parent_name<'a>(of: Node<'a, '_>) -> &'a str {
    of.parent().map_or("", |it| it.tag_name().name())
}

fn child<'a, 'b>(of: Node<'a, 'b>, name: &str) -> Option<Node<'a, 'b>> {
    of.children().find(|it| it.has_tag_name(name))
}

fn spell_driver(
    old: Option<Node>,
    set: &[(&str, &str)],
    unset: &[&str],
    dropped: &[&str],
) -> String {
    let rest = old.map(|it| inside(it, dropped)).unwrap_or_default();
    format!("<driver{}>{rest}</driver>", spell_attributes(old, set, unset))
}

fn spell_attributes(old: Option<Node>, set: &[(&str, &str)], unset: &[&str]) -> String {
    let old = old.into_iter().flat_map(|it| it.attributes()).map(|it| (it.name(), it.value()));
    let kept = old.filter(|(name, _)| !unset.contains(name) && set.iter().all(|it| it.0 != *name));
    kept.chain(set.iter().copied())
        .map(|(name, value)| format!(" {name}='{}'", in_xml(value)))
        .collect()
}

/// The text of its child elements, but for those.
fn inside(of: Node, dropped: &[&str]) -> String {
    let kept =
        of.children().filter(|it| it.is_element() && !dropped.contains(&it.tag_name().name()));
    kept.map(|it| &of.document().input_text()[it.range()]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_on_ceph_keeps_what_its_guest_sees_and_loses_what_names_its_source() {
        let xml = "<domain><devices>
          <disk type='file' device='cdrom'><target dev='sda'/></disk>
          <disk type='network' device='disk'>
            <driver name='qemu' type='raw' cache='writeback' rerror_policy='report' queues='4'/>
            <auth username='u'><secret type='ceph' usage='s'/></auth>
            <source protocol='rbd' name='pool/image'><host name='mon'/></source>
            <target dev='vda' bus='virtio'/><serial>a&amp;b</serial><boot order='1'/>
          </disk></devices></domain>";
        let mut definition = Definition::parse(xml.into()).unwrap();
        let export = Export { volume: "root".into(), socket: "/it's.sock".into() };
        definition.stop_on_errors("vda");
        assert!(definition.disks()[0].stops_on_error && definition.as_str().contains("pool/image"));
        definition.put_on("vda", &export);
        let [disk] = &definition.disks()[..] else { panic!() };
        assert!(disk.export == Some(export) && disk.stops_on_error);
        let has = |words: &[&str]| {
            Vec::from_iter(words.iter().map(|it| definition.as_str().contains(it)))
        };
        assert_eq!(has(&["queues='4'", "a&amp;b", "<boot order='1'/>", "cdrom"]), [true; 4]);
        assert_eq!(has(&["rbd", "ceph", "writeback", "report"]), [false; 4]);
    }

    #[test]
    fn the_paths_in_qemus_own_arguments_are_found() {
        let values = [
            "/a b",
            "name=opt/x,file=/c,,d",
            "unix:/e,server",
            "{&quot;path&quot;:&quot;/f&quot;}",
            "http://host/g",
            "link=/machine/h",
        ];
        let arguments = String::from_iter(values.map(|it| format!("<q:arg value='{it}'/>")));
        let xml =
            format!("<domain xmlns:q='q'><q:commandline>{arguments}</q:commandline></domain>");
        let paths = Definition::parse(xml).unwrap().paths_in_arguments();
        assert_eq!(paths, ["/a b", "/c,d", "/e", "/f"].map(PathBuf::from));
    }

    #[test]
    fn an_overlay_on_a_volume_is_not_taken_for_that_volume() {
        let export = Export { volume: "root".into(), socket: "/1.sock".into() };
        let nbd = r#"{"driver": "nbd", "export": "root", "server.path": "/1.sock"}"#;
        let raw = format!(r#"{{"driver": "raw", "file": {nbd}}}"#);
        assert!(
            export.is_named_by(&format!(r#"json:{{"driver": "copy-on-read", "file": {raw}}}"#))
        );
        assert!(export.is_named_by("nbd+unix:///root?socket=/1.sock"));
        let overlay = format!(r#"json:{{"backing": {raw}, "file": {{"filename": "/top"}}}}"#);
        assert!(!export.is_named_by(&overlay));
    }
}

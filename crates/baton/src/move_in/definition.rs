//! The disks in a libvirt domain's XML, and the changes that put one on a volume.

use std::ops::Range;

use roxmltree::{Document, Node};

use crate::error::Error;
use crate::hypervisor::{in_xml, libvirt_source};
use crate::tool::VIRSH;

/// What says where a disk's data is, and how it is read.
const OF_THE_SOURCE: [&str; 5] = ["driver", "source", "backingStore", "auth", "mirror"];
/// Attributes of its driver that suit only the old source.
const OF_THE_OLD_DRIVER: [&str; 5] =
    ["io", "copy_on_read", "detect_zeroes", "discard_no_unref", "rerror_policy"];
const STOP: (&str, &str) = ("error_policy", "stop");

/// An NBD export on a Unix socket.
#[derive(Clone, Debug, PartialEq)]
pub struct Export {
    pub volume: String,
    pub socket: String,
}

impl Export {
    /// Whether QEMU's name of a disk's file, a URI or JSON, is this. Several volumes share a socket.
    pub fn is_named_by(&self, file: &str) -> bool {
        let Self { volume, socket } = self;
        let names = [format!("///{volume}?"), format!("\"export\": \"{volume}\"")];
        file.contains(socket) && names.iter().any(|it| file.contains(it))
    }
}

pub struct Disk {
    /// Such as `vda`.
    pub target: String,
    /// The id of its device in QEMU, while the guest runs.
    pub alias: Option<String>,
    pub export: Option<Export>,
    /// QEMU has switched it to that export, and libvirt still shows its old source.
    pub is_switch_missed: bool,
    /// A block job is copying it.
    pub is_mirrored: bool,
    /// That copy is whole, and gets each new write.
    pub is_in_step: bool,
    /// An I/O error pauses the guest, which then loses nothing.
    pub stops_on_error: bool,
    /// It is read-only, or other guests use it too.
    pub is_shared: bool,
    pub is_encrypted: bool,
}

pub struct Definition(String);

impl Definition {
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
            Disk {
                target: target.into(),
                alias: child(disk, "alias").and_then(|it| it.attribute("name")).map(Into::into),
                export: export(disk),
                is_switch_missed: false,
                is_mirrored: child(disk, "mirror").is_some(),
                is_in_step: child(disk, "mirror")
                    .is_some_and(|it| it.attribute("ready") == Some("yes")),
                stops_on_error: driver("error_policy") == Some("stop")
                    && driver("rerror_policy").is_none_or(|it| it == "stop"),
                is_shared: child(disk, "readonly").or(child(disk, "shareable")).is_some(),
                is_encrypted: disk.descendants().any(|it| it.has_tag_name("encryption")),
            }
        };
        disks(&self.document()).map(describe).collect()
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

fn export(disk: Node) -> Option<Export> {
    let source = child(disk, "source").filter(|it| it.attribute("protocol") == Some("nbd"))?;
    let (volume, socket) = (source.attribute("name")?, child(source, "host")?.attribute("socket")?);
    Some(Export { volume: volume.into(), socket: socket.into() })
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
}

//! A VM's disks, in the words of QEMU and of libvirt.

use baton_api::{Attachment, Exports, socket_of};
use baton_proto::is_valid_name;

use crate::error::Error;

/// How long QEMU holds I/O while a host agent restarts. After that the guest is paused, not failed.
const RECONNECT_DELAY_S: u32 = 30;
/// The PCI address of slot 0. The lower ones are left to the guest's other devices.
const FIRST_ADDRESS: u32 = 8;
/// Both ends of a migration must have the same, so this must never change. QEMU's own choice would go by the CPUs.
const QUEUES: u32 = 4;
/// How often QEMU dials a vhost-user socket that has closed.
const REDIAL_S: u32 = 1;
const SHARED_MEMORY: &str = "\
The guest's memory must be shared. For a guest of 4G, give QEMU
  -m 4G -object memory-backend-memfd,id=ram,size=4G,share=on -machine memory-backend=ram
or give the domain
  <memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Dialect {
    /// Options for qemu-system
    Qemu,
    /// <disk> elements for a domain's <devices>
    Libvirt,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum FrontEnd {
    /// Works with any guest. QEMU keeps at most 16 requests in flight on a disk
    Nbd,
    /// Has no such cap, but needs the guest's memory to be shared
    VhostUserBlk,
}

impl From<FrontEnd> for baton_api::FrontEnd {
    fn from(it: FrontEnd) -> Self {
        match it {
            FrontEnd::Nbd => Self::Nbd,
            FrontEnd::VhostUserBlk => Self::VhostUserBlk,
        }
    }
}

#[derive(clap::Args)]
pub struct Encryption {
    /// Have QEMU decrypt each disk, or that one, with this secret: its id in QEMU, or its UUID in libvirt
    #[arg(long, value_name = "[VOLUME=]SECRET", value_delimiter = ',')]
    luks: Vec<String>,
}

impl Encryption {
    fn check(&self, vm: &Attachment) -> Result<(), Error> {
        if vm.front_end == baton_api::FrontEnd::VhostUserBlk && !self.luks.is_empty() {
            return Err(Error::Usage(
                "--luks needs the front end nbd: with vhost-user-blk, no data passes through QEMU"
                    .into(),
            ));
        }
        for given in &self.luks {
            let (volume, secret) =
                given.split_once('=').map_or((None, &**given), |it| (Some(it.0), it.1));
            if let Some(volume) = volume.filter(|it| !vm.slots.contains_key(*it)) {
                return Err(Error::Usage(format!("--luks: {} has no volume {volume:?}", vm.name)));
            } else if !is_valid_name(secret) {
                return Err(Error::Usage(
                    "--luks takes a secret's id or UUID, and no passphrase or file".into(),
                ));
            }
        }
        Ok(())
    }

    fn secret_of(&self, volume: &str) -> Option<&str> {
        let given = || self.luks.iter().map(String::as_str);
        given()
            .find_map(|it| it.strip_prefix(volume)?.strip_prefix('='))
            .or_else(|| given().find(|it| !it.contains('=')))
    }
}

pub struct Disk<'a> {
    volume: &'a str,
    socket: &'a str,
    is_vhost_user: bool,
    slot: u8,
    serial: Option<&'a str>,
    /// libvirt is not told it, since before 9.7 that makes a domain fail validation.
    discard_granularity: Option<u32>,
    secret: Option<&'a str>,
}

/// By slot, which is the order in which a guest finds them when it boots.
pub fn disks<'a>(
    vm: &'a Attachment,
    exports: &'a Exports,
    encryption: &'a Encryption,
) -> Result<Vec<Disk<'a>>, Error> {
    encryption.check(vm)?;
    let disk = |(volume, &slot): (&'a String, _)| {
        let serial = vm.serials.get(volume).map(String::as_str);
        Some(Disk {
            volume,
            socket: socket_of(exports.get(volume)?)?,
            is_vhost_user: vm.front_end == baton_api::FrontEnd::VhostUserBlk,
            slot,
            serial,
            discard_granularity: vm.discard_granularities.get(volume).copied(),
            secret: encryption.secret_of(volume),
        })
    };
    let mut disks: Vec<_> = vm.slots.iter().filter_map(disk).collect();
    disks.sort_by_key(|disk| disk.slot);
    Ok(disks)
}

pub fn advice(disks: &[Disk]) -> String {
    let [qemu, libvirt] = [Dialect::Qemu, Dialect::Libvirt].map(|dialect| dialect.spell(disks));
    let indent = |text: String| text.replace('\n', "\n  ");
    let memory = disks.iter().any(|it| it.is_vhost_user).then(|| format!("\n\n{SHARED_MEMORY}"));
    let memory = memory.unwrap_or_default();
    format!("QEMU options:\n  {}\n\nlibvirt XML:\n  {}{memory}", indent(qemu), indent(libvirt))
}

impl Dialect {
    pub fn spell(self, disks: &[Disk]) -> String {
        let disks = disks.iter().map(|disk| {
            let spell = match (self, disk.is_vhost_user) {
                (Self::Qemu, false) => qemu,
                (Self::Qemu, true) => qemu_vhost_user,
                (Self::Libvirt, false) => libvirt,
                (Self::Libvirt, true) => libvirt_vhost_user,
            };
            spell(&device(disk.slot.into()), disk)
        });
        disks.collect::<Vec<_>>().join("\n")
    }
}

/// A migration matches devices by their addresses alone, so none may be left to QEMU's choice.
fn qemu(
    device: &str,
    Disk { volume, socket, slot, serial, discard_granularity, secret, .. }: &Disk,
) -> String {
    let discards =
        discard_granularity.map(|it| format!(",discard_granularity={it}")).unwrap_or_default();
    let serial = serial.map(|it| format!(",serial={it}")).unwrap_or_default();
    let address = FIRST_ADDRESS + u32::from(*slot);
    let socket = socket.replace(',', ",,");
    let node = secret.map_or(device.into(), |_| format!("{device}-volume"));
    let luks = secret
        .map(|it| format!("-blockdev driver=luks,node-name={device},file={node},key-secret={it}\n"))
        .unwrap_or_default();
    format!(
        "-blockdev driver=nbd,node-name={node},server.type=unix,server.path={socket},\
         export={volume},reconnect-delay={RECONNECT_DELAY_S},discard=unmap,cache.direct=on\n\
         {luks}-device virtio-blk-pci,drive={device},id={device},addr={address:#x},werror=stop,rerror=stop{discards}{serial}"
    )
}

fn libvirt(device: &str, Disk { volume, socket, serial, secret, .. }: &Disk) -> String {
    let luks = |uuid| {
        format!(
            "\n    <encryption format='luks'><secret type='passphrase' uuid='{uuid}'/></encryption>"
        )
    };
    let luks = secret.map(luks).unwrap_or_default();
    let serial = serial.map(|it| format!("\n  <serial>{it}</serial>")).unwrap_or_default();
    let source = libvirt_source(volume, socket, &luks);
    format!(
        "<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='stop'/>
  {source}
  <target dev='{device}' bus='virtio'/>{serial}
</disk>"
    )
}

pub fn libvirt_source(volume: &str, socket: &str, more: &str) -> String {
    let socket = in_xml(socket);
    format!(
        "<source protocol='nbd' name='{volume}'>
    <host transport='unix' socket='{socket}'/>
    <reconnect delay='{RECONNECT_DELAY_S}'/>{more}
  </source>"
    )
}

fn qemu_vhost_user(device: &str, Disk { socket, slot, .. }: &Disk) -> String {
    let (address, socket) = (FIRST_ADDRESS + u32::from(*slot), socket.replace(',', ",,"));
    format!(
        "-chardev socket,id={device}-socket,path={socket},reconnect={REDIAL_S}\n\
         -device vhost-user-blk-pci,chardev={device}-socket,id={device},addr={address:#x},num-queues={QUEUES}"
    )
}

/// The agent tells the guest its serial.
fn libvirt_vhost_user(device: &str, Disk { socket, .. }: &Disk) -> String {
    let socket = in_xml(socket);
    format!(
        "<disk type='vhostuser' device='disk'>
  <driver name='qemu' type='raw' queues='{QUEUES}'/>
  <source type='unix' path='{socket}'>
    <reconnect enabled='yes' timeout='{REDIAL_S}'/>
  </source>
  <target dev='{device}' bus='virtio'/>
</disk>"
    )
}

pub fn in_xml(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('\'', "&apos;")
}

/// vda to vdz, then vdaa, as Linux counts.
fn device(index: usize) -> String {
    let letter = char::from(b'a' + (index % 26) as u8);
    match index / 26 {
        0 => format!("vd{letter}"),
        rounds => format!("{}{letter}", device(rounds - 1)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn devices_are_named_as_linux_names_them() {
        assert_eq!([0, 25, 26, 27, 52].map(device), ["vda", "vdz", "vdaa", "vdab", "vdba"]);
    }

    #[test]
    fn an_odd_path_is_escaped_for_each_hypervisor() {
        let disks = [Disk {
            volume: "root",
            socket: "/a,b/it's.sock",
            is_vhost_user: false,
            slot: 0,
            serial: None,
            discard_granularity: None,
            secret: None,
        }];
        assert!(Dialect::Qemu.spell(&disks).contains("server.path=/a,,b/it's.sock,"));
        assert!(Dialect::Libvirt.spell(&disks).contains("socket='/a,b/it&apos;s.sock'"));
    }
}

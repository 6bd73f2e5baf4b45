//! A VM's disks, in the words of QEMU and of libvirt.

use baton_api::{Attachment, Exports, socket_of};

/// How long QEMU holds I/O while a host agent restarts. After that the guest is paused, not failed.
const RECONNECT_DELAY_S: u32 = 30;
/// The PCI address of slot 0. The lower ones are left to the guest's other devices.
const FIRST_ADDRESS: u32 = 8;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Dialect {
    /// Options for qemu-system
    Qemu,
    /// <disk> elements for a domain's <devices>
    Libvirt,
}

pub struct Disk<'a> {
    volume: &'a str,
    socket: &'a str,
    slot: u8,
}

/// By slot, which is the order in which a guest finds them when it boots.
pub fn disks<'a>(vm: &'a Attachment, exports: &'a Exports) -> Vec<Disk<'a>> {
    let disk = |(volume, &slot): (&'a String, _)| {
        Some(Disk { volume, socket: socket_of(exports.get(volume)?)?, slot })
    };
    let mut disks: Vec<_> = vm.slots.iter().filter_map(disk).collect();
    disks.sort_by_key(|disk| disk.slot);
    disks
}

pub fn advice(disks: &[Disk]) -> String {
    let [qemu, libvirt] = [Dialect::Qemu, Dialect::Libvirt].map(|dialect| dialect.spell(disks));
    let indent = |text: String| text.replace('\n', "\n  ");
    format!("QEMU options:\n  {}\n\nlibvirt XML:\n  {}", indent(qemu), indent(libvirt))
}

impl Dialect {
    pub fn spell(self, disks: &[Disk]) -> String {
        let spell = match self {
            Self::Qemu => qemu,
            Self::Libvirt => libvirt,
        };
        let disks = disks.iter().map(|disk| spell(&device(disk.slot.into()), disk));
        disks.collect::<Vec<_>>().join("\n")
    }
}

/// A migration matches devices by their addresses alone, so none may be left to QEMU's choice.
fn qemu(device: &str, Disk { volume, socket, slot }: &Disk) -> String {
    let address = FIRST_ADDRESS + u32::from(*slot);
    let socket = socket.replace(',', ",,");
    format!(
        "-blockdev driver=nbd,node-name={device},server.type=unix,server.path={socket},\
         export={volume},reconnect-delay={RECONNECT_DELAY_S},discard=unmap,cache.direct=on\n\
         -device virtio-blk-pci,drive={device},id={device},addr={address:#x},werror=stop,rerror=stop"
    )
}

fn libvirt(device: &str, Disk { volume, socket, .. }: &Disk) -> String {
    let socket = socket.replace('&', "&amp;").replace('<', "&lt;").replace('\'', "&apos;");
    format!(
        "<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='stop'/>
  <source protocol='nbd' name='{volume}'>
    <host transport='unix' socket='{socket}'/>
    <reconnect delay='{RECONNECT_DELAY_S}'/>
  </source>
  <target dev='{device}' bus='virtio'/>
</disk>"
    )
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
        let disks = [Disk { volume: "root", socket: "/a,b/it's.sock", slot: 0 }];
        assert!(Dialect::Qemu.spell(&disks).contains("server.path=/a,,b/it's.sock,"));
        assert!(Dialect::Libvirt.spell(&disks).contains("socket='/a,b/it&apos;s.sock'"));
    }
}

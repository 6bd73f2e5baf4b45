//! A VM's disks, in the words of QEMU and of libvirt.

use baton_api::{Exports, socket_of};

/// How long QEMU holds I/O while a host agent restarts. After that the guest is paused, not failed.
const RECONNECT_DELAY_S: u32 = 30;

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
}

/// In the attachment's order, which is the order in which the guest finds them.
pub fn disks<'a>(volumes: &'a [String], exports: &'a Exports) -> Vec<Disk<'a>> {
    let disk = |volume: &'a String| Some(Disk { volume, socket: socket_of(exports.get(volume)?)? });
    volumes.iter().filter_map(disk).collect()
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
        let disks = disks.iter().enumerate().map(|(index, disk)| spell(&device(index), disk));
        disks.collect::<Vec<_>>().join("\n")
    }
}

fn qemu(device: &str, Disk { volume, socket }: &Disk) -> String {
    let socket = socket.replace(',', ",,");
    format!(
        "-blockdev driver=nbd,node-name={device},server.type=unix,server.path={socket},\
         export={volume},reconnect-delay={RECONNECT_DELAY_S},discard=unmap,cache.direct=on\n\
         -device virtio-blk-pci,drive={device},werror=stop,rerror=stop"
    )
}

fn libvirt(device: &str, Disk { volume, socket }: &Disk) -> String {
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
        let disks = [Disk { volume: "root", socket: "/a,b/it's.sock" }];
        assert!(Dialect::Qemu.spell(&disks).contains("server.path=/a,,b/it's.sock,"));
        assert!(Dialect::Libvirt.spell(&disks).contains("socket='/a,b/it&apos;s.sock'"));
    }
}

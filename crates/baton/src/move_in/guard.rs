//! Keeps a domain from booting while its definition may name a stale disk.
//!
//! A switch and the new definition can't be one step, and a run may be killed between them. So before each switch the
//! definition is made to need a file that does not exist, whose name tells the way on. The definition that has the
//! volume lacks that need. The guard also holds its move, since the running domain's notes end with the guest.

use serde_json::json;

use super::definition::Definition;
use super::switches::Move;

const MOVE: &str = "opt/baton/move-in";
/// libvirt's error names it. Nobody can make a file there.
const MISSING: &str = "/proc/a-disk-may-be-stale/run-baton-attachment-move-in-again";

/// The move whose switch may have been ordered.
pub fn of(definition: &Definition) -> Option<Move> {
    serde_json::from_slice(&hex::decode(definition.firmware_entry(MOVE)?).ok()?).ok()
}

/// It takes the place of any other.
pub fn set(definition: &mut Definition, guarded: Option<&Move>) {
    let entries = guarded.map(|it| {
        // libvirt passes it to QEMU with no escapes.
        let it = hex::encode(json!(it).to_string());
        format!("<entry name='{MOVE}'>{it}</entry><entry name='{MOVE}-guard' file='{MISSING}'/>")
    });
    definition.replace_firmware_entries(MOVE, entries);
}

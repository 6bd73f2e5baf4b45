//! Keeps the agent's [`Machine`] in its data folder, and notices each `join --again`.

use std::collections::BTreeSet;
use std::path::Path;

use baton_core::agent::Machine;
use baton_proto::{Generation, Serial, checksum};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::slots::Slots;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Saved {
    machine: Machine,
    /// Of the certificate that the agent last started with.
    serial: Serial,
}

/// `restored` are the generations that the agent's last run has saved. A folder that can't be
/// used must not keep it from serving those.
pub fn load(path: &Path, serial: Serial, restored: BTreeSet<Generation>) -> Machine {
    let complain =
        |error: &_| warn!(path = %path.display(), %error, "can't keep the machine's mark");
    let (slots, document) = Slots::open(path).inspect_err(complain).ok().unzip();
    let last: Option<Saved> = document.flatten().and_then(|it| serde_json::from_slice(&it).ok());
    let machine = match last.clone() {
        // An earlier release has saved those, and may have been shut out since. The mark is not drawn at random, or
        // a machine that can't keep it would take its own sessions for another's.
        None => Machine { mark: checksum(&serial.0.to_le_bytes()) as u16, before_join: restored },
        Some(last) if last.serial != serial => Machine { before_join: restored, ..last.machine },
        Some(last) => {
            Machine { before_join: &last.machine.before_join & &restored, ..last.machine }
        }
    };
    let saved = Saved { machine, serial };
    if let Some(mut slots) = slots.filter(|_| last.as_ref() != Some(&saved)) {
        let document = serde_json::to_vec(&saved).expect("it has no maps");
        drop(slots.save(&document).inspect_err(complain));
    }
    saved.machine
}

#[cfg(test)]
mod tests {
    use super::*;

    /// L1143.
    #[test]
    fn the_exports_from_before_a_join_stay_known_through_later_restarts() {
        let folder = tempfile::tempdir().unwrap();
        let set = |numbers: &[u64]| BTreeSet::from_iter(numbers.iter().copied().map(Generation));
        let start = |serial, saved| load(&folder.path().join("m"), Serial(serial), set(saved));
        let Machine { mark, before_join } = start(0, &[]);
        assert_eq!(before_join, set(&[]));
        assert_eq!(start(0, &[1, 2]), Machine { mark, before_join });
        assert_eq!(start(7, &[1, 2]), Machine { mark, before_join: set(&[1, 2]) });
        assert_eq!(start(7, &[2, 3]), Machine { mark, before_join: set(&[2]) });
    }

    /// L1520.
    #[test]
    fn a_machine_with_no_mark_yet_suspects_each_of_its_exports_but_not_its_own_sessions() {
        let start =
            |serial| load(Path::new("/proc/no/folder"), Serial(serial), [Generation(1)].into());
        assert_eq!(start(2).before_join, [Generation(1)].into());
        assert!(start(2).mark == start(2).mark && start(2).mark != start(1).mark);
    }
}

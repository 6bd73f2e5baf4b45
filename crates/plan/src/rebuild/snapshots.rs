//! Snapshots, their exports, and the pins of clones.

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::{Generation, Pin, Reader, SnapshotId, VolumeId, with_suffix};

use super::{Socket, Sockets, Standing, Volume, Volumes, rename_duplicates};

#[derive(Debug, Default, PartialEq)]
pub struct Snapshots {
    pub taken: Vec<Snapshot>,
    /// Each clone that may still be filling, with its source and its pin there.
    pub clones: BTreeMap<VolumeId, (VolumeId, Generation)>,
    /// What no call was ever answered for, or is over, with the volumes that still have it.
    pub untaken: BTreeMap<SnapshotId, Vec<VolumeId>>,
    pub unpinned: BTreeMap<Generation, Vec<VolumeId>>,
}

#[derive(Debug, PartialEq)]
pub struct Snapshot {
    pub name: String,
    pub id: SnapshotId,
    pub created_ms: u64,
    /// Each volume, with its size at the time.
    pub disks: Vec<(VolumeId, u64)>,
    pub exports: Vec<Export>,
}

#[derive(Debug, PartialEq)]
pub struct Export {
    pub host: String,
    pub generation: Generation,
    pub since: Option<(String, SnapshotId)>,
    /// For each disk, whether `since` has it too.
    pub is_compared: Vec<bool>,
    pub socket: Socket,
}

type Part<'a> = (VolumeId, &'a Volume);

/// Nothing is ended on the word of a copy that may be behind.
pub(super) fn gather(
    volumes: &Volumes,
    deleted: &BTreeSet<SnapshotId>,
    sockets: Sockets,
    notes: &mut Vec<String>,
) -> Snapshots {
    let (mut all, mut parts) = (Snapshots::default(), BTreeMap::<_, Vec<Part>>::new());
    for (&id, volume) in volumes {
        for snapshot in volume.state.snapshots.live() {
            parts.entry(snapshot.id).or_default().push((id, volume));
        }
    }
    for (id, parts) in parts {
        let is_deleted = deleted.contains(&id);
        match (!is_deleted).then(|| assemble(id, &parts, sockets, notes)).flatten() {
            Some(snapshot) => all.taken.push(snapshot),
            None if is_deleted || parts.iter().any(|(_, it)| it.standing.is_sure()) => {
                all.untaken.extend([(id, parts.iter().map(|it| it.0).collect())])
            }
            None => {}
        }
    }
    let named = all.taken.iter_mut().map(|it| (it.id, &mut it.name));
    rename_duplicates("snapshot", named, notes);

    let exports = all.taken.iter().flat_map(|snapshot| &snapshot.exports);
    let exported: BTreeSet<_> = exports.map(|it| it.generation).collect();
    for (&id, volume) in volumes {
        for &Pin { generation, reader, .. } in volume.state.snapshots.pins() {
            match reader {
                Reader::Host(_) if exported.contains(&generation) || !volume.standing.is_sure() => {
                }
                Reader::Clone(clone) if volumes.get(&clone).is_some_and(is_filling) => {
                    all.clones.insert(clone, (id, generation));
                }
                _ => all.unpinned.entry(generation).or_default().push(id),
            }
        }
    }
    all
}

/// A source's log may lack a clone's pin, if it is from a copy that is behind. Such a clone gets a
/// new one, which holds its source, and which a salvage commits. The numbers just below the era are
/// above all that were given out before it.
pub(super) fn pin_other_clones(all: &mut Snapshots, volumes: &Volumes, era: u64) {
    let mut number = era;
    for (&id, clone) in volumes {
        let origin = clone.state.snapshots.origin().and_then(|origin| origin.source.as_ref());
        if let Some(&(source, _)) = origin.filter(|(source, _)| volumes.contains_key(source)) {
            all.clones.entry(id).or_insert_with(|| {
                number -= 1;
                (source, Generation(number))
            });
        }
    }
}

/// `Filled` is final, so even a replica that is behind can be believed when it has it.
fn is_filling(clone: &Volume) -> bool {
    let has_source = clone.state.snapshots.origin().is_some_and(|it| it.source.is_some());
    let has_no_log = clone.state.applied.index == 0;
    has_source || has_no_log
}

/// `None` if no part has a label, so that it was never known to be whole.
fn assemble(
    id: SnapshotId,
    parts: &[Part],
    sockets: Sockets,
    notes: &mut Vec<String>,
) -> Option<Snapshot> {
    let label = parts.iter().find_map(|(_, volume)| volume.state.labels.snapshot(id))?;
    // A host can forge a marker with any id. So a part with no label counts only if it has the
    // labelled ones' cut, and there is a place for it.
    let cut = |(_, volume): &Part| volume.state.snapshots.get(id).map(|it| it.cut);
    let (mut parts, mut unlabelled): (Vec<Part>, Vec<_>) =
        parts.iter().partition(|(_, volume)| volume.state.labels.snapshot(id).is_some());
    unlabelled.retain(|part| cut(part) == cut(&parts[0]));
    if parts.len() + unlabelled.len() <= label.count.into() {
        parts.extend(unlabelled);
    }
    parts.sort_by_key(|(_, it)| it.state.labels.snapshot(id).map_or(u8::MAX, |it| it.position));
    if parts.len() < label.count.into() {
        let (name, found, count) = (&label.name, parts.len(), label.count);
        notes.push(format!("snapshot {name} has only {found} of its {count} volumes"));
    }
    // A remnant may have missed the snapshot's deletion, or the closing of an export.
    let has_ended = |volume: &Volume| volume.standing == Standing::Ended;
    let mut name = label.name.clone();
    if parts.iter().all(|(_, volume)| has_ended(volume) && !volume.is_salvaged) {
        name = with_suffix(&name, &format!(".{id}"));
        notes
            .push(format!("only remnants have snapshot {}, so it is listed as {name}", label.name));
    }
    let mut exports = BTreeMap::new();
    for (_, volume) in &parts {
        let labels = &volume.state.labels;
        for pin in volume.state.snapshots.pins().iter().filter(|pin| pin.snapshot == id) {
            let Some(host) = labels.reader(pin.generation) else { continue };
            let socket = sockets.of(host, pin.generation);
            if has_ended(volume) && !matches!(socket, Socket::At(_)) {
                continue;
            }
            exports.entry(pin.generation).or_insert_with(|| Export {
                host: host.to_owned(),
                generation: pin.generation,
                since: None,
                is_compared: vec![false; parts.len()],
                socket,
            });
        }
    }
    for (index, (_, volume)) in parts.iter().enumerate() {
        for pin in volume.state.snapshots.pins() {
            if let (Some(export), Some(since)) = (exports.get_mut(&pin.generation), pin.since) {
                let name = volume.state.labels.snapshot(since).map(|label| label.name.clone());
                export.since = Some((name.unwrap_or_else(|| since.to_string()), since));
                export.is_compared[index] = true;
            }
        }
    }
    let size = |volume: &Volume| volume.state.snapshots.get(id).map_or(0, |it| it.size_blocks);
    Some(Snapshot {
        name,
        id,
        created_ms: label.created_ms,
        disks: parts.iter().map(|(volume, it)| (*volume, size(it))).collect(),
        exports: exports.into_values().collect(),
    })
}

//! After a salvage, a volume's log may lack the records that began or ended its snapshots and pins.
//! The catalog still knows which should be there, so those records are committed again.
//!
//! A snapshot that the log lacks is lost, and so is one that it took at another instant than the
//! committed one. An export that it lacks is opened again by repeating its call.
//! A snapshot that only the log has was missed by a rebuild, and is entered in the catalog.

use baton_proto::limits::PINS_MAX;
use baton_proto::{Grant, Label, Pin, Reader, Record, SnapshotId, SnapshotLabel, State};
use baton_proto::{Stamp, VolumeId};

use super::{Holds, Snapshots};
use crate::catalog::Row;
use crate::catalog::rows::{Erased, Hold, Pinned, Snapshot, SnapshotDisk, Volume};
use crate::catalog::rows::{VolumeName, name_before_deletion};
use crate::failure::{CONTENDED, Result};

impl Snapshots<'_> {
    /// The catalog records each snapshot and pin before the log does. So one that is in `state`, and
    /// is not in the catalog afterwards, has ended, unless it is from before a rebuild.
    pub async fn follow_salvage(&self, volume: &Volume, state: &State) -> Result<()> {
        if !volume.has_had_snapshots && state.snapshots.kept().is_empty() {
            return Ok(());
        }
        // The order had those that were known then. One is refused if its snapshot is lost.
        let mut records: Vec<_> =
            self.pins_of_clones(volume.id).await?.into_iter().map(Record::Pin).collect();
        let (mut unlabelled, committed) = (Vec::new(), self.committed(volume.id).await?);
        for snapshot in state.snapshots.live() {
            let (id, label) = (snapshot.id, state.labels.snapshot(snapshot.id));
            // The order dropped any such, unless its call had yet to end.
            if committed.iter().any(|it| it.0 == id && it.1 != snapshot.entry()) {
                records.push(Record::DeleteSnapshot(id));
            } else if self.is_held(volume.id, id.0).await? {
                unlabelled.extend(label.is_none().then_some(id));
            } else if self.0.generations.may_have_given(id.0).await?
                || self.0.catalog.get::<Erased>(&id.to_string()).await?.is_some()
            {
                records.push(self.deletion(volume, id).await?);
            } else if let Some(label) = label {
                self.enter(volume, label, snapshot).await?;
            }
        }
        records.extend(self.labels(volume.id, &unlabelled).await?);
        let is_unknown = self.is_held(volume.id, Hold::UNKNOWN).await?;
        for &Pin { generation, reader, .. } in state.snapshots.pins() {
            let has_ended = match reader {
                Reader::Clone(clone) => {
                    let name = self.0.catalog.get::<VolumeName>(&clone.to_string()).await?;
                    name.is_some_and(|name| name.deleted)
                        || (!self.is_held(volume.id, generation.0).await?
                            && self.0.generations.may_have_given(generation.0).await?)
                }
                Reader::Host(host) => {
                    let row = Pinned { grant: Grant { generation, host }, snapshot: String::new() };
                    !is_unknown && self.0.catalog.get::<Pinned>(&row.key()).await?.is_none()
                }
            };
            records.extend(has_ended.then_some(Record::Unpin(generation)));
        }
        for record in records {
            self.0.targets.commit(volume, record).await?;
        }
        Ok(())
    }

    /// The record that ends a snapshot which the catalog has given up, and which gets no more clones.
    ///
    /// A clone's pin may have gone to a history that a salvage was just ending. So may any record that
    /// comes before this one, and so they go together.
    pub(super) async fn deletion(&self, volume: &Volume, snapshot: SnapshotId) -> Result<Record> {
        let mut pins = self.pins_of_clones(volume.id).await?;
        pins.retain(|pin| pin.snapshot == snapshot);
        pins.sort_by_key(|pin| pin.generation);
        // A source takes no more, so the latest have yet to be founded.
        pins.truncate(PINS_MAX);
        Ok(match pins.is_empty() {
            true => Record::DeleteSnapshot(snapshot),
            false => Record::DeleteClonedSnapshot { snapshot, pins },
        })
    }

    /// The entry that took each of the volume's snapshots, and each deleted one that a clone fills from.
    pub async fn committed(&self, volume: VolumeId) -> Result<Vec<(SnapshotId, Stamp)>> {
        let mut entries = Vec::new();
        for row in self.0.catalog.all::<Snapshot>("").await? {
            let disk = row.disks.iter().find(|disk| disk.id == volume);
            entries.extend(disk.and_then(|disk| Some((row.id, disk.entry?))));
        }
        for pin in self.pins_of_clones(volume).await? {
            if let Reader::Clone(clone) = pin.reader
                && let Some(source) = self.0.volume(clone).await?.and_then(|it| it.source)
                && let Some(epoch) = source.epoch
            {
                entries.push((source.snapshot, Stamp { epoch, index: source.index }));
            }
        }
        Ok(entries)
    }

    /// Of the clones that are still filling from this volume.
    pub async fn pins_of_clones(&self, source: VolumeId) -> Result<Vec<Pin>> {
        let holds = self.0.catalog.all::<Hold>(&format!("{source}/")).await?;
        Ok(holds.into_iter().filter_map(|hold| hold.pin).collect())
    }

    async fn is_held(&self, volume: VolumeId, number: u64) -> Result<bool> {
        Ok(self.0.catalog.get::<Hold>(&Hold::new(volume, number).key()).await?.is_some())
    }

    /// Without its label, a rebuild would take a snapshot for one that was never whole.
    async fn labels(&self, volume: VolumeId, ids: &[SnapshotId]) -> Result<Vec<Record>> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let rows = self.0.catalog.all::<Snapshot>("").await?;
        let label = |row: &Snapshot| {
            let position = row.volume_ids().position(|id| id == volume)?;
            Some(Record::Label(Box::new(Label::Snapshot(row.label(position)))))
        };
        Ok(rows.iter().filter(|it| it.is_taken && ids.contains(&it.id)).filter_map(label).collect())
    }

    /// Adds the volume's part to the snapshot's row, or to a new one. If its name has passed to
    /// another, it gets its id as a suffix.
    async fn enter(
        &self,
        volume: &Volume,
        label: &SnapshotLabel,
        part: &baton_proto::Snapshot,
    ) -> Result<()> {
        let SnapshotLabel { id, created_ms, position, .. } = *label;
        let mut transaction = self.0.catalog.transaction();
        let row = transaction.get::<Volume>(&volume.name).await?;
        let mut volume = row.filter(|row| row.id == volume.id).ok_or(CONTENDED)?;
        if transaction.get::<Erased>(&id.to_string()).await?.is_some() {
            return Err(CONTENDED);
        }
        let (mut name, mut suffix) = (label.name.clone(), format!(".{id}"));
        let mut snapshot = loop {
            match transaction.get::<Snapshot>(&name).await? {
                Some(row) if row.id == id => break row,
                Some(_) => name = baton_proto::with_suffix(&label.name, &suffix),
                None => {
                    let (disks, exports) = (Vec::new(), Vec::new());
                    break Snapshot { name, id, disks, is_taken: true, created_ms, exports };
                }
            }
            suffix.push('_');
        };
        if snapshot.volume_ids().all(|it| it != volume.id) {
            let at = snapshot.disks.len().min(position.into());
            let name = name_before_deletion(&volume.name).to_owned();
            let (size_blocks, entry) = (part.size_blocks, Some(part.entry()));
            snapshot
                .disks
                .insert(at, SnapshotDisk { volume: name, id: volume.id, size_blocks, entry });
            snapshot.exports.iter_mut().for_each(|export| export.is_compared.insert(at, false));
        }
        volume.has_had_snapshots = true;
        Holds::begin(&mut transaction, volume.id, id.0);
        transaction.put(&volume);
        transaction.put(&snapshot);
        Ok(transaction.commit().await?)
    }
}

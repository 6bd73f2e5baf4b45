//! After a salvage, a volume's log may lack the records that began or ended its snapshots and pins.
//! The catalog still knows which should be there, so those records are committed again.
//!
//! A snapshot that the log lacks is lost. An export that it lacks is opened again by repeating its call.

use baton_proto::{Grant, Pin, Reader, Record, State, VolumeId};

use super::Snapshots;
use crate::catalog::Row;
use crate::catalog::rows::{Hold, Pinned, Unfinished, Volume, Work};
use crate::failure::Result;

impl Snapshots<'_> {
    /// The catalog records each snapshot and pin before the log does. So one that is in `state`, and
    /// is not in the catalog afterwards, has ended.
    pub async fn follow_salvage(&self, volume: &Volume, state: &State) -> Result<()> {
        if !volume.has_had_snapshots {
            return Ok(());
        }
        // These come first, since a clone's snapshot may have been deleted since it was pinned.
        self.pin_for_clones(volume.id).await?;
        let unknown = Hold { volume: volume.id, number: Hold::UNKNOWN };
        if self.0.catalog.get::<Hold>(&unknown.key()).await?.is_some() {
            return Ok(());
        }
        let mut records = Vec::new();
        for snapshot in state.snapshots.live() {
            if self.has_ended(volume.id, snapshot.id.0).await? {
                records.push(Record::DeleteSnapshot(snapshot.id));
            }
        }
        for &Pin { generation, reader, .. } in state.snapshots.pins() {
            let has_ended = match reader {
                Reader::Clone(_) => self.has_ended(volume.id, generation.0).await?,
                Reader::Host(host) => {
                    let row = Pinned { grant: Grant { generation, host }, snapshot: String::new() };
                    self.0.catalog.get::<Pinned>(&row.key()).await?.is_none()
                }
            };
            records.extend(has_ended.then_some(Record::Unpin(generation)));
        }
        for record in records {
            self.0.targets.commit(volume, record).await?;
        }
        Ok(())
    }

    async fn pin_for_clones(&self, source: VolumeId) -> Result<()> {
        for fill in self.0.catalog.all::<Unfinished>(&Work::Fill.on("").key()).await? {
            let Ok(id) = fill.name.parse().map(VolumeId) else { continue };
            if let Some(clone) = self.0.volume(id).await?
                && let Some(source) = clone.source.as_ref().filter(|it| it.volume == source)
            {
                // It is refused if the snapshot is lost, and then nothing can be done.
                drop(self.clones().pin(&clone, source).await?);
            }
        }
        Ok(())
    }

    /// A number that this catalog never gave out is a host's invention.
    async fn has_ended(&self, volume: VolumeId, number: u64) -> Result<bool> {
        let hold = self.0.catalog.get::<Hold>(&Hold { volume, number }.key()).await?;
        Ok(hold.is_none() && self.0.generations.may_have_given(number).await?)
    }
}

//! The schedules, standbys and places of backups of a rebuilt catalog.
//! The nodes' deposits are the truth.

use std::collections::{BTreeMap, BTreeSet};

use baton_api::{BackupPlace, BackupSchedule, Standby};
use baton_plan::rebuild::{Contents, ERA_BUMP};
use baton_proto::NodeId;
use baton_proto::deposit::Deposit;

use crate::backups::deposits::{collect, rows_in, slot_of};
use crate::backups::job::Job;
use crate::backups::{rebuilt, v19};
use crate::catalog::rewrite::Rewrite;
use crate::catalog::rows::Deposited;
use crate::catalog::{Catalog, Row};
use crate::failure::Result;
use crate::members::Links;

pub(super) struct Backups {
    slots: Slots,
    schedules: Vec<BackupSchedule>,
    jobs: Vec<Job>,
    pub standbys: Vec<Standby>,
    places: Vec<BackupPlace>,
    /// What is not as it was.
    pub notes: Vec<String>,
}

struct Slots {
    found: BTreeMap<u16, Deposit>,
    /// Those that were never deposited, or whose latest version the nodes have lost.
    unknown: BTreeSet<u16>,
}

impl Backups {
    pub async fn gather(
        catalog: &Catalog,
        links: &Links,
        nodes: &BTreeSet<NodeId>,
        contents: &Contents,
    ) -> Result<Self> {
        let (mut found, mut unverified) = collect(links, nodes).await?;
        // The new catalog has no seal, so that it deposits whatever is taken from the old one.
        let is_sealed = found.remove(&Deposit::SEAL).is_some();
        let mut unknown = BTreeSet::from_iter(0..Deposit::SEAL);
        unknown.retain(|slot| !is_sealed && !found.contains_key(slot));
        unverified.remove(&Deposit::SEAL);
        unknown.extend(&unverified);
        for Deposited { deposit, is_confirmed } in catalog.all("").await? {
            let is_ahead = found.get(&deposit.slot).is_none_or(|it| it.version < deposit.version);
            if is_confirmed && is_ahead && deposit.slot != Deposit::SEAL {
                unknown.insert(deposit.slot);
                found.insert(deposit.slot, Deposit { rows: BTreeMap::new(), ..deposit });
            }
        }
        let (slots, mut notes) = (Slots { found, unknown }, Vec::new());
        notes.extend((!unverified.is_empty()).then(|| v19::UNVERIFIED.to_owned()));
        let (mut schedules, mut standbys) = (slots.rows()?, slots.rows()?);
        if !slots.unknown.is_empty() {
            schedules.extend(v19::schedules(slots.old_rows(catalog).await?, contents, &mut notes));
            standbys.extend(v19::standbys(slots.old_rows(catalog).await?, contents, &mut notes));
        }
        // None is ever deleted, so an old catalog's are still true.
        let places = catalog.all::<BackupPlace>("").await?.into_iter().chain(slots.rows()?);
        let places = BTreeMap::from_iter(places.map(|it| (it.key(), it))).into_values().collect();
        let jobs = rebuilt::jobs(&schedules, contents);
        Ok(Self { slots, schedules, jobs, standbys, places, notes })
    }

    pub async fn write(self, rewrite: &mut Rewrite) -> Result<()> {
        // The end of a job deletes its snapshots, so no old one stays.
        rewrite.replace(&self.jobs).await?;
        rewrite.replace(&self.schedules).await?;
        rewrite.replace(&self.standbys).await?;
        rewrite.replace(&self.places).await?;
        // That passes any version which is still on its way to a node.
        let leap = |deposit: Deposit| Deposited {
            deposit: Deposit { version: deposit.version + ERA_BUMP, ..deposit },
            is_confirmed: false,
        };
        rewrite.replace(&Vec::from_iter(self.slots.found.into_values().map(leap))).await
    }
}

impl Slots {
    fn rows<R: Row>(&self) -> Result<Vec<R>> {
        Ok(self.found.values().flat_map(rows_in).collect::<Result<_, _>>()?)
    }

    /// Those for which the old catalog is the only witness.
    async fn old_rows<R: Row>(&self, catalog: &Catalog) -> Result<Vec<R>> {
        let mut rows = catalog.all::<R>("").await?;
        rows.retain(|row| self.unknown.contains(&slot_of::<R>(&row.key())));
        Ok(rows)
    }
}

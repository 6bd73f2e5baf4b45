//! Migrations.
//!
//! ```text
//!           Claim on the lead            finish
//!   open ─────────────────────▶ switched ──────▶ finished
//!     │  Withdraw on the lead
//!     └───────────────────────▶ aborted
//! ```
//!
//! If a switch races with an abort, the order in the lead volume's log decides which wins. So each
//! call first gets that verdict from the lead volume, then repeats it on the other volumes, and
//! only then records it in the catalog. A call that runs late does no harm: its records name
//! generations that are over, and its commit to the catalog fails because the migration's row has
//! changed.
//!
//! The reconciler gives up a beginning that takes too long. No log knows whether a caller has been told
//! that the destination is ready, so that one race is decided in the catalog: the row gets either its
//! socket or the mark that it is given up, and only after the mark is a withdrawal sent.
//!
//! By default the offers are [held](baton_proto::Hold). The source's agent may then abort too, by a
//! withdrawal on the lead.

use std::sync::Arc;
use std::time::Duration;

use baton_api::{self as api, Meant, MigrationState as State, Page, Paging};
use baton_plan::handoff::{Handoff, Next, Verdict, Wish};
use baton_proto::admin::Export;
use baton_proto::planted::Bug;
use baton_proto::{
    ClaimKey, FrontEnd, Generation, Grant, GrantLabel, MigrationLabel, Outcome, Ownership, Record,
    Since,
};
use futures_util::future::{join_all, try_join_all};

use crate::attachments::disks::{Disks, check_meant, is_settled, record_owner, record_unsettled};
use crate::attachments::exports::{Exports, generations, grant, uris, volumes_of};
use crate::catalog::rows::{
    Attachment, Disk, DiskStage, Ended, Exported, Migration, Unfinished, Volume, Work, now_ms,
};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{CONTENDED, Failure, Result, check_name, known};
use crate::hosts::Hosts;
use crate::intent::Intent;
use crate::members::{Registrar, Targets};
use crate::numbers::Numbers;
use crate::part::part;
use crate::problems::LISTED_MAX;
use crate::repeat::repeat;

/// The reconciler aborts a migration whose destination is still not ready after this long.
const BEGINNING_MAX: Duration = Duration::from_secs(60);

part! {
    pub struct Migrations {
        catalog: Catalog,
        targets: Arc<Targets>,
        registrar: Arc<Registrar>,
        numbers: Arc<Numbers>,
        hosts: Arc<Hosts>,
        exports: Arc<Exports>,
        disks: Arc<Disks>,
    }
}

impl Migrations {
    pub async fn begin(&self, new: &api::NewMigration, intent: &Intent) -> Result<api::Migration> {
        [&new.id, &new.attachment, &new.to].into_iter().try_for_each(|name| check_name(name))?;
        let mut transaction = self.catalog.transaction();
        let migration = match transaction.get::<Migration>(&new.id).await? {
            Some(old) if old.attachment == new.attachment && old.to == new.to => {
                let named = self.catalog.get::<Attachment>(&new.attachment).await?;
                if named.is_some_and(|named| named.id != old.attachment_id)
                    || new.hold_writes.is_some_and(|holds| holds != has_hold(&old))
                {
                    return Err(Failure::Exists("migration", old.id));
                }
                old
            }
            Some(old) => return Err(Failure::Exists("migration", old.id)),
            None => {
                let name = &new.attachment;
                let attachment: Attachment =
                    known(transaction.get(name).await?, "attachment", name)?;
                // One that is migrating is refused for that.
                if attachment.migration.is_none() {
                    check_meant(intent, &attachment)?;
                }
                self.record(&mut transaction, attachment, new).await?
            }
        };
        let is_given_up = migration.is_given_up();
        match self.advance(transaction, migration, Wish::Begin).await? {
            ended if is_given_up => unless_aborted(ended),
            // A rebuild could not learn the path.
            begun if begun.state == State::Open && begun.exports.is_empty() => {
                Err(Failure::Silent(format!("host {}", begun.to)))
            }
            begun => Ok(begun),
        }
    }

    pub async fn get(&self, id: &str) -> Result<api::Migration> {
        self.wish(id, Wish::Look).await
    }

    pub async fn page(&self, paging: &Paging) -> Result<Page<api::Migration>> {
        crate::paging::shown(&self.catalog, paging, |migration: Migration| async move {
            let look = repeat(|| self.get(&migration.id));
            let (looked, glanced) = tokio::join!(look, self.glance_at(migration.clone()));
            looked.unwrap_or(glanced)
        })
        .await
    }

    /// By its lead volume alone, so that one which can't be looked into does not hide a whole list.
    pub async fn glance_at(&self, migration: Migration) -> api::Migration {
        if migration.state != State::Open {
            return shown(migration);
        }
        let ownership = async {
            let lead = migration.disks.first()?;
            let volume = self.catalog.get::<Volume>(&lead.name).await.ok()??;
            let described = self.targets.describe(&volume).await.ok()?;
            Some(described.description.state.ownership)
        };
        match ownership.await {
            Some(it) if it.has_owned(migration.generation) => {
                api::Migration { state: State::Switched, ..shown(migration) }
            }
            Some(it) => api::Migration { held: is_held(&migration, &it), ..shown(migration) },
            None => api::Migration { unconfirmed: true, ..shown(migration) },
        }
    }

    pub async fn switch(&self, id: &str, intent: &Intent) -> Result<api::Migration> {
        self.step(id, Wish::Switch, intent).await.and_then(unless_aborted)
    }

    pub async fn finish(&self, id: &str, intent: &Intent) -> Result<api::Migration> {
        self.step(id, Wish::Finish, intent).await.and_then(unless_aborted)
    }

    pub async fn abort(&self, id: &str, intent: &Intent) -> Result<api::Migration> {
        match self.step(id, Wish::Abort, intent).await? {
            migration if migration.state == State::Aborted => Ok(migration),
            migration if migration.state == State::Unknown => {
                Err(Failure::Untellable(migration.id))
            }
            migration => Err(Failure::AlreadySwitched(migration.id)),
        }
    }

    /// Completes a beginning, a switch or an abort that a controller or an agent left half-done.
    pub async fn tend(&self, id: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let mut migration: Migration = known(transaction.get(id).await?, "migration", id)?;
        let age = Duration::from_millis(now_ms().saturating_sub(migration.begun_ms));
        let is_beginning = migration.state == State::Open && migration.socket.is_none();
        if is_beginning && age > BEGINNING_MAX && !migration.is_given_up() {
            migration.give_up();
            transaction.put(&migration);
            transaction.commit().await?;
        }
        self.advance(transaction, migration, Wish::Begin).await.map(drop)
    }

    pub async fn record(
        &self,
        transaction: &mut Transaction,
        mut attachment: Attachment,
        new: &api::NewMigration,
    ) -> Result<Migration> {
        let name = &new.attachment;
        self.registrar.known_host(&new.to).await?;
        if attachment.migration.as_ref() == Some(&new.id) {
            return Err(CONTENDED);
        }
        self.check_not_migrating(&attachment).await?;
        attachment.check_whole()?;
        if !is_settled(&attachment) {
            self.disks.settle_for_migration(name).await?;
            return Err(CONTENDED);
        }
        if attachment.host == new.to {
            // Unless a copy of this call has moved it there since the migration was looked for.
            transaction.commit().await?;
            return Err(Failure::SameHost(attachment.host));
        }
        self.hosts.check_takes_vms(&new.to)?;
        self.hosts.ready(&new.to).await?;
        self.hosts.check_not_superseded(&attachment).await?;
        let generation = self.numbers.generation(attachment.highest).await?;
        let migration = Migration {
            id: new.id.clone(),
            attachment: name.clone(),
            attachment_id: attachment.id,
            from: attachment.host.clone(),
            to: new.to.clone(),
            generation,
            socket: None,
            disks: attachment.disks.clone(),
            state: State::Open,
            begun_ms: now_ms(),
            may_have_moved: false,
            holds_writes: false,
            is_hold_logged: Since(new.hold_writes.unwrap_or(true)),
        };
        (attachment.highest, attachment.migration) = (generation, Some(new.id.clone()));
        transaction.put(&attachment);
        transaction.put(&migration);
        transaction.put(&Exported { grant: grant(&new.to, generation), attachment: name.clone() });
        transaction.put(&Work::Migration.on(&new.id));
        transaction.commit().await?;
        Ok(migration)
    }

    pub async fn wish(&self, id: &str, wish: Wish) -> Result<api::Migration> {
        let mut transaction = self.catalog.transaction();
        let migration = known(transaction.get(id).await?, "migration", id)?;
        self.advance(transaction, migration, wish).await
    }

    async fn step(&self, id: &str, wish: Wish, intent: &Intent) -> Result<api::Migration> {
        let mut transaction = self.catalog.transaction();
        let migration: Migration = known(transaction.get(id).await?, "migration", id)?;
        intent.check("migration", id, Meant::generation(migration.generation.0))?;
        self.advance(transaction, migration, wish).await
    }

    async fn advance(
        &self,
        mut transaction: Transaction,
        migration: Migration,
        wish: Wish,
    ) -> Result<api::Migration> {
        match (migration.state, wish) {
            (State::Open, _) | (State::Switched, Wish::Finish) => {}
            _ => return Ok(shown(migration)),
        }
        let attachment = transaction.get::<Attachment>(&migration.attachment).await?;
        let attachment = attachment.filter(|a| a.migration.as_ref() == Some(&migration.id));
        let attachment = attachment.ok_or(CONTENDED)?;
        if matches!(wish, Wish::Switch | Wish::Finish) {
            attachment.check_whole()?;
        }
        let volumes = volumes_of(&mut transaction, &migration.disks).await?;
        let is_held = has_hold(&migration);
        let Self { targets, hosts, exports, .. } = self;
        let mut under_way = UnderWay {
            targets,
            hosts,
            exports,
            transaction,
            migration,
            attachment,
            volumes,
            is_held,
        };
        under_way.carry_out(wish).await?;
        let held = under_way.is_held && under_way.migration.state == State::Open;
        Ok(api::Migration { held, ..shown(under_way.migration) })
    }

    /// Gives new generations to the disks that an aborted migration has left fenced. If there are any,
    /// the call starts again.
    pub async fn renew_fenced(
        &self,
        transaction: &mut Transaction,
        attachment: &mut Attachment,
    ) -> Result<()> {
        let fenced = self.fenced(&attachment.disks).await?;
        if fenced.is_empty() {
            return Ok(());
        }
        attachment.check_whole()?;
        let Attachment { name, host, disks, highest, .. } = attachment;
        self.hosts.ready(host).await?;
        let exported = |it| Exported { grant: grant(host, it), attachment: name.clone() };
        let before = generations(&*disks);
        // Each has its own, as a joining disk with a connection must.
        for index in fenced {
            *highest = self.numbers.generation(*highest).await?;
            (disks[index].generation, disks[index].stage) = (*highest, DiskStage::Joining);
            transaction.put(&exported(*highest));
        }
        let over = Vec::from_iter((&before - &generations(&*disks)).into_iter().map(exported));
        over.iter().for_each(|it| transaction.delete(it));
        record_unsettled(transaction, attachment).await?;
        join_all(Vec::from_iter(over.iter().map(|it| self.hosts.unexport(it.grant)))).await;
        Err(CONTENDED)
    }

    /// The positions of the disks that have been released, and that nobody has claimed since.
    pub async fn fenced(&self, disks: &[Disk]) -> Result<Vec<usize>> {
        let volumes = volumes_of(&mut self.catalog.transaction(), disks).await?;
        let described = try_join_all(volumes.iter().map(|it| self.targets.describe(it))).await?;
        let is_fenced = |&index: &usize| {
            let ownership = &described[index].description.state.ownership;
            ownership.owner.is_none() && ownership.has_owned(disks[index].generation)
        };
        Ok((0..disks.len()).filter(is_fenced).collect())
    }

    /// An abort that stopped half-way is completed here, and so holds nothing up.
    pub async fn check_not_migrating(&self, attachment: &Attachment) -> Result<()> {
        let Some(id) = &attachment.migration else { return Ok(()) };
        match self.get(id).await?.state {
            api::MigrationState::Open | api::MigrationState::Switched => {
                Err(Failure::Migrating(id.clone()))
            }
            _ => Err(CONTENDED),
        }
    }

    /// The first few, and how many more there are.
    pub async fn under_way(&self) -> Result<(Vec<api::Migration>, u64)> {
        let prefix = crate::catalog::Row::key(&Work::Migration.on(""));
        let open = self.catalog.all::<Unfinished>(&prefix).await?;
        let (open, more) = open.split_at(open.len().min(LISTED_MAX));
        let rows: Vec<_> =
            open.iter().map(|work| self.catalog.get::<Migration>(&work.name)).collect();
        let rows = try_join_all(rows).await?.into_iter().flatten();
        Ok((rows.map(shown).collect(), more.len() as u64))
    }
}

/// Takes a volume that is being deleted out of its VM's migration, which can then end without it.
/// Returns the grants that have no disk left.
pub async fn drop_disk(
    transaction: &mut Transaction,
    mut attachment: Attachment,
    volume: &Volume,
) -> Result<Vec<Grant>> {
    let id = attachment.migration.clone().expect("it is migrating");
    let mut migration: Migration = transaction.get(&id).await?.ok_or(CONTENDED)?;
    let exported = |grant| Exported { grant, attachment: attachment.name.clone() };
    let before = generations(&migration.disks);
    migration.disks.retain(|disk| disk.id != volume.id);
    let unused = &before - &generations(&migration.disks);
    let mut ended = Vec::from_iter(unused.into_iter().map(|it| grant(&migration.from, it)));
    ended.extend(migration.disks.is_empty().then(|| grant(&migration.to, migration.generation)));
    ended.iter().for_each(|&grant| transaction.delete(&exported(grant)));
    if migration.disks.is_empty() {
        transaction.delete(&attachment);
        // Nobody can say any more how it ended.
        transaction.delete(&migration);
        transaction.delete(&Work::Migration.on(&id));
        return Ok(ended);
    }
    attachment.disks.retain(|disk| disk.id != volume.id);
    attachment.connections.retain(|connection| connection.volume != volume.name);
    transaction.put(&attachment);
    transaction.put(&migration);
    Ok(ended)
}

/// Ends the source's access to each of the migration's `volumes`.
pub async fn release_source(
    targets: &Targets,
    migration: &Migration,
    volumes: &[Volume],
) -> Result<()> {
    let releases = migration.disks.iter().map(|disk| Record::Release(disk.generation)).zip(volumes);
    let releases: Vec<_> =
        releases.map(|(release, volume)| targets.commit(volume, release)).collect();
    try_join_all(releases).await.map(drop)
}

/// A migration that is under way, with all that it moves.
struct UnderWay<'a> {
    targets: &'a Targets,
    hosts: &'a Hosts,
    exports: &'a Exports,
    transaction: Transaction,
    migration: Migration,
    attachment: Attachment,
    /// The first is the lead.
    volumes: Vec<Volume>,
    /// It has a hold, which the lead has not been seen to have lifted.
    is_held: bool,
}

impl UnderWay<'_> {
    async fn carry_out(&mut self, wish: Wish) -> Result<()> {
        let before = self.migration.state;
        if self.migration.state == State::Open {
            match self.verdict(wish).await? {
                Some(Verdict::Switched) => self.complete_switch().await?,
                Some(Verdict::Aborted) => self.complete_abort().await?,
                None => {}
            }
        }
        if self.migration.state == State::Switched && matches!(wish, Wish::Switch | Wish::Finish) {
            self.tell_destination().await;
        }
        if self.migration.state == State::Switched && wish == Wish::Finish {
            self.detach_source().await?;
        }
        if self.migration.state != before {
            self.transaction.put(&self.migration);
            self.transaction.commit().await?;
        }
        let Migration { state, holds_writes, attachment, .. } = &self.migration;
        if *holds_writes
            && before == State::Open
            && matches!(state, State::Switched | State::Finished)
        {
            // A guest waits for this. If it fails, the reconciler repeats it.
            drop(self.exports.update(attachment).await);
        }
        Ok(())
    }

    /// What the lead volume has decided, once the wish has been put to it.
    async fn verdict(&mut self, mut wish: Wish) -> Result<Option<Verdict>> {
        if self.migration.is_given_up() && wish != Wish::Look {
            wish = Wish::Abort;
        }
        if self.migration.socket.is_none() && !matches!(wish, Wish::Look | Wish::Abort) {
            match self.ready_destination().await {
                Ok(()) if wish == Wish::Begin => return Ok(None),
                Ok(()) => {}
                Err(Failure::Fenced(_)) => return self.ask_lead(self.handoff().abort()).await,
                Err(failure) => return Err(failure),
            }
        }
        match wish {
            Wish::Look | Wish::Begin => self.look_at_lead().await,
            Wish::Switch | Wish::Finish => self.ask_lead(self.handoff().switch()).await,
            Wish::Abort => {
                if self.migration.socket.is_none() {
                    // The log remembers the migration by its offer, which may not have been made.
                    self.targets.commit(&self.volumes[0], self.offer(0)).await?;
                }
                self.ask_lead(self.handoff().abort()).await
            }
        }
    }

    /// Its socket is recorded at once: the destination may die after the switch, and the migration
    /// must still end.
    async fn ready_destination(&mut self) -> Result<()> {
        self.attachment.check_whole()?;
        self.lock_claims().await?;
        let name = &self.attachment.name;
        let offers = self.volumes.iter().enumerate();
        let offers = offers.map(|(index, it)| self.targets.commit(it, self.offer(index)));
        if try_join_all(offers.collect::<Vec<_>>()).await?.contains(&Outcome::Fenced) {
            return Err(Failure::Fenced(name.clone()));
        }
        let export = self.exports.for_destination(&self.migration, &self.volumes);
        self.migration.socket = Some(self.hosts.export(export).await?);
        self.transaction.put(&self.migration);
        Ok(self.transaction.commit().await?)
    }

    /// A lone disk is locked too, since the key also seals what its destination is acknowledged.
    async fn lock_claims(&self) -> Result<()> {
        let (handoff, others) = (self.handoff(), &self.volumes[1..]);
        let lock = handoff.lock_lead(ClaimKey(rand::random()));
        let outcome = self.targets.commit(&self.volumes[0], lock).await?;
        if let Some(lock) = handoff.lock_others(outcome) {
            self.targets.commit_on_each(others, lock).await?;
        }
        Ok(())
    }

    async fn look_at_lead(&mut self) -> Result<Option<Verdict>> {
        let described = self.targets.describe(&self.volumes[0]).await?;
        let ownership = described.description.state.ownership;
        self.is_held = is_held(&self.migration, &ownership);
        // It has taken a deleted lead's place.
        if let Some(lock) = ownership.lock_on(self.migration.generation).filter(|it| !it.is_lead)
            && !self.attachment.is_partial
        {
            self.targets.commit(&self.volumes[0], self.handoff().lock_lead(lock.key)).await?;
        }
        Ok(self.handoff().seen(&ownership))
    }

    async fn ask_lead(&self, mut record: Record) -> Result<Option<Verdict>> {
        loop {
            let outcome = self.targets.commit(&self.volumes[0], record.clone()).await?;
            match self.handoff().after(&record, outcome) {
                Next::Decided(verdict) => return Ok(Some(verdict)),
                Next::Commit(next) => record = next,
                Next::Retry => return Err(CONTENDED),
            }
        }
    }

    async fn complete_switch(&mut self) -> Result<()> {
        let claim = self.handoff().follow(Verdict::Switched);
        let others = &self.volumes[1..];
        if self.targets.commit_on_each(others, claim).await?.contains(&Outcome::Locked) {
            self.targets.commit_on_each(others, Record::Switch(self.destination())).await?;
        }
        if self.migration.socket.is_none() {
            self.ready_destination().await?;
        }
        let Migration { id, to, generation, socket, state, .. } = &mut self.migration;
        let socket = socket.clone().expect("the destination is ready");
        *state = State::Switched;
        self.attachment.host.clone_from(to);
        for disk in &mut self.attachment.disks {
            disk.generation = *generation;
            disk.stage = DiskStage::Exported { socket: socket.clone() };
            record_owner(&mut self.transaction, disk, Some(to), &format!("migration {id}"));
        }
        self.transaction.put(&self.attachment);
        // An agent whose VM has not written would otherwise claim again, and wait for every disk.
        self.transaction.put(&Work::Update.on(&self.attachment.name));
        Ok(())
    }

    async fn complete_abort(&mut self) -> Result<()> {
        let (targets, others) = (&self.targets, &self.volumes[1..]);
        if Bug::AbortSwitchesOneDisk.is_planted()
            && let Some(last) = others.last()
        {
            targets.commit(last, Record::Switch(self.destination())).await?;
        }
        let generation = self.migration.generation;
        // A salvage forgets all owners, so the lead's verdict is then no more than silence.
        let lead_has_forgotten = self.volumes[0].salvages > 0
            && !self.has_had(&self.volumes[0], self.migration.disks[0].generation).await?;
        if lead_has_forgotten {
            let asked: Vec<_> = others.iter().map(|it| self.has_had(it, generation)).collect();
            if try_join_all(asked).await?.contains(&true) {
                return self.complete_switch().await;
            }
        }
        let withdrawals = targets.commit_on_each(others, self.handoff().follow(Verdict::Aborted));
        let unexport = self.hosts.unexport(self.destination());
        let mut end = State::Aborted;
        let outcomes = if lead_has_forgotten {
            let outcomes = withdrawals.await?;
            if outcomes.contains(&Outcome::TooLate) {
                return self.complete_switch().await;
            }
            let sources = others.iter().zip(&self.migration.disks[1..]);
            let asked = sources.map(|(volume, disk)| self.has_had(volume, disk.generation));
            if !try_join_all(asked.collect::<Vec<_>>()).await?.contains(&true) {
                end = State::Unknown;
            }
            unexport.await;
            outcomes
        } else {
            tokio::join!(withdrawals, unexport).0?
        };
        // With no lock, a hostile destination can claim another disk without the lead. The source has then
        // lost that disk, and the destination must not keep it.
        for (volume, _) in others.iter().zip(outcomes).filter(|(_, it)| *it == Outcome::TooLate) {
            targets.commit(volume, Record::Release(generation)).await?;
            let Migration { id, to, .. } = &self.migration;
            let reason = format!("host {to} took it in migration {id}, which was aborted");
            tracing::error!(
                volume = volume.name,
                "{reason}: revoke that host, and attach it again"
            );
            for disk in self.attachment.disks.iter_mut().filter(|disk| disk.id == volume.id) {
                record_owner(&mut self.transaction, disk, None, &reason);
            }
        }
        // A fence that has been begun must not land later, under a guest that has connected anew.
        let Migration { from, to, is_hold_logged, .. } = &self.migration;
        let has = |host: &String, is_closed| {
            self.attachment
                .connections
                .iter()
                .any(|it| it.host == *host && it.is_closed == is_closed)
        };
        if is_hold_logged.0 && has(from, true) && !has(from, false) && has(to, false) {
            release_source(targets, &self.migration, &self.volumes).await?;
        }
        self.attachment.last_aborted = Since(generation);
        self.record_end(end, &[self.destination()]);
        Ok(())
    }

    async fn has_had(&self, volume: &Volume, owner: Generation) -> Result<bool> {
        let described = self.targets.describe(volume).await?;
        Ok(described.description.state.ownership.has_owned(owner))
    }

    /// Until its agent has heard that the hold is over, it drops the writes of clients that leave. With
    /// or without a hold, it withholds those of a vhost-user QEMU that has dialled again. It is waited for
    /// only while it is connected, and for a few seconds, since it may be the one that has died.
    async fn tell_destination(&self) {
        if has_hold(&self.migration) || self.attachment.front_end() == FrontEnd::VhostUserBlk {
            let export = self.exports.for_destination(&self.migration, &self.volumes);
            drop(self.hosts.export(Export { claimed: true, holds_writes: false, ..export }).await);
        }
    }

    async fn detach_source(&mut self) -> Result<()> {
        let Migration { from, disks, .. } = &self.migration;
        let grants: Vec<_> = generations(disks).into_iter().map(|old| grant(from, old)).collect();
        let releases = release_source(self.targets, &self.migration, &self.volumes);
        let unexports: Vec<_> = grants.iter().map(|&grant| self.hosts.unexport(grant)).collect();
        tokio::join!(releases, join_all(unexports)).0?;
        self.record_end(State::Finished, &grants);
        Ok(())
    }

    fn record_end(&mut self, state: State, over: &[Grant]) {
        self.migration.state = state;
        self.attachment.migration = None;
        for connection in &mut self.attachment.connections {
            connection.is_closed |= connection.host != self.attachment.host;
        }
        // A disk whose last connection has ended meanwhile can leave now.
        let Attachment { name, disks, connections, .. } = &mut self.attachment;
        let is_connected = !connections.is_empty();
        for disk in disks.iter_mut().filter(|_| is_connected) {
            if connections.iter().all(|it| it.volume != disk.name) {
                disk.stage = DiskStage::Leaving;
                self.transaction.put(&Work::Attachment.on(name));
            }
        }
        self.transaction.put(&self.attachment);
        for &grant in over {
            self.hosts.forget_export(&mut self.transaction, grant, &self.attachment.name);
        }
        self.transaction.delete(&Work::Migration.on(&self.migration.id));
        self.transaction.put(&Ended { at_ms: now_ms(), migration: self.migration.id.clone() });
    }

    fn offer(&self, index: usize) -> Record {
        let Migration { id, attachment, from, to, generation, disks, .. } = &self.migration;
        let (source, is_held) = (disks[index].generation, self.migration.is_hold_logged);
        let label = GrantLabel {
            generation: *generation,
            host: to.clone(),
            attachment: attachment.clone(),
            position: index as u8,
            slot: disks[index].slot,
            serial: disks[index].serial.clone(),
            discard_granularity: disks[index].discard_granularity,
            front_end: disks[index].front_end,
            migration: Some(MigrationLabel { id: id.clone(), from: from.clone(), source, is_held }),
        };
        let disks = Vec::from_iter(disks.iter().map(|disk| (disk.id, disk.generation)));
        self.handoff().offer(&disks, index, Some(label))
    }

    fn handoff(&self) -> Handoff {
        Handoff { to: self.destination(), is_held: self.migration.is_hold_logged.0 }
    }

    fn destination(&self) -> Grant {
        grant(&self.migration.to, self.migration.generation)
    }
}

fn unless_aborted(migration: api::Migration) -> Result<api::Migration> {
    match migration.state {
        State::Aborted => Err(Failure::Aborted(migration.id)),
        State::Unknown => Err(Failure::Untellable(migration.id)),
        _ => Ok(migration),
    }
}

fn has_hold(migration: &Migration) -> bool {
    migration.is_hold_logged.0 || migration.holds_writes
}

/// Of a migration that has not switched.
fn is_held(migration: &Migration, lead: &Ownership) -> bool {
    migration.holds_writes || lead.is_held(grant(&migration.to, migration.generation))
}

fn shown(migration: Migration) -> api::Migration {
    let hold_writes = has_hold(&migration);
    let exports = uris(&migration.disks, |_| migration.socket.as_ref());
    let Migration { id, attachment, from, to, generation, state, .. } = migration;
    api::Migration {
        id,
        attachment,
        from,
        to,
        generation: generation.0,
        state,
        hold_writes,
        held: false,
        exports,
        unconfirmed: false,
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::HostId;

    use super::*;
    use crate::intent::Caller;
    use crate::rig::Rig;

    async fn begin(rig: &Rig) -> Result<api::Migration> {
        let (id, attachment, to) = ("m".into(), "vm".into(), "h2".into());
        let new = api::NewMigration { id, attachment, to, hold_writes: None };
        rig.calls.migrations.begin(&new, &Intent::new(Meant::default(), Caller::new(|| true))).await
    }

    /// Its destination has failed for too long, and has just recovered.
    async fn overdue_beginning() -> Rig {
        let rig = Rig::new().await;
        rig.add_volume("disk").await;
        let (name, host, volumes) = ("vm".into(), "h1".into(), vec!["disk".into()]);
        rig.calls
            .attachments
            .attach(&api::NewAttachment { name, host, volumes, ..Default::default() })
            .await
            .unwrap();
        rig.members.lock().refusing_hosts.insert(HostId::named("h2"));
        begin(&rig).await.unwrap_err();
        rig.members.lock().refusing_hosts.clear();
        let mut transaction = rig.catalog.transaction();
        let mut migration: Migration = transaction.get("m").await.unwrap().unwrap();
        migration.begun_ms -= 2 * BEGINNING_MAX.as_millis() as u64;
        transaction.put(&migration);
        transaction.commit().await.unwrap();
        rig
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn no_repeat_begins_a_migration_that_the_reconciler_is_giving_up() {
        let rig = overdue_beginning().await;
        rig.members.lock().delay_next = Some(|it| matches!(it, Record::Withdraw(_)));
        tokio::select! {
            ended = rig.calls.migrations.tend("m") => panic!("{ended:?}"),
            () = rig.until_a_record_is_delayed() => {}
        }
        let repeated = begin(&rig).await;
        rig.members.lock().deliver_delayed();
        assert_eq!(rig.calls.migrations.get("m").await.unwrap().state, State::Aborted);
        for answer in [repeated, begin(&rig).await] {
            assert!(matches!(answer, Err(Failure::Aborted(_))), "{answer:?}");
        }
    }

    /// H965. No commit is answered, and each try is given up before its records are applied.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_repeated_finish_goes_on_from_the_records_of_its_earlier_tries() {
        let rig = Rig::new().await;
        let volumes = vec!["a".to_owned(), "b".to_owned()];
        for volume in &volumes {
            rig.add_volume(volume).await;
        }
        let (name, host) = ("vm".into(), "h1".into());
        let vm = api::NewAttachment { name, host, volumes, ..Default::default() };
        rig.calls.attachments.attach(&vm).await.unwrap();
        begin(&rig).await.unwrap();
        rig.members.lock().delays_all = true;
        let intent = Intent::new(Meant::default(), Caller::new(|| true));
        for _ in 0..20 {
            let finish = rig.calls.migrations.finish("m", &intent);
            if let Ok(finished) = tokio::time::timeout(Duration::from_millis(600), finish).await {
                return assert_eq!(finished.unwrap().state, State::Finished);
            }
            rig.members.lock().deliver_delayed();
        }
        panic!("each try has begun anew");
    }

    /// W163. A call that is contended starts again, just as a repeat does.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_plug_or_an_unplug_that_took_effect_before_a_migration_is_not_refused() {
        let rig = Rig::new().await;
        for volume in ["disk", "old", "new"] {
            rig.add_volume(volume).await;
        }
        let (name, host, volumes) = ("vm".into(), "h1".into(), vec!["disk".into(), "old".into()]);
        let (calls, intent) =
            (&rig.calls.attachments, Intent::new(Meant::default(), Caller::new(|| true)));
        calls
            .attach(&api::NewAttachment { name, host, volumes, ..Default::default() })
            .await
            .unwrap();
        calls.add_disk("vm", "new").await.unwrap();
        calls.remove_disk("vm", "old", &intent).await.unwrap();
        begin(&rig).await.unwrap();
        for repeat in
            [calls.add_disk("vm", "new").await, calls.remove_disk("vm", "old", &intent).await]
        {
            assert_eq!(repeat.unwrap().volumes, ["disk", "new"]);
        }
        for change in
            [calls.add_disk("vm", "old").await, calls.remove_disk("vm", "new", &intent).await]
        {
            assert!(matches!(change, Err(Failure::Migrating(_))), "{change:?}");
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_migration_that_has_begun_is_not_given_up_however_long_that_took() {
        let rig = overdue_beginning().await;
        let begun = begin(&rig).await.unwrap();
        rig.calls.migrations.tend("m").await.unwrap();
        assert_eq!((begun.state, begun.exports.len()), (State::Open, 1));
        assert_eq!(rig.calls.migrations.get("m").await.unwrap(), begun);
    }

    /// W294
    #[tokio::test(flavor = "multi_thread")]
    async fn a_beginning_that_arrives_after_another_migration_was_aborted_does_nothing() {
        begin_late_after_an_abort(api::Attachment::meant_to_migrate).await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_late_beginning_does_nothing_without_a_revision_either() {
        baton_known_bug::known_bug!("W294" fails with "the late call was carried out");
        begin_late_after_an_abort(|it| Meant::generation(it.generation)).await;
    }

    /// H146
    #[tokio::test(flavor = "multi_thread")]
    async fn an_unfinished_unplug_does_not_pin_its_vm() {
        let rig = Rig::at(baton_proto::Version::OLDEST_SERVED).await;
        rig.add_volume("root").await;
        rig.add_volume("lost").await;
        let (name, host, volumes) = ("vm".into(), "h1".into(), vec!["root".into(), "lost".into()]);
        let (calls, intent) =
            (&rig.calls.attachments, Intent::new(Meant::default(), Caller::new(|| true)));
        calls
            .attach(&api::NewAttachment { name, host, volumes, ..Default::default() })
            .await
            .unwrap();
        rig.members.lock().delay_next = Some(|it| matches!(it, Record::Release(_)));
        tokio::select! {
            ended = calls.remove_disk("vm", "lost", &intent) => panic!("{ended:?}"),
            () = rig.until_a_record_is_delayed() => {}
        }
        let lost = rig.members.lock().delayed[0].0;
        rig.members.lock().silent_volumes.insert(lost);
        let begun = crate::repeat::repeat(|| begin(&rig)).await;
        assert!(begun.is_ok(), "it is pinned: {begun:?}");
    }

    /// H321
    #[tokio::test(flavor = "multi_thread")]
    async fn a_device_that_a_migration_has_left_behind_is_ended() {
        let rig = Rig::at(baton_proto::Version::OLDEST_SERVED).await;
        rig.add_volume("disk").await;
        let (name, host, volumes) = ("vm".into(), "h1".into(), vec!["disk".into()]);
        let vm = rig
            .calls
            .attachments
            .attach(&api::NewAttachment { name, host, volumes, ..Default::default() })
            .await;
        begin(&rig).await.unwrap();
        rig.calls.migrations.wish("m", Wish::Finish).await.unwrap();
        let device = (baton_proto::Generation(vm.unwrap().generation), "disk".into());
        rig.members.lock().stray_devices.push(device);
        rig.calls.migrations.exports.reconcile(HostId::named("h1"), &[]).await.unwrap();
        assert_eq!(rig.members.lock().stray_devices, [], "it is left waiting");
    }

    async fn begin_late_after_an_abort(meant: fn(&api::Attachment) -> Meant) {
        let rig = Rig::new().await;
        rig.add_volume("disk").await;
        let (name, host, volumes) = ("vm".into(), "h1".into(), vec!["disk".into()]);
        let seen = rig
            .calls
            .attachments
            .attach(&api::NewAttachment { name, host, volumes, ..Default::default() })
            .await;
        let intent = Intent::new(meant(&seen.unwrap()), Caller::new(|| true));
        begin(&rig).await.unwrap();
        rig.calls.migrations.wish("m", Wish::Abort).await.unwrap();
        let (id, attachment, to) = ("late".into(), "vm".into(), "h2".into());
        let late = api::NewMigration { id, attachment, to, hold_writes: None };
        let answer = rig.calls.migrations.begin(&late, &intent).await;
        assert!(matches!(answer, Err(Failure::Changed(..))), "the late call was carried out");
        let seen = rig.calls.attachments.get("vm").await.unwrap();
        let intent = Intent::new(seen.meant_to_migrate(), Caller::new(|| true));
        assert_eq!(rig.calls.migrations.begin(&late, &intent).await.unwrap().state, State::Open);
    }
}

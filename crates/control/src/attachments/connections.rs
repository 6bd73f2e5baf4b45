//! Connections: attaching and migrating for an orchestrator that speaks of one volume at a time.
//!
//! A connection says that a VM uses a volume on a host. These calls keep the VM's attachment in line
//! with its connections, so that its disks still move as one:
//!
//! | Call | Effect |
//! | --- | --- |
//! | A volume's first connection | It joins the attachment. |
//! | The VM's first on another host | A migration begins, of **all** of its disks. |
//! | Any on the destination ends | The migration is aborted, unless it has switched, or the VM may have moved. |
//! | The last on the source ends | The migration is finished, unless the destination may be stale. If it turns stale during the call, the migration is aborted, and the source stays fenced until its next connection. |
//! | The last on a silent source that has written ends | The migration is aborted, if the destination has no guest. |
//! | One on another host, while all others are closed | The disks move there at once. |
//! | A volume's second device on a held destination, even after the first has ended | It is another attempt, so the migration is aborted and another begins. |
//! | Any begins or ends after the switch | The migration is finished. |
//! | A volume's last connection ends | It leaves the attachment, after an abort if need be. |
//!
//! Once the source has let a disk go, the VM may be on either host: it has moved and the source's other
//! connections are stale, or it has stayed and unplugged that disk. So it may whenever both hosts have
//! connections, since any may be stale, unless the source is seen to write. Then only the destination's write, or the end
//! of one host's last connection, ends the migration. A volume whose connections have all ended waits for that.
//!
//! The disks that have yet to arrive are offered with the first. So the destination's first write
//! takes all of them, whenever it comes. A migration's end leaves the losing host's connections on
//! record as closed, so that a repeat of one can't call the VM back.

use std::sync::Arc;
use std::time::Duration;

use baton_api::{self as api, Meant, MigrationState};
use baton_plan::connections::{self as plan, Side};
use baton_plan::handoff::Wish;
use baton_proto::Generation;
use baton_proto::admin::Whereabouts;

use crate::attachments::disks::{Disks, Subject, is_settled, record_unsettled, split_off};
use crate::attachments::exports::{grant, volumes_of};
use crate::attachments::holds::{MigrationHolds, Unyielded};
use crate::attachments::migrations::Migrations;
use crate::attachments::writes::is_written_within;
use crate::catalog::rows::{Attachment, Connection, DISKS_MAX, DiskStage, Migration, Volume};
use crate::catalog::{Catalog, Transaction};
use crate::copies::Copies;
use crate::failure::{CONTENDED, Failure, Result, check_name, known};
use crate::hosts::Hosts;
use crate::intent::{Caller, Intent, draw_id};
use crate::members::Targets;
use crate::part::part;

/// Of the migrations that a connection begins.
const MIGRATION_PREFIX: &str = "connection-";
/// A migration needs two. The rest is for those that an orchestrator has yet to clear away.
const CONNECTIONS_PER_VOLUME_MAX: usize = 8;
/// How long a source is watched for a write, which shows that the VM is still there.
const SOURCE_WATCH: Duration = Duration::from_secs(2);

part! {
    pub struct Connections {
        catalog: Catalog,
        targets: Arc<Targets>,
        hosts: Arc<Hosts>,
        copies: Arc<Copies>,
        disks: Arc<Disks>,
        migrations: Arc<Migrations>,
        migration_holds: Arc<MigrationHolds>,
    }
}

impl Connections {
    pub async fn connect(&self, volume: &str, new: &api::NewConnection) -> Result<api::Connected> {
        [&new.name, &new.attachment, &new.host].into_iter().try_for_each(|it| check_name(it))?;
        let wanted = Connection {
            name: new.name.clone(),
            volume: volume.to_owned(),
            host: new.host.clone(),
            is_closed: false,
            id: draw_id(),
        };
        let mut transaction = self.catalog.transaction();
        let attachment = transaction.get::<Attachment>(&new.attachment).await?;
        let attachment = attachment.unwrap_or_else(|| Attachment::new(&new.attachment, &new.host));
        if position(&attachment, volume, &new.name).is_none() {
            self.record_connection(transaction, attachment, wanted.clone(), new).await?;
        }
        let (generation, socket) = self.ready_export(&new.attachment, &wanted).await?;
        // Before its migration's offer, a rebuild would take a destination's connection for closed.
        self.disks.label_connections(volume).await?;
        let device = match new.device {
            true => Some(self.hosts.device(grant(&new.host, generation), volume).await?),
            false => None,
        };
        Ok(api::Connected { export: api::uri(volume, &socket), device })
    }

    /// A connection from before a salvage is of the old volume, whose new name its caller doesn't know.
    /// The call means the newest volume's, so that one ends last.
    pub async fn disconnect(&self, volume: &str, name: &str, intent: &Intent) -> Result<()> {
        let earlier = self.copies.attached_before(volume).await?;
        let mut namesakes = Vec::new();
        for volume in [volume.to_owned()].into_iter().chain(earlier) {
            namesakes.push((self.find(&volume, name).await?, volume));
        }
        if let Some(newest) = namesakes.iter().find_map(|(found, _)| *found) {
            intent.check("connection", name, newest)?;
        }
        for (found, volume) in namesakes.into_iter().rev() {
            self.end_connection(&volume, name, found).await?;
        }
        Ok(())
    }

    async fn find(&self, volume: &str, name: &str) -> Result<Option<Meant>> {
        let row = self.catalog.get::<Volume>(volume).await?;
        let Some(vm) = row.and_then(|row| row.attachment) else { return Ok(None) };
        let vm: Attachment = self.catalog.get(&vm).await?.ok_or(CONTENDED)?;
        Ok(position(&vm, volume, name).map(|index| vm.connections[index].meant()))
    }

    async fn end_connection(&self, volume: &str, name: &str, found: Option<Meant>) -> Result<()> {
        let row = self.catalog.get::<Volume>(volume).await?;
        let Some(vm) = row.and_then(|row| row.attachment) else { return Ok(()) };
        let mut transaction = self.catalog.transaction();
        let mut attachment: Attachment = transaction.get(&vm).await?.ok_or(CONTENDED)?;
        let Some(index) = position(&attachment, volume, name) else {
            self.abort_if_unconnected(&attachment).await?;
            // A copy of this call may have stopped half-way.
            let is_unneeded = attachment.connections.iter().all(|it| it.volume != volume);
            return match is_unneeded && attachment.migration.is_none() {
                true if is_settled(&attachment) => Ok(()),
                true => self.unplug(transaction, attachment, volume).await,
                false => self.disks.label_connections(volume).await,
            };
        };
        if found != Some(attachment.connections[index].meant()) {
            return Err(CONTENDED);
        }
        attachment.check_whole()?;
        let before = attachment.clone();
        let ended = attachment.connections.remove(index);
        if let Some(id) = &attachment.migration {
            let mut migration: Migration = transaction.get(id).await?.ok_or(CONTENDED)?;
            let rest = &attachment.connections;
            if wish_without(&ended, rest, &migration) == Wish::Abort
                && migration.state == MigrationState::Open
                && is_open_on(rest, &migration.to)
                && !self.is_source_writing(&migration).await?
            {
                migration.may_have_moved = true;
                transaction.put(&migration);
            }
            match wish_without(&ended, rest, &migration) {
                Wish::Finish => return self.leave_source(transaction, before, &migration).await,
                wish => self.stay_open(&migration, wish).await?,
            };
            // This is all that is left to show that the volume's device has been given out.
            let siblings = rest.iter().filter(|it| it.volume == volume);
            if is_open_on([&ended], &migration.to) && !is_open_on(siblings, &migration.to) {
                migration.may_have_moved = true;
                transaction.put(&migration);
            }
        }
        let is_needed = attachment.connections.iter().any(|it| it.volume == volume);
        if is_needed || attachment.migration.is_some() {
            transaction.put(&attachment);
            transaction.commit().await?;
            return self.disks.label_connections(volume).await;
        }
        let index = attachment.disks.iter().position(|disk| disk.name == volume);
        let index = index.expect("a connection's volume is one of the disks");
        let stage = std::mem::replace(&mut attachment.disks[index].stage, DiskStage::Leaving);
        if stage == DiskStage::Joining {
            attachment = split_off(&mut transaction, attachment, index).await?;
        }
        record_unsettled(&mut transaction, &attachment).await?;
        self.unplug(transaction, attachment, volume).await
    }

    async fn unplug(&self, transaction: Transaction, vm: Attachment, volume: &str) -> Result<()> {
        let (vm, _) = self.disks.let_go(transaction, vm, Subject::Connection).await?;
        self.disks.finish_aside(&vm.name, |it| it == volume).await
    }

    /// Completes what was left half-done of a migration, such as the end of its source's last connection.
    /// A source that is fenced may never yield, and then nothing else would lift the hold.
    pub async fn tend_migration(&self, id: &str) -> Result<()> {
        self.migrations.tend(id).await?;
        let migration: Migration = self.catalog.known("migration", id).await?;
        let attachment = self.catalog.get::<Attachment>(&migration.attachment).await?;
        let connections = attachment.map(|it| it.connections).unwrap_or_default();
        if migration.state != MigrationState::Open
            || !migration.is_hold_logged.0
            || connections.is_empty()
            || is_open_on(&connections, &migration.from)
            || self.migrations.fenced(&migration.disks).await?.is_empty()
        {
            return Ok(());
        }
        // What the call saw before its fence is lost, so only the hypervisor's word may abort.
        let wish = self.migration_holds.fence_source(&migration, Unyielded::Written).await?;
        self.migrations.wish(id, wish).await.map(drop)
    }

    /// A rebuild may find a migration without the unanswered connection that began it. If so, that ends,
    /// and the call starts again.
    async fn abort_if_unconnected(&self, attachment: &Attachment) -> Result<()> {
        let id = attachment.migration.as_ref().filter(|it| it.starts_with(MIGRATION_PREFIX));
        let Some(id) = id else { return Ok(()) };
        let migration: Migration = self.catalog.get(id).await?.ok_or(CONTENDED)?;
        let is_open = |host| is_open_on(&attachment.connections, host);
        if migration.state == MigrationState::Open
            && is_open(&migration.from)
            && !is_open(&migration.to)
        {
            return self.stay_open(&migration, Wish::Abort).await.and(Err(CONTENDED));
        }
        Ok(())
    }

    async fn is_source_writing(&self, migration: &Migration) -> Result<bool> {
        let volumes = volumes_of(&mut self.catalog.transaction(), &migration.disks).await?;
        is_written_within(&self.targets, &volumes, SOURCE_WATCH).await
    }

    /// Records the connection in one commit with the attachment or migration that it calls for.
    async fn record_connection(
        &self,
        mut transaction: Transaction,
        mut attachment: Attachment,
        new: Connection,
        asked: &api::NewConnection,
    ) -> Result<()> {
        let row: Volume = known(transaction.get(&new.volume).await?, "volume", &new.volume)?;
        if let Some(other) = row.attachment.filter(|other| *other != attachment.name) {
            return self.disks.refuse_taken(&attachment.name, row.name, other).await;
        }
        if attachment.disks.iter().any(|disk| disk.stage == DiskStage::Leaving) {
            let (_, joined) =
                self.disks.let_go(transaction, attachment, Subject::Connection).await?;
            return joined.and(Err(CONTENDED));
        }
        if attachment.connections.is_empty() && !attachment.disks.is_empty() {
            return Err(Failure::Exists("attachment", attachment.name));
        }
        let siblings = attachment.connections.iter().filter(|it| it.volume == new.volume).count();
        if siblings == CONNECTIONS_PER_VOLUME_MAX {
            return Err(Failure::TooManyConnections(new.volume));
        }
        let (is_disk, is_in_use) =
            (siblings > 0, is_open_on(&attachment.connections, &attachment.host));
        if !is_in_use && attachment.migration.is_none() && new.host == attachment.host {
            self.migrations.renew_fenced(&mut transaction, &mut attachment).await?;
        }
        if let Some(id) = attachment.migration.clone() {
            let migration: Migration = transaction.get(&id).await?.ok_or(CONTENDED)?;
            if !is_in_use {
                // The connection that it was begun for has failed, so its destination may be dead.
                if new.host != migration.to
                    && migration.socket.is_none()
                    && !is_open_on(&attachment.connections, &migration.to)
                {
                    return self.stay_open(&migration, Wish::Abort).await.and(Err(CONTENDED));
                }
                return self.leave_source(transaction, attachment, &migration).await;
            }
            let open = self.stay_open(&migration, Wish::Look).await?;
            // The source's exports are about to be fenced, if the VM has moved and is to come back.
            if !is_disk || open.to != new.host {
                self.abort_if_unconnected(&attachment).await?;
                return Err(Failure::Migrating(id));
            }
            // The kernel's client outlives QEMU, and may still have a write of the last attempt's guest.
            if asked.device
                && migration.is_hold_logged.0
                && open.held
                && self.may_have_arrived_before(&attachment, &migration, &new.volume).await?
                && self.migration_holds.whereabouts(&migration).await != Some(Whereabouts::Left)
            {
                return self.stay_open(&migration, Wish::Abort).await.and(Err(CONTENDED));
            }
        } else if new.host != attachment.host {
            if is_in_use && !is_disk {
                return Err(Failure::Elsewhere(attachment.name, attachment.host));
            }
            let (vm, to) = (attachment.name.clone(), new.host.clone());
            let id = format!("{MIGRATION_PREFIX}{:016x}", rand::random::<u64>());
            // From a host with no open connection the disks move first, and the connection is made
            // afterwards. So the old host is fenced before any guest can start on the new one.
            let hold_writes = if is_in_use { asked.hold_writes } else { Some(false) };
            let migration = api::NewMigration { id, attachment: vm, to, hold_writes };
            attachment.connections.extend(is_in_use.then_some(new));
            Caller::check_current()?;
            self.migrations.record(&mut transaction, attachment, &migration).await?;
            return if is_in_use { Ok(()) } else { Err(CONTENDED) };
        } else if !is_disk {
            if attachment.disks.len() == DISKS_MAX {
                return Err(Failure::BadDisks("an attachment"));
            }
            attachment.connections.push(new);
            let (names, nbd) = (&[row.name], baton_proto::FrontEnd::Nbd);
            return self.disks.record_joining(&mut transaction, &mut attachment, names, nbd).await;
        }
        Caller::check_current()?;
        attachment.connections.push(new);
        transaction.put(&attachment);
        Ok(transaction.commit().await?)
    }

    /// Whether the volume has, or may have had, a connection on this migration's destination.
    async fn may_have_arrived_before(
        &self,
        attachment: &Attachment,
        migration: &Migration,
        volume: &str,
    ) -> Result<bool> {
        let (all, to) = (&attachment.connections, &migration.to);
        // A rebuilt catalog knows nothing of connections that had ended.
        let is_rebuilt = migration.generation.0 <= self.catalog.era().await?;
        Ok(is_open_on(all.iter().filter(|it| it.volume == volume), to)
            || is_open_on(all, to) && (migration.may_have_moved || is_rebuilt))
    }

    /// Ends a migration whose source has no use for the disks any more. The call then starts again.
    async fn leave_source(
        &self,
        mut transaction: Transaction,
        mut attachment: Attachment,
        migration: &Migration,
    ) -> Result<()> {
        attachment.check_whole()?;
        let mut wish = Wish::Finish;
        if let Some(checked) = self.migration_holds.check_finish(migration).await? {
            // The fence can't be undone. This tells whoever aborts the migration that the disks must leave.
            for connection in &mut attachment.connections {
                connection.is_closed |= connection.host == migration.from;
            }
            transaction.put(&attachment);
            transaction.commit().await?;
            wish = self.migration_holds.fence_source(migration, checked).await?;
        }
        self.stay_open(migration, wish).await.and(Err(CONTENDED))
    }

    /// Puts the wish to a migration, and returns it if it is still open. Otherwise it is brought to
    /// its end, and the call starts again.
    async fn stay_open(&self, migration: &Migration, wish: Wish) -> Result<api::Migration> {
        let id = &migration.id;
        let migration = self.migrations.wish(id, wish).await?;
        match migration.state {
            MigrationState::Open => Ok(migration),
            MigrationState::Switched => {
                self.migrations.wish(id, Wish::Finish).await.and(Err(CONTENDED))
            }
            _ => Err(CONTENDED),
        }
    }

    /// Completes the export that a recorded connection uses, and returns its generation and socket.
    async fn ready_export(&self, vm: &str, wanted: &Connection) -> Result<(Generation, String)> {
        let mut transaction = self.catalog.transaction();
        let mut attachment: Attachment = transaction.get(vm).await?.ok_or(CONTENDED)?;
        let index = position(&attachment, &wanted.volume, &wanted.name).ok_or(CONTENDED)?;
        let closed = || Failure::Closed(wanted.name.clone());
        match &attachment.connections[index] {
            found if found.host != wanted.host => {
                return Err(Failure::Exists("connection", found.name.clone()));
            }
            found if found.is_closed => return Err(closed()),
            _ => {}
        }
        if let Some(id) = &attachment.migration {
            let Migration { to, generation, .. } = self.catalog.known("migration", id).await?;
            let is_destination = to == wanted.host;
            let shown = self
                .migrations
                .wish(id, if is_destination { Wish::Begin } else { Wish::Look })
                .await?;
            match (is_destination, shown.state) {
                (true, MigrationState::Aborted | MigrationState::Unknown) => return Err(closed()),
                (true, _) => {
                    let export = shown.exports.get(&wanted.volume).ok_or(CONTENDED)?;
                    let socket = api::socket_of(export).expect("an export has a socket");
                    return Ok((generation, socket.to_owned()));
                }
                (false, MigrationState::Open | MigrationState::Aborted) => {}
                (false, _) => return Err(closed()),
            }
        } else if !is_settled(&attachment) {
            attachment = self.disks.settle(transaction, attachment).await?;
        }
        let disk = attachment.disks.into_iter().find(|disk| disk.name == wanted.volume);
        match disk.map(|disk| (disk.generation, disk.stage)) {
            // A rebuild could not learn the path.
            Some((_, DiskStage::Exported { socket })) if socket.is_empty() => {
                Err(Failure::Silent(format!("host {}", wanted.host)))
            }
            Some((generation, DiskStage::Exported { socket })) => Ok((generation, socket)),
            _ => Err(CONTENDED),
        }
    }
}

/// What the end of a connection asks of the migration that is under way.
fn wish_without(ended: &Connection, rest: &[Connection], migration: &Migration) -> Wish {
    let side = |it: &Connection| match it {
        it if is_open_on([it], &migration.from) => Side::Source,
        it if is_open_on([it], &migration.to) => Side::Destination,
        _ => Side::Neither,
    };
    let rest = Vec::from_iter(rest.iter().map(|it| (it.volume.as_str(), side(it))));
    let disks = Vec::from_iter(migration.disks.iter().map(|it| it.name.as_str()));
    plan::wish_without((&ended.volume, side(ended)), &rest, &disks, migration.may_have_moved)
}

fn is_open_on<'a>(connections: impl IntoIterator<Item = &'a Connection>, host: &str) -> bool {
    connections.into_iter().any(|it| it.host == host && !it.is_closed)
}

fn position(attachment: &Attachment, volume: &str, name: &str) -> Option<usize> {
    attachment.connections.iter().position(|it| it.volume == volume && it.name == name)
}

#[cfg(test)]
mod tests {
    use baton_proto::{Answer, Blocks, HostId, Outcome, Record, SessionId, VolumeId, Writer};

    use super::*;
    use crate::http::Calls;
    use crate::repeat::repeat;
    use crate::rig::Rig;

    async fn connect(rig: &Rig, volume: &str, host: &str) {
        try_connect(rig, volume, host, host).await.unwrap();
    }

    async fn try_connect(
        rig: &Rig,
        volume: &str,
        host: &str,
        name: &str,
    ) -> Result<api::Connected> {
        let (name, attachment, host) = (name.into(), "vm".into(), host.into());
        let new = api::NewConnection { name, attachment, host, device: false, hold_writes: None };
        repeat(|| rig.calls.connections.connect(volume, &new)).await
    }

    async fn disconnect(rig: &Rig, volume: &str, name: &str) -> Result<()> {
        let intent = Intent::new(Meant::default(), Caller::new(|| true));
        repeat(|| rig.calls.connections.disconnect(volume, name, &intent)).await
    }

    fn write_as_owner(rig: &Rig, volume: VolumeId) {
        let mut members = rig.members.lock();
        let grant = members.volumes[&volume].ownership.owner.as_ref().unwrap().grant;
        let (session, serial) = (SessionId(1), Default::default());
        members.commit(volume, Record::Open { grant, previous: None, session, serial });
        let (writer, blocks) =
            (Writer { grant, session, sequence: 0 }, Blocks { first: 0, count: 1 });
        let answer = members.commit(volume, Record::Zero { writer, blocks });
        assert!(matches!(answer, Answer::Committed { outcome: Outcome::Applied, .. }));
    }

    /// L111. The write lands just ahead of the call's first record.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_write_during_the_end_of_the_sources_last_connection_keeps_the_destination_out() {
        for is_cut_short in [false, true] {
            let rig = Rig::new().await;
            for volume in ["a", "b"] {
                rig.add_volume(volume).await;
                connect(&rig, volume, "h1").await;
            }
            for volume in ["a", "b"] {
                connect(&rig, volume, "h2").await;
            }
            let id = rig.calls.attachments.get("vm").await.unwrap().migration.unwrap();
            let disconnect = |volume| disconnect(&rig, volume, "h1");
            disconnect("b").await.unwrap();
            rig.members.lock().delay_next =
                Some(|it| matches!(it, Record::Release(_) | Record::Switch(_)));
            let write = async {
                rig.until_a_record_is_delayed().await;
                let volume = rig.members.lock().delayed[0].0;
                write_as_owner(&rig, volume);
                rig.members.lock().deliver_delayed();
            };
            if is_cut_short {
                tokio::select! {
                    ended = disconnect("a") => panic!("{ended:?}"),
                    () = write => {}
                }
                assert!(matches!(disconnect("a").await, Err(Failure::SourceSilent(..))));
                rig.calls.migrations.wish(&id, Wish::Abort).await.unwrap();
            } else {
                tokio::join!(disconnect("a"), write).0.unwrap();
            }
            assert_eq!(rig.calls.migrations.get(&id).await.unwrap().state, MigrationState::Aborted);
            // The guest can start again, even where it was fenced.
            for (volume, id) in [("a", 1), ("b", 2)] {
                let stale = try_connect(&rig, volume, "h2", "h2").await;
                assert!(matches!(stale, Err(Failure::Closed(_))), "W195: {stale:?}");
                try_connect(&rig, volume, "h1", "again").await.unwrap();
                write_as_owner(&rig, VolumeId(id));
            }
        }
    }

    /// Returns the id of a held migration of `a` from `h1` to `h2`.
    async fn migrating() -> (Rig, String) {
        let rig = Rig::new().await;
        rig.add_volume("a").await;
        connect(&rig, "a", "h1").await;
        connect(&rig, "a", "h2").await;
        let id = rig.calls.attachments.get("vm").await.unwrap().migration.unwrap();
        (rig, id)
    }

    /// The call dies with its fence on the way.
    async fn end_source_until_its_fence(rig: &Rig) {
        rig.members.lock().delay_next = Some(|it| matches!(it, Record::Release(_)));
        tokio::select! {
            ended = disconnect(rig, "a", "h1") => panic!("{ended:?}"),
            () = rig.until_a_record_is_delayed() => {}
        }
    }

    /// H181
    #[tokio::test(flavor = "multi_thread")]
    async fn the_reconciler_finishes_a_migration_whose_source_was_fenced_before_it_wrote() {
        for (is_written, end) in [(false, MigrationState::Finished), (true, MigrationState::Open)] {
            let (rig, id) = migrating().await;
            let Calls { connections, migrations, .. } = &*rig.calls;
            connections.tend_migration(&id).await.unwrap();
            assert!(migrations.get(&id).await.unwrap().held);
            end_source_until_its_fence(&rig).await;
            if is_written {
                write_as_owner(&rig, VolumeId(1));
            }
            rig.members.lock().deliver_delayed();
            assert_eq!(connections.tend_migration(&id).await.is_err(), is_written);
            assert_eq!(migrations.get(&id).await.unwrap().state, end);
            if is_written {
                migrations.wish(&id, Wish::Abort).await.unwrap();
                try_connect(&rig, "a", "h2", "again").await.unwrap();
            }
            write_as_owner(&rig, VolumeId(1));
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_destination_needs_no_controller_once_its_idle_source_is_fenced() {
        let (rig, _) = migrating().await;
        end_source_until_its_fence(&rig).await;
        assert_destination_claims_alone(&rig);
    }

    /// H260
    #[tokio::test(flavor = "multi_thread")]
    async fn a_destination_needs_no_controller_though_its_fenced_source_had_written() {
        let (rig, _) = migrating().await;
        end_source_until_its_fence(&rig).await;
        write_as_owner(&rig, VolumeId(1));
        let mut members = rig.members.lock();
        let ownership = members.volumes[&VolumeId(1)].ownership.clone();
        members.deliver_delayed();
        // Its libvirt says that the guest has left.
        let (owner, offer) = (ownership.owner.unwrap().grant, ownership.highest);
        let word = baton_proto::OwnerOnOffer { owner, session: SessionId(1), offer };
        members.commit(VolumeId(1), Record::Yield(word));
        drop(members);
        assert_destination_claims_alone(&rig);
    }

    fn assert_destination_claims_alone(rig: &Rig) {
        let mut members = rig.members.lock();
        members.deliver_delayed();
        let grant = members.volumes[&VolumeId(1)].ownership.offered.as_ref().unwrap().grant;
        members.commit(VolumeId(1), Record::LiftHold(grant));
        let claim = members.commit(VolumeId(1), Record::Claim(grant));
        // A lead disk answers its claim with the migration's key.
        assert!(
            matches!(claim, Answer::Committed { outcome: Outcome::Key(_), .. }),
            "neither host can write"
        );
        let owner = members.volumes[&VolumeId(1)].ownership.owner.as_ref();
        assert_eq!(owner.map(|it| it.grant), Some(grant));
    }

    /// W242. A rebuild takes a connection that it finds with no offer for a closed one.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_destinations_connection_is_logged_after_its_offer_which_does_not_outlast_it() {
        let rig = Rig::new().await;
        rig.add_volume("a").await;
        connect(&rig, "a", "h1").await;
        rig.members.lock().delay_next = Some(|it| matches!(it, Record::Label(_)));
        tokio::select! {
            () = connect(&rig, "a", "h2") => panic!("it was not logged"),
            () = rig.until_a_record_is_delayed() => {}
        }
        let is_offered = || rig.members.lock().volumes[&VolumeId(1)].ownership.offered.is_some();
        assert!(is_offered());
        // That is all that a rebuild would find.
        let mut transaction = rig.catalog.transaction();
        let mut vm: Attachment = transaction.get("vm").await.unwrap().unwrap();
        vm.connections.pop();
        transaction.put(&vm);
        transaction.commit().await.unwrap();
        disconnect(&rig, "a", "h2").await.unwrap();
        assert!(!is_offered());
    }

    /// H182
    #[tokio::test(flavor = "multi_thread")]
    async fn a_connection_that_fails_on_one_host_does_not_keep_its_vm_off_another() {
        let (rig, id) = migrating().await;
        rig.calls.migrations.wish(&id, Wish::Finish).await.unwrap();
        disconnect(&rig, "a", "h2").await.unwrap();
        rig.members.lock().refusing_hosts.insert(HostId::named("h1"));
        try_connect(&rig, "a", "h1", "failed").await.unwrap_err();
        try_connect(&rig, "a", "h2", "again").await.unwrap();
        write_as_owner(&rig, VolumeId(1));
    }
}

//! Certificates and the authority, as an operator sees and steers them.

use std::sync::Arc;

use baton_api::{self as api, NodeMode, Page, Paging};
use baton_proto::{Identity, Party, Role};
use tokio::time::timeout;

use crate::backups::deposits::Deposits;
use crate::catalog::rows::{Holding, Node, RosterVersion};
use crate::catalog::{Catalog, Row};
use crate::failure::{Failure, Result, check_name};
use crate::intent::{Intent, cluster_revision};
use crate::keys::Keys;
use crate::keys::holdings::note_key_holder;
use crate::members::{Fleet, Links, Registrar, Versions};
use crate::nodes::drives::Drives;
use crate::nodes::losses::Losses;
use crate::nodes::modes::NodeModes;
use crate::part::part;
use crate::problems::list;
use crate::repeat::CALL_TIMEOUT;

part! {
    pub struct Certificates {
        name: String,
        catalog: Catalog,
        fleet: Arc<Fleet>,
        links: Arc<Links>,
        registrar: Arc<Registrar>,
        versions: Arc<Versions>,
        keys: Arc<Keys>,
        drives: Arc<Drives>,
        losses: Arc<Losses>,
        node_modes: Arc<NodeModes>,
        deposits: Arc<Deposits>,
    }
}

impl Certificates {
    pub async fn page(&self, paging: &Paging) -> Result<Page<api::Certificate>> {
        let revoked = &self.fleet.roster().revoked;
        crate::paging::shown(
            &self.catalog,
            paging,
            |Holding { member, authority, expires_s, .. }| async move {
                let (role, revoked) = (member.role.into(), revoked.contains(&member));
                api::Certificate { role, name: member.name, authority, expires_s, revoked }
            },
        )
        .await
    }

    pub async fn revision(&self) -> Result<api::Revision> {
        Ok(api::Revision { revision: cluster_revision(self.catalog.get("").await?) })
    }

    pub async fn authority(&self) -> Result<api::Authority> {
        let is_running = |member: &Identity| self.versions.is_connected(member);
        self.keys.issuer.authority(&self.fleet.roster().former_members(), is_running).await
    }

    pub async fn metrics_token(&self) -> Result<api::MetricsToken> {
        let signing = self.keys.signer.read(&mut self.catalog.transaction()).await?;
        Ok(api::MetricsToken { token: signing.authority.metrics_token()? })
    }

    pub async fn replace_authority(&self, number: u32) -> Result<api::Authority> {
        self.keys.signer.replace(self.catalog.transaction(), number).await?;
        self.authority().await
    }

    pub async fn retire_authority(&self, number: u32) -> Result<api::Authority> {
        self.keys.signer.read(&mut self.catalog.transaction()).await?;
        // A leaked key must go though the nodes are away. Each is sent the records when it returns.
        drop(timeout(CALL_TIMEOUT / 2, self.sign_anew()).await);
        self.keys.signer.retire(self.catalog.transaction(), number).await?;
        self.authority().await
    }

    /// A rebuild believes no roster or deposit whose signer's authority has been retired.
    pub async fn sign_anew(&self) -> Result<()> {
        tokio::try_join!(self.registrar.confirm(), self.deposits.sign_anew()).map(drop)
    }

    pub async fn invite(&self, new: &api::NewInvitation, admin: &str) -> Result<api::Invitation> {
        let mut invitation = self.keys.invitations.invite(new, admin).await?;
        if new.roles.contains(&api::Role::Node) {
            // The join asks again.
            let needed_by = timeout(CALL_TIMEOUT / 2, self.needing(&new.name, None)).await;
            invitation.needed_by = needed_by.ok().and_then(Result::ok).unwrap_or_default();
        }
        Ok(invitation)
    }

    /// A machine that takes a node's name shuts out the one that has it, with its disks.
    pub async fn join(&self, join: &api::Join, options: api::JoinOptions) -> Result<api::Joined> {
        let may_replace = async {
            if join.role == api::Role::Node && !options.accept_data_loss {
                let needed_by = self.needing(&join.name, Some(options)).await?;
                if !needed_by.is_empty() {
                    return Err(Failure::ReplacesLastCopies(join.name.clone(), list(&needed_by)));
                }
            }
            Ok(())
        };
        let mut joined = self.keys.invitations.join(join, may_replace).await?;
        if join.role == api::Role::Node {
            joined.former = self.catalog.get(&join.name).await?.map(|it| self.former(it));
        }
        Ok(joined)
    }

    fn former(&self, node: Node) -> api::FormerNode {
        let drives = self.drives.reported(&node);
        let drive_capacity_bytes = drives.iter().map(|it| it.capacity_bytes).max().unwrap_or(0);
        let drives = drives.into_iter().map(|it| it.path).collect();
        let (cores, port) = (node.shard_count - node.retiring, node.address.port());
        let zone = node.zone().map(str::to_owned);
        api::FormerNode { rack: node.rack, zone, cores, port, drives, drive_capacity_bytes }
    }

    /// The first volumes that can't do without a node, unless the joining machine has its disks.
    /// An invitation has no such machine yet, and has no copies read.
    async fn needing(&self, node: &str, joining: Option<api::JoinOptions>) -> Result<Vec<String>> {
        let (is_final, joining) = (joining.is_some(), joining.unwrap_or_default());
        let kept = joining.has_data_of;
        let is_kept = |node: &Node| {
            Some(node.address.ip()) == kept
                && node.shards.get(&0).is_some_and(|it| Some(it.disk.0) == joining.has_disk)
        };
        match self.catalog.get::<Node>(node).await? {
            Some(node) if node.mode != NodeMode::Removed && !is_kept(&node) => {
                let roster = self.registrar.refresh().await?;
                let exempt = match kept {
                    Some(former) => self.losses.left_with(&node, former).await?,
                    None => Default::default(),
                };
                // One that runs is stopped too. Just after a rebuild, none of its reports has counted yet.
                let runs = |it| self.fleet.is_up(it) || self.links.is_responsive(Party::Shard(it));
                if node.running_shards().any(runs) {
                    let alone = Default::default();
                    match self.node_modes.check_spare_but_for(&node, &alone, &exempt, &roster).await
                    {
                        Err(
                            Failure::WouldLoseMajority { volume, .. }
                            | Failure::WouldStrandHost { volume, .. }
                            | Failure::WouldStrandClone { volume, .. }
                            | Failure::RemnantIsRead { volume, .. },
                        ) => return Ok(vec![volume]),
                        // A check that has not ended says nothing, and the repeated call resumes it.
                        checked => checked?,
                    }
                }
                let at_risk = match is_final {
                    true => self.losses.surely_without(&node, exempt).await?,
                    false => self.losses.without(&node, exempt).await?,
                };
                Ok(at_risk.first)
            }
            _ => Ok(Vec::new()),
        }
    }

    pub async fn revoke(
        &self,
        revocation: &api::NewRevocation,
        intent: &Intent,
    ) -> Result<api::Revocation> {
        check_name(&revocation.name)?;
        let role = Role::from(revocation.role);
        if role == Role::Control && revocation.name == self.name {
            return Err(Failure::OwnRevocation(self.name.clone()));
        }
        let mut transaction = self.catalog.transaction();
        let member = Identity::new(role, &revocation.name);
        self.keys.invitations.check_revocable(&member, revocation.in_advance).await?;
        // Or a late copy of this commit would put back an old version of the roster.
        let is_repeat = transaction.get::<Identity>(&member.key()).await?.is_some();
        if !is_repeat {
            intent.check_cluster(&mut transaction).await?;
        }
        if !is_repeat
            && role == Role::Node
            && let Some(node) = transaction.get::<Node>(&member.name).await?
            && node.mode != NodeMode::Removed
        {
            if !revocation.accept_data_loss {
                // Two nodes that may each go, but not both, must not be let go at once.
                transaction.get::<RosterVersion>("").await?;
                self.registrar.refresh().await?;
                let at_risk = self.losses.surely_without(&node, Default::default()).await?;
                if at_risk.count > 0 {
                    return Err(Failure::RevokesLastCopies(node.name, list(&at_risk.first)));
                }
            }
            transaction.put(&Node { has_lost_disk: baton_proto::Since(true), ..node });
        }
        if !is_repeat && role == Role::Control {
            let unlisted = self.keys.issuer.with_other_keys();
            let binds = self.versions.in_force() >= baton_proto::Version::UNLISTED_KEYS;
            if binds && !unlisted.is_empty() && !revocation.accept_data_loss {
                return Err(Failure::RevokesUnlisted(list(&unlisted)));
            }
            let trust = self.keys.signer.read(&mut transaction).await?.trust;
            note_key_holder(&self.catalog, &mut transaction, &member, &trust).await?;
        }
        transaction.put(&member);
        self.registrar.commit(transaction).await?;
        self.registrar.confirm().await?;
        Ok(api::Revocation { role: revocation.role, name: member.name })
    }

    pub async fn revocations(&self, paging: &Paging) -> Result<Page<api::Revocation>> {
        crate::paging::shown(&self.catalog, paging, |Identity { role, name }| async move {
            api::Revocation { role: role.into(), name }
        })
        .await
    }
}

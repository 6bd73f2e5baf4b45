//! Making, changing and deleting volumes.
//!
//! A clone of a volume comes from a snapshot that exists only meanwhile. That is named after the clone, so
//! a repeat of the call, or the clone's deletion, removes one that a crash has left.

use baton_api::{self as api, Limits, Meant, NewVolume, Origin, VolumeChange};
use baton_proto::{NAME_RULE, is_valid_name};
use tonic::{Code, Status};

use super::parameters::{Sizes, limits};
use super::{Controller, refusal};
use crate::access::Access;
use crate::grpc::required;
use crate::messages::{
    Confirmed, ContentSource, ControllerExpand, CreateVolume, Empty, Expanded, Id, List, Modify,
    OneVolume, Validate, Validated, Volume, Volumes,
};

/// Of the snapshots that exist only while a volume is cloned.
pub const ORIGIN_PREFIX: &str = "csi-origin.";

impl Controller {
    pub(super) async fn create_volume(&self, request: CreateVolume) -> Result<OneVolume, Status> {
        let name = new_name(&request.name)?;
        Access::check_all(&request.volume_capabilities)?;
        let sizes = Sizes::of(request.capacity_range.as_ref())?;
        let limits =
            limits(Limits::default(), &[&request.parameters, &request.mutable_parameters])?;
        let source = request.volume_content_source.as_ref();
        let _busy = self.busy.take(name)?;
        let made = async {
            let new = match self.find_volume(name).await? {
                // Only a repeat of the call that began it says that it is complete.
                Some(old)
                    if sizes.contains(old.size_bytes) && source_of(&old).as_ref() == source =>
                {
                    NewVolume { from: old.from, size_bytes: Some(old.size_bytes), ..named(name) }
                }
                Some(_) => {
                    let why = format!("volume {name} exists, with another size or source");
                    return Err(Status::already_exists(why));
                }
                None => self.describe(name, &sizes, source).await?,
            };
            self.baton.create(&new).await.map_err(refusal)
        };
        let made = made.await;
        let may_go_on = made.as_ref().is_err_and(|it| it.code() == Code::Unavailable);
        if source.is_some_and(|it| it.volume.is_some()) && !may_go_on {
            self.remove_snapshot(&origin_of(name)).await.map_err(unfinished)?;
        }
        let mut volume = made?;
        if limits != Limits::default() {
            let change = VolumeChange { limits: Some(limits), ..VolumeChange::default() };
            volume = self.change(&volume, &change).await.map_err(unfinished)?;
        }
        Ok(shown(&volume))
    }

    async fn describe(
        &self,
        name: &str,
        sizes: &Sizes,
        source: Option<&ContentSource>,
    ) -> Result<NewVolume, Status> {
        let snapshot = match source.map(|it| (&it.snapshot, &it.volume)) {
            None => {
                return Ok(NewVolume { size_bytes: Some(sizes.smallest(None)?), ..named(name) });
            }
            Some((Some(snapshot), None)) => self.snapshot(&snapshot.id).await?,
            Some((None, Some(volume))) => {
                let source = self.volume(&volume.id).await?;
                sizes.smallest(Some(source.size_bytes))?;
                self.baton.take_snapshot(&origin_of(name), &[source.name]).await.map_err(refusal)?
            }
            Some(_) => {
                return Err(Status::invalid_argument("a source is either a snapshot or a volume"));
            }
        };
        let [disk] = &snapshot.disks[..] else {
            let why = format!(
                "snapshot {} is of several volumes: use `baton volume create`",
                snapshot.name
            );
            return Err(Status::invalid_argument(why));
        };
        let from = Origin { snapshot: snapshot.name.clone(), volume: disk.volume.clone() };
        let size_bytes = Some(sizes.smallest(Some(disk.size_bytes))?);
        Ok(NewVolume { from: Some(from), size_bytes, ..named(name) })
    }

    pub(super) async fn delete_volume(&self, Id { id: name }: Id) -> Result<Empty, Status> {
        let _busy = self.busy.take(&name)?;
        let found = self.find_volume(&name).await?;
        if is_valid_name(&name) {
            self.remove_snapshot(&origin_of(&name)).await?;
            // Nothing has id 0, so that only completes an earlier deletion that got no answer.
            let meant = Meant::id(found.map_or(0, |it| it.id));
            self.baton.meaning(meant).delete_volume(&name).await.map_err(refusal)?;
        }
        Ok(Empty {})
    }

    pub(super) async fn list_volumes(&self, request: List) -> Result<Volumes, Status> {
        let show = |volume: api::Volume| Some((volume.name.clone(), shown(&volume)));
        let (entries, next_token) = self.list(&request, show).await?;
        Ok(Volumes { entries, next_token })
    }

    pub(super) async fn validate(&self, request: Validate) -> Result<Validated, Status> {
        let Validate { volume_id, volume_capabilities, parameters, mutable_parameters } = request;
        if volume_capabilities.is_empty() {
            return Err(Status::invalid_argument("a volume capability is required"));
        }
        self.volume(&volume_id).await?;
        let limits = limits(Limits::default(), &[&parameters, &mutable_parameters]);
        Ok(match Access::check_all(&volume_capabilities).and(limits) {
            Ok(_) => Validated {
                confirmed: Some(Confirmed { volume_capabilities, parameters, mutable_parameters }),
                message: String::new(),
            },
            Err(why) => Validated { confirmed: None, message: why.message().to_owned() },
        })
    }

    /// Baton answers once the volume's devices have grown, so only a file system needs more.
    pub(super) async fn expand(&self, request: ControllerExpand) -> Result<Expanded, Status> {
        let range = request.capacity_range.as_ref();
        let range =
            range.ok_or_else(|| Status::invalid_argument("a range of sizes is required"))?;
        let (sizes, _busy) = (Sizes::of(Some(range))?, self.busy.take(&request.volume_id)?);
        let volume = self.volume(&request.volume_id).await?;
        let size_bytes = sizes.smallest(volume.growing_to_bytes.max(Some(volume.size_bytes)))?;
        let change = VolumeChange { size_bytes: Some(size_bytes), ..VolumeChange::default() };
        self.change(&volume, &change).await?;
        let is_block = request.volume_capability.is_some_and(|it| it.block.is_some());
        Ok(Expanded { capacity_bytes: size_bytes as i64, node_expansion_required: !is_block })
    }

    pub(super) async fn modify(&self, request: Modify) -> Result<Empty, Status> {
        let _busy = self.busy.take(&request.volume_id)?;
        let volume = self.volume(&request.volume_id).await?;
        let limits = Some(limits(volume.limits, &[&request.mutable_parameters])?);
        self.change(&volume, &VolumeChange { limits, ..VolumeChange::default() }).await?;
        Ok(Empty {})
    }

    async fn change(
        &self,
        volume: &api::Volume,
        change: &VolumeChange,
    ) -> Result<api::Volume, Status> {
        let baton = self.baton.meaning(Meant::id(volume.id));
        baton.change_volume(&volume.name, change).await.map_err(refusal)
    }
}

pub fn new_name(name: &str) -> Result<&str, Status> {
    if is_valid_name(required("a name", name)?) && !name.starts_with(ORIGIN_PREFIX) {
        return Ok(name);
    }
    let why = format!("a name must be {NAME_RULE}, and not begin with {ORIGIN_PREFIX}");
    Err(Status::invalid_argument(why))
}

/// The volume may exist, so the caller must not give the call up.
fn unfinished(failure: Status) -> Status {
    Status::unavailable(failure.message())
}

fn named(name: &str) -> NewVolume {
    NewVolume { name: name.to_owned(), ..NewVolume::default() }
}

fn origin_of(clone: &str) -> String {
    let plain = format!("{ORIGIN_PREFIX}{clone}");
    if is_valid_name(&plain) { plain } else { format!("{ORIGIN_PREFIX}{}", crate::digest(clone)) }
}

fn source_of(volume: &api::Volume) -> Option<ContentSource> {
    let Origin { snapshot, volume: source } = volume.from.clone()?;
    Some(match snapshot == origin_of(&volume.name) {
        true => ContentSource { snapshot: None, volume: Some(Id { id: source }) },
        false => ContentSource { snapshot: Some(Id { id: snapshot }), volume: None },
    })
}

fn shown(volume: &api::Volume) -> OneVolume {
    let (capacity_bytes, volume_id) = (volume.size_bytes as i64, volume.name.clone());
    OneVolume {
        volume: Some(Volume { capacity_bytes, volume_id, content_source: source_of(volume) }),
    }
}

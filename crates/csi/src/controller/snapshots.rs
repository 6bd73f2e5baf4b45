//! Snapshots of single volumes. Each is ready at once, and outlives its volume.

use baton_api::{self as api, Meant};
use baton_proto::is_valid_name;
use tonic::Status;

use super::volumes::{ORIGIN_PREFIX, new_name};
use super::{Controller, if_found, parameters, refusal};
use crate::grpc::required;
use crate::messages::{
    CreateSnapshot, Empty, Id, List, OneSnapshot, Snapshot, Snapshots, Timestamp,
};

impl Controller {
    pub(super) async fn create_snapshot(
        &self,
        request: CreateSnapshot,
    ) -> Result<OneSnapshot, Status> {
        let name = new_name(&request.name)?;
        let volume = required("the volume's id", &request.source_volume_id)?;
        if let Some((key, _)) = parameters::own(&request.parameters).next() {
            return Err(Status::invalid_argument(format!(
                "a snapshot has no parameters, such as {key:?}"
            )));
        }
        let snapshot = self.baton.take_snapshot(name, &[volume]).await.map_err(refusal)?;
        shown(&snapshot).ok_or_else(|| Status::internal("Baton has answered with another snapshot"))
    }

    pub(super) async fn delete_snapshot(&self, Id { id: name }: Id) -> Result<Empty, Status> {
        self.remove_snapshot(&name).await.map(|()| Empty {})
    }

    pub(super) async fn remove_snapshot(&self, name: &str) -> Result<(), Status> {
        let found = self.find_snapshot(name).await?;
        if !is_valid_name(name) {
            return Ok(());
        }
        // Nothing has id 0, so that only completes an earlier call that got no answer.
        let meant = Meant::id(found.map_or(0, |it| it.id));
        self.baton.meaning(meant).delete_snapshot(name).await.map_err(refusal)
    }

    pub(super) async fn list_snapshots(&self, request: List) -> Result<Snapshots, Status> {
        let source = &request.source_volume_id;
        let show = |snapshot: api::Snapshot| {
            let entry =
                shown(&snapshot).filter(|_| source.is_empty() || snapshot.volumes.contains(source));
            Some((snapshot.name, entry?))
        };
        let (entries, next_token) = match request.snapshot_id.as_str() {
            "" => self.list(&request, show).await?,
            id => (
                Vec::from_iter(self.find_snapshot(id).await?.and_then(show).map(|it| it.1)),
                String::new(),
            ),
        };
        Ok(Snapshots { entries, next_token })
    }

    pub(super) async fn snapshot(&self, id: &str) -> Result<api::Snapshot, Status> {
        let missing = || Status::not_found(format!("Baton has no snapshot named {id:?}"));
        self.find_snapshot(id).await?.ok_or_else(missing)
    }

    async fn find_snapshot(&self, id: &str) -> Result<Option<api::Snapshot>, Status> {
        match is_valid_name(required("the snapshot's id", id)?) {
            true => if_found(self.baton.snapshot(id).await),
            false => Ok(None),
        }
    }
}

/// `None` for one of several volumes, or one that is only a clone's origin.
fn shown(snapshot: &api::Snapshot) -> Option<OneSnapshot> {
    let [disk] = &snapshot.disks[..] else { return None };
    let created: jiff::Timestamp = snapshot.created.parse().ok()?;
    let snapshot = Snapshot {
        size_bytes: disk.size_bytes as i64,
        snapshot_id: snapshot.name.clone(),
        source_volume_id: disk.volume.clone(),
        creation_time: Some(Timestamp {
            seconds: created.as_second(),
            nanos: created.subsec_nanosecond(),
        }),
        ready_to_use: true,
    };
    (!snapshot.snapshot_id.starts_with(ORIGIN_PREFIX))
        .then_some(OneSnapshot { snapshot: Some(snapshot) })
}

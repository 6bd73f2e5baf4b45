//! CSI's controller service. It keeps no state, and a volume's handle is its name, which survives a salvage.

mod parameters;
mod publishing;
mod snapshots;
mod volumes;

use std::sync::Arc;

use baton_api::{Client, Code, Listed, NodeMode, Paging};
use baton_proto::is_valid_name;
use baton_proto::limits::REPLICAS;
use prost::Message;
use prost::bytes::Bytes;
use tonic::Status;

use self::parameters::SIZE_MAX;
use crate::access::Access;
use crate::grpc::{Answer, Busy, Service, decode, required, unknown};
use crate::messages::{Capabilities, Capacity, GetCapacity, List, Size};

/// Volumes, publishing, lists, capacity, snapshots, their lists, clones, growth, ReadWriteOncePod and limits.
const CAPABILITIES: [i32; 10] = [1, 2, 3, 4, 5, 6, 7, 9, 13, 14];
const PAGE_MAX: usize = 1000;
/// A page's token is this, and the last name of the page before.
const TOKEN_PREFIX: &str = "after:";

pub struct Controller {
    baton: Client,
    busy: Busy,
    /// The generations of the detaches whose caller has been told that writes may be lost.
    told_of_losses: parking_lot::Mutex<std::collections::BTreeSet<(String, u64)>>,
}

impl Service for Controller {
    async fn call(self: Arc<Self>, method: &str, it: Bytes) -> Answer {
        Ok(match method.strip_prefix("Controller/").unwrap_or_default() {
            "ControllerGetCapabilities" => Capabilities::of(&CAPABILITIES).encode_to_vec(),
            "CreateVolume" => self.create_volume(decode(it)?).await?.encode_to_vec(),
            "DeleteVolume" => self.delete_volume(decode(it)?).await?.encode_to_vec(),
            "ListVolumes" => self.list_volumes(decode(it)?).await?.encode_to_vec(),
            "ValidateVolumeCapabilities" => self.validate(decode(it)?).await?.encode_to_vec(),
            "ControllerExpandVolume" => self.expand(decode(it)?).await?.encode_to_vec(),
            "ControllerModifyVolume" => self.modify(decode(it)?).await?.encode_to_vec(),
            "ControllerPublishVolume" => self.publish(decode(it)?).await?.encode_to_vec(),
            "ControllerUnpublishVolume" => self.unpublish(decode(it)?).await?.encode_to_vec(),
            "CreateSnapshot" => self.create_snapshot(decode(it)?).await?.encode_to_vec(),
            "DeleteSnapshot" => self.delete_snapshot(decode(it)?).await?.encode_to_vec(),
            "ListSnapshots" => self.list_snapshots(decode(it)?).await?.encode_to_vec(),
            "GetCapacity" => self.capacity(decode(it)?).await?.encode_to_vec(),
            _ => return Err(unknown(method)),
        })
    }
}

impl Controller {
    pub fn new(baton: Client) -> Arc<Self> {
        Arc::new(Self { baton, busy: Busy::default(), told_of_losses: Default::default() })
    }

    /// How much more could be written. Volumes are thin, so larger ones can be made.
    async fn capacity(&self, request: GetCapacity) -> Result<Capacity, Status> {
        if request.volume_capabilities.iter().any(|it| Access::of(Some(it)).is_err()) {
            return Ok(Capacity::default());
        }
        let status = self.baton.status().await.map_err(refusal)?;
        if status.waiting_for_reports {
            return Err(Status::unavailable("Baton's controller has yet to hear from its nodes"));
        }
        let usable = status.nodes.iter().filter(|it| it.up && it.mode == NodeMode::Active);
        let free: u64 = usable.map(|it| it.capacity_bytes.saturating_sub(it.used_bytes)).sum();
        Ok(Capacity {
            available_capacity: (free / REPLICAS as u64) as i64,
            maximum_volume_size: Some(Size { bytes: SIZE_MAX as i64 }),
        })
    }

    async fn find_volume(&self, id: &str) -> Result<Option<baton_api::Volume>, Status> {
        match is_valid_name(required("the volume's id", id)?) {
            true => if_found(self.baton.volume(id).await),
            false => Ok(None),
        }
    }

    async fn volume(&self, id: &str) -> Result<baton_api::Volume, Status> {
        let missing = || Status::not_found(format!("Baton has no volume named {id:?}"));
        self.find_volume(id).await?.ok_or_else(missing)
    }

    /// One page of the items that `show` keeps, each of which it gives with its name, and the next's token.
    async fn list<T: Listed, Entry>(
        &self,
        request: &List,
        show: impl Fn(T) -> Option<(String, Entry)>,
    ) -> Result<(Vec<Entry>, String), Status> {
        let wanted = match usize::try_from(request.max_entries) {
            Ok(0) => usize::MAX,
            Ok(wanted) => wanted,
            Err(_) => return Err(Status::invalid_argument("max_entries is negative")),
        };
        let mut after = match request.starting_token.strip_prefix(TOKEN_PREFIX) {
            _ if request.starting_token.is_empty() => None,
            Some(name) if is_valid_name(name) => Some(name.to_owned()),
            _ => {
                return Err(Status::aborted(
                    "that token is not this driver's: begin the list again",
                ));
            }
        };
        let mut entries = Vec::new();
        loop {
            let paging = Paging { after, limit: Some(PAGE_MAX.min(wanted.saturating_add(1))) };
            let page = self.baton.page::<T>(&paging).await.map_err(refusal)?;
            entries.extend(page.items.into_iter().filter_map(&show));
            after = page.next;
            if entries.len() > wanted || after.is_none() {
                break;
            }
        }
        let token = entries.get(wanted).map(|_| format!("{TOKEN_PREFIX}{}", entries[wanted - 1].0));
        Ok((entries.into_iter().take(wanted).map(|it| it.1).collect(), token.unwrap_or_default()))
    }
}

/// A sidecar gives a call up for good unless its code says that it may yet take effect, as UNAVAILABLE does.
fn refusal(error: baton_api::Error) -> Status {
    let code = match error.code() {
        None => tonic::Code::Unavailable,
        Some(Code::Exists) => tonic::Code::AlreadyExists,
        Some(Code::Changed) => tonic::Code::Aborted,
        Some(code) => match code.status() {
            400 => tonic::Code::InvalidArgument,
            401 => tonic::Code::Unauthenticated,
            403 => tonic::Code::PermissionDenied,
            404 => tonic::Code::NotFound,
            409 => tonic::Code::FailedPrecondition,
            507 => tonic::Code::ResourceExhausted,
            _ => tonic::Code::Unavailable,
        },
    };
    Status::new(code, error.to_string())
}

fn if_found<T>(answer: Result<T, baton_api::Error>) -> Result<Option<T>, Status> {
    crate::if_found(answer).map_err(refusal)
}

//! CSI's own calls to attach a volume to one node. Kubernetes does not make them, since the
//! [attacher](crate::attacher) takes their place. Offering them has the provisioner wait for a volume's
//! VolumeAttachments before it deletes that.

use baton_api::NewConnection;
use baton_proto::is_valid_name;
use tonic::Status;

use super::{Controller, if_found, refusal};
use crate::access::Access;
use crate::grant::{ANY_POD, Grant};
use crate::grpc::required;
use crate::messages::{ControllerPublish, ControllerUnpublish, Empty, Published};

/// Of these calls' attachments. The attacher leaves them alone.
const PREFIX: &str = "csi.";

impl Controller {
    pub(super) async fn publish(&self, request: ControllerPublish) -> Result<Published, Status> {
        let host = required("the node's id", &request.node_id)?;
        if Access::of(request.volume_capability.as_ref())? == (Access::Block { is_shared: true }) {
            return Err(Status::invalid_argument(
                "only the driver's own attacher can attach a ReadWriteMany volume: don't run external-attacher",
            ));
        }
        let _busy = self.busy.take(&request.volume_id)?;
        let volume = self.volume(&request.volume_id).await?.name;
        if !is_valid_name(host) || if_found(self.baton.host(host).await)?.is_none() {
            return Err(Status::not_found(format!("Baton has no host named {host:?}")));
        }
        // Each node has an attachment of its own, so Baton refuses a second.
        let name = format!("{PREFIX}{}", crate::digest(&format!("{host}/{volume}")));
        let (attachment, host) = (name.clone(), host.to_owned());
        let new = NewConnection { name, attachment, host, device: true, hold_writes: None };
        let connected = self.baton.connect(&volume, &new).await.map_err(refusal)?;
        let device =
            connected.device.ok_or_else(|| Status::internal("Baton has given no device"))?;
        let grant = Grant { device, connection: 0, launcher: None };
        Ok(Published { publish_context: [(ANY_POD.to_owned(), grant.encode())].into() })
    }

    pub(super) async fn unpublish(&self, request: ControllerUnpublish) -> Result<Empty, Status> {
        let _busy = self.busy.take(&request.volume_id)?;
        let Some(volume) = self.find_volume(&request.volume_id).await? else { return Ok(Empty {}) };
        if let Some(name) = &volume.attachment {
            let attachment = match name.starts_with(PREFIX) {
                true => if_found(self.baton.attachment(name).await)?,
                false => None,
            };
            let is_meant = |it: &baton_api::Attachment| {
                request.node_id.is_empty() || it.host == request.node_id
            };
            let Some(it) = attachment.filter(is_meant) else { return Ok(Empty {}) };
            self.baton.meaning(it.meant()).detach(name).await.map_err(refusal)?;
        }
        self.tell_of_loss(&volume.name).await.map(|()| Empty {})
    }

    /// An error is all that CSI lets it say. It comes once, so that the caller's next try succeeds.
    async fn tell_of_loss(&self, volume: &str) -> Result<(), Status> {
        let history = if_found(self.baton.history(volume).await)?;
        match history.as_ref().and_then(|it| it.unsaved_detach()) {
            Some(it) if self.told_of_losses.lock().insert((volume.to_owned(), it.number)) => {
                Err(Status::data_loss(format!("{volume} was {}", it.reason)))
            }
            _ => Ok(()),
        }
    }
}

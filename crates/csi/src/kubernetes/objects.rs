//! The fields that the attacher reads of Kubernetes's and KubeVirt's objects, and the facts that they make.

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::attacher::facts::{Disk, Mode, Pod, Request, Role, Vm};
use crate::messages::Map;
use crate::{DRIVER, grant};

pub trait Object: DeserializeOwned {
    const GROUP: &str;
    const PLURAL: &str;
    type Fact;

    /// `None` if it is of no concern to the driver.
    fn fact(self) -> Option<Self::Fact>;

    fn path(namespace: Option<&str>) -> String {
        let namespace = namespace.map(|it| format!("namespaces/{it}/")).unwrap_or_default();
        format!("{}/{namespace}{}", Self::GROUP, Self::PLURAL)
    }
}

/// Structs whose fields may all be left out.
macro_rules! parts {
    ($($visibility:vis struct $name:ident { $($fields:tt)* })*) => {$(
        #[derive(Default, Deserialize)]
        #[serde(default, rename_all = "camelCase")]
        $visibility struct $name { $($fields)* }
    )*};
}

parts! {
    pub struct Bare { pub metadata: Metadata }
    pub struct Metadata {
        pub uid: String,
        pub resource_version: String,
        pub r#continue: String,
        name: String,
        namespace: String,
        deletion_timestamp: Option<String>,
        labels: Map,
        owner_references: Vec<Owner>,
    }
    struct Owner { api_version: String, kind: String, name: String, uid: String, controller: bool }

    pub struct PodObject { metadata: Metadata, spec: PodSpec, status: PodStatus }
    struct PodSpec { node_name: String, volumes: Vec<PodVolume> }
    struct PodVolume { name: String, persistent_volume_claim: Option<Claim>, ephemeral: Option<Bare> }
    struct Claim { claim_name: String }
    struct PodStatus { phase: String }

    pub struct PersistentVolume { metadata: Metadata, spec: VolumeSpec }
    struct VolumeSpec { csi: Csi, claim_ref: Option<Metadata>, access_modes: Vec<String>, volume_mode: String }
    struct Csi { driver: String, volume_handle: String }

    pub struct VolumeAttachment { metadata: Metadata, spec: AttachmentSpec, status: AttachmentStatus }
    struct AttachmentSpec { attacher: String, node_name: String, source: AttachmentSource }
    struct AttachmentSource { persistent_volume_name: String }
    struct AttachmentStatus { attachment_metadata: Map }

    pub struct VirtualMachineInstance { metadata: Metadata, spec: Value, status: Value }
}

impl Object for PodObject {
    const GROUP: &str = "api/v1";
    const PLURAL: &str = "pods";
    type Fact = Pod;

    fn fact(self) -> Option<Pod> {
        let Metadata { uid, name, namespace, deletion_timestamp, labels, owner_references, .. } =
            self.metadata;
        let is_hot_plug = labels.get("kubevirt.io").is_some_and(|it| it == "hotplug-disk");
        let role = match owner_references.into_iter().find(|it| it.controller) {
            // An owner's fields are a tenant's to choose, and go into names and paths.
            Some(it)
                if !is_plain(&it.uid, 36) || it.uid.contains('.') || !is_plain(&it.name, 253) =>
            {
                Role::Ordinary
            }
            Some(it)
                if it.kind == "VirtualMachineInstance"
                    && it.api_version.starts_with("kubevirt.io/") =>
            {
                Role::Launcher { vm: it.uid, vm_name: it.name }
            }
            Some(it) if it.kind == "Pod" && is_hot_plug => Role::HotPlug { launcher: it.uid },
            _ => Role::Ordinary,
        };
        let claim = |it: PodVolume| {
            let generic = it.ephemeral.map(|_| format!("{name}-{}", it.name));
            it.persistent_volume_claim.map(|it| it.claim_name).or(generic)
        };
        let claims = Vec::from_iter(self.spec.volumes.into_iter().filter_map(claim));
        let killed_at =
            deletion_timestamp.and_then(|it| it.parse().ok()).map(jiff::Timestamp::as_second);
        let has_ended = matches!(self.status.phase.as_str(), "Succeeded" | "Failed");
        let pod = Pod {
            uid,
            namespace,
            name,
            node: self.spec.node_name,
            role,
            claims,
            has_ended,
            killed_at,
        };
        (!pod.node.is_empty() && (pod.vm().is_some() || !pod.claims.is_empty())).then_some(pod)
    }
}

impl Object for PersistentVolume {
    const GROUP: &str = "api/v1";
    const PLURAL: &str = "persistentvolumes";
    type Fact = Disk;

    fn fact(self) -> Option<Disk> {
        let VolumeSpec { csi, claim_ref, access_modes, volume_mode } = self.spec;
        let claim = claim_ref.filter(|_| csi.driver == DRIVER)?;
        let mode = match (volume_mode.as_str(), access_modes.iter().any(|it| it == "ReadWriteMany"))
        {
            ("Block", true) => Mode::SharedBlock,
            ("Block", false) => Mode::Block,
            _ => Mode::FileSystem,
        };
        let Metadata { uid, name, .. } = self.metadata;
        Some(Disk {
            uid,
            name,
            volume: csi.volume_handle,
            namespace: claim.namespace,
            claim: claim.name,
            mode,
        })
    }
}

impl Object for VolumeAttachment {
    const GROUP: &str = "apis/storage.k8s.io/v1";
    const PLURAL: &str = "volumeattachments";
    type Fact = Request;

    fn fact(self) -> Option<Request> {
        (self.spec.attacher == DRIVER).then(|| Request {
            uid: self.metadata.uid,
            name: self.metadata.name,
            version: self.metadata.resource_version,
            node: self.spec.node_name,
            disk: self.spec.source.persistent_volume_name,
            is_going: self.metadata.deletion_timestamp.is_some(),
            grants: grant::decode(&self.status.attachment_metadata),
        })
    }
}

impl VolumeAttachment {
    /// As Kubernetes makes it.
    pub fn name_for(volume: &str, node: &str) -> String {
        let sum = ring::digest::digest(
            &ring::digest::SHA256,
            format!("{volume}{DRIVER}{node}").as_bytes(),
        );
        format!("csi-{}", hex::encode(sum))
    }
}

impl Object for VirtualMachineInstance {
    const GROUP: &str = "apis/kubevirt.io/v1";
    const PLURAL: &str = "virtualmachineinstances";
    type Fact = Vm;

    /// A disk leaves the status only once the guest has let go of it.
    fn fact(self) -> Option<Vm> {
        let (spec, status) = (&self.spec, &self.status);
        let text = |value: &Value| value.as_str().map(str::to_owned);
        let places = [
            (&spec["volumes"], "/persistentVolumeClaim/claimName"),
            (&spec["volumes"], "/dataVolume/name"),
            (&spec["volumes"], "/memoryDump/claimName"),
            (&spec["utilityVolumes"], "/claimName"),
            (&status["volumeStatus"], "/persistentVolumeClaimInfo/claimName"),
            (&status["migratedVolumes"], "/sourcePVCInfo/claimName"),
            (&status["migratedVolumes"], "/destinationPVCInfo/claimName"),
        ];
        let claims = places.into_iter().flat_map(|(list, place)| {
            list.as_array().into_iter().flatten().filter_map(move |it| text(it.pointer(place)?))
        });
        let migration = &status["migrationState"];
        Some(Vm {
            claims: claims.collect(),
            node: text(&status["nodeName"]),
            failed_target: text(&migration["targetPod"]).filter(|_| migration["failed"] == true),
            uid: self.metadata.uid,
        })
    }
}

fn is_plain(name: &str, length_max: usize) -> bool {
    name.len() <= length_max
        && name.starts_with(|it: char| it.is_ascii_alphanumeric())
        && name.bytes().all(|it| it.is_ascii_alphanumeric() || b".-".contains(&it))
}

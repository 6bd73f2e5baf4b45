//! What the controller tells a node's plug-in. It travels in a VolumeAttachment's `attachmentMetadata`,
//! which kubelet reads anew for each call, and passes on as the publish context.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::messages::Map;

/// In place of a pod's UID, for an orchestrator that attaches by CSI's own calls.
pub const ANY_POD: &str = "any";

/// By the UID of the pod that may use each.
pub type Grants = BTreeMap<String, Grant>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    /// The agent's link to the block device.
    pub device: String,
    /// The id of the connection that it belongs to.
    #[serde(default)]
    pub connection: u64,
    /// The UID of the launcher whose guest uses it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub launcher: Option<String>,
}

impl Grant {
    pub fn encode(&self) -> String {
        serde_json::to_string(self).expect("it has only strings and a number")
    }
}

/// It leaves out entries of other kinds.
pub fn decode(context: &Map) -> Grants {
    let decode =
        |(pod, grant): (&String, &String)| Some((pod.clone(), serde_json::from_str(grant).ok()?));
    context.iter().filter_map(decode).collect()
}

//! The repository's label, which names its format and its key, and shows that its storage is there.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use baton_proto::is_valid_name;
use serde::{Deserialize, Serialize};

use super::{Repository, Shared, Vm, json};
use crate::error::{CHANGED, MISSING};
use crate::parity::Parity;
use crate::{Error, Result};

const LABEL: &str = "baton-backups.json";
const LABELS_PARITY: &str = "baton-backups.json.parity";
const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Label {
    format: u32,
    /// Present, but null if there is no key.
    #[serde(deserialize_with = "Option::deserialize")]
    key_id: Option<String>,
}

impl Repository {
    /// Sees that it is there, and has our format and key.
    pub async fn check(&self, create: bool) -> Result<()> {
        let shared = &*self.0;
        // At once, so that an outage takes no longer to show.
        let (mut label, parity) =
            tokio::join!(shared.label(), shared.storage.get(LABELS_PARITY, None));
        let parity = parity.ok().flatten();
        if label.is_err() && parity.is_some() {
            label = shared.label().await;
        }
        let label = match label {
            Err(error @ Error::Storage(_)) => return shared.mend_label(None, parity, error).await,
            label => label?,
        };
        let label = match label {
            Some(label) => label,
            None => shared.begin(create).await?,
        };
        match shared.judge(&label) {
            Err(error) if shared.may_have_rotted(&label, &error) => {
                shared.mend_label(Some(label), parity, error).await
            }
            verdict => verdict,
        }
    }
}

impl Vm {
    /// Stores the label's parity where the keys allow, unless the right one is there.
    pub(crate) async fn protect_label(&self) {
        self.try_writing(self.renew_parity(LABELS_PARITY, self.shared.own_label())).await;
    }
}

impl Shared {
    fn own_label(&self) -> Vec<u8> {
        json(&Label { format: FORMAT, key_id: self.sealer.key_id() })
    }

    fn damaged_label(&self, sign: &str) -> Error {
        let ours = self.own_label();
        let text = String::from_utf8_lossy(&ours);
        Error::damaged(
            LABEL,
            format!("{sign}. If the key, or the lack of one, is right, it held {text}"),
        )
    }

    /// For a place that shows no label. Returns the one that it then has.
    async fn begin(&self, create: bool) -> Result<Vec<u8>> {
        let listed = self.storage.list("vms", Arc::default()).await?;
        if !listed.iter().any(|it| is_valid_name(&it.name)) {
            if !create {
                return Err(Error::NotFound(format!("{} has no backups", self.location)));
            }
            self.location.check_mounted()?;
            self.put_label(self.own_label()).await?;
        }
        self.label().await?.ok_or_else(|| self.damaged_label(MISSING))
    }

    fn judge(&self, label: &[u8]) -> Result<()> {
        let (location, damaged) = (&self.location, || self.damaged_label(CHANGED));
        let Label { format, key_id } = serde_json::from_slice(label).map_err(|_| damaged())?;
        if format > FORMAT {
            let later = format!("{location} is in the format of a later release of Baton");
            return Err(Error::Usage(format!("{later}, unless {}", damaged())));
        }
        let objection = match (key_id, self.sealer.key_id()) {
            _ if format < FORMAT => return Err(damaged()),
            (its, ours) if its == ours => return Ok(()),
            (Some(its), Some(ours)) if is_damaged_id(&its, &ours) => return Err(damaged()),
            (Some(_), None) => "is encrypted: give its key with --key-file",
            (None, _) => "is not encrypted: leave out the key, or begin another repository",
            _ => "is encrypted with another key",
        };
        Err(Error::Usage(format!("{location} {objection}")))
    }

    /// A sound label of another key stands, whatever parity an earlier repository has left there. A later
    /// format must replace the parity before the label, since its number may differ from ours in one bit.
    fn may_have_rotted(&self, label: &[u8], verdict: &Error) -> bool {
        matches!(verdict, Error::Damaged { .. })
            || serde_json::from_slice(label).is_ok_and(|it: Label| it.format > FORMAT)
    }

    /// Goes by the parity, and puts the label back if the keys allow. Without parity, the `damage` stands.
    async fn mend_label(
        &self,
        found: Option<Vec<u8>>,
        parity: Option<Vec<u8>>,
        damage: Error,
    ) -> Result<()> {
        let is_unreadable = found.is_none();
        let mended = parity.and_then(|it| Parity::parse(&it)?.mend(found.unwrap_or_default()));
        let mended = mended.ok_or(damage)?;
        self.judge(&mended)?;
        let is_put_back = self.storage.put(LABEL, mended, true).await.is_ok();
        self.is_label_unreadable.store(is_unreadable && !is_put_back, Relaxed);
        self.report_mended(LABEL, is_put_back);
        Ok(())
    }

    /// Of two that begin a repository at once, with different keys, the second must not undo the first.
    async fn put_label(&self, label: Vec<u8>) -> Result<()> {
        let made = self.storage.put(LABEL, label.clone(), false).await;
        // Some buckets have no conditional writes, and some file systems no hard links.
        if made.is_err() && self.label().await?.is_none() {
            self.storage.put(LABEL, label, true).await?;
        }
        Ok(())
    }

    async fn label(&self) -> Result<Option<Vec<u8>>> {
        self.storage.get(LABEL, None).await
    }

    pub(super) async fn check_present(&self) -> Result<()> {
        let away = || format!("{} no longer has its {LABEL}. Is its storage there?", self.location);
        let witness = if self.is_label_unreadable.load(Relaxed) { LABELS_PARITY } else { LABEL };
        self.storage.find(witness).await?.ok_or_else(|| Error::Storage(away()))
    }
}

/// Whether a label's id, which is not ours, is no other key's either. Those of two keys agree in half of
/// their digits about once in 500,000 times.
fn is_damaged_id(found: &str, ours: &str) -> bool {
    let agreeing = found.bytes().zip(ours.bytes()).filter(|(a, b)| a == b).count();
    2 * agreeing >= ours.len() || found.len() != ours.len() || hex::decode(found).is_err()
}

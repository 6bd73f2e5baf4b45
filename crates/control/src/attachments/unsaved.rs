//! The detaches that may have lost writes which a block device had buffered, for the answers to their calls.
//!
//! Any controller may complete a detach, and its call may be repeated later. So the answer comes from the catalog.

use baton_api::Change;
use baton_proto::checksum;
use serde::{Deserialize, Serialize};

use crate::catalog::rows::{Happening, Volume};
use crate::catalog::{Catalog, Transaction};
use crate::failure::Result;

/// Attachments share so many rows, so that none need ever be removed.
const ROWS_MAX: u32 = 1 << 16;

/// Leads from the name of an attachment that may be gone to the volumes that last left it so.
#[derive(Serialize, Deserialize)]
pub struct Unsaved {
    pub attachment: String,
    volumes: Vec<String>,
}

pub fn key(attachment: &str) -> String {
    (checksum(attachment.as_bytes()) % ROWS_MAX).to_string()
}

pub fn record(transaction: &mut Transaction, attachment: &str, volumes: Vec<String>) {
    if !volumes.is_empty() {
        transaction.put(&Unsaved { attachment: attachment.to_owned(), volumes });
    }
}

/// The volumes that have left the attachment so, as far as they are recorded.
pub async fn recorded(catalog: &Catalog, attachment: &str) -> Result<Vec<String>> {
    let row = catalog.get::<Unsaved>(&key(attachment)).await?;
    Ok(row.filter(|it| it.attachment == attachment).map(|it| it.volumes).unwrap_or_default())
}

/// Those of the volumes whose last change of owner was such a detach.
pub async fn among(catalog: &Catalog, volumes: Vec<String>) -> Result<Vec<String>> {
    let mut transaction = catalog.transaction();
    let mut free =
        Vec::from_iter(transaction.get_each::<Volume>(&volumes).await?.into_iter().flatten());
    free.retain(|it| it.attachment.is_none());
    let keys = Vec::from_iter(
        free.iter().map(|it| Happening::key_of(it.id, Change::Owner, it.owner_changes)),
    );
    let last = transaction.get_each::<Happening>(&keys).await?;
    let is_unsaved = |(_, last): &(Volume, Option<Happening>)| {
        last.as_ref().is_some_and(|it| it.event.is_unsaved_detach())
    };
    Ok(free.into_iter().zip(last).filter(is_unsaved).map(|it| it.0.name).collect())
}

//! Tells a name that has stayed free from one that has been used and freed again.
//!
//! A creation's commit may be held up while a repeat makes the volume, and another call deletes it.
//! The row is then absent, just as the commit expects. So each deletion changes a stamp, on which
//! every transaction that has found the name free depends. Names share a fixed number of stamps.
//!
//! Other creations change a row that exists, such as their volume's, or are undone unless their call goes on.

use super::Row;
use super::backend::Value;
use super::rows::Volume;

const STAMPS: u32 = 4096;

pub fn key<R: Row>(name: &str) -> Option<String> {
    let key = || format!("vacancies/{}", baton_proto::checksum(name.as_bytes()) % STAMPS);
    (R::TABLE == Volume::TABLE).then(key)
}

pub fn stamp() -> Value {
    format!("{:x}", rand::random::<u64>()).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::CatalogError;
    use crate::rig::Rig;

    /// W290
    #[tokio::test(flavor = "multi_thread")]
    async fn a_creation_that_is_held_up_through_its_repeat_and_a_deletion_makes_nothing() {
        let rig = Rig::new().await;
        let mut late = rig.catalog.transaction();
        assert!(late.get::<Volume>("disk").await.unwrap().is_none());
        rig.add_volume("disk").await;
        let volume: Volume = rig.catalog.known("volume", "disk").await.unwrap();
        rig.calls.volume_deletions.erase(rig.catalog.transaction(), &volume).await.unwrap();
        late.put(&volume);
        assert_eq!(late.commit().await, Err(CatalogError::Contended));
    }
}

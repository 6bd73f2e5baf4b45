//! Numbers that are never given out twice, by any controller.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::{Catalog, CatalogError, Row};

/// How many numbers a controller reserves at a time, so that transactions seldom touch the counter.
const BLOCK: u64 = 1024;

pub struct Counter {
    catalog: Catalog,
    name: &'static str,
    block: Mutex<Range<u64>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Taken {
    counter: String,
    up_to: u64,
}

impl Row for Taken {
    const TABLE: &str = "counters";

    fn key(&self) -> String {
        self.counter.clone()
    }
}

impl Counter {
    pub fn new(catalog: Catalog, name: &'static str) -> Self {
        Self { catalog, name, block: Mutex::new(0..0) }
    }

    /// A new number above `floor`, which may have come from another controller's later block.
    pub async fn next_above(&self, floor: u64) -> Result<u64, CatalogError> {
        let floor = floor.max(self.catalog.era().await?);
        let mut block = self.block.lock().await;
        if block.is_empty() || block.start <= floor {
            let mut transaction = self.catalog.transaction();
            let taken = transaction.get::<Taken>(self.name).await?.map_or(0, |taken| taken.up_to);
            let taken = taken.max(floor);
            transaction.put(&Taken { counter: self.name.into(), up_to: taken + BLOCK });
            transaction.commit().await?;
            *block = taken + 1..taken + BLOCK + 1;
        }
        Ok(block.next().expect("the block is not empty"))
    }
}

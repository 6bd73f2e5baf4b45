//! Rows of the catalog that belong in no volume's log: the schedules of backups, and the standbys.
//! They are left with every node, so that they outlast the catalog. Nodes never look into them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::checksum;

/// All the rows whose keys hash to one slot. A deleted row is simply missing from the next version.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deposit {
    pub slot: u16,
    /// Rises with each change, and with each rebuild of the catalog.
    pub version: u64,
    /// Each row's JSON, by `TABLE/key`.
    pub rows: BTreeMap<String, String>,
}

impl Deposit {
    /// The last slot, which has no rows. It is filled once all the rows of version 19 are deposited,
    /// and so proves that a slot which no node has is empty.
    pub const SEAL: u16 = 256;

    pub fn slot_of(path: &str) -> u16 {
        (checksum(path.as_bytes()) % u32::from(Self::SEAL)) as u16
    }
}

/// Any node can carry it, and none can forge it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SignedDeposit {
    pub deposit: Deposit,
    /// The signer's, as in [`Certificates`](crate::admin::Certificates).
    pub chain: String,
    pub signature: Vec<u8>,
}

/// What a node holds in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub version: u64,
    /// A sum of the signer's chain. A deposit is signed anew before that expires or is replaced.
    pub signer: u32,
}

impl Receipt {
    pub fn new(deposit: &Deposit, chain: &str) -> Self {
        Self { version: deposit.version, signer: checksum(chain.as_bytes()) }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DepositCommand {
    /// Answered with each slot's [`Receipt`].
    List,
    Show {
        slot: u16,
    },
    /// Answered once it is flushed, with whether the node had nothing later.
    Save(Box<SignedDeposit>),
}

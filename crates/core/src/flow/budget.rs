//! How much a shard holds in memory before it pushes back.

use std::collections::hash_map::Entry;

use baton_proto::limits::{BLOCK_BYTES, IO_BLOCKS_MAX};
use baton_proto::{Party, VolumeId};
use rustc_hash::FxHashMap;

/// An account may hold this many times what is still free. So one alone gets nearly all, and busy ones get
/// equal parts.
const TIMES_FREE: usize = 8;

/// Every limit on a shard's memory and credit follows from one size.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    burst_bytes: usize,
    /// What the Raft library may have unacknowledged, for each follower.
    appends_in_flight: usize,
}

impl Default for Memory {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl Memory {
    pub const DEFAULT: Self = Self { burst_bytes: 1 << 20, appends_in_flight: 256 };
    /// So little that a simulation meets every limit with a few requests.
    pub const TINY: Self = Self { burst_bytes: 1536, appends_in_flight: 3 };

    /// What a path that is not congested takes at once.
    pub const fn burst_bytes(self) -> usize {
        self.burst_bytes
    }

    /// What a volume may send in its turn while others wait, give or take a write.
    pub const fn turn_bytes(self) -> usize {
        self.burst_bytes / 128
    }

    /// A volume's uncommitted writes. Any more wait at the target.
    pub const fn volume_bytes(self) -> usize {
        let (bytes, least) = (4 * self.burst_bytes, 4 * BLOCK_BYTES);
        if bytes > least { bytes } else { least }
    }

    /// The same, while its majority needs drives that are late and have bandwidth to spare.
    pub const fn late_volume_bytes(self) -> usize {
        let (bytes, least) = (15 * self.burst_bytes, self.volume_bytes());
        if bytes > least { bytes } else { least }
    }

    /// Past this much log in all its targets, a shard admits no write. Past half of it, it keeps none
    /// for followers outside the quorum.
    pub const fn log_bytes(self) -> usize {
        32 * self.burst_bytes
    }

    /// Past this much in requests that it has taken and not begun or answered, it takes no more. It has as
    /// much again for relayed ones.
    pub const fn request_bytes(self) -> usize {
        32 * self.burst_bytes
    }

    /// Past this much unwritten in its store, a follower drops appends, and gets them again later.
    pub const fn backlog_bytes(self) -> usize {
        4 * self.log_bytes()
    }

    pub const fn appends_in_flight(self) -> usize {
        self.appends_in_flight
    }
}

const _: () = {
    assert!(IO_BLOCKS_MAX as usize * BLOCK_BYTES <= Memory::DEFAULT.burst_bytes);
    // One volume's uncommitted writes fit beside all that is kept for followers outside the quorum.
    assert!(Memory::DEFAULT.late_volume_bytes() < Memory::DEFAULT.log_bytes() / 2);
    assert!(Memory::TINY.late_volume_bytes() < Memory::TINY.log_bytes() / 2);
};

/// Whose share of the memory for requests one is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Account {
    /// A host that has had its share is left unread.
    Sender(Party),
    /// A peer can't be left unread, so what it relays beyond a volume's share is dropped. These accounts have
    /// memory of their own, since hosts that wait in their sockets take any other as soon as it is free.
    Relayed(VolumeId),
}

impl Account {
    fn pool(self) -> usize {
        usize::from(matches!(self, Self::Relayed(_)))
    }
}

/// How much of its [`Memory`] a shard is using.
pub struct Budget {
    memory: Memory,
    /// Entries that targets keep for their followers.
    log_bytes: usize,
    /// Writes that wait to be admitted, and reads under way: those that came directly, and the relayed ones.
    request_bytes: [usize; 2],
    /// Those that hold any.
    accounts: FxHashMap<Account, usize>,
}

impl Budget {
    pub fn new(memory: Memory) -> Self {
        Self { memory, log_bytes: 0, request_bytes: [0; 2], accounts: FxHashMap::default() }
    }

    pub fn memory(&self) -> Memory {
        self.memory
    }

    pub fn request_bytes(&self) -> usize {
        self.request_bytes.iter().sum()
    }

    pub fn hold_request(&mut self, account: Account, bytes: usize) {
        self.request_bytes[account.pool()] += bytes;
        *self.accounts.entry(account).or_default() += bytes;
    }

    pub fn release_request(&mut self, account: Account, bytes: usize) {
        self.request_bytes[account.pool()] -= bytes;
        if let Entry::Occupied(mut held) = self.accounts.entry(account) {
            *held.get_mut() -= bytes;
            if *held.get() == 0 {
                held.remove();
            }
        }
    }

    /// Changes what one target's log is `charged`.
    pub fn charge_log(&mut self, charged: &mut usize, bytes: usize) {
        self.log_bytes = self.log_bytes - std::mem::replace(charged, bytes) + bytes;
    }

    /// The last eighth is for accounts that hold nothing.
    pub fn has_request_room(&self, account: Account) -> bool {
        let (bytes, most) = (self.request_bytes[account.pool()], self.memory.request_bytes());
        let share = TIMES_FREE * (most - most / 8).saturating_sub(bytes);
        let is_within_share = || self.accounts.get(&account).is_none_or(|&held| held <= share);
        bytes <= share || (bytes < most && is_within_share())
    }

    /// Whether room can be set aside for relayed writes that were dropped. The rest is for reads and light volumes.
    pub fn can_invite_relayed(&self) -> bool {
        self.request_bytes[1] < self.memory.request_bytes() / 4 * 3
    }

    pub fn held_by(&self, account: Account) -> usize {
        self.accounts.get(&account).copied().unwrap_or_default()
    }

    /// Whether even a sender that holds nothing must wait.
    pub fn is_full_for_senders(&self) -> bool {
        self.request_bytes[0] >= self.memory.request_bytes()
    }

    pub fn is_any_sender_full(&self) -> bool {
        let is_full =
            |&it: &Account| matches!(it, Account::Sender(_)) && !self.has_request_room(it);
        !self.can_spare(0) && self.accounts.keys().any(is_full)
    }

    /// Whether there is room for this much more in requests that are going nowhere.
    pub fn can_spare(&self, bytes: usize) -> bool {
        self.request_bytes() + bytes < self.memory.request_bytes() / 2
    }

    pub fn has_log_room(&self) -> bool {
        self.log_bytes < self.memory.log_bytes()
    }

    /// Whether entries can be kept for followers outside the quorum.
    pub fn can_spare_log(&self) -> bool {
        self.log_bytes < self.memory.log_bytes() / 2
    }
}

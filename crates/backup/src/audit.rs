//! How a backup knows that the objects which it names are whole.
//!
//! A manifest has a fingerprint for each page, which sums what the storage listed of that page's packs.
//! The next backup reads the packs that it shares if their fingerprint has changed, or there is none.
//! Rot changes no listing, so it also reads a share of all the others, and any that a reader has marked.

use std::collections::HashMap;

use parking_lot::Mutex;

use crate::page::{ObjectId, Pack};
use crate::repository::Stored;
use crate::{Error, History, Manifest, Result, Vm};

/// Any this many backups in a row read all that they share. It is a power of two.
const REREAD_WITHIN: u64 = 16;
/// A smaller VM is covered in fewer backups, which each read up to about this much.
const SHARE_BYTES: u64 = 256 << 20;

pub struct Audit {
    vm: Vm,
    /// What the repository had at the start.
    before: HashMap<ObjectId, Stored>,
    /// With their lengths.
    sent: Mutex<HashMap<ObjectId, u64>>,
    depth: u64,
    /// It divides [`REREAD_WITHIN`], so a pack misses no turn when the VM's size changes.
    period: u64,
}

/// What the repository has once all is sent.
pub struct Closing<'a> {
    audit: &'a Audit,
    after: HashMap<ObjectId, Stored>,
}

impl Audit {
    pub async fn begin(vm: &Vm, parent: Option<&Manifest>) -> Result<Self> {
        let bytes: u64 = parent.iter().flat_map(|it| &it.disks).map(|it| it.data_bytes).sum();
        Ok(Self {
            vm: vm.clone(),
            before: vm.objects().await?,
            sent: Mutex::default(),
            depth: match parent {
                Some(parent) => last_turn(vm, parent, &vm.read_manifests().await?.1).await? + 1,
                None => 0,
            },
            period: bytes.div_ceil(SHARE_BYTES).next_power_of_two().min(REREAD_WITHIN),
        })
    }

    pub fn depth(&self) -> u64 {
        self.depth
    }

    pub fn was_there(&self, id: ObjectId) -> bool {
        self.before.contains_key(&id)
    }

    /// For each of a page's packs, whether it must be read before it is shared.
    pub fn doubts(&self, packs: &[Pack], recorded: Option<&str>) -> Vec<bool> {
        let is_as_it_was =
            recorded.is_some() && fingerprint(&self.before, packs).as_deref() == recorded;
        let has_turn = |id: ObjectId| u64::from(id.1[0]) % self.period == self.depth % self.period;
        let doubt = |it: &Pack| !is_as_it_was || has_turn(it.id) || self.before[&it.id].is_suspect;
        packs.iter().map(doubt).collect()
    }

    pub fn note_sent(&self, id: ObjectId, bytes: u64) {
        self.sent.lock().insert(id, bytes);
    }

    pub async fn close(&self) -> Result<Closing<'_>> {
        Ok(Closing { audit: self, after: self.vm.objects().await? })
    }
}

impl Closing<'_> {
    /// Returns the page's fingerprint. It fails if the page or a pack has been damaged since the start.
    pub async fn check(&self, page: ObjectId, packs: &[Pack]) -> Result<Option<String>> {
        if !self.is_as_expected(page) {
            self.audit.vm.get_page(page).await?;
        }
        for &pack in packs {
            if !self.is_as_expected(pack.id) {
                self.audit.vm.get_pack(pack).await?;
            }
        }
        Ok(fingerprint(&self.after, packs))
    }

    fn is_as_expected(&self, id: ObjectId) -> bool {
        let [before, after] =
            [&self.audit.before, &self.after].map(|it| it.get(&id)?.stamp.as_ref());
        match self.audit.sent.lock().get(&id) {
            Some(&bytes) => after.is_some_and(|it| it.bytes == bytes),
            None => after.is_some() && after == before,
        }
    }
}

/// Backups that have one parent share the same packs, so each goes on where the last has stopped.
async fn last_turn(vm: &Vm, parent: &Manifest, history: &History) -> Result<u64> {
    let mut depth = parent.depth;
    for id in history.backups().map(|it| it.id).skip_while(|&id| id != parent.id).skip(1) {
        match vm.manifest(id).await {
            Ok(sibling) if sibling.parent == Some(parent.id) => depth = depth.max(sibling.depth),
            Ok(_) | Err(Error::NotFound(_) | Error::Damaged { .. } | Error::Unreadable { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(depth)
}

fn fingerprint(objects: &HashMap<ObjectId, Stored>, packs: &[Pack]) -> Option<String> {
    let mut sum = blake3::Hasher::new();
    for pack in packs {
        sum.update(format!("{}\n", objects.get(&pack.id)?.stamp.as_ref()?).as_bytes());
    }
    Some(format!("{:.16}", sum.finalize().to_hex()))
}

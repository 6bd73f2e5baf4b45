//! What a member has learnt from the controllers about the others: where shards listen, and the
//! roster. It is kept on disk, so that a member can
//! restart while no controller runs.

mod bookmark;
mod rosters;
mod v18;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, mem, thread};

use baton_proto::admin::{CatalogMark, Listing, NodeMode};
use baton_proto::admin::{CommandError, Done, Revocation, SignedRevocations};
use baton_proto::roster::{Certified, Header, Roster, RosterCommand, SignedRoster};
use baton_proto::{NodeId, ShardId, UnknownVersion, Version, checksum};
use baton_proto::{Salvaged, VolumeId};
use serde::{Deserialize, Serialize};
use tracing::warn;

pub use self::bookmark::RosterBookmark;
use self::rosters::Rosters;

/// How often a mark is saved while it only rises. It is needed on disk only if the node restarts
/// and the controllers have lost their own marks too.
const MARK_SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// Far more nodes than any cluster has, so that a hostile one can't fill a host's memory.
const RUMOURS_MAX: usize = 1 << 14;
/// Keeps an answer well within a frame.
const SALVAGES_AT_ONCE: usize = 4096;

/// Begins the file, since version 18.
const MAGIC: &[u8] = b"BatonDir";

/// A handle that a process's threads share.
#[derive(Clone)]
pub struct Directory(Arc<Shared>);

struct Shared {
    path: PathBuf,
    contents: Mutex<Contents>,
    /// Held while the file is written, which `contents` must not be.
    file: Mutex<()>,
    bookmark: Option<RosterBookmark>,
    is_read_only: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Contents {
    nodes: BTreeMap<NodeId, Listing>,
    machines: BTreeSet<IpAddr>,
    /// By version 18.
    revoked: BTreeSet<Revocation>,
    /// The proof of those, to show to others. The latest is first.
    signed: Vec<SignedRevocations>,
    /// Only a node is given one.
    catalog_mark: Option<CatalogMark>,
    /// Each volume's latest salvage under version 18, whose rebuild of the catalog asks for them.
    salvages: BTreeMap<VolumeId, u16>,
    /// In the file it follows the rest, unless it is empty, as it is in version 18.
    #[serde(skip)]
    rosters: Rosters,
    /// This member's certificate when a gateway last told it of a revoked controller that has the
    /// authority's key. It follows the rosters, where earlier releases overlook it.
    #[serde(skip)]
    briefed_as: Option<Certified>,
    /// The register has every roster that this node has ever saved, or a later one.
    #[serde(skip)]
    is_roster_sure: bool,
    #[serde(skip)]
    mark_saved_at: Option<Instant>,
    /// A controller is passing on each revocation as it is made.
    #[serde(skip)]
    is_informed: bool,
    /// The revocations of which a peer has shown proof.
    #[serde(skip)]
    proven: BTreeSet<Revocation>,
    /// What shards have told a host of the nodes, where that is not as a controller listed it.
    #[serde(skip)]
    rumours: BTreeMap<NodeId, Listing>,
    /// Rises each time that a node's uplink wants its shards to ask their peers for a roster.
    #[serde(skip)]
    rosters_wanted: u64,
    /// Rises with each change.
    #[serde(skip)]
    revision: u64,
    #[serde(skip)]
    unsaved: bool,
    /// A thread has been started to save, and has yet to look at the contents.
    #[serde(skip)]
    save_is_due: bool,
}

impl Directory {
    /// An unreadable file counts as an empty one, since any controller can fill it again.
    pub fn open(path: impl Into<PathBuf>) -> Self {
        Self::open_with(path, None)
    }

    pub fn open_with(path: impl Into<PathBuf>, bookmark: Option<RosterBookmark>) -> Self {
        Self::load(path.into(), bookmark, false)
    }

    /// What it learns is never saved.
    pub(crate) fn open_read_only(path: &Path) -> Self {
        Self::load(path.into(), None, true)
    }

    fn load(path: PathBuf, bookmark: Option<RosterBookmark>, is_read_only: bool) -> Self {
        let contents = fs::read(&path).and_then(|bytes| Contents::decode(&bytes));
        let mut contents = contents.unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                warn!(path = %path.display(), %error, "starting without the saved directory");
            }
            Contents::default()
        });
        contents.is_roster_sure =
            bookmark.as_ref().is_some_and(|it| it.clears(&contents.rosters.register));
        let (contents, file) = (contents.into(), Mutex::new(()));
        Self(Arc::new(Shared { path, contents, file, bookmark, is_read_only }))
    }

    /// Fails if the file is one that version 17 wrote, which no other file of a member's would show.
    pub fn check_format(path: &Path) -> Result<(), UnknownVersion> {
        let bytes = fs::read(path).unwrap_or_default();
        match intact(&bytes).is_some_and(|body| !body.starts_with(MAGIC)) {
            true => Err(UnknownVersion(Version(17))),
            false => Ok(()),
        }
    }

    pub fn address(&self, shard: ShardId) -> Option<SocketAddr> {
        let contents = self.contents();
        let first = match (contents.nodes.get(&shard.node), contents.rumours.get(&shard.node)) {
            // Either may be the older, and the certificate shows who has answered.
            (Some(_), Some(rumour)) if crate::entropy().is_multiple_of(2) => rumour.address,
            (listed, rumour) => listed.or(rumour)?.address,
        };
        Some(SocketAddr::new(first.ip(), first.port().checked_add(shard.index)?))
    }

    pub fn node_name(&self, node: NodeId) -> Option<String> {
        self.contents().nodes.get(&node).map(|listing| listing.node_name.clone())
    }

    /// The nodes that may hold replicas, each with its number of shards.
    pub(crate) fn fleet(&self) -> BTreeMap<NodeId, u16> {
        let (contents, mut fleet) = (self.contents(), BTreeMap::new());
        let all = contents.nodes.values().chain(contents.rumours.values());
        for listing in all.filter(|it| it.site.mode != NodeMode::Removed) {
            let shards: &mut u16 = fleet.entry(listing.node).or_default();
            *shards = listing.site.shards.max(*shards);
        }
        fleet
    }

    /// Those that are being removed, too.
    pub fn drained_nodes(&self) -> BTreeSet<NodeId> {
        let contents = self.contents();
        contents
            .nodes
            .values()
            .filter(|it| it.site.mode != NodeMode::Active)
            .map(|it| it.node)
            .collect()
    }

    pub(crate) fn listings(&self) -> Vec<Listing> {
        self.contents().nodes.values().cloned().collect()
    }

    /// They are never saved, and are dropped once a controller is heard.
    pub(crate) fn note_rumours(&self, listings: Vec<Listing>) {
        let mut contents = self.contents();
        for listing in listings {
            let is_news = contents.nodes.get(&listing.node) != Some(&listing);
            if is_news && !contents.is_informed && contents.rumours.len() < RUMOURS_MAX {
                contents.rumours.insert(listing.node, listing);
            }
        }
    }

    /// It changes whenever the contents do.
    pub fn revision(&self) -> u64 {
        self.contents().revision
    }

    /// Whether some node has been listed at this address.
    pub(crate) fn has_node_at(&self, address: IpAddr) -> bool {
        self.contents().machines.contains(&address)
    }

    pub(crate) fn is_informed(&self) -> bool {
        self.contents().is_informed
    }

    pub(crate) fn set_informed(&self, is_informed: bool) {
        let mut contents = self.contents();
        contents.is_informed = is_informed;
        contents.rumours.retain(|_, _| !is_informed);
        contents.revision += 1;
    }

    pub(crate) fn forget_proven(&self) {
        let mut contents = self.contents();
        contents.proven.clear();
        contents.rosters.forget_proven();
        contents.revision += 1;
    }

    /// Whom to refuse, by a gateway's word and by what peers have proved.
    /// Those that are revoked, too.
    pub fn expelled_nodes(&self) -> BTreeSet<NodeId> {
        let members = self.enforced().members.into_iter();
        let out =
            members.filter(|(it, entry)| it.role == baton_proto::Role::Node && !entry.is_in());
        out.map(|(it, _)| NodeId::named(&it.name)).collect()
    }

    pub(crate) fn enforced(&self) -> Roster {
        self.contents().rosters.enforced()
    }

    pub(crate) fn is_news_withheld(&self) -> bool {
        self.contents().rosters.is_news_withheld()
    }

    pub(crate) fn shut_outs(&self) -> Option<SignedRoster> {
        self.contents().rosters.shut_outs().cloned()
    }

    pub(crate) fn keep_shut_outs(&self, signed: SignedRoster) {
        let mut contents = self.contents();
        if contents.rosters.keep_shut_outs(signed) {
            contents.note_change();
        }
        self.save_soon(contents);
    }

    /// Returns whether a peer's copy has news, and `is_genuine`.
    pub(crate) fn note_shown(&self, shown: &Roster, is_genuine: impl Fn() -> bool) -> bool {
        let news = self.contents().rosters.news_in(shown);
        let Some(news) = news.filter(|_| is_genuine()) else { return false };
        let mut contents = self.contents();
        contents.rosters.note_proven(&news);
        contents.revision += 1;
        true
    }

    pub(crate) fn keep_roster(&self, signed: SignedRoster) {
        let mut contents = self.contents();
        let is_news = contents.rosters.register.held.as_ref() != Some(&signed);
        if contents.rosters.accept(signed) {
            if is_news {
                contents.note_change();
            }
            contents.note_roster_is_sure();
        }
        self.save_soon(contents);
    }

    /// The whole roster that a controller has last given, if it `is_wanted`.
    pub(crate) fn roster_if(&self, is_wanted: impl Fn(&Roster) -> bool) -> Option<SignedRoster> {
        self.contents().rosters.register.held.as_ref().filter(|it| is_wanted(&it.roster)).cloned()
    }

    pub(crate) fn roster_header(&self) -> Option<Header> {
        Some(self.contents().rosters.register.held.as_ref()?.roster.header.clone())
    }

    pub(crate) fn hearsay(&self) -> Roster {
        self.contents().rosters.hearsay.clone()
    }

    pub(crate) fn set_hearsay(&self, hearsay: Roster) {
        let mut contents = self.contents();
        contents.revision += u64::from(contents.rosters.hearsay != hearsay);
        contents.rosters.hearsay = hearsay;
    }

    pub(crate) fn want_roster(&self) {
        let mut contents = self.contents();
        contents.rosters_wanted += 1;
        contents.revision += 1;
    }

    pub(crate) fn rosters_wanted(&self) -> u64 {
        self.contents().rosters_wanted
    }

    pub(crate) fn note_briefed_as(&self, own: Certified) {
        let mut contents = self.contents();
        let shut_outs = contents.rosters.shut_outs();
        let own = shut_outs.and_then(|it| it.roster.key_holders().next()).map(|_| own);
        if mem::replace(&mut contents.briefed_as, own) != own {
            contents.note_change();
        }
        self.save_soon(contents);
    }

    pub(crate) fn was_briefed_as_another(&self, own: Certified) -> bool {
        self.contents().briefed_as.is_some_and(|it| it != own)
    }

    /// It waits for the disk.
    pub fn obey(&self, command: RosterCommand) -> Result<Done, CommandError> {
        let mut contents = self.contents();
        let Contents { rosters, is_roster_sure, .. } = &mut *contents;
        let (before, mut has_changed) = (rosters.register.clone(), false);
        let is_proven = matches!(&command, RosterCommand::Save { is_proven, .. } if is_proven.0);
        let done = match command {
            RosterCommand::Show => return Ok(Done::Register(before.into())),
            RosterCommand::IsSure => return Ok(Done::Saved(*is_roster_sure)),
            RosterCommand::Promise(era) => {
                rosters.register.promise(era);
                Done::Register(rosters.register.clone().into())
            }
            RosterCommand::Save { whole, shut_outs, .. } => {
                let is_accepted = rosters.accept(*whole);
                has_changed = is_accepted && rosters.keep_shut_outs(*shut_outs);
                Done::Saved(is_accepted)
            }
        };
        if has_changed || rosters.register != before {
            contents.note_change();
        }
        if is_proven && done == Done::Saved(true) {
            contents.note_roster_is_sure();
        }
        drop(contents);
        self.save().map(|()| done).map_err(|error| {
            warn!(path = %self.0.path.display(), %error, "can't save the member list");
            CommandError::Failed(format!("it can't save the member list: {error}"))
        })
    }

    /// Takes in listings, and saves them in the background.
    pub fn list(&self, listings: Vec<Listing>) {
        let mut contents = self.contents();
        for listing in listings {
            if contents.nodes.get(&listing.node) != Some(&listing) {
                contents.machines.insert(listing.address.ip());
                contents.nodes.insert(listing.node, listing);
                contents.note_change();
            }
        }
        self.save_soon(contents);
    }

    pub fn catalog_mark(&self) -> Option<CatalogMark> {
        self.contents().catalog_mark
    }

    pub fn set_catalog_mark(&self, mark: CatalogMark) {
        let mut contents = self.contents();
        let is_new_run = contents.catalog_mark.replace(mark).is_none_or(|old| old.run != mark.run);
        if is_new_run || contents.mark_saved_at.is_none_or(|at| at.elapsed() > MARK_SAVE_INTERVAL) {
            (contents.unsaved, contents.mark_saved_at) = (true, Some(Instant::now()));
            self.save_soon(contents);
        }
    }

    pub fn note_salvages(&self, news: &[Salvaged]) {
        let mut contents = self.contents();
        for &Salvaged { volume, count } in news {
            if contents.salvages.get(&volume).is_none_or(|&known| known < count) {
                contents.salvages.insert(volume, count);
                contents.note_change();
            }
        }
        self.save_soon(contents);
    }

    /// Of the first few volumes after this one.
    pub fn salvages(&self, after: VolumeId) -> Vec<Salvaged> {
        let contents = self.contents();
        let later = contents.salvages.range(after..).filter(|(volume, _)| **volume > after);
        later.take(SALVAGES_AT_ONCE).map(|(&volume, &count)| Salvaged { volume, count }).collect()
    }

    /// Returns once all that has been learnt so far is durable.
    pub fn save(&self) -> io::Result<()> {
        assert!(!self.0.is_read_only);
        let _file = self.0.file.lock().expect("no thread panics while it saves");
        let is_there = self.0.path.exists();
        let mut contents = self.contents();
        contents.save_is_due = false;
        if !mem::take(&mut contents.unsaved) && is_there {
            return Ok(());
        }
        let bytes = contents.encode();
        let sure_of =
            bookmark::height(&contents.rosters.register).filter(|_| contents.is_roster_sure);
        drop(contents);
        let result = baton_daemon::write_atomically(&self.0.path, &bytes);
        if let (Ok(()), Some(bookmark), Some(height)) = (&result, &self.0.bookmark, sure_of) {
            bookmark.keep(height);
        }
        self.contents().unsaved |= result.is_err();
        result
    }

    /// Changes are rare, so each gets a thread, and none stands by in between.
    fn save_soon(&self, mut contents: MutexGuard<Contents>) {
        if contents.unsaved && !contents.save_is_due && !self.0.is_read_only {
            let directory = self.clone();
            let save = move || {
                if let Err(error) = directory.save() {
                    warn!(path = %directory.0.path.display(), %error, "can't save the directory");
                }
            };
            contents.save_is_due = thread::Builder::new().spawn(save).is_ok();
        }
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.contents.lock().expect("no thread panics with the directory locked")
    }
}

impl Contents {
    fn note_change(&mut self) {
        (self.unsaved, self.revision) = (true, self.revision + 1);
    }

    /// The next save makes the bookmark.
    fn note_roster_is_sure(&mut self) {
        self.unsaved |= !mem::replace(&mut self.is_roster_sure, true);
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, MAGIC.to_vec()).expect("it is plain data");
        if !self.rosters.is_empty() {
            bytes = postcard::to_extend(&self.rosters, bytes).expect("it is plain data");
        }
        if let Some(own) = &self.briefed_as {
            bytes = postcard::to_extend(own, bytes).expect("it is plain data");
        }
        bytes.extend(checksum(&bytes).to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> io::Result<Self> {
        let body = intact(bytes).and_then(|body| body.strip_prefix(MAGIC));
        let body = body.ok_or_else(|| io::Error::other("its checksum or its format is wrong"))?;
        let (mut contents, rest) =
            postcard::take_from_bytes::<Self>(body).map_err(io::Error::other)?;
        if !rest.is_empty() {
            let (rosters, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            (contents.rosters, contents.briefed_as) = (rosters, postcard::from_bytes(rest).ok());
        }
        Ok(contents)
    }
}

/// The file without its checksum, if that holds.
fn intact(bytes: &[u8]) -> Option<&[u8]> {
    let (body, sum) = bytes.split_last_chunk()?;
    (!body.is_empty() && checksum(body).to_le_bytes() == *sum).then_some(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_volumes_latest_salvage_outlasts_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Directory::open(folder.path().join("directory"));
        let salvaged = |volume, count| Salvaged { volume: VolumeId(volume), count };
        let directory = open();
        directory.note_salvages(&[salvaged(1, 2), salvaged(2, 1), salvaged(1, 1)]);
        directory.save().unwrap();
        assert_eq!(open().salvages(VolumeId(0)), [salvaged(1, 2), salvaged(2, 1)]);
        assert_eq!(open().salvages(VolumeId(1)), [salvaged(2, 1)]);
    }

    #[test]
    fn the_files_match_the_samples() {
        baton_samples::sheet("directory", |sheet| {
            sheet.add_fixed::<super::Contents>("directory", baton_samples::Postcard);
            sheet.add_fixed::<super::Rosters>("rosters", baton_samples::Postcard);
        });
    }
}

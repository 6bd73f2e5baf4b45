//! What a member keeps of version 18's lists of revocations.

use std::collections::BTreeSet;

use baton_proto::Role;
use baton_proto::admin::{Recollection, Revocation, SignedRevocations};

use super::Directory;

impl Directory {
    pub(crate) fn revoked(&self) -> Vec<Revocation> {
        self.contents().revoked.iter().cloned().collect()
    }

    /// Returns whether any is news, and `is_genuine`. None shuts a controller out, since only a
    /// controller could put that right if the signer's key had leaked.
    pub(crate) fn note_proven(
        &self,
        members: &[Revocation],
        is_genuine: impl Fn() -> bool,
    ) -> bool {
        let contents = self.contents();
        let is_known =
            |it: &Revocation| contents.revoked.contains(it) || contents.proven.contains(it);
        let news = members.iter().filter(|it| it.member.role != Role::Control && !is_known(it));
        let news: Vec<_> = news.cloned().collect();
        drop(contents);
        if news.is_empty() || !is_genuine() {
            return false;
        }
        let mut contents = self.contents();
        contents.proven.extend(news);
        contents.revision += 1;
        true
    }

    pub(crate) fn proven(&self) -> Vec<Revocation> {
        self.contents().proven.iter().cloned().collect()
    }

    /// The signed lists that name a member for which `pick` holds.
    pub(crate) fn signed(&self, pick: impl Fn(&Revocation) -> bool) -> Vec<SignedRevocations> {
        self.contents().signed.iter().filter(|it| it.members.iter().any(&pick)).cloned().collect()
    }

    /// Takes a gateway's list, and drops those that then prove nothing more.
    pub(crate) fn keep_signed(&self, list: SignedRevocations) {
        let mut contents = self.contents();
        if !contents.signed.contains(&list) {
            let mut named = BTreeSet::new();
            contents.signed.insert(0, list);
            contents.signed.retain(|list| {
                let before = named.len();
                named.extend(list.members.iter().cloned());
                named.len() > before
            });
            contents.unsaved = true;
        }
        self.save_soon(contents);
    }

    pub(crate) fn revoke(&self, members: &[Revocation]) {
        let mut contents = self.contents();
        for member in members {
            if contents.revoked.insert(member.clone()) {
                contents.note_change();
            }
        }
        self.save_soon(contents);
    }

    /// All that it holds of the catalog.
    pub fn recollect(&self) -> Recollection {
        let contents = self.contents();
        let (names, keys) = (contents.revoked.iter(), contents.revoked.iter());
        Recollection {
            mark: contents.catalog_mark,
            nodes: contents.nodes.values().cloned().collect(),
            revoked: names.filter(|it| it.key.is_none()).map(|it| it.member.clone()).collect(),
            replaced: keys.filter_map(|it| Some((it.member.clone(), it.key?))).collect(),
        }
    }
}

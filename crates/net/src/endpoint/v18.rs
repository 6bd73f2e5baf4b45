//! Version 18's lists of revoked names and replaced keys, which the roster has superseded. They
//! travel as its shut-outs do. What a member has saved of them stays in force.

use std::collections::BTreeSet;

use baton_proto::admin::{AdminMessage, Revocation, SignedRevocations};
use baton_proto::roster::{MemberState, Roster};
use baton_proto::{Message, Party};
use rustc_hash::FxHashSet;

use super::Endpoint;
use crate::Directory;

/// Keeps a message well within a frame, whatever the names.
const TOLD_AT_ONCE: usize = 4096;

#[derive(Default)]
pub(super) struct Lists {
    /// On a controller's word.
    known: FxHashSet<Revocation>,
    /// On a controller.
    announced: Announced,
}

/// All that a controller has told any member of, signed anew only when those or its certificate change.
#[derive(Default)]
struct Announced {
    members: BTreeSet<Revocation>,
    renewals: u64,
    signed: Vec<SignedRevocations>,
}

impl Endpoint {
    #[cfg(test)]
    pub(crate) fn revoke(&mut self, revocation: impl Into<Revocation>) {
        self.take_revocations(vec![revocation.into()]);
    }

    pub(super) fn take_revocations(&mut self, mut members: Vec<Revocation>) {
        members.retain(|member| self.v18.known.insert(member.clone()));
        self.review_shut_out();
        if !members.is_empty() {
            let members = FxHashSet::from_iter(members);
            let lists = self.signed_to_show(|member| members.contains(member));
            self.parties().collect::<Vec<_>>().into_iter().for_each(|it| self.tell(it, &lists));
        }
    }

    /// Goes first on each of a shard's lines.
    pub(super) fn show_revocations(&mut self, to: Party) {
        self.tell(to, &self.signed_to_show(|_| true));
    }

    /// On a controller: the proof of these revocations, and of all before them.
    pub(super) fn sign_revocations(&mut self, members: &[Revocation]) -> Vec<SignedRevocations> {
        let Announced { members: all, renewals, signed } = &mut self.v18.announced;
        let (before, now) = ((all.len(), *renewals), self.credentials.renewals());
        all.extend(members.iter().cloned());
        if before != (all.len(), now) {
            let all = Vec::from_iter(all.iter().cloned());
            let sign = |some: &[Revocation]| self.credentials.sign_revocations(some.into());
            (*renewals, *signed) = (now, all.chunks(TOLD_AT_ONCE).map(sign).collect());
        }
        let members = FxHashSet::from_iter(members);
        let is_wanted =
            |list: &&SignedRevocations| list.members.iter().any(|it| members.contains(it));
        signed.iter().filter(is_wanted).cloned().collect()
    }

    pub(super) fn hear_proof(&mut self, list: &SignedRevocations) {
        let is_genuine = || self.credentials.trust().is_from_a_controller(list);
        if self.directory.as_ref().is_some_and(|it| it.note_proven(&list.members, is_genuine)) {
            self.review_shut_out();
        }
    }

    pub(super) fn add_revocations(&self, roster: &mut Roster) {
        let proven = self.directory.as_ref().map(Directory::proven).unwrap_or_default();
        for Revocation { member, key } in self.v18.known.iter().cloned().chain(proven) {
            let entry = roster.members.entry(member).or_default();
            match key {
                Some(key) => _ = entry.enrolment.replaced.insert(key),
                None => entry.state = MemberState::Revoked,
            }
        }
    }

    fn signed_to_show(&self, pick: impl Fn(&Revocation) -> bool) -> Vec<SignedRevocations> {
        let directory = self.directory.as_ref().filter(|_| matches!(self.me, Party::Shard(_)));
        directory.map(|it| it.signed(pick)).unwrap_or_default()
    }

    fn tell(&mut self, to: Party, lists: &[SignedRevocations]) {
        if let Party::Shard(_) | Party::Host(_) = to {
            for list in lists {
                self.send(to, Message::Admin(AdminMessage::Revocations(list.clone().into())));
            }
        }
    }
}

//! The relayed writes that a target has no memory for.
//!
//! A peer's socket can't be left unread, so such a write is dropped. Writes land only in order, so the rest of
//! its sender's round is dropped too. The sender then has a place in a queue. When its turn comes, room is set
//! aside for all that it has lost, and it is invited to send that again. So a write is sent about twice, and
//! logged once.

use std::collections::VecDeque;

use baton_proto::{Op, Party, ROUND_BITS, Record, Time, VolumeId};
use rustc_hash::FxHashMap;

use crate::context::Caller;
use crate::flow::{Account, Budget, LARGE_BYTES};
use crate::tuning::{LASTING, STUCK_AFTER};

type Sender = (VolumeId, Party);

/// What one sender has lost of its latest round.
struct Dropped {
    first_number: u64,
    last: Caller,
    bytes: usize,
}

/// The room that is set aside for a sender's writes, from this number on.
struct Reservation {
    first_number: u64,
    invited: Caller,
    bytes: usize,
    /// A host that has missed its invitation inquires before then.
    expires_at: Time,
}

#[derive(Default)]
pub struct Overflow {
    dropped: FxHashMap<Sender, Dropped>,
    /// The same senders, in the order of their turns, and since when the first has been first.
    queue: VecDeque<Sender>,
    moved_at: Time,
    reserved: FxHashMap<Sender, Reservation>,
}

impl Overflow {
    /// Whether a relayed request is taken.
    pub fn admits(&mut self, now: Time, budget: &mut Budget, caller: Caller, op: &Op) -> bool {
        match op {
            Op::Commit(
                record @ (Record::Write { .. } | Record::Zero { .. } | Record::Marker { .. }),
            ) => self.admits_write(now, budget, caller, record.weight()),
            // Its answer would only start a round that is dropped again.
            Op::Inquire => !self.dropped.contains_key(&(caller.volume, caller.party)),
            Op::Locate => true,
            _ => budget.has_request_room(caller.account()),
        }
    }

    /// The next sender whose turn has come. It must be told that its request is not here.
    pub fn invite(&mut self, now: Time, budget: &mut Budget) -> Option<Caller> {
        if !self.reserved.is_empty() {
            for ((volume, _), it) in self.reserved.extract_if(|_, it| it.expires_at <= now) {
                budget.release_request(Account::Relayed(volume), it.bytes);
            }
        }
        let sender = self.queue.pop_front_if(|_| budget.can_invite_relayed())?;
        let Dropped { first_number, last, bytes } =
            self.dropped.remove(&sender).expect("a sender in the queue has lost a write");
        let bytes = bytes.min(budget.memory().volume_bytes());
        budget.hold_request(last.account(), bytes);
        self.reserved.insert(
            sender,
            Reservation { first_number, invited: last, bytes, expires_at: now + STUCK_AFTER },
        );
        self.moved_at = now;
        Some(last)
    }

    fn admits_write(
        &mut self,
        now: Time,
        budget: &mut Budget,
        caller: Caller,
        bytes: usize,
    ) -> bool {
        let (sender, account) = ((caller.volume, caller.party), caller.account());
        let number = caller.tag >> ROUND_BITS;
        let first_loss = Dropped { first_number: number, last: caller, bytes };
        if let Some(dropped) = self.dropped.get_mut(&sender) {
            match rounds_since(dropped.last, caller) {
                0 => (dropped.last, dropped.bytes) = (caller, dropped.bytes + bytes),
                1.. => *dropped = first_loss,
                // It has come late by another follower. The host heeds no answer to it.
                ..0 => {}
            }
            return false;
        }
        let is_taken = match self.reserved.get_mut(&sender) {
            // It left before the invitation came, and will be sent again.
            Some(reservation) if rounds_since(reservation.invited, caller) == 0 => return false,
            Some(reservation) if number >= reservation.first_number => {
                let used = bytes.min(reservation.bytes);
                budget.release_request(account, used);
                reservation.bytes -= used;
                if reservation.bytes == 0 {
                    self.reserved.remove(&sender);
                }
                true
            }
            // A copy of a write that was taken. The new round begins with those.
            Some(_) => budget.has_request_room(account),
            None => {
                let is_light = budget.held_by(account) + bytes < LARGE_BYTES;
                let may_pass = is_light && now - self.moved_at < LASTING;
                budget.has_request_room(account) && (self.queue.is_empty() || may_pass)
            }
        };
        if !is_taken {
            if let Some(unused) = self.reserved.remove(&sender) {
                budget.release_request(account, unused.bytes);
            }
            if self.queue.is_empty() {
                self.moved_at = now;
            }
            self.queue.push_back(sender);
            self.dropped.insert(sender, first_loss);
        }
        is_taken
    }
}

fn rounds_since(earlier: Caller, caller: Caller) -> i8 {
    (caller.tag as u8).wrapping_sub(earlier.tag as u8) as i8
}

#[cfg(test)]
mod tests {
    use baton_proto::{HostId, NodeId, ShardId};

    use super::*;
    use crate::flow::Memory;

    const WRITE: usize = 256 * 1024;
    const FILLER: Account = Account::Relayed(VolumeId(0));

    fn caller(volume: u64, number: u64, round: u64) -> Caller {
        let (party, via) = (Party::Host(HostId(1)), Some(ShardId { node: NodeId(1), index: 0 }));
        Caller { party, volume: VolumeId(volume), tag: number << ROUND_BITS | round, via }
    }

    /// Volumes 1 and 2 have each lost two writes, and room has then come free.
    fn overflowed() -> (Overflow, Budget) {
        let (mut overflow, mut budget) = (Overflow::default(), Budget::new(Memory::DEFAULT));
        let most = budget.memory().request_bytes();
        budget.hold_request(FILLER, most);
        assert!(!overflow.admits_write(Time(0), &mut budget, caller(1, 7, 0), WRITE));
        assert!(overflow.invite(Time(0), &mut budget).is_none());
        budget.release_request(FILLER, most);
        for (volume, number) in [(1, 8), (2, 7), (2, 8)] {
            assert!(!overflow.admits_write(Time(0), &mut budget, caller(volume, number, 0), WRITE));
        }
        (overflow, budget)
    }

    #[test]
    fn senders_are_invited_in_order_and_have_room_for_what_they_lost() {
        let (mut overflow, mut budget) = overflowed();
        assert_eq!(overflow.invite(Time(0), &mut budget).map(|it| it.volume), Some(VolumeId(1)));
        assert_eq!(budget.request_bytes(), 2 * WRITE);
        let resend =
            |number| overflow.admits_write(Time(0), &mut budget, caller(1, number, 1), WRITE);
        assert_eq!([6, 7, 8, 9].map(resend), [true, true, true, false]);
        assert_eq!(budget.request_bytes(), 0);
    }

    #[test]
    fn a_write_of_an_earlier_round_takes_neither_the_invitation_nor_its_room() {
        let (mut overflow, mut budget) = overflowed();
        for (number, round) in [(7, 1), (9, 0)] {
            assert!(!overflow.admits_write(Time(0), &mut budget, caller(1, number, round), WRITE));
        }
        let invited = overflow.invite(Time(0), &mut budget);
        assert_eq!(invited.map(|it| it.tag), Some(caller(1, 7, 1).tag));
        assert!(!overflow.admits_write(Time(0), &mut budget, caller(1, 8, 1), WRITE));
        assert!(overflow.admits_write(Time(0), &mut budget, caller(1, 7, 2), WRITE));
    }

    #[test]
    fn a_light_volume_passes_the_queue_only_while_that_moves() {
        let (mut overflow, mut budget) = overflowed();
        assert!(overflow.admits_write(Time(0), &mut budget, caller(3, 1, 0), 4096));
        assert!(!overflow.admits_write(Time(0) + LASTING, &mut budget, caller(3, 2, 0), 4096));
    }

    #[test]
    fn a_sender_that_stays_away_loses_its_room() {
        let (mut overflow, mut budget) = overflowed();
        assert_eq!(std::iter::from_fn(|| overflow.invite(Time(0), &mut budget)).count(), 2);
        assert!(overflow.invite(Time(0) + STUCK_AFTER, &mut budget).is_none());
        assert_eq!(budget.request_bytes(), 0);
    }
}

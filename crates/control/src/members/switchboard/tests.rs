//! Three switchboards, wired to each other. The test plays the members.

use baton_proto::Role;
use baton_proto::admin::{Command, Done};

use super::*;

const HOST: Party = Party::Host(HostId(7));

struct Mesh {
    now: Time,
    boards: [Switchboard; 3],
    /// A stopped one neither reads nor writes.
    is_stopped: [bool; 3],
    /// What each has sent to its machines.
    sent: [Vec<Message>; 3],
}

fn peer(index: usize) -> Party {
    Party::Control(ControlId(index as u64))
}

fn shard(node: u64, index: u16) -> Party {
    Party::Shard(ShardId { node: NodeId(node), index })
}

impl Mesh {
    fn new() -> Self {
        let boards = [1, 2, 3].map(|seed| Switchboard::new(seed << 32));
        let mut mesh =
            Self { now: Time(1), boards, is_stopped: [false; 3], sent: Default::default() };
        for (at, other) in [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)] {
            mesh.boards[at].handle_up(mesh.now, peer(other), Identity::new(Role::Control, "c"));
        }
        mesh.run(Duration::ZERO);
        mesh
    }

    fn connect(&mut self, connection: Party, gateway: usize) {
        self.boards[gateway].handle_up(self.now, connection, Identity::new(Role::Host, "h"));
        self.run(Duration::ZERO);
    }

    fn run(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            let running: Vec<_> = (0..3).filter(|&at| !self.is_stopped[at]).collect();
            running.iter().for_each(|&at| self.boards[at].handle_timeout(self.now));
            while let Some(&at) = running.iter().find(|&&at| self.boards[at].has_actions()) {
                self.boards[at].take_actions().into_iter().for_each(|it| self.carry_out(at, it));
            }
            if self.now >= end {
                return;
            }
            self.now = self.now + PROBE_INTERVAL;
        }
    }

    fn carry_out(&mut self, from: usize, action: Action) {
        match action {
            Action::Send(Party::Control(ControlId(to)), _) if self.is_stopped[to as usize] => {}
            Action::Send(Party::Control(ControlId(to)), message) => {
                self.boards[to as usize].handle_message(self.now, peer(from), message);
            }
            Action::Send(_, message) => self.sent[from].push(message),
            Action::Disconnect(party) => self.boards[from].handle_down(self.now, party),
        }
    }

    fn call_host(&mut self, from: usize) -> oneshot::Receiver<ControlMessage> {
        let command =
            |tag| ControlMessage::Admin(AdminMessage::Command { tag, command: Command::Exports });
        let (_, answered) = self.boards[from].call(self.now, HOST, command).unwrap();
        self.run(Duration::ZERO);
        answered
    }

    /// The host answers the commands that this gateway has sent it.
    fn answer(&mut self, gateway: usize) {
        for message in mem::take(&mut self.sent[gateway]) {
            let Message::Admin(AdminMessage::Command { tag, .. }) = message else { continue };
            let done = Message::Admin(AdminMessage::Done { tag, result: Ok(Done::Ok) });
            self.boards[gateway].handle_message(self.now, HOST, done);
        }
        self.run(Duration::ZERO);
    }

    fn has_lost(&mut self, at: usize, member: Party) -> bool {
        self.boards[at].take_notices().contains(&Notice::Lost(member))
    }
}

#[test]
fn each_controller_gets_its_own_answer_through_the_one_gateway() {
    let mut mesh = Mesh::new();
    mesh.connect(HOST, 1);
    let calls = [0, 1, 2].map(|from| mesh.call_host(from));
    assert_eq!(mesh.sent.each_ref().map(Vec::len), [0, 3, 0]);
    mesh.answer(1);
    assert!(calls.into_iter().all(|mut call| call.try_recv().is_ok()));
}

#[test]
fn a_call_is_sent_again_when_its_gateway_stops_and_the_member_finds_another() {
    let mut mesh = Mesh::new();
    mesh.connect(HOST, 1);
    mesh.is_stopped[1] = true;
    let mut call = mesh.call_host(0);
    mesh.run(GATEWAY_SILENCE + 2 * GATEWAY_HEARTBEAT_INTERVAL);
    assert!(!mesh.boards[0].hears(ControlId(1)) && mesh.boards[0].is_up(HOST));
    mesh.connect(HOST, 2);
    mesh.answer(2);
    assert!(call.try_recv().is_ok());
    mesh.run(2 * REDIAL_TIME);
    assert!(!mesh.has_lost(0, HOST));
}

#[test]
fn a_member_that_dies_with_its_gateway_is_given_up() {
    let mut mesh = Mesh::new();
    mesh.connect(HOST, 1);
    mesh.is_stopped[1] = true;
    let mut call = mesh.call_host(0);
    mesh.run(3 * REDIAL_TIME);
    assert!(mesh.has_lost(0, HOST) && !mesh.boards[0].is_up(HOST));
    assert_eq!(call.try_recv(), Err(oneshot::error::TryRecvError::Closed));
}

#[test]
fn a_member_is_lost_at_once_when_it_leaves_its_last_gateway_and_not_before() {
    let mut mesh = Mesh::new();
    for gateway in [1, 2] {
        mesh.connect(HOST, gateway);
    }
    for (gateway, is_last) in [(2, false), (1, true)] {
        mesh.boards[gateway].handle_down(mesh.now, HOST);
        mesh.run(Duration::ZERO);
        assert_eq!([0, 1, 2].map(|at| mesh.has_lost(at, HOST)), [is_last; 3]);
    }
}

#[test]
fn a_machine_speaks_only_for_its_own_members() {
    let mut mesh = Mesh::new();
    mesh.connect(shard(1, 0), 0);
    mesh.connect(HOST, 0);
    for (from, member) in
        [(shard(1, 0), shard(1, 5)), (shard(1, 0), shard(2, 0)), (HOST, shard(3, 0))]
    {
        let pong = Forwarded::wrap(member, ControlMessage::Pong);
        mesh.boards[0].handle_message(mesh.now, from, pong);
        let gossip = Message::Gossip(Box::new(Gossip::Linked(vec![shard(4, 0)])));
        mesh.boards[0].handle_message(mesh.now, from, gossip);
    }
    mesh.run(Duration::ZERO);
    let members = [shard(1, 5), shard(1, 0), shard(2, 0), shard(3, 0), shard(4, 0)];
    for board in &mesh.boards {
        assert_eq!(members.map(|member| board.is_up(member)), [true, false, false, false, false]);
    }
}

#[test]
fn a_report_is_passed_only_to_the_controllers_that_its_shard_is_not_connected_to() {
    let (mut mesh, id) = (Mesh::new(), ShardId { node: NodeId(1), index: 0 });
    for gateway in [0, 1] {
        mesh.connect(shard(1, 0), gateway);
        let pong = Forwarded::wrap(shard(1, 0), ControlMessage::Pong);
        mesh.boards[gateway].handle_message(mesh.now, shard(1, 0), pong);
    }
    mesh.run(Duration::ZERO);
    mesh.boards[0].share_report(id, &Report::default());
    mesh.run(Duration::ZERO);
    let has_heard = |board: &mut Switchboard| {
        board.take_notices().iter().any(|it| matches!(it, Notice::Gossip(_, Gossip::Report(..))))
    };
    assert_eq!(mesh.boards.each_mut().map(has_heard), [false, false, true]);
}

#[test]
fn machines_get_heartbeats_only_while_the_controller_is_fit() {
    let mut mesh = Mesh::new();
    mesh.connect(HOST, 0);
    mesh.run(GATEWAY_SILENCE);
    assert_eq!(mesh.sent[0], []);
    mesh.boards[0].stay_fit(mesh.now, mesh.now + GATEWAY_SILENCE);
    mesh.run(4 * GATEWAY_SILENCE);
    assert_eq!(mesh.sent[0], vec![Message::Admin(AdminMessage::Heartbeat); 3]);
}

#[test]
fn a_gateway_passes_on_no_peers_word_about_certificates_or_members() {
    let mut mesh = Mesh::new();
    mesh.connect(HOST, 0);
    let certificates = baton_proto::admin::Certificates { chain: "".into(), trusted: "".into() };
    let lies = [AdminMessage::Certify(certificates), AdminMessage::Revoked(Vec::new())];
    lies.into_iter().for_each(|lie| mesh.boards[1].send(HOST, ControlMessage::Admin(lie)));
    mesh.run(Duration::ZERO);
    assert_eq!(mesh.sent[0], []);
}

#[test]
fn a_host_gets_one_bounded_answer_to_a_peer_for_each_of_its_calls_and_nothing_else() {
    let mut mesh = Mesh::new();
    mesh.connect(HOST, 0);
    let mut answered = mesh.call_host(1);
    let Some(Message::Admin(AdminMessage::Command { tag, .. })) = mesh.sent[0].pop() else {
        panic!("the call was not passed on");
    };
    let result = Ok(Done::Exported { socket: "x".repeat(1000) });
    let answer = |tag| Message::Admin(AdminMessage::Done { tag, result: result.clone() });
    for message in [Message::Pong, answer(tag + 1), answer(tag), answer(tag)] {
        mesh.boards[0].handle_message(mesh.now, HOST, message);
    }
    assert_eq!(mesh.boards[0].actions.len(), 1);
    mesh.run(Duration::ZERO);
    let Ok(ControlMessage::Admin(AdminMessage::Done { result, .. })) = answered.try_recv() else {
        panic!("the call was not answered");
    };
    assert!(result.is_err());
}

impl Mesh {
    /// One roll call by each running controller. Returns which of them then call the host frozen.
    fn call_roll(&mut self) -> [bool; 3] {
        self.run(ROLL_CALL_INTERVAL);
        (0..3)
            .filter(|&at| !self.is_stopped[at])
            .for_each(|at| self.boards[at].call_roll(self.now));
        self.run(Duration::ZERO);
        self.boards.each_ref().map(|it| it.is_frozen(HostId(7)))
    }
}

#[test]
fn every_controller_tells_a_frozen_host_from_a_slow_one() {
    let mut mesh = Mesh::new();
    mesh.connect(HOST, 1);
    for is_frozen in [false, false, true, false] {
        (0..ROLL_CALLS_MISSED_MAX).for_each(|_| assert_eq!(mesh.call_roll(), [false; 3]));
        if is_frozen {
            assert_eq!(mesh.call_roll(), [true; 3]);
        }
        mesh.answer(1);
    }
}

#[test]
fn a_controllers_own_pause_is_not_held_against_a_host() {
    let mut mesh = Mesh::new();
    mesh.connect(HOST, 1);
    mesh.call_roll();
    mesh.is_stopped[1] = true;
    (0..30).for_each(|_| assert_eq!(mesh.call_roll(), [false; 3]));
    mesh.is_stopped[1] = false;
    assert_eq!(mesh.call_roll(), [false; 3]);
}

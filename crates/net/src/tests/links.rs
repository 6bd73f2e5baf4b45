use std::io;
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use baton_proto::admin::AdminMessage;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg32;
use socket2::{SockFilter, SockRef};

use super::*;

#[test]
fn a_dead_process_is_reported_as_refusing_and_is_reached_again_when_it_returns() {
    let cluster = Cluster::new();
    // An address of its own, so that no other program takes its port while it is down.
    let [a, b, ..] = crate::entropy().to_le_bytes();
    let place = Place { address: [127, 253, a, b].into(), listen: Some(0), shard: 0 };
    let mut node = cluster.start_at(&cluster.credentials(Role::Node, "n1"), place);
    let mut host = cluster.start(Role::Host, "h1");
    connect(&mut host, &mut node);
    let place = Place { listen: Some(node.address().port()), ..place };
    drop(node);
    run_until([&mut host], |[host]| host.links.len() >= 3);
    assert_eq!(host.links[..3], [Link::Up, Link::Down, Link::Refused]);

    let mut node = cluster.start_at(&cluster.credentials(Role::Node, "n1"), place);
    run_until([&mut host, &mut node], |[host, node]| host.is_up() && node.is_up());
}

#[test]
fn a_host_resumes_its_session_with_each_shard_every_time() {
    let cluster = Cluster::new();
    let (mut host, mut first) = host_and_node(&cluster);
    let mut second = cluster.start(Role::Node, "n2");
    connect(&mut host, &mut second);
    for round in 1..=3 {
        first.endpoint.disconnect(host.party);
        second.endpoint.disconnect(host.party);
        let opened = 2 + 2 * round;
        run_until([&mut host, &mut first, &mut second], |[host, ..]| {
            host.endpoint.stats().opened == opened
        });
        assert_eq!(host.endpoint.stats().resumed, 2 * round);
    }
}

#[test]
fn a_forgotten_shard_is_not_dialled_again() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    host.endpoint.handle_output(Output::Forget(node.shard()));
    node.endpoint.disconnect(host.party);
    run_until([&mut host], |[host]| !host.is_up());
    run_for([&mut host, &mut node], Duration::from_millis(200));
    assert_eq!(host.links, [Link::Up, Link::Down]);
}

#[test]
fn two_shards_that_dial_each_other_settle_on_one_connection_without_flapping() {
    let cluster = Cluster::new();
    let credentials = ["n1", "n2"].map(|name| cluster.credentials(Role::Node, name));
    let place = Place { address: LOOPBACK, listen: Some(0), shard: 0 };
    for schedule in 0..500 {
        let [mut a, mut b] = credentials.each_ref().map(|own| cluster.start_at(own, place));
        a.dial(&b);
        b.dial(&a);
        // With whole turns, one end would always see the other's hello before it sent its own.
        let mut rng = Pcg32::seed_from_u64(schedule);
        for _ in 0..200 {
            let end = if rng.random() { &mut a } else { &mut b };
            match rng.random_range(0..3) {
                0 => _ = end.poll(),
                1 => end.receive(),
                _ => end.endpoint.flush(now()),
            }
        }
        run_until([&mut a, &mut b], |[a, b]| a.is_up() && b.is_up());
        a.endpoint.send(b.party, Message::Ping);
        run_until([&mut a, &mut b], |[a, b]| {
            b.messages.len() == 1 && [a, b].iter().all(|end| end.endpoint.parties().len() == 1)
        });
        assert_eq!([a.links, b.links], [[Link::Up]; 2], "schedule {schedule}");
    }
}

#[test]
fn a_new_connection_replaces_the_old_one_and_all_that_was_unread_on_it() {
    let cluster = Cluster::new();
    let (mut old, mut node) = host_and_node(&cluster);
    node.endpoint.pause_hosts(true);
    old.endpoint.send(node.party, data(1, 1));
    old.turn();

    let mut new = cluster.start(Role::Host, "h1");
    connect(&mut new, &mut node);
    node.endpoint.pause_hosts(false);
    new.endpoint.send(node.party, Message::Ping);
    run_until([&mut new, &mut node], |[_, node]| !node.messages.is_empty());
    assert_eq!(node.links, [Link::Up, Link::Down, Link::Up]);
    assert_eq!(node.messages, [Message::Ping]);
}

#[test]
fn a_stopped_process_keeps_its_connection_and_is_not_dialled_over_and_over() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    let mut newcomer = cluster.start(Role::Host, "h2");
    let stopped = TcpListener::bind((LOOPBACK, 0)).unwrap();
    newcomer.dial_at(node.shard(), stopped.local_addr().unwrap());
    (0..5000).for_each(|tag| host.endpoint.send(node.party, data(tag, 1)));
    run_for([&mut host, &mut newcomer], Duration::from_secs(2));

    run_until([&mut host, &mut node], |[_, node]| node.messages.len() == 5000);
    assert_eq!(host.links, [Link::Up]);
    stopped.set_nonblocking(true).unwrap();
    assert_eq!(stopped.incoming().map_while(Result::ok).count(), 1);
}

#[test]
fn a_shard_gets_through_a_storm_of_hosts_handshakes_ahead_of_them() {
    let cluster = Cluster::new();
    let mut node = cluster.start(Role::Node, "n1");
    let mut hosts: Vec<_> = (0..100).map(|i| cluster.start(Role::Host, &format!("h{i}"))).collect();
    for host in &mut hosts {
        host.dial(&node);
        run_until([host], |[host]| host.endpoint.stats().bytes_sent > 0);
    }
    let place = Place { address: [127, 0, 0, 2].into(), listen: Some(0), shard: 0 };
    let mut peer = cluster.start_at(&cluster.credentials(Role::Node, "n2"), place);
    let listing = Listing {
        node: peer.shard().node,
        node_name: "n2".into(),
        address: peer.address(),
        site: Default::default(),
    };
    node.directory.list(vec![listing]);
    connect(&mut peer, &mut node);

    let answered = hosts.iter_mut().map(|host| {
        host.turn();
        host.endpoint.stats().bytes_received > 0
    });
    assert!(answered.filter(|answered| *answered).count() < 50);
}

/// A proxy whose kernel can be made to drop all that a dialler sends it, without a word.
struct Switch {
    listener: TcpListener,
    accepted: Mutex<Vec<TcpStream>>,
}

impl Switch {
    fn to(address: SocketAddr) -> Arc<Self> {
        let listener = TcpListener::bind((LOOPBACK, 0)).unwrap();
        let switch = Arc::new(Self { listener, accepted: Mutex::default() });
        let shared = switch.clone();
        thread::spawn(move || {
            for near in shared.listener.incoming().flatten() {
                let far = TcpStream::connect(address).unwrap();
                for ends in [[&near, &far], [&far, &near]] {
                    let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
                    thread::spawn(move || io::copy(&mut from, &mut to));
                }
                shared.accepted.lock().unwrap().push(near);
            }
        });
        switch
    }

    fn cut(&self) {
        let drop_all = [SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0)];
        let accepted = self.accepted.lock().unwrap();
        for socket in accepted.iter().map(SockRef::from).chain([SockRef::from(&self.listener)]) {
            socket.attach_filter(&drop_all).unwrap();
        }
    }

    /// Only for new connections, as if TCP's backoff on the old ones were endless.
    fn mend(&self) {
        SockRef::from(&self.listener).detach_filter().unwrap();
    }
}

#[test]
fn a_link_that_keeps_losing_packets_is_not_given_up_for_a_few_in_a_row() {
    let cluster = Cluster::new();
    let (mut host, mut node) = (cluster.start(Role::Host, "h1"), cluster.start(Role::Node, "n1"));
    let switch = Switch::to(node.address());
    host.dial_at(node.shard(), switch.listener.local_addr().unwrap());
    run_until([&mut host, &mut node], |[host, _]| host.is_up());
    for (sent, cut_ms) in (1..).zip([0; 10].into_iter().chain([800])) {
        switch.cut();
        host.endpoint.send(node.party, Message::Ping);
        host.endpoint.flush(now());
        run_for([&mut host, &mut node], Duration::from_millis(cut_ms));
        switch.mend();
        SockRef::from(&switch.accepted.lock().unwrap()[0]).detach_filter().unwrap();
        run_until([&mut host, &mut node], |[host, node]| {
            node.messages.len() == sent || host.links.len() > 1
        });
        run_for([&mut host, &mut node], Duration::from_millis(150));
        assert_eq!(host.links, [Link::Up]);
    }
}

#[test]
fn a_link_that_loses_large_packets_does_not_come_up() {
    let cluster = Cluster::new();
    let (mut host, mut node) = (cluster.start(Role::Host, "h1"), cluster.start(Role::Node, "n1"));
    let switch = Switch::to(node.address());
    let small_only = [
        SockFilter::new((libc::BPF_LD | libc::BPF_W | libc::BPF_LEN) as u16, 0, 0, 0),
        SockFilter::new((libc::BPF_JMP | libc::BPF_JGT | libc::BPF_K) as u16, 0, 1, 1500),
        SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0),
        SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, u32::MAX),
    ];
    SockRef::from(&switch.listener).attach_filter(&small_only).unwrap();
    host.dial_at(node.shard(), switch.listener.local_addr().unwrap());
    run_until([&mut host, &mut node], |[host, _]| host.is_up() || host.endpoint.stats().lossy > 1);
    assert_eq!((&host.links[..], &node.links[..]), (&[][..], &[][..]));

    switch.mend();
    run_until([&mut host, &mut node], |[host, _]| host.is_up());
}

#[test]
fn a_link_is_back_soon_after_a_glitch_and_never_waits_for_tcps_backoff() {
    let cluster = Cluster::new();
    let (mut host, mut node) = (cluster.start(Role::Host, "h1"), cluster.start(Role::Node, "n1"));
    let switch = Switch::to(node.address());
    host.dial_at(node.shard(), switch.listener.local_addr().unwrap());
    run_until([&mut host, &mut node], |[host, _]| host.is_up());

    switch.cut();
    host.endpoint.send(node.party, Message::Ping);
    run_for([&mut host, &mut node], Duration::from_millis(1500));
    assert_eq!(host.links, [Link::Up, Link::Down]);
    assert_eq!(host.endpoint.stats().lossy, 1);

    switch.mend();
    let mended = Instant::now();
    run_until([&mut host, &mut node], |[host, _]| host.is_up());
    assert!(mended.elapsed() < Duration::from_secs(1));
}

#[test]
fn a_redial_replaces_a_link_only_if_it_is_answered_promptly() {
    let cluster = Cluster::new();
    let (mut host, mut node) = host_and_node(&cluster);
    host.endpoint.handle_output(Output::Redial(node.shard()));
    run_for([&mut host], Duration::from_millis(100));
    run_for([&mut host, &mut node], Duration::from_millis(100));
    assert_eq!((&host.links[..], &node.links[..]), (&[Link::Up][..], &[Link::Up][..]));

    // On a busy machine it may take several tries to be prompt.
    let is_replaced = (0..100).any(|_| {
        host.endpoint.handle_output(Output::Redial(node.shard()));
        run_for([&mut host, &mut node], Duration::from_millis(100));
        host.links.len() > 1
    });
    assert!(is_replaced);
    run_until([&mut host, &mut node], |[host, node]| host.is_up() && node.is_up());
    assert_eq!(host.links[..3], [Link::Up, Link::Down, Link::Up]);
}

#[test]
fn a_member_remembers_addresses_for_when_no_controller_runs() {
    let cluster = Cluster::new();
    let mut control = cluster.start(Role::Control, "c1");
    let (mut host, mut node) = (cluster.start(Role::Host, "h1"), cluster.start(Role::Node, "n1"));
    host.endpoint.handle_output(Output::Connect(node.shard()));
    host.endpoint.join(host.directory.clone(), &[control.address().into()]);
    run_until([&mut host, &mut control], |[host, _]| host.endpoint.has_controller());

    let (shard, to) = (node.shard(), node.party);
    let listing = Listing {
        node: shard.node,
        node_name: "n1".into(),
        address: node.address(),
        site: Default::default(),
    };
    control.endpoint.send(host.party, Message::Admin(AdminMessage::Directory(vec![listing])));
    run_until([&mut host, &mut control, &mut node], |[host, ..]| host.endpoint.is_up(to));
    let file = cluster.folder.path().join("h1/directory");
    run_until([], |_| file.exists());
    drop((host, control));

    let mut host = cluster.start(Role::Host, "h1");
    assert_eq!(host.directory.node_name(shard.node).as_deref(), Some("n1"));
    host.endpoint.handle_output(Output::Connect(shard));
    run_until([&mut host, &mut node], |[host, _]| host.is_up());
}

#[test]
fn a_handshake_is_not_given_up_for_the_time_that_it_waited_for_the_acceptor() {
    let cluster = Cluster::new();
    let (mut host, mut node) = (cluster.start(Role::Host, "h1"), cluster.start(Role::Node, "n1"));
    host.dial(&node);
    host.turn();
    run_until([&mut node], |[node]| node.endpoint.poll_timeout() != crate::NEVER);
    run_until([&mut host], |[host]| host.endpoint.stats().bytes_sent > 0);

    // The node comes to the host's first message a minute late, and then looks for its next.
    for later in [60_000, 60_200].map(|ms| now() + Duration::from_millis(ms)) {
        node.poll();
        node.endpoint.receive(later);
        node.endpoint.flush(later);
    }
    run_until([&mut host], |[host]| host.endpoint.stats().bytes_received > 0);
    let answered = host.endpoint.stats().bytes_sent;
    run_until([&mut host, &mut node], |[host, node]| host.is_up() && node.is_up());
    assert_eq!(host.endpoint.stats().bytes_sent, answered, "it had to dial again");
}

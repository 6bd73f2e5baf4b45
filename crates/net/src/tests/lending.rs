use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::*;

/// The host lends every line that has bulk data.
fn full_host_and_nodes(cluster: &Cluster) -> (Member, [Member; 3]) {
    let mut host = cluster.start(Role::Host, "h1");
    host.endpoint.allow_io_threads(2).unwrap();
    host.endpoint.io_threads().feign_demand();
    let mut nodes = ["n1", "n2", "n3"].map(|name| cluster.start(Role::Node, name));
    nodes.iter_mut().for_each(|node| connect(&mut host, node));
    (host, nodes)
}

fn replies(member: &Member) -> impl Iterator<Item = &Reply> {
    member
        .messages
        .iter()
        .filter_map(|it| if let Message::Reply(it) = it { Some(it) } else { None })
}

#[test]
fn each_lines_messages_arrive_whole_and_in_order_whichever_thread_moves_them() {
    for seed in 0..8 {
        let (cluster, mut random) = (Cluster::new(), Pcg64Mcg::seed_from_u64(seed));
        let (mut host, mut nodes) = full_host_and_nodes(&cluster);
        // Both ways on each line. A message's tag names its line.
        let mut sent = [const { Vec::new() }; 3];
        for number in 0..200 {
            let line = random.random_range(0..3);
            let blocks = [0, 1, 1, 16, 64, 64, 300][random.random_range(0..7)];
            let message = data(3 * number + line as u64, blocks);
            host.endpoint.send(nodes[line].party, message.clone());
            nodes[line].endpoint.send(host.party, message.clone());
            let Message::Reply(reply) = message else { unreachable!() };
            sent[line].push(reply);
            // Nodes that seldom read leave a loan with messages that its socket had no room for.
            let chance = [0.5, 0.02][seed as usize % 2];
            nodes.iter_mut().filter(|_| random.random_bool(chance)).for_each(Member::turn);
            if random.random_bool(0.5) {
                host.turn();
            }
        }
        let [a, b, c] = &mut nodes;
        run_until([&mut host, a, b, c], |all| {
            all.iter().map(|it| replies(it).count()).sum::<usize>() == 400
        });
        for ((node, sent), line) in nodes.iter().zip(&sent).zip(0..) {
            assert!(replies(node).eq(sent), "seed {seed}");
            assert!(replies(&host).filter(|it| it.tag % 3 == line).eq(sent), "seed {seed}");
        }
        assert_eq!(host.links, [Link::Up; 3]);
        assert!(matches!(host.endpoint.io_threads().counts(), (1..=2, _)));
    }
}

#[test]
fn a_line_that_either_end_closes_while_it_is_lent_comes_up_again() {
    let cluster = Cluster::new();
    let (mut host, [mut node, ..]) = full_host_and_nodes(&cluster);
    let (ours, theirs) = (host.party, node.party);
    for (round, is_ours) in (0..).zip([true, false, true, false]) {
        (0..20).for_each(|_| host.endpoint.send(theirs, data(1, 64)));
        host.endpoint.flush(now());
        assert!(host.endpoint.io_threads().counts().1 > 0, "it was not lent");
        match is_ours {
            true => host.endpoint.disconnect(theirs),
            false => node.endpoint.disconnect(ours),
        }
        run_until([&mut host, &mut node], |[host, node]| {
            let ups = node.links.iter().filter(|it| **it == Link::Up).count();
            ups == round + 2 && host.endpoint.is_up(theirs)
        });
    }
    host.endpoint.send(theirs, data(2, 64));
    run_until([&mut host, &mut node], |[_, node]| node.messages.last() == Some(&data(2, 64)));
}

#[test]
fn small_messages_start_no_thread() {
    let cluster = Cluster::new();
    let (mut host, [mut node, ..]) = full_host_and_nodes(&cluster);
    for count in 1..50 {
        host.endpoint.send(node.party, data(0, 4));
        run_until([&mut host, &mut node], |[_, node]| replies(node).count() == count);
    }
    assert_eq!(host.endpoint.io_threads().counts(), (0, 0));
}

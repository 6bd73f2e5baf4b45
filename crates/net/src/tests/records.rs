//! Our records against rustls's own, which earlier releases use.

use std::io::{Read, Write};

use baton_proto::Role;
use rustls::{CipherSuiteCommon, ClientConnection, Connection, ServerConnection};
use rustls::{SupportedCipherSuite, Tls13CipherSuite};

use super::Cluster;
use crate::Credentials;
use crate::fault::Fault;
use crate::pki::server_name;
use crate::tls::{Ticket, Tls};

const RECORDS_PER_KEY: usize = 5;

struct Pair {
    ours: Tls,
    theirs: Connection,
    untaken: Vec<u8>,
}

impl Pair {
    fn new(we_dial: bool) -> Self {
        let real = rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().unwrap();
        let confidentiality_limit = RECORDS_PER_KEY as u64;
        let common = CipherSuiteCommon { confidentiality_limit, ..real.common };
        let suite = Box::leak(Box::new(Tls13CipherSuite { common, ..*real }));
        let (cluster, suite) = (Cluster::new(), SupportedCipherSuite::Tls13(suite));
        let [host, node] = [(Role::Host, "h1"), (Role::Node, "n1")]
            .map(|(role, name)| Credentials::load_for(&cluster.issue(role, name), suite));
        let (ours, theirs) = if we_dial {
            let theirs = ServerConnection::new(node.accepting()).unwrap();
            (Tls::dialler(&Ticket::blank(&host), Role::Node), theirs.into())
        } else {
            let name = server_name(Role::Node).try_into().unwrap();
            (Tls::acceptor(&node), ClientConnection::new(host.dialling(), name).unwrap().into())
        };
        let mut pair = Self { ours: ours.unwrap(), theirs, untaken: Vec::new() };
        pair.theirs.set_buffer_limit(None);
        for _ in 0..3 {
            let bytes = pair.they_seal(&[]);
            pair.we_open(&bytes).unwrap();
        }
        assert!(pair.ours.peer().is_some());
        pair
    }

    fn we_seal(&mut self, plain: &[u8]) -> Vec<u8> {
        let records = self.ours.records().unwrap();
        records.seal(&mut Vec::new(), |to| to.write_all(plain).unwrap()).to_vec()
    }

    fn we_open(&mut self, bytes: &[u8]) -> Result<Vec<u8>, Fault> {
        let (mut plain, mut reply) = (Vec::new(), Vec::new());
        self.untaken.extend(bytes);
        let deliver = |bytes: &[u8]| Ok(plain.write_all(bytes)?);
        let taken = self.ours.decrypt(&mut self.untaken, &mut reply, deliver)?;
        self.untaken.drain(..taken);
        self.they_open(&reply);
        Ok(plain)
    }

    fn they_seal(&mut self, plain: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.theirs.writer().write_all(plain).unwrap();
        while self.theirs.write_tls(&mut bytes).unwrap() > 0 {}
        bytes
    }

    fn they_open(&mut self, mut bytes: &[u8]) -> Vec<u8> {
        let mut plain = Vec::new();
        while !bytes.is_empty() {
            self.theirs.read_tls(&mut bytes).unwrap();
            let length = self.theirs.process_new_packets().unwrap().plaintext_bytes_to_read();
            self.theirs.reader().take(length as u64).read_to_end(&mut plain).unwrap();
        }
        plain
    }
}

#[test]
fn any_length_passes_each_way_through_key_updates_however_the_stream_is_cut() {
    for we_dial in [true, false] {
        let mut pair = Pair::new(we_dial);
        for length in [1, 100, 16383, 16384, 16385, 32768, 300_000] {
            for cut in [3, 1000, 16406, usize::MAX] {
                let plain: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
                let sealed = pair.we_seal(&plain);
                assert!(pair.they_open(&sealed) == plain);
                let sealed = pair.they_seal(&plain);
                assert!(sealed.chunks(cut).flat_map(|it| pair.we_open(it).unwrap()).eq(plain));
            }
        }
    }
}

#[test]
fn a_key_is_replaced_within_its_limit_and_when_the_other_end_asks() {
    let mut pair = Pair::new(true);
    let updates = |pair: &mut Pair| {
        let sealed = pair.we_seal(b"x");
        assert_eq!(pair.they_open(&sealed), b"x");
        sealed.len() > 23
    };
    let at: Vec<_> = (0..10).filter(|_| updates(&mut pair)).collect();
    assert_eq!(at, [RECORDS_PER_KEY - 1, 2 * (RECORDS_PER_KEY - 1)]);

    pair.theirs.refresh_traffic_keys().unwrap();
    let request = pair.they_seal(&[]);
    pair.we_open(&request).unwrap();
    assert!(updates(&mut pair) && !updates(&mut pair));
}

#[test]
fn a_record_that_is_changed_repeated_or_out_of_order_is_never_delivered() {
    for at in 0..27 {
        let mut pair = Pair::new(false);
        let mut sealed = [pair.they_seal(b"first"), pair.they_seal(&[0; 300])].concat();
        sealed[at] ^= 1;
        assert!(matches!(pair.we_open(&sealed), Err(Fault::Tls(_))), "at byte {at}");
    }
    for skips in [true, false] {
        let mut pair = Pair::new(false);
        let [first, second] = [b"1", b"2"].map(|plain| pair.they_seal(plain));
        let stream = if skips { second } else { first.repeat(2) };
        assert!(matches!(pair.we_open(&stream), Err(Fault::Tls(_))));
    }
}

//! One suite for both backends. The etcd half runs the `etcd` on the path.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use baton_proto::{BootId, DiskId, Mark, Position};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::counter::Counter;
use super::*;
use crate::members::Marks;
use crate::repeat::repeat;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Count {
    name: String,
    count: u64,
}

impl Row for Count {
    const TABLE: &str = "counts";

    fn key(&self) -> String {
        self.name.clone()
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Listed(String);

impl Row for Listed {
    const TABLE: &str = "listed";
    const IS_LONG: bool = true;

    fn key(&self) -> String {
        self.0.clone()
    }
}

fn count(name: impl ToString, count: u64) -> Count {
    Count { name: name.to_string(), count }
}

async fn put(catalog: &Catalog, row: &impl Row) {
    let mut transaction = catalog.transaction();
    transaction.put(row);
    transaction.commit().await.unwrap();
}

pub struct Etcd {
    urls: Vec<String>,
    members: Vec<Child>,
    folder: TempDir,
}

impl Etcd {
    pub async fn start(members: usize) -> Self {
        let folder = TempDir::new().unwrap();
        // No other test binds or connects from this address, so its ports stay free once they are let go.
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        let address = std::net::Ipv4Addr::new(127, 128 | high, middle, low);
        let ports: Vec<_> =
            (0..2 * members).map(|_| TcpListener::bind((address, 0)).unwrap()).collect();
        let mut urls: Vec<_> =
            ports.iter().map(|port| format!("http://{}", port.local_addr().unwrap())).collect();
        drop(ports);
        let peers = urls.split_off(members);
        let cluster: Vec<_> =
            peers.iter().enumerate().map(|(i, url)| format!("m{i}={url}")).collect();
        let start = |i: usize| {
            Command::new("etcd")
                .current_dir(folder.path())
                .args(["--name", &format!("m{i}"), "--initial-cluster", &cluster.join(",")])
                .args(["--listen-client-urls", &urls[i], "--advertise-client-urls", &urls[i]])
                .args(["--listen-peer-urls", &peers[i], "--initial-advertise-peer-urls", &peers[i]])
                .args(["--quota-backend-bytes", "8000000000"])
                .stderr(Stdio::null())
                .spawn()
                .expect("etcd is installed: scripts/setup.sh does that")
        };
        let etcd = Self { members: (0..members).map(start).collect(), urls, folder };
        until_it_answers(&etcd.catalog("test")).await;
        etcd
    }

    /// The size of the first member's database, which its quota limits.
    pub fn bytes(&self) -> u64 {
        self.folder.path().join("m0.etcd/member/snap/db").metadata().unwrap().len()
    }

    pub fn catalog(&self, namespace: &str) -> Catalog {
        let tls = rustls::ClientConfig::builder_with_provider(crate::tls::provider());
        let tls = tls.with_safe_default_protocol_versions().unwrap();
        let tls = tls.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
        Catalog::etcd(&self.urls, namespace, tls)
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        for member in &mut self.members {
            member.kill().and_then(|()| member.wait()).unwrap();
        }
    }
}

async fn until_it_answers(catalog: &Catalog) {
    let start = Instant::now();
    while let Err(error) = catalog.get::<Count>("any").await {
        assert!(start.elapsed() < Duration::from_secs(30), "{error}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Each test gets two handles on one catalog, as two controllers would have.
macro_rules! on_both {
    ($($test:ident,)*) => {
        mod on_redb {$(
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $test() {
                let folder = tempfile::TempDir::new().unwrap();
                let catalog = super::Catalog::embedded(&folder.path().join("catalog")).unwrap();
                super::$test(&catalog, &catalog).await;
            }
        )*}

        mod on_etcd {$(
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $test() {
                let etcd = super::Etcd::start(1).await;
                super::$test(&etcd.catalog("test"), &etcd.catalog("test")).await;
            }
        )*}
    };
}

on_both! {
    a_commit_writes_nothing_if_a_row_that_it_read_has_changed,
    a_transaction_goes_on_guarding_what_it_has_written,
    a_late_commit_fails_although_its_row_has_been_changed_back,
    racing_increments_are_each_counted_once,
    pages_keep_to_their_prefix_and_order,
    a_long_table_is_listed_whole_by_short_ranges_and_leaves_no_signposts,
    many_of_the_largest_transactions_fit_at_once,
    counters_never_repeat_and_always_clear_their_floor,
    a_saved_mark_is_never_lowered,
    a_row_whose_value_or_key_has_rotted_is_refused,
}

/// Stores row `x` again, under that key, with its count's digit changed to that one.
async fn rot(catalog: &Catalog, key: &str, digit: char) {
    let value = catalog.backend.get(path::<Count>("x")).await.unwrap().unwrap();
    let value = String::from_utf8(value).unwrap().replace(":2}", &format!(":{digit}}}"));
    let writes = [(path::<Count>(key), Some(value.into()))].into();
    assert_eq!(catalog.backend.swap(Swap { expected: [].into(), writes }).await, Ok(true));
}

/// L1147.
async fn a_row_whose_value_or_key_has_rotted_is_refused(a: &Catalog, b: &Catalog) {
    put(a, &count("x", 2)).await;
    for (key, digit) in [("y", '2'), ("x", '3')] {
        rot(a, key, digit).await;
        for read in [b.get::<Count>(key).await, b.transaction().get(key).await] {
            assert!(read.unwrap_err().to_string().contains("damaged"));
        }
    }
    assert!(b.all::<Count>("").await.unwrap_err().to_string().contains("damaged"));
}

/// L1147. Two etcds stand for members that differ.
#[tokio::test]
async fn a_row_that_has_rotted_in_one_member_is_read_from_another() {
    let (mut rotten, sound) = (Etcd::start(1).await, Etcd::start(1).await);
    for etcd in [&rotten, &sound] {
        put(&etcd.catalog("test"), &count("x", 2)).await;
    }
    rot(&rotten.catalog("test"), "x", '3').await;
    let alone = rotten.catalog("test");
    for key in ["x", "any other"] {
        assert!(alone.get::<Count>(key).await.unwrap_err().to_string().contains("damaged"));
    }
    rotten.urls.extend(sound.urls.clone());
    assert_eq!(rotten.catalog("test").get("x").await, Ok(Some(count("x", 2))));
    // W1277.
    let marks = "damaged-members/".to_owned().."damaged-members0".to_owned();
    assert_eq!(sound.catalog("test").backend.range(marks, 9).await.unwrap().len(), 1);
}

/// Two etcds stand for members that differ, with no damaged row to show it. The first lacks a row that the second has.
async fn read_from_members_that_differ() -> Result<Option<Count>, CatalogError> {
    let (mut lacking, sound) = (Etcd::start(1).await, Etcd::start(1).await);
    put(&sound.catalog("test"), &count("x", 2)).await;
    lacking.urls.extend(sound.urls.clone());
    lacking.catalog("test").get("x").await
}

#[tokio::test]
async fn a_row_that_rot_has_hidden_in_one_member_is_not_taken_for_absent() {
    baton_known_bug::known_bug!("L1147" fails with "that member is believed");
    assert_ne!(read_from_members_that_differ().await, Ok(None), "that member is believed");
}

#[tokio::test]
async fn a_member_that_an_earlier_release_has_founded_anew_is_not_believed() {
    baton_known_bug::known_bug!("H1151" fails with "that member is believed");
    assert_ne!(read_from_members_that_differ().await, Ok(None), "that member is believed");
}

async fn a_commit_writes_nothing_if_a_row_that_it_read_has_changed(a: &Catalog, b: &Catalog) {
    // It appears, changes, and goes.
    for next in [Some(count("x", 1)), Some(count("x", 2)), None] {
        let mut stale = a.transaction();
        stale.get::<Count>("x").await.unwrap();
        stale.put(&count("y", 1));
        let mut other = b.transaction();
        match &next {
            Some(row) => other.put(row),
            None => other.delete(&count("x", 0)),
        }
        other.commit().await.unwrap();
        assert_eq!(stale.commit().await, Err(CatalogError::Contended));
        assert_eq!((a.get("x").await, a.get::<Count>("y").await), (Ok(next), Ok(None)));
    }
}

async fn a_transaction_goes_on_guarding_what_it_has_written(a: &Catalog, b: &Catalog) {
    let mut transaction = a.transaction();
    transaction.get::<Count>("x").await.unwrap();
    for step in 1..=2 {
        transaction.put(&count("x", step));
        transaction.commit().await.unwrap();
    }
    put(b, &count("x", 7)).await;
    transaction.put(&count("x", 3));
    assert_eq!(transaction.commit().await, Err(CatalogError::Contended));
}

async fn a_late_commit_fails_although_its_row_has_been_changed_back(a: &Catalog, b: &Catalog) {
    put(a, &count("x", 1)).await;
    let mut late = a.transaction();
    late.get::<Count>("x").await.unwrap();
    late.put(&count("x", 2));
    put(b, &count("x", 2)).await;
    put(b, &count("x", 1)).await;
    assert_eq!(late.commit().await, Err(CatalogError::Contended));
}

async fn racing_increments_are_each_counted_once(a: &Catalog, b: &Catalog) {
    let increment = async |catalog: &Catalog, name: usize| {
        let mut transaction = catalog.transaction();
        let old = transaction.get::<Count>(&name.to_string()).await?.map_or(0, |row| row.count);
        transaction.put(&count(name, old + 1));
        Ok(transaction.commit().await?)
    };
    let racers = (0..100).map(|racer| repeat(move || increment([a, b][racer % 2], racer % 5)));
    join_all(racers).await.into_iter().for_each(Result::unwrap);
    assert_eq!(a.all("").await, Ok(Vec::from_iter((0..5).map(|name| count(name, 20)))));
}

async fn pages_keep_to_their_prefix_and_order(a: &Catalog, b: &Catalog) {
    let inside: Vec<_> = (0..PAGE_ROWS + 5).map(|i| count(format!("b/{i:04}"), 0)).collect();
    let outside = ["a/z", "b", "b0", "c/0"].map(|name| count(name, 0));
    join_all(inside.iter().rev().chain(&outside).map(|row| put(a, row))).await;
    assert_eq!(b.all::<Count>("b/").await.unwrap(), inside);
    assert_eq!(b.page::<Count>("b/", Some("b/0001"), 3).await.unwrap(), inside[2..5]);
    assert_eq!(b.page::<Count>("b/", Some("b/9999"), 3).await.unwrap(), []);
    let everything = b.all::<Count>("").await.unwrap();
    assert_eq!(b.count::<Count>("").await.unwrap(), everything.len() as u64);
    assert_eq!(b.before::<Count>("~", usize::MAX).await.unwrap(), everything);
    assert_eq!(b.before::<Count>("b/0000", 3).await.unwrap(), outside[..2]);
    assert_eq!(b.page::<Count>("", Some("~~"), 3).await.unwrap(), []);
}

async fn a_long_table_is_listed_whole_by_short_ranges_and_leaves_no_signposts(
    a: &Catalog,
    b: &Catalog,
) {
    let rows: Vec<_> = (0..40_000).map(|i| Listed(format!("{i:05}"))).collect();
    let change = async |rows: &[Listed], change: fn(&mut Transaction, &Listed)| {
        let mut transaction = a.transaction();
        transaction.get_each::<Listed>(&Vec::from_iter(rows.iter().map(Row::key))).await.unwrap();
        rows.iter().for_each(|row| change(&mut transaction, row));
        transaction.commit().await.unwrap();
    };
    join_all(rows.chunks(80).map(|rows| change(rows, Transaction::put))).await;
    assert_eq!(b.all::<Listed>("").await.unwrap(), rows);

    for first in (0..rows.len() - 101).step_by(997) {
        let after = &rows[first].0;
        assert_eq!(b.page::<Listed>("", Some(after), 100).await.unwrap(), rows[first + 1..][..100]);
        let rest = path::<Listed>(after)..path::<Listed>("~");
        let stretch = signposts::stretch(&*b.backend, rest, 100).await.unwrap();
        assert!(b.backend.range(stretch, rows.len()).await.unwrap().len() < 1500);
    }

    join_all(rows.chunks(80).map(|rows| change(rows, Transaction::delete))).await;
    assert_eq!(b.backend.range("a".into().."~".into(), 1).await, Ok(vec![]));
}

async fn many_of_the_largest_transactions_fit_at_once(a: &Catalog, b: &Catalog) {
    let largest = async |number| {
        let keys: Vec<_> = (0..rows::WRITES_MAX).map(|i| format!("{number}/{i}")).collect();
        let mut transaction = a.transaction();
        transaction.get_each::<Count>(&keys).await.unwrap();
        keys.iter().for_each(|key| transaction.put(&count(key, 0)));
        transaction.commit().await.unwrap();
    };
    join_all((0..60).map(largest)).await;
    assert_eq!(b.all::<Count>("").await.unwrap().len(), 60 * rows::WRITES_MAX);
}

async fn counters_never_repeat_and_always_clear_their_floor(a: &Catalog, b: &Catalog) {
    let counters = [a, b].map(|catalog| Counter::new(catalog.clone(), "test"));
    let mut given = BTreeSet::new();
    let mut floor = 0;
    for turn in 0..10 {
        let next = counters[turn % 2].next_above(floor).await.unwrap();
        assert!(next > floor && given.insert(next));
        floor = next;
    }
    for turn in 0..5000 {
        assert!(given.insert(counters[turn % 2].next_above(0).await.unwrap()));
    }
}

async fn a_saved_mark_is_never_lowered(a: &Catalog, b: &Catalog) {
    let mark = |run, position| Mark { run, boot: BootId(run), position: Position(position) };
    let (node, disk, high) = (baton_proto::NodeId(1), DiskId(9), mark(2, 10));
    for (catalog, mark) in [(a, high), (b, mark(1, 500)), (b, mark(2, 9))] {
        let marks = Marks::new(catalog.clone());
        marks.note(node, disk, mark);
        assert_eq!(marks.highest(node, disk).await, Ok(Some(high)));
        marks.save(std::time::Instant::now()).await;
    }
    assert_eq!(Marks::new(b.clone()).highest(node, disk).await, Ok(Some(high)));
}

/// As when its disk is busy. The member that was asked first must still be heard when it answers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_succeeds_though_etcd_stalls_for_two_seconds() {
    let etcd = Etcd::start(1).await;
    let (catalog, row) = (etcd.catalog("test"), count("x", 1));
    let signal = |name: &str| {
        let command = format!("kill -{name} {}", etcd.members[0].id());
        assert!(Command::new("sh").args(["-c", &command]).status().unwrap().success());
    };
    signal("STOP");
    let wake = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        signal("CONT");
    };
    tokio::join!(put(&catalog, &row), wake);
    assert_eq!(catalog.get("x").await, Ok(Some(row)));
}

#[tokio::test]
async fn etcd_keeps_serving_without_a_member_and_keeps_clusters_apart() {
    let mut etcd = Etcd::start(3).await;
    let catalog = etcd.catalog("one");
    put(&catalog, &count("x", 1)).await;
    etcd.members[0].kill().unwrap();
    until_it_answers(&catalog).await;
    put(&catalog, &count("y", 2)).await;
    assert_eq!(catalog.all("").await, Ok(vec![count("x", 1), count("y", 2)]));
    assert_eq!(etcd.catalog("another").all::<Count>("").await, Ok(vec![]));
}

/// A row as it is stored, but for its stamp.
pub(super) struct KeyAndValue;

impl<R: Row> baton_samples::Encoding<R> for KeyAndValue {
    fn encode(&self, row: &R) -> String {
        format!("{} {}", super::path::<R>(&row.key()), serde_json::to_string(row).unwrap())
    }

    fn decode(&self, text: &str) -> Option<R> {
        let (key, value) = text.split_once(' ')?;
        super::decode(&value.into()).ok().filter(|row: &R| super::path::<R>(&row.key()) == key)
    }
}

#[test]
fn rows_match_the_samples() {
    baton_samples::sheet("catalog", |sheet| {
        super::rows::add_samples(sheet);
        sheet.add::<super::counter::Taken>("counters", KeyAndValue);
    });
}

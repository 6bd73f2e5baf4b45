//! The controller's live page, in a real browser.

use std::process::Command;

use baton_api::{Status, Volume};
use serde_json::json;

use crate::harness::{GIB, Load, Ran, TestCluster, run, temporary_folder, wait_until};

/// What the page holds after a few seconds at that address, without its script and style.
fn render(cluster: &TestCluster, fragment: &str) -> String {
    let profile = temporary_folder();
    let mut chromium = Command::new("chromium");
    chromium.args(["--headless", "--disable-gpu", "--no-first-run", "--no-proxy-server"]);
    chromium.args(["--disable-background-networking", "--disable-component-update"]);
    chromium.args(["--dump-dom", "--virtual-time-budget=3000"]);
    // Chromium's sandbox refuses to start for root.
    chromium.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    chromium.arg(format!("--user-data-dir={}", profile.path().display()));
    let page = Ran::from(chromium.arg(format!("{}/#{fragment}", cluster.manifest().api))).ok();
    page[page.find("<header>").unwrap()..page.find("<script").unwrap()].to_owned()
}

#[test]
fn the_page_shows_what_is_wrong_and_stays_small_however_many_volumes_are() {
    const VOLUMES: u64 = 1200;
    let cluster = TestCluster::start();
    std::thread::scope(|scope| {
        for first in 0..8 {
            let api = &cluster.api;
            scope.spawn(move || {
                for index in (first..VOLUMES).step_by(8) {
                    let volume = json!({ "name": format!("disk-{index}"), "size_bytes": GIB });
                    api.post("volumes", volume).ok::<Volume>();
                }
            });
        }
    });
    cluster.api.vm("web", "h1", &["disk-999"], GIB);
    cluster.api.snapshot("nightly", &["disk-999"]);
    cluster.api.export("nightly", "h2", None);
    cluster.api.begin("move-web", "web", "h2");
    cluster.process("n2").kill().unwrap();
    wait_until("every volume was degraded", || {
        let status: Status = cluster.api.get("status").ok();
        status.degraded.count == VOLUMES && !status.nodes[1].up
    });

    let token = cluster.manifest().read_token;
    let page = render(&cluster, &format!("token={token}&volume=disk-999"));
    for expected in [
        "<main class=\"\">",
        "<b>r2</b>",
        "data-node=\"n1 up\"",
        "data-node=\"n2 down\"",
        "1,200 degraded",
        "and 1,176 more",
        "<td>move-web</td><td>web</td><td>h1</td><td>h2</td><td>open</td>",
        "slowest node",
        "<td>disk-999</td><td>0 B</td><td>h2</td>",
        "disk-999 is <span class=\"degraded\">",
        "<td>owner</td><td>h1</td>",
    ] {
        assert!(page.contains(expected), "{expected} is not in {page}");
    }
    assert!(page.matches('<').count() < 1000, "the page grows with the volumes");
}

#[test]
fn the_latency_shown_is_what_vms_wait_and_none_while_they_are_idle() {
    const DELAY_MS: u64 = 30;
    let cluster = TestCluster::start();
    let load = Load::start(&cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"]);
    let writes = || cluster.api.get("status").ok::<Status>().latency.writes;
    for node in ["n1", "n2", "n3"] {
        let url = cluster.process(node).url(&format!("/faults/disk-delay?ms={DELAY_MS}"));
        run(&format!("curl -fsS --noproxy * -X POST {url}")).ok();
    }
    wait_until("the delay showed", || writes().is_some_and(|it| it.p50_us >= DELAY_MS * 1000));
    assert!(cluster.baton("status").ok().contains("p99"));
    let page = render(&cluster, &format!("token={}", cluster.manifest().read_token));
    let (_, median) = page.split_once("id=\"writes\"").unwrap().1.split_once(">median ").unwrap();
    assert!(median.split_once(" ms").unwrap().0.parse::<u64>().unwrap() >= DELAY_MS, "{page}");

    load.stop();
    wait_until("no latency showed", || writes().is_none());
}

#[test]
fn the_longest_wait_shown_grows_while_a_write_has_no_answer() {
    let cluster = TestCluster::start();
    let load = Load::start(&cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"]);
    load.wait_for_writes(20);
    let majority = ["n1", "n2"].map(|node| cluster.process(node));
    majority.iter().for_each(|node| node.pause().unwrap());
    let writes = || cluster.api.get("status").ok::<Status>().latency.writes;
    wait_until("the stall showed", || writes().is_some_and(|it| it.max_us >= 4_000_000));
    majority.iter().for_each(|node| node.resume().unwrap());
    load.stop();
}

#[test]
fn without_a_good_token_the_page_asks_for_one_and_shows_nothing() {
    let cluster = TestCluster::start();
    for fragment in ["", "token=wrong"] {
        let page = render(&cluster, fragment);
        assert!(page.contains("<form id=\"login\">") && !page.contains("data-node"), "{page}");
    }
}

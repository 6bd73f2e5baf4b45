//! The controller's live page, in a real browser.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;

use baton_api::{Migration, Status, Volume};
use baton_local::Shape;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{
    Background, GIB, Load, PATIENCE, Ran, TestCluster, run, temporary_folder, wait_until,
};

fn make_headless<'a>(chromium: &'a mut Command, profile: &Path) -> &'a mut Command {
    chromium.args(["--headless", "--disable-gpu", "--no-first-run", "--no-proxy-server"]);
    chromium.args(["--disable-background-networking", "--disable-component-update"]);
    chromium.arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*, EXCLUDE 10.0.0.*");
    chromium.args(["--disable-quic", "--disable-sync"]);
    // Each test's cluster has an authority of its own.
    chromium.arg("--ignore-certificate-errors");
    // Chromium's sandbox refuses to start for root.
    chromium.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    chromium.arg(format!("--user-data-dir={}", profile.display()))
}

/// A page that is left open. It is read by the DevTools protocol, on descriptors 3 and 4.
pub struct Tab {
    pipe: BufReader<UnixStream>,
    session: Option<Value>,
    _browser: Background,
    _profile: TempDir,
}

impl Tab {
    fn open(cluster: &TestCluster, volume: &str) -> Self {
        let (mut tab, manifest) = (Self::launch(Background::command("sh -c")), cluster.manifest());
        tab.visit(&format!("{}/#token={}&volume={volume}", manifest.api, manifest.read_token));
        tab
    }

    /// `command` is a `sh -c`, on the machine that is to run the browser.
    pub fn launch(mut command: Command) -> Self {
        let (profile, (ours, theirs)) = (temporary_folder(), UnixStream::pair().unwrap());
        ours.set_read_timeout(Some(PATIENCE)).unwrap();
        // Any user is root in a namespace of its own.
        let script = r#"[ "$(id -u)" = 0 ] && set -- "$@" --no-sandbox
            exec chromium --remote-debugging-pipe "$@" 3<&0 4>&0"#;
        command.args([script, "sh"]);
        make_headless(&mut command, profile.path()).stdin(OwnedFd::from(theirs));
        let (pipe, browser) = (BufReader::new(ours), Background::spawn(&mut command));
        Self { pipe, session: None, _browser: browser, _profile: profile }
    }

    pub fn visit(&mut self, url: &str) {
        self.session = None;
        let mut target = self.call("Target.createTarget", json!({ "url": url }));
        target["flatten"] = true.into();
        self.session = Some(self.call("Target.attachToTarget", target)["sessionId"].take());
    }

    fn call(&mut self, method: &str, params: Value) -> Value {
        let mut call = json!({ "id": 1, "method": method, "params": params });
        if let Some(session) = &self.session {
            call["sessionId"] = session.clone();
        }
        write!(self.pipe.get_mut(), "{call}\0").unwrap();
        let messages = (&mut self.pipe).split(0);
        let mut messages =
            messages.map(|it| serde_json::from_slice::<Value>(&it.unwrap()).unwrap());
        messages.find(|it| it["id"] == 1).expect("the browser has gone")["result"].take()
    }

    /// Evaluates a member of an element, if there is one.
    fn on(&mut self, selector: &str, member: &str) -> Value {
        let expression = format!("document.querySelector({selector:?})?.{member}");
        self.call("Runtime.evaluate", json!({ "expression": expression }))["result"]["value"]
            .clone()
    }

    fn submit(&mut self, form: &str, text: &str) {
        ["focus()", "select()"].iter().for_each(|it| drop(self.on(&format!("{form} input"), it)));
        self.call("Input.insertText", json!({ "text": text }));
        self.on(form, "requestSubmit()");
    }

    /// The words that a reader sees in an element, with a space between each two and at both ends.
    fn text(&mut self, selector: &str) -> String {
        let answer = self.on(selector, "innerText");
        let words = answer.as_str().unwrap_or_default().split_whitespace();
        format!(" {} ", Vec::from_iter(words).join(" "))
    }

    #[track_caller]
    pub fn wait_for(&mut self, selector: &str, words: &str) {
        wait_until(&format!("{selector} said {words:?}"), || self.text(selector).contains(words));
    }
}

/// What the page holds after a few seconds at that address, without its script and style.
fn render(cluster: &TestCluster, fragment: &str) -> String {
    let profile = temporary_folder();
    let mut chromium = Command::new("chromium");
    make_headless(&mut chromium, profile.path()).args(["--dump-dom", "--virtual-time-budget=3000"]);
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
        "<main>",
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
    assert!(page.matches('<').count() < 1250, "the page grows with the volumes");

    let long = "x".repeat(128);
    cluster.api.vm(&long, "h1", &["disk-7"], GIB);
    let mut tab = Tab::open(&cluster, "disk-7");
    let screen = json!({ "width": 900, "height": 900, "deviceScaleFactor": 1, "mobile": false });
    tab.call("Emulation.setDeviceMetricsOverride", screen);
    tab.wait_for("#figures", "Nodes up");
    tab.wait_for("#volume", &long);
    assert_eq!(tab.on("#browser", "scrollWidth"), tab.on("#browser", "clientWidth"));
    for (text, found) in
        [("WEB", "disk-999"), ("xxx", "disk-7"), ("h2", "disk-999"), (" “k-1199” ", "disk-1199")]
    {
        tab.submit("#find-volumes", text);
        tab.wait_for("#volumes", &format!("Cloned from {found} "));
        assert_eq!(tab.on("#volumes table", "rows.length"), 2, "{text}");
    }
    tab.submit("#find-volumes", "<b>nosuch</b>");
    tab.wait_for("#volumes", "No match for <b>nosuch</b>");
    tab.submit("#find-volumes", "99");
    tab.wait_for("#volumes", "Cloned from disk-1099 ");
    for (button, first) in [("#next-volumes", "disk-99"), ("#previous-volumes", "disk-1099")] {
        tab.on(button, "click()");
        tab.wait_for("#volumes", &format!("Cloned from {first} "));
    }
    for (text, found) in [("disk-7", "No match"), ("999", "nightly")] {
        tab.submit("#find-snapshots", text);
        tab.wait_for("#snapshots", found);
    }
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
    let mut tab = Tab::open(&cluster, "disk");
    tab.wait_for("#top", "Throttled disk vm h1 ");
    tab.wait_for("#waits", "Where it waits h1 ");
    tab.wait_for("#capacity", "no other node for 1 volumes");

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
    let mut tab = Tab::launch(Background::command("sh -c"));
    tab.visit(&cluster.manifest().api);
    tab.wait_for("#login:not([hidden])", "read_tokens");
    for (token, complaint) in [("wrong", "That token is wrong"), ("cut…", "has \"…\" in it")] {
        tab.submit("#login", token);
        tab.wait_for("#login:not([hidden])", complaint);
    }
    tab.submit("#login", &format!("“{}” ", cluster.manifest().read_token));
    tab.wait_for("#figures", "Nodes up 3");

    // W463. With no token it asks no more, so nothing that it has shown may stay.
    tab.on("html", "ownerDocument.location.assign('#token=')");
    tab.wait_for("title", "a token is needed");
    assert!(![" ok ", " up ", "updated"].iter().any(|it| tab.text("body").contains(it)));
}

/// W89, W95
#[test]
fn a_page_that_is_left_open_on_a_volume_follows_its_move_and_the_death_of_two_nodes() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    let mut tab = Tab::open(&cluster, "disk");
    let mut wait_for = |words| ["#volumes", "#volume"].map(|part| tab.wait_for(part, words));
    wait_for("healthy vm h1");
    cluster.api.begin("move", "vm", "h2");
    cluster.api.step("move", "finish").ok::<Migration>();
    wait_for("healthy vm h2");
    ["n2", "n3"].into_iter().for_each(|node| cluster.process(node).kill().unwrap());
    wait_for("unknown unavailable vm unknown");
    tab.wait_for("title", "critical");
    tab.wait_for("#figures", "Volumes served 0");
    assert!(!tab.text("body").contains("healthy"));
}

/// W89
#[test]
fn nothing_on_the_page_says_that_all_is_well_while_its_controller_is_frozen_or_dead() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    let (mut tab, controller) = (Tab::open(&cluster, "disk"), cluster.process("c1"));
    let mut lose_it_by = |fault: &dyn Fn()| {
        tab.wait_for("title", "Baton: ok");
        tab.wait_for("#volume", "disk is healthy");
        fault();
        tab.wait_for("title", "no news");
        let text = tab.text("body");
        assert!(
            ![" ok ", "healthy", "current", " up "].iter().any(|it| text.contains(it)),
            "{text}"
        );
    };
    lose_it_by(&|| controller.pause().unwrap());
    controller.resume().unwrap();
    lose_it_by(&|| controller.kill().unwrap());
    tab.wait_for("#health", "is down or out of reach");

    // A node is not called down until it has had time to report.
    cluster.process("n3").pause().unwrap();
    controller.start().unwrap();
    tab.wait_for("#health", "waiting for reports");
    tab.wait_for("#problems", "node n3 in rack r3 has been down");
}

/// W95
#[test]
fn the_page_counts_neither_a_removed_node_nor_its_space() {
    let cluster =
        TestCluster::with(Shape { nodes: 4, capacity_bytes: Some(GIB), ..Shape::default() });
    let mut tab = Tab::open(&cluster, "none");
    tab.wait_for("#figures", "Nodes up 4 of 4");
    let capacity = |tab: &mut Tab| tab.text("#figures").rsplit_once(" of ").unwrap().1.to_owned();
    let before = capacity(&mut tab);
    cluster.baton("node remove n4").ok();
    tab.wait_for("#figures", "Nodes up 3 of 3");
    assert_ne!(capacity(&mut tab), before);
}

/// H509.
#[test]
fn a_search_finds_new_volumes_keeps_the_focus_and_outlasts_an_outage() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["db-root", "other"], GIB);
    let mut tab = Tab::open(&cluster, "other");
    tab.wait_for("#volumes", "other");
    tab.submit("#find-volumes", "db-");
    wait_until("it had searched", || !tab.text("#volumes").contains("other"));
    tab.wait_for("#volumes", "db-root");
    tab.on("#volumes a", "focus()");
    crate::control_edges::create(&cluster.api, "db-data");
    tab.wait_for("#volumes", "db-data");
    assert_eq!(tab.on("#volumes a:focus", "innerText"), "db-root");

    ["n1", "n2"].iter().for_each(|it| cluster.process(it).pause().unwrap());
    wait_until("it showed the outage", || {
        let shown = tab.text("#volumes");
        assert!(shown.contains("db-root"), "{shown}");
        shown.matches("unavailable").count() == 2
    });
    ["n1", "n2"].iter().for_each(|it| cluster.process(it).resume().unwrap());
}

/// H1321.
#[test]
fn a_search_that_has_found_a_whole_page_outlasts_an_outage() {
    let cluster = TestCluster::start();
    let names = Vec::from_iter((0..10).map(|it| format!("db-{it}")));
    cluster.api.vm("vm", "h1", &Vec::from_iter(names.iter().map(String::as_str)), GIB);
    crate::control_edges::create(&cluster.api, "another");
    let mut tab = Tab::open(&cluster, "another");
    tab.wait_for("#volumes", "another");
    tab.submit("#find-volumes", "db-");
    tab.wait_for("#volumes", "db-9");

    ["n1", "n2"].iter().for_each(|it| cluster.process(it).pause().unwrap());
    // A search is made afresh only now and then, so this sees both ways of asking.
    let end = std::time::Instant::now() + std::time::Duration::from_secs(12);
    wait_until("it had shown the outage for a while", || {
        let shown = tab.text("#volumes");
        assert!(shown.contains("db-9"), "{shown}");
        shown.matches("unavailable").count() == 10 && std::time::Instant::now() > end
    });
    ["n1", "n2"].iter().for_each(|it| cluster.process(it).resume().unwrap());
}

/// W951.
#[test]
fn the_page_keeps_a_selection_through_an_outage_and_says_what_it_does_not_know() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    let mut tab = Tab::open(&cluster, "disk");
    tab.wait_for("#unavailable", "None");
    let select = "ownerDocument.getSelection().selectAllChildren(figures.querySelector('h2'))";
    tab.on("body", select);
    cluster.process("n1").kill().unwrap();
    tab.wait_for("#figures", "Nodes up 2");
    assert_eq!(tab.on("body", "ownerDocument.getSelection().toString()"), "Nodes up");

    ["n2", "n3", "c1"].into_iter().for_each(|name| cluster.process(name).kill().unwrap());
    tab.wait_for("title", "no news");
    cluster.revive("c1");
    tab.wait_for("#migrations", "Unknown");
    assert!(!tab.text("#unavailable").contains("None"));
}

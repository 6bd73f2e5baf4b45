//! Workers whose storage fails, and whose schedules change.

use super::faults::start;
use super::*;

pub(super) fn job(cluster: &TestCluster) -> Value {
    cluster.api.get("backup-jobs").ok::<Value>()["items"][0].clone()
}

fn has_error(cluster: &TestCluster, words: &str) -> bool {
    job(cluster)["error"].as_str().is_some_and(|it| it.contains(words))
}

impl Site {
    pub(super) fn worker(&self, cluster: &TestCluster, options: &str) -> Background {
        let mut command = self.command(cluster, &format!("backup serve --host h2 {options}"));
        let worker = Background::spawn(command.stderr(fs::File::create(self.path("log")).unwrap()));
        wait_until("it had started", || self.count_in_log("waiting for backups") > 0);
        worker
    }

    pub(super) fn count_in_log(&self, words: &str) -> usize {
        fs::read_to_string(self.path("log")).unwrap().matches(words).count()
    }
}

/// L91.
#[test]
fn no_repository_is_begun_in_place_of_one_that_is_unmounted() {
    let (cluster, site, _) = start();
    site.back_up(&cluster, "");
    let worker = site.worker(&cluster, "");
    fs::rename(site.path("folder"), site.path("away")).unwrap();
    site.run(&cluster, "backup schedule db --every 2s").ok();
    wait_until("it had tried", || has_error(&cluster, "") || job(&cluster)["last"].is_string());
    assert_eq!(job(&cluster)["last"], Value::Null);
    for verb in ["create db", "serve"] {
        site.run(&cluster, &format!("backup {verb} --host h1")).failed(4, "mounted?");
    }
    assert!(!site.path("folder").exists());

    fs::rename(site.path("away"), site.path("folder")).unwrap();
    wait_until("it had gone on", || job(&cluster)["last"].is_string());
    worker.end_with(Signal::TERM);
    fs::remove_dir_all(site.path("folder")).unwrap();
    site.back_up(&cluster, "--new-repository");
}

/// L92.
#[test]
fn a_worker_does_not_prune_by_a_rule_that_has_been_withdrawn() {
    for change in ["schedule db --every 1w --keep-last 100", "unschedule db"] {
        let (cluster, site, _) = start();
        let good = site.back_up(&cluster, "");
        site.run(&cluster, "backup schedule db --every 1w --keep-last 1").ok();
        let (url, posts) = holding_posts(&cluster.api());
        let _worker = site.worker(&cluster, &format!("--jobs 1 --api {url}"));
        let after_claim = posts.iter().find(|_| job(&cluster)["worker"].is_string());
        site.run(&cluster, &format!("backup {change}")).ok();
        drop((after_claim, posts));
        wait_until("the job had ended", || job(&cluster)["worker"].is_null());
        let ids = site.ids(&cluster);
        assert!(ids.len() > 1 && ids[0] == good, "{ids:?}");
    }
}

/// H120.
#[test]
fn a_worker_whose_storage_hangs_gives_its_job_back() {
    let (cluster, site, _) = start();
    let (worker, label) = (site.worker(&cluster, ""), site.path("folder/baton-backups.json"));
    fs::remove_file(&label).unwrap();
    run(&format!("mkfifo {}", label.display())).ok();
    site.run(&cluster, "backup schedule db --every 2s").ok();
    let began = std::time::Instant::now();
    while !has_error(&cluster, "got nowhere") {
        assert!(began.elapsed().as_secs() < 3 * baton_api::BACKUP_CLAIM_S, "it keeps the job");
        thread::sleep(Duration::from_secs(1));
    }
    assert!(job(&cluster)["worker"].is_null() && worker.end_with(Signal::TERM).success());
}

/// H123.
#[test]
fn a_worker_whose_storage_fails_leaves_the_other_jobs_alone() {
    let (cluster, site, _) = start();
    ["a", "b", "c"].iter().for_each(|vm| drop(cluster.api.vm(vm, "h1", &[vm], GIB)));
    let _worker = site.worker(&cluster, "--jobs 1");
    fs::write(site.path("folder/baton-backups.json"), "").unwrap();
    site.run(&cluster, "backup schedule --all --every 1d").ok();
    wait_until("it had failed often", || site.count_in_log("is damaged") >= 4);
    let jobs = cluster.api.get("backup-jobs").ok::<Value>()["items"].take();
    assert_eq!(jobs.as_array().unwrap().iter().filter(|it| it["error"].is_string()).count(), 1);
}

/// H123.
#[test]
fn a_worker_that_cannot_open_its_agents_sockets_leaves_the_other_jobs_alone() {
    let (cluster, site, _) = start();
    ["a", "b", "c"].iter().for_each(|vm| drop(cluster.api.vm(vm, "h1", &[vm], GIB)));
    site.run(&cluster, "backup schedule --all --every 1d").ok();
    fs::write(site.path("log"), "").unwrap();
    let script = format!(
        "mount -t tmpfs none {} && exec {BATON} backup serve --host h2 --jobs 1 2>>log",
        cluster.process("h2").entry().data.join("sockets").display()
    );
    let _worker =
        Background::spawn(&mut site.unshared(&cluster, "--map-root-user --mount", &script));
    wait_until("it had failed often", || site.count_in_log(" reach") >= 4);
    assert_eq!(site.count_in_log("can't reach"), 1);
}

/// H124.
#[test]
fn a_worker_prunes_a_repository_that_is_too_full_for_a_backup() {
    let (cluster, site, live) = start();
    for seed in 2..5 {
        site.back_up(&cluster, "");
        fill(&live, seed, 16);
    }
    fs::rename(site.path("folder"), site.path("all")).unwrap();
    let script = format!(
        "mkdir folder && mount -t tmpfs -o size=56M none folder && cp -a all/. folder && \
         exec {BATON} backup serve --host h2"
    );
    let _worker =
        Background::spawn(&mut site.unshared(&cluster, "--map-root-user --mount", &script));
    site.run(&cluster, "backup schedule db --every 8s --keep-last 1").ok();
    wait_until("it had made a backup", || job(&cluster)["last"].is_string());
}

/// H1543.
#[test]
fn a_backup_that_does_not_fit_leaves_the_room_to_other_vms() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    fill(&cluster.api.vm("big", "h1", &["big"], GIB).exports["big"], 1, 48);
    fill(&cluster.api.vm("db", "h1", &["db"], GIB).exports["db"], 2, 16);
    let script = format!(
        "mkdir folder && mount -t tmpfs -o size=32M none folder && \
         ! {BATON} backup create big --host h2 && {BATON} backup create db --host h2"
    );
    Ran::from(&mut site.unshared(&cluster, "--map-root-user --mount", &script)).ok();
}

/// Has a worker make one backup by the default schedule, and stops it. Returns the job's `last`.
pub(super) fn back_up_once(cluster: &TestCluster, site: &Site, every: &str) -> Value {
    site.run(cluster, &format!("backup schedule --all --every {every}")).ok();
    let worker = site.worker(cluster, "");
    wait_until("it had made a backup", || job(cluster)["last"].is_string());
    worker.end_with(Signal::TERM);
    job(cluster)["last"].take()
}

/// W173.
#[test]
fn a_new_vm_does_not_inherit_the_last_backup_of_its_namesake() {
    let (cluster, site, _) = start();
    site.run(&cluster, "backup schedule db --every 1w").ok();
    back_up_once(&cluster, &site, "1w");
    cluster.baton("attachment delete db").ok();
    cluster.api.vm("db", "h1", &["new-disk"], GIB);
    assert_eq!(job(&cluster)["last"], Value::Null);
    let _worker = site.worker(&cluster, "");
    wait_until("it had its own", || job(&cluster)["last"].is_string());
    assert!(site.run(&cluster, "backup list").ok().contains("new-disk"));
}

/// W174.
#[test]
fn a_vm_that_is_often_stopped_is_overdue_all_the_same() {
    let (cluster, site, _) = start();
    let last = back_up_once(&cluster, &site, "8s");
    wait_until("it was overdue", || {
        cluster.baton("attachment delete db").ok();
        wait_until("its stop was seen", || job(&cluster)["stopped"] == true);
        cluster.baton("attachment create db --host h1 db").ok();
        wait_until("its start was seen", || job(&cluster)["stopped"] == false);
        assert_eq!(job(&cluster)["last"], last);
        job(&cluster)["overdue"] == true
    });
    wait_until("status said so", || {
        cluster.api.get("status").ok::<Value>()["problems"].to_string().contains("overdue: db")
    });
}

/// L414.
#[test]
fn a_stopped_vms_last_writes_are_backed_up_unless_it_is_deleted() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let live = cluster.api.vm("db", "h1", &["root", "data"], GIB).exports;
    fill(&live["root"], 1, 16);
    back_up_once(&cluster, &site, "1w");
    Client::connect(&live["data"]).unwrap().write(0, &[2; 4096]).unwrap();
    cluster.baton("attachment delete db").ok();
    let worker = site.worker(&cluster, "");
    wait_until("it was let go of", || job(&cluster).is_null());
    worker.end_with(Signal::TERM);
    let listed = site.json(&cluster, "backup list");
    assert_eq!((&listed[1]["read_bytes"], count(&cluster, "snapshots")), (&json!(4096), 0));
    site.run(&cluster, "backup restore db --host h1 --prefix r-").ok();
    for (name, uri) in attach(&cluster, "db", &["root", "data", "r-root", "r-data"]) {
        let byte = Client::connect(&uri).unwrap().read(0, 4096).unwrap()[0];
        assert_eq!(byte, if name.ends_with("data") { 2 } else { noise(1, 4096)[0] });
    }

    wait_until("it was covered again", || !job(&cluster).is_null());
    cluster.baton("attachment delete db").ok();
    wait_until("its stop was seen", || job(&cluster)["stopped"] == true);
    for name in ["data", "root", "r-data", "r-root"] {
        assert_eq!(job(&cluster)["stopped"], true);
        cluster.baton(&format!("volume delete {name}")).ok();
    }
    wait_until("it was let go of", || job(&cluster).is_null());
}

/// W600. The VM gives up its disks one at a time, and one of those passes to another VM.
#[test]
fn a_stopped_vms_last_backup_has_no_disk_that_another_vm_has_had_since() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    fill(&cluster.api.vm("db", "h1", &["root", "data", "lent"], GIB).exports["root"], 1, 16);
    back_up_once(&cluster, &site, "1w");
    cluster.baton("attachment remove-disk db data").ok();
    cluster.baton("attachment remove-disk db lent").ok();
    cluster.baton("attachment add-disk db data").ok();
    cluster.baton("attachment remove-disk db data").ok();
    attach(&cluster, "unfinished-export-0000000000000000", &["data"]);
    cluster.baton("attachment delete unfinished-export-0000000000000000").ok();
    attach(&cluster, "stranger", &["lent"]);
    cluster.baton("attachment delete stranger").ok();
    cluster.baton("attachment delete db").ok();
    let worker = site.worker(&cluster, "");
    wait_until("it was let go of", || cluster.api.get("backup-jobs").body["items"] == json!([]));
    worker.end_with(Signal::TERM);
    site.run(&cluster, "backup restore db --host h1 --prefix r-").ok();
    let restored =
        ["r-root", "r-data", "r-lent"].map(|it| cluster.api.get(&format!("volumes/{it}")));
    assert_eq!(restored.map(|it| it.status), [200, 200, 404]);
}

/// K33. A worker reports the same text to the cluster.
#[test]
fn a_buckets_error_shows_neither_the_session_token_nor_a_password() {
    use std::io::{BufRead, BufReader, Write};
    let bucket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://user:HIDDEN@{}", bucket.local_addr().unwrap());
    std::thread::spawn(move || {
        let body = "<Error><Code>ExpiredToken</Code><Message>HIDDEN-1 is old</Message>\
                    <CanonicalRequestBytes>48 49 44</CanonicalRequestBytes></Error>";
        for mut stream in bucket.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let head = "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length";
            drop(write!(stream, "{head}: {}\r\n\r\n{body}", body.len()));
        }
    });
    let mut list = crate::harness::baton("backup list --repository s3://bucket/p");
    list.envs([("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "key"), ("NO_PROXY", "*")]);
    list.envs([("AWS_SESSION_TOKEN", "HIDDEN-1"), ("AWS_ENDPOINT_URL_S3", &url)]);
    let said = crate::harness::Ran::from(&mut list).stderr;
    assert!(said.contains("ExpiredToken"), "{said}");
    assert!(!said.contains("HIDDEN") && !said.contains("48 49"), "{said}");
}

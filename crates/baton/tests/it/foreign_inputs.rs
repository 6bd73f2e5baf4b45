//! A URL is not a local path, and an archive is not a disk.

use std::fs;
use std::process::Command;

use baton_api::{Page, Volume};
use serde_json::Value;

use crate::harness::{MIB, Ran, TestCluster, baton, noise, run, temporary_folder};

/// W82
#[test]
fn no_command_takes_a_url_for_a_local_path() {
    let (cluster, here) = (TestCluster::start(), temporary_folder());
    cluster.baton("volume create disk --size 1M").ok();
    cluster.api.snapshot("s", &["disk"]);
    let run_here = |words: &str| {
        let mut command = baton(words);
        command.env("BATON_API", cluster.api()).env("BATON_TOKEN", cluster.token());
        Ran::from(command.current_dir(here.path()))
    };
    for words in [
        "snapshot backup s --host h1",
        "snapshot verify",
        "volume export disk --host h1",
        "volume import new --host h1",
        "volume list --dir",
        "status --ca",
        "cert issue node n9 --authority keys --out",
        "cert etcd --root",
        "node run --config",
        "bench none.toml --html",
        "manual",
        "up --dir",
    ] {
        run_here(&format!("{words} nosuch://bucket/x")).failed(2, "is a URL");
    }
    let said = run_here("snapshot backup s nosuch://bucket --host h1 --json").stderr;
    assert_eq!(serde_json::from_str::<Value>(&said).unwrap()["retryable"], false);
    assert_ne!(run_here("node drive add n1 nosuch://bucket").code, Some(0));
    let config = cluster.dir().join("remote.toml");
    fs::write(&config, r#"drives = ["nosuch://filer/pool"]"#).unwrap();
    run_here(&format!("node run --config {}", config.display())).failed(1, "is a URL");
    assert_eq!(fs::read_dir(here.path()).unwrap().count(), 0);

    run_here("snapshot backup s at-10:30 --host h1").ok();
    assert!(here.path().join("at-10:30/disk@s.qcow2").exists());
}

/// W83
#[test]
fn an_archive_that_is_not_unpacked_is_refused_whatever_its_file_is_called() {
    let (cluster, folder) = (TestCluster::start(), temporary_folder());
    let dir = folder.path().display();
    fs::write(format!("{dir}/disk"), noise(1, MIB as usize)).unwrap();
    let import = |file: &str| cluster.baton(&format!("volume import new --host h1 {dir}/{file}"));
    let pack = |how: &str, file: &str| {
        let script = format!("{how} >{file}");
        Ran::from(Command::new("sh").args(["-c", &script]).current_dir(folder.path())).ok();
    };
    for (how, cure, extension) in
        [("gzip -nc disk", "gunzip", "tgz"), ("xz -c disk", "unxz", "txz")]
    {
        for file in ["download", "d.img", "d.raw", "d.qcow2", &format!("d.raw.{extension}")] {
            pack(how, file);
            import(file).failed(2, cure);
            import(&format!("{file} --format raw")).failed(2, cure);
        }
    }
    for (format, file) in [("ustar", "d.ova"), ("gnu", "download"), ("v7", "d.tar")] {
        pack(&format!("tar -c --format={format} disk"), file);
        import(file).failed(2, "tar -xf");
    }
    import("d.ova --format raw").failed(2, "tar -xf");
    for format in ["vmdk", "vhdx", "vpc", "vdi", "qed", "parallels"] {
        run(&format!("qemu-img convert -f raw -O {format} {dir}/disk {dir}/{format}")).ok();
        import(format).failed(2, "qemu-img convert");
    }
    assert_eq!(cluster.api.get("volumes").ok::<Page<Volume>>().items, []);

    // A guest may have written an archive straight to its disk.
    pack("gzip -c disk", "guest.raw");
    run(&format!("truncate --size=2M {dir}/guest.raw")).ok();
    import("guest.raw").ok();
}

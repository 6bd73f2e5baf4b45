//! Objects that rot in a repository.

use std::path::PathBuf;

use super::*;

/// The files of its full packs, without their parity.
fn packs(site: &Site) -> Vec<PathBuf> {
    let files = site.dir.path().join("folder/vms/vm/data").read_dir().unwrap();
    let is_pack = |it: &PathBuf| it.metadata().unwrap().len() > 4 * MIB;
    files.map(|it| it.unwrap().path()).filter(is_pack).collect()
}

fn overwrite(pack: &PathBuf, bytes: usize) {
    let mut stored = fs::read(pack).unwrap();
    stored[5000..][..bytes].fill(0);
    fs::write(pack, stored).unwrap();
}

/// L233.
#[test]
fn rot_is_mended_and_a_restore_that_accepts_loss_keeps_the_rest() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let live = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    fill(live, 1, 16);
    site.run(&cluster, "backup create vm --host h1").ok();
    let packs = packs(&site);
    assert_eq!(packs.len(), 4);

    packs.iter().for_each(|pack| overwrite(pack, 200_000));
    let mended = site.run(&cluster, "backup restore vm --host h1 --prefix a-");
    assert_eq!(mended.stderr.matches("has been mended").count(), 4, "{}", mended.stderr);
    mended.ok();
    assert_same(live, &attach(&cluster, "a", &["a-disk"])["a-disk"]);

    overwrite(&packs[0], 300_000);
    site.run(&cluster, "backup verify").failed(2, "1 of 1 backups are damaged");
    let restore = "backup restore vm --host h1 --prefix b-";
    site.run(&cluster, restore).failed(2, "--accept-data-loss");
    let partial = site.run(&cluster, &format!("{restore} --accept-data-loss"));
    let is_named = |at: &u64| partial.stderr.contains(&format!(" {at}+{}", 4 * MIB));
    let lost = Vec::from_iter((0..4).map(|it| it * 4 * MIB).filter(is_named));
    assert_eq!(lost.len(), 1, "{}", partial.stderr);
    partial.ok();
    Client::connect(live).unwrap().trim(lost[0], 4 << 20).unwrap();
    assert_same(live, &attach(&cluster, "b", &["b-disk"])["b-disk"]);
}

/// L1146. The manifest is a pipe for its first reader, who gets nothing.
#[test]
fn a_backup_that_could_not_be_read_for_a_moment_is_not_taken_unseen() {
    let (cluster, standby, site) = (TestCluster::start(), TestCluster::start(), Site::new(None));
    cluster.api.vm("db", "h1", &["db", "data"], GIB);
    site.back_up(&cluster, "");
    site.run(&standby, "standby follow db --host h1 --once").ok();
    cluster.api.snapshot("part", &["db"]);
    let id = site.back_up(&cluster, "--snapshot part");
    let (manifest, aside) = (site.path(&format!("folder/vms/db/backups/{id}")), site.path("aside"));
    fs::write(manifest.with_added_extension("made"), "").unwrap();
    for words in ["standby follow db --host h1 --once", "backup restore db --host h1 --prefix r-"] {
        fs::rename(&manifest, &aside).unwrap();
        run(&format!("mkfifo {}", manifest.display())).ok();
        let (manifest, aside) = (manifest.clone(), aside.clone());
        thread::spawn(move || {
            let _pipe = fs::File::create(&manifest).unwrap();
            fs::rename(aside, manifest).unwrap();
        });
        site.run(&standby, words).failed(7, "could not be read for a time");
    }
}

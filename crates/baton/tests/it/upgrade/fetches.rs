//! Repairs and fills between the last release and this build, which then speaks that release's version.

use super::*;
use crate::failure_domains::delay_disk;
use crate::harness::{MIB, post};

const BYTES: usize = 16 * MIB as usize;

#[test]
fn each_build_catches_up_and_fills_from_the_other() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(SERVED, folder.path(), &etcd, "--nodes 4");
    let (cluster, api) = (&site.cluster, &site.cluster.api);
    let mut image = Client::connect(&api.vm("vm", "h1", &["image"], GIB).exports["image"]).unwrap();
    api.wait_healthy("image");
    let nodes_of =
        |name: &str| Vec::from_iter(api.volume(name).replicas.into_iter().map(|it| it.node));
    let holders = nodes_of("image");
    let outsider = (1..=4).map(|it| format!("n{it}")).find(|it| !holders.contains(it)).unwrap();

    let mut seed = 0;
    for (of_holders, of_outsider) in [(NEW, SERVED), (SERVED, NEW)] {
        // The first of them can catch up only from the other build.
        site.install(of_holders);
        for node in &holders {
            cluster.process(node).stop().unwrap();
            seed += 1;
            image.write(0, &noise(seed, BYTES)).unwrap();
            cluster.revive(node);
            api.wait_healthy("image");
        }
        wait_until("blocks were repaired", || count(&site, &holders[0], "repaired_blocks") > 0);
        site.install(of_outsider);
        cluster.process(&outsider).stop().unwrap();
        cluster.revive(&outsider);

        let snapshot = format!("s{seed}");
        api.snapshot(&snapshot, &["image"]);
        holders.iter().for_each(|node| delay_disk(cluster, node, 50));
        let (clones, expected) =
            ([1, 2, 3, 4].map(|it| format!("c{seed}-{it}")), noise(seed, BYTES));
        let disks = clones.each_ref().map(|name| {
            api.clone_of(&snapshot, "image", name);
            let body = json!({ "name": name, "host": "h1", "volumes": [name] });
            let attachment = api.post("attachments", body).ok::<Attachment>();
            let mut disk = Client::connect(&attachment.exports[name]).unwrap();
            // The fill comes to this block last.
            assert!(disk.read(BYTES as u64 - 4096, 4096).unwrap() == expected[BYTES - 4096..]);
            disk
        });
        holders.iter().for_each(|node| delay_disk(cluster, node, 0));
        for (name, mut disk) in clones.iter().zip(disks) {
            wait_until("the clone was full", || !api.volume(name).filling);
            assert!(disk.read(0, BYTES as u32).unwrap() == expected, "{name} differs");
        }
        wait_until("extents were filled", || count(&site, &outsider, "filled_extents") > 0);
    }
    assert_eq!(api.get("status").ok::<Status>().versions.cluster, SERVED);
}

/// A counter of the node's, over all of its shards.
fn count(site: &Site, node: &str, name: &str) -> u64 {
    let text = fetch(&site.cluster.process(node).url("/metrics")).unwrap();
    let samples = text.lines().filter(|line| line.starts_with(&format!("baton_node_{name}_total")));
    samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap() as u64).sum()
}

#[test]
fn each_build_gives_the_other_a_reads_blocks() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(SERVED, folder.path(), &etcd, "--nodes 3");
    let (cluster, api) = (&site.cluster, &site.cluster.api);
    let mut disk = Client::connect(&api.vm("vm", "h1", &["disk"], GIB).exports["disk"]).unwrap();
    let mut expected = noise(1, BYTES);
    disk.write(0, &expected).unwrap();
    expected.resize(2 * BYTES, 0);
    disk.write(BYTES as u64 + 8192, &[7; 4096]).unwrap();
    expected[BYTES + 8192..][..4096].fill(7);
    // The target is killed after each round, so the next is of the build that its followers had.
    for build in [NEW, SERVED] {
        api.wait_healthy("disk");
        let target = api.volume("disk").target.unwrap();
        site.install(build);
        for node in cluster.with_role(Role::Node).filter(|it| it.name() != target) {
            node.stop().unwrap();
            cluster.revive(node.name());
            api.wait_healthy("disk");
        }
        post(&cluster.process(&target).url("/faults/disk-delay?read_ms=4000"));
        for at in [BYTES - 40960, 3 << 20, (5 << 20) + 512] {
            let began = Instant::now();
            assert!(disk.read(at as u64, 1 << 17).unwrap() == expected[at..][..1 << 17]);
            assert!(began.elapsed() < Duration::from_secs(4), "it waited for the target's drive");
        }
        cluster.process(&target).kill().unwrap();
        cluster.revive(&target);
    }
}

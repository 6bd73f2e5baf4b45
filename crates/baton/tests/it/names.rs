//! Controllers and etcd that are known by name.

use std::fs;

use baton_local::Shape;
use baton_nbd_client::Client;

use crate::etcd::Etcd;
use crate::harness::{Background, GIB, TestCluster, fetch, temporary_folder, wait_until};

#[test]
fn an_agent_serves_while_its_controllers_name_is_unknown_or_stale_and_then_follows_it() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let cluster = TestCluster::with(Shape { etcd: etcd.urls(), ..Shape::default() });
    let disk = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let control = cluster.process("c1").entry().address.to_string();
    let etcd_address = etcd.urls()[0].split(['/', ':']).nth(3).unwrap().to_owned();
    let path = |name: &str| folder.path().join(name);
    let set_hosts = |line: &str| {
        fs::write(path("hosts"), format!("{etcd_address} etcd.test\n{line}\n")).unwrap()
    };
    set_hosts("");
    // So that no DNS server is asked.
    fs::write(path("nsswitch.conf"), "hosts: files\n").unwrap();
    let restart = |process: &str, address: &str, name: &str| {
        cluster.process(process).kill().unwrap();
        let argv = cluster.process(process).entry().argv;
        let config = argv.iter().find(|it| it.ends_with(".toml")).unwrap();
        let text = fs::read_to_string(config).unwrap();
        fs::write(config, text.replace(&format!("{address}:"), &format!("{name}:"))).unwrap();
        let script =
            r#"for it in hosts nsswitch.conf; do mount --bind $it /etc/$it; done; exec "$@""#;
        let mut command = Background::command("unshare --map-root-user --mount sh -ec");
        command.args([script, "sh"]).args(&argv).current_dir(folder.path());
        Background::spawn(command.stderr(fs::File::create(path(process)).unwrap()))
    };
    let _running =
        [restart("c1", &etcd_address, "etcd.test"), restart("h1", &control, "control.test")];
    let wait_for_log = |words: &str| {
        wait_until(words, || fs::read_to_string(path("h1")).unwrap().contains(words));
    };
    wait_for_log("can't look a controller up");
    wait_until("it served", || {
        Client::connect(disk).and_then(|mut it| it.write(0, &[1; 512])).is_ok()
    });

    // No controller listens at a node's address.
    let stale = cluster.process("n1").entry().address;
    set_hosts(&format!("{stale} control.test"));
    wait_for_log("found controllers");
    set_hosts(&format!("::1 control.test\n{control} control.test"));
    wait_until("it had a controller", || fetch(&cluster.process("h1").url("/ready")).is_some());
    cluster.api.vm("second", "h1", &["second"], GIB);
}

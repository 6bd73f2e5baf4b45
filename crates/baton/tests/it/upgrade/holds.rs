//! A hold that the first release began is in no log, and lasts until a call lifts it.

use super::*;
use crate::holds::held_write;

#[test]
fn a_hold_of_the_first_release_lasts_through_the_upgrade_until_its_migration_is_finished() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(OLD, folder.path(), &etcd, "--hosts 2");
    let (cluster, api) = (&site.cluster, &site.cluster.api);
    let old = api.vm("vm", "h1", &["disk"], GIB).exports;
    site.baton("migration begin m --attachment vm --to h2 --hold-writes").ok();
    let new = api.get("migrations/m").ok::<Migration>().exports;

    site.upgrade_at_once();
    site.assert_builds(SERVED, &everyone_on(&site, NEW));
    site.baton("upgrade finalise").ok();
    site.assert_builds(NEW, &everyone_on(&site, NEW));

    let held = held_write(cluster, &new["disk"], 2);
    Client::connect(&old["disk"]).unwrap().write(0, &[1; 4096]).unwrap();
    site.baton("migration finish m").ok();
    held.join().unwrap().unwrap();
    assert_eq!(Client::connect(&new["disk"]).unwrap().read(0, 4096).unwrap(), [2; 4096]);

    let back = api.begin_held("back", "vm", "h1");
    assert!(back.held);
    Client::connect(&back.exports["disk"]).unwrap().write(0, &[3; 4096]).unwrap();

    // Its guest was started without a serial, and libvirt would not move it to a disk that has one.
    assert!(api.get("attachments/vm").ok::<Attachment>().serials.is_empty());
    assert_eq!(api.vm("later", "h1", &["later"], GIB).serials["later"], "later");
}

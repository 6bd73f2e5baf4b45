use std::fs;
use std::os::unix::fs::PermissionsExt;

use super::*;
use crate::PkiError;

#[test]
fn a_saved_authority_issues_for_the_same_cluster() {
    let mut cluster = Cluster::new();
    let mut node = cluster.start(Role::Node, "n_1.a");
    cluster.authority.save(&cluster.folder).unwrap();

    let id = cluster.authority.cluster();
    cluster.authority = Authority::load(&cluster.folder).unwrap();
    assert_eq!(cluster.credentials(Role::Host, "h1").cluster(), id);
    connect(&mut cluster.start(Role::Host, "h1"), &mut node);
}

#[test]
fn a_key_is_for_its_owner_alone() {
    let cluster = Cluster::new();
    let key = fs::metadata(cluster.issue(Role::Host, "h1").join("key.pem")).unwrap();
    assert_eq!(key.permissions().mode() & 0o077, 0);
}

#[test]
fn credentials_that_do_not_belong_together_are_refused_at_start() {
    let (cluster, other) = (Cluster::new(), Cluster::new());
    for file in ["ca.pem", "key.pem"] {
        let folder = cluster.issue(Role::Host, "h1");
        fs::copy(other.issue(Role::Host, "h1").join(file), folder.join(file)).unwrap();
        assert!(matches!(Credentials::load(folder), Err(PkiError::Inconsistent { .. })), "{file}");
    }
}

#[test]
fn another_members_credentials_are_refused_at_start() {
    let cluster = Cluster::new();
    let loaded =
        Credentials::load_as(cluster.issue(Role::Host, "x"), &Identity::new(Role::Node, "x"));
    assert!(matches!(loaded, Err(PkiError::OtherMember { .. })));
}

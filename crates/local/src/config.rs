//! Each member's config file, written afresh at every start, and its first credentials.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;

use baton_net::Authority;
use baton_proto::Identity;
use serde_json::json;

use crate::Role;
use crate::error::{At, Error};
use crate::layout::{Layout, Member};

pub fn write_all(layout: &Layout) -> Result<(), Error> {
    for folder in [layout.configs(), layout.logs()] {
        DirBuilder::new().recursive(true).mode(0o700).create(&folder).at(&folder)?;
    }
    let authority = authority(layout)?;
    for member in layout.members() {
        let identity = Identity::new(member.role, &member.name);
        // Those that exist are the controllers' to renew, perhaps from a later authority.
        if !layout.credentials(&member).join("ca.pem").exists() {
            authority.issue(&identity, layout.credentials(&member))?;
        }
        let (path, data) = (layout.config(&member), layout.data(&member));
        fs::write(&path, text(layout, &member)).at(&path)?;
        fs::create_dir_all(&data).at(&data)?;
    }
    Ok(())
}

fn authority(layout: &Layout) -> Result<Authority, Error> {
    let folder = layout.authority();
    if folder.exists() {
        return Ok(Authority::load(folder)?);
    }
    let authority = Authority::generate()?;
    authority.save(folder)?;
    Ok(authority)
}

fn text(layout: &Layout, member: &Member) -> String {
    let Layout { shape, subnet, .. } = layout;
    let mut config = json!({
        "name": member.name,
        "address": member.address,
        "credentials": layout.credentials(member),
        "data": layout.data(member),
        "metrics_port": subnet.metrics_port(),
    });
    if member.role == Role::Control {
        config["port"] = json!(subnet.members_port());
        config["api_port"] = json!(subnet.api_port());
        config["admin_tokens"] = json!({ "admin": layout.token });
        config["read_tokens"] = json!({ "reader": layout.read_token });
        config["founded_at_version"] = json!(layout.founded_at);
        config["etcd"] = json!(shape.etcd);
        for (key, seconds) in
            [("grace_s", shape.repair_grace_s), ("hold_down_s", shape.hold_down_s)]
        {
            seconds.into_iter().for_each(|seconds| config["upkeep"][key] = json!(seconds));
        }
    } else {
        let at =
            |index| format!("{}:{}", subnet.address(Role::Control, index), subnet.members_port());
        config["controllers"] = (0..shape.controllers).map(at).collect();
    }
    if member.role == Role::Node {
        config["rack"] = json!(member.rack);
        if let Some(zone) = &member.zone {
            config["zone"] = json!(zone);
        }
        config["runtime"] = json!(layout.runtime(member));
        config["cores"] = json!(shape.cores_per_node);
        if let Some(cpus) = shape.cpus.chunks(shape.cores_per_node).nth(member.index) {
            config["cpus"] = json!(cpus);
        }
        // A single drive is the node's default.
        if shape.drives_per_node > 1 {
            config["drives"] = json!(layout.drives(member));
        }
        config["port"] = json!(subnet.shards_port());
        config["fault_injection"] = json!(true);
        if let Some(table) = &shape.emulate {
            config["emulate"] = json!(table);
        }
        if let Some(capacity) = shape.capacity_bytes {
            config["capacity"] = json!(capacity);
        }
        if shape.preallocate {
            config["preallocate"] = json!(true);
        }
    }
    toml::to_string(&config).expect("a config holds no null")
}

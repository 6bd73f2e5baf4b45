//! `baton capacity`

use baton_api::{Capacity, Client, Outlook, Repairability, SpaceUse};

use crate::error::Error;
use crate::output::{Output, columns};
use crate::{domain, size};

pub const EXAMPLES: &str = "\
Examples:
  baton capacity
  baton capacity --json | jq .total";

const HEADER: [&str; 9] =
    ["RACK", "NODE", "CAPACITY", "PROVISIONED", "USED", "SHARED", "RESERVED", "FREE", "IF LOST"];

pub async fn show(api: &Client, out: Output) -> Result<(), Error> {
    out.show(&api.capacity().await?, describe)
}

fn describe(capacity: &Capacity) -> String {
    let mut rows = vec![HEADER.map(String::from).into()];
    for rack in &capacity.racks {
        let name = domain::path(rack.zone.as_deref(), &rack.name);
        let nodes =
            rack.nodes.iter().map(|it| row([&name, &it.name], it.space, outlook(it.if_lost)));
        rows.extend(nodes);
        rows.push(row([&name, "(all)"], rack.space, outlook(rack.if_lost)));
    }
    for zone in &capacity.zones {
        let name = domain::path(Some(&zone.name), "(all)");
        rows.push(row([&name, "(all)"], zone.space, outlook(zone.if_lost)));
    }
    rows.push(row(["(all)", "(all)"], capacity.total, String::new()));
    let table = columns(rows.into_iter());
    match capacity.unmeasured_volumes {
        0 => table,
        count => format!(
            "{table}\nwarning: no target has reported {count} volumes, so IF LOST takes them for empty"
        ),
    }
}

fn row(names: [&str; 2], space: SpaceUse, outlook: String) -> Vec<String> {
    let sizes = [
        space.capacity_bytes,
        space.provisioned_bytes,
        space.used_bytes,
        space.shared_bytes,
        space.reserved_bytes,
        space.free_for_copies_bytes,
    ];
    names.map(String::from).into_iter().chain(sizes.map(size::show)).chain([outlook]).collect()
}

fn outlook(it: Repairability) -> String {
    let outlook = match it.outlook {
        Outlook::Repairable => "repairable".into(),
        Outlook::NoRoom => format!("{} short", size::show(it.room_needed_bytes)),
        Outlook::NoNode => format!("no other node for {} volumes", it.unrepaired_volumes),
    };
    match it.stopped_volumes {
        0 => outlook,
        count => format!("{outlook}; {count} would stop"),
    }
}

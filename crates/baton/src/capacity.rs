//! `baton capacity`

use baton_api::{Capacity, Client, Outlook, Repairability, SpaceUse};

use crate::error::Error;
use crate::output::{Output, columns};
use crate::size;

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
        let nodes =
            rack.nodes.iter().map(|it| row([&rack.name, &it.name], it.space, outlook(it.if_lost)));
        rows.extend(nodes);
        rows.push(row([&rack.name, "(all)"], rack.space, outlook(rack.if_lost)));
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
    match it.outlook {
        Outlook::Repairable => "repairable".into(),
        Outlook::NoRoom => format!("{} short", size::show(it.room_needed_bytes)),
        Outlook::NoNode => format!("no other node for {} volumes", it.unrepaired_volumes),
    }
}

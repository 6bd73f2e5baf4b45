//! Times the control plane alone, on a running cluster that has no volumes yet:
//!
//! ```text
//! cargo run --release -p baton-api --example control_load -- VMS TOKEN API...
//! ```
//!
//! Two of every three VMs have three disks, and the rest two. Calls go to the APIs in turn. For
//! HTTPS, set `BATON_CA`.

use std::cell::Cell;
use std::time::{Duration, Instant};

use baton_api::{Client, Error, Host};
use futures_util::{StreamExt, TryStreamExt, stream};

const AT_ONCE: usize = 256;
const PILEUP_REPORTS: usize = 8000;
const PILEUP_MOVES: usize = 3000;
const STEADY_MOVES: usize = 15_000;

struct Fleet {
    clients: Vec<Client>,
    calls: Cell<usize>,
    hosts: Vec<Host>,
}

impl Fleet {
    fn client(&self) -> &Client {
        &self.clients[self.calls.replace(self.calls.get() + 1) % self.clients.len()]
    }

    fn host(&self, vm: usize, moves: usize) -> &str {
        &self.hosts[(vm + moves) % self.hosts.len()].name
    }

    async fn create(&self, vm: usize) -> Result<(), Error> {
        let disks = if vm % 3 == 2 { 2 } else { 3 };
        let volumes: Vec<_> = (0..disks).map(|disk| format!("vm{vm}-{disk}")).collect();
        for volume in &volumes {
            self.client().create_volume(volume, 100 << 30).await?;
        }
        self.client().attach(&format!("vm{vm}"), self.host(vm, 0), &volumes).await.map(drop)
    }

    async fn migrate(&self, vm: usize, nth: usize) -> Result<(), Error> {
        let id = format!("vm{vm}-move{nth}");
        self.client().begin_migration(&id, &format!("vm{vm}"), self.host(vm, nth)).await?;
        self.client().finish_migration(&id).await.map(drop)
    }

    async fn republish(&self, vm: usize) -> Result<(), Error> {
        self.client().republish(&format!("vm{vm}-0"), self.host(vm, 0), 1).await.map(drop)
    }
}

async fn time(
    what: &str,
    count: usize,
    at_once: usize,
    call: impl AsyncFn(usize) -> Result<(), Error>,
) -> Result<(), Error> {
    let start = Instant::now();
    stream::iter(0..count).map(|i| call(i)).buffer_unordered(at_once).try_collect::<()>().await?;
    let seconds = start.elapsed().as_secs_f64();
    println!("{count} {what} in {seconds:.1} s: {:.0} a second", count as f64 / seconds);
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [vms, token, apis @ ..] = &arguments[..] else {
        return Err("usage: control_load VMS TOKEN API...".into());
    };
    let vms: usize = vms.parse()?;
    let authority = std::env::var_os("BATON_CA").map(std::fs::read).transpose()?;
    let connect = |first: usize| {
        let apis = [&apis[first..], &apis[..first]].concat();
        let client = match &authority {
            Some(pem) => Client::with_authority(&apis, token, pem)?,
            None => Client::new(&apis, token),
        };
        Ok(client.retrying_for(Duration::from_secs(60)))
    };
    let clients = (0..apis.len()).map(connect).collect::<Result<Vec<_>, Error>>()?;
    let hosts = clients.first().ok_or("name at least one API")?.all().await?;
    let fleet = Fleet { clients, calls: Cell::new(0), hosts };

    time("VMs created and attached", vms, AT_ONCE, async |vm| fleet.create(vm).await).await?;
    let moves = vms.min(STEADY_MOVES);
    time("migrations", moves, AT_ONCE, async |vm| fleet.migrate(vm, 1).await).await?;
    let moves = vms.min(PILEUP_MOVES);
    tokio::try_join!(
        time("reports, all at once", PILEUP_REPORTS, usize::MAX, async |i| fleet
            .republish(i % vms)
            .await),
        time("migrations, at once with those", moves, usize::MAX, async |vm| fleet
            .migrate(vm, 2)
            .await),
    )?;
    Ok(())
}

//! KubeVirt's launchers: pods that each run one guest, under a libvirt of their own.
//!
//! Before a launcher gets a device, the CSI driver records that in the folder `launchers`: a link that is
//! named for the generation, and holds the pod's UID. That libvirt then speaks for those generations, and
//! for no others. Its XML has no path of ours, and is never read.
//!
//! A tenant may control a launcher. So each has a thread of its own, and all that it sends is
//! [bounded](super::rpc::Trust). The [helper](crate::helper) dials it, so that its replies are read with no privileges.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::Shutdown;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use baton_proto::{Generation, Time};
use tracing::warn;

use super::address::{SESSION, SYSTEM};
use super::rpc::{Connection, Trust};
use super::watcher::{Daemon, Outbox, Question, Report, Watcher};
use crate::helper::{Helper, Pods, is_uid};
use crate::sockets::Sockets;

/// Stands for all of a launcher's generations, in the thread that talks to it.
pub const ITS_OWN: Generation = Generation(0);
/// The link in the records' folder that leads to kubelet's. The driver checks it against its own.
const KUBELET_LINK: &str = "kubelet";
const SCAN_INTERVAL: Duration = Duration::from_millis(250);
/// A daemon that hangs up at once is not dialled again for this long.
const DIAL_INTERVAL: Duration = Duration::from_secs(1);

type Watchers<Asker> = BTreeMap<Generation, Arc<Watcher<(Asker, Generation)>>>;

pub struct Launchers<Asker>(Arc<Mutex<Watchers<Asker>>>);

impl<Asker: Send + 'static> Launchers<Asker> {
    pub fn start(kubelet: &Path, sockets: Sockets, outbox: Outbox<Asker>) -> io::Result<Self> {
        let watchers = Arc::default();
        let pods = Pods { kubelet: kubelet.to_owned(), helper: Helper::of_this_process() };
        let scanner = Scanner { pods, sockets, outbox, launchers: BTreeMap::new() };
        scanner.prepare_folder()?;
        let shared = Arc::downgrade(&watchers);
        thread::Builder::new().name("launchers".to_owned()).spawn(move || scanner.run(&shared))?;
        Ok(Self(watchers))
    }

    /// Returns the asker if the generation is no launcher's.
    pub fn ask(&self, asker: Asker, generation: Generation, question: Question) -> Option<Asker> {
        let watchers = locked(&self.0);
        let Some(watcher) = watchers.get(&generation) else { return Some(asker) };
        let question = match question {
            Question::Whereabouts(_) => Question::Whereabouts(ITS_OWN),
            question => question,
        };
        watcher.ask((asker, generation), question);
        None
    }
}

/// The way to one launcher's libvirt.
pub struct Line {
    pods: Pods,
    uid: String,
    state: Mutex<LineState>,
}

enum LineState {
    Unused,
    Dialled(UnixStream, Instant),
    Cut,
}

impl Line {
    pub fn uid(&self) -> &str {
        &self.uid
    }

    /// It fails with `NotFound` while there is no daemon, as at the pod's start and end.
    pub fn connect(&self) -> io::Result<Connection> {
        if matches!(*locked(&self.state), LineState::Dialled(_, at) if at.elapsed() < DIAL_INTERVAL)
        {
            return Err(io::ErrorKind::NotFound.into());
        }
        // Which name a daemon takes depends on whether it runs as root.
        let open = |name| Connection::over(self.dial()?, name, Trust::tenants());
        open(SESSION).or_else(|_| open(SYSTEM)).map_err(|error| match error.kind() {
            io::ErrorKind::ConnectionRefused => io::ErrorKind::NotFound.into(),
            _ => error,
        })
    }

    fn dial(&self) -> io::Result<UnixStream> {
        let stream = self.pods.dial(&self.uid)?;
        match &mut *locked(&self.state) {
            LineState::Cut => return Err(io::ErrorKind::NotFound.into()),
            state => *state = LineState::Dialled(stream.try_clone()?, Instant::now()),
        }
        Ok(stream)
    }

    /// Ends any call that waits for the daemon, and bars others.
    fn cut(&self) {
        let before = std::mem::replace(&mut *locked(&self.state), LineState::Cut);
        if let LineState::Dialled(stream, _) = before {
            stream.shutdown(Shutdown::Both).ok();
        }
    }
}

struct Launcher<Asker> {
    line: Arc<Line>,
    generations: Arc<Mutex<BTreeSet<Generation>>>,
    watcher: Arc<Watcher<(Asker, Generation)>>,
}

impl<Asker: Send + 'static> Launcher<Asker> {
    fn watch(
        line: Line,
        generations: BTreeSet<Generation>,
        outbox: Outbox<Asker>,
    ) -> io::Result<Self> {
        let (line, generations) = (Arc::new(line), Arc::new(Mutex::new(generations)));
        let (own, has_ended) = (generations.clone(), Cell::new(false));
        let pass_on = move |report| {
            let for_each =
                |report: fn(_) -> _| outbox.send(locked(&own).iter().copied().map(report));
            match report {
                Report::Prompt(_) => for_each(Report::Prompt),
                // It has one guest, and each end costs a renewal of devices.
                Report::Ended(_) if !has_ended.replace(true) => for_each(Report::Ended),
                Report::Answer((asker, generation), _, sighting) => {
                    outbox.send([Report::Answer(asker, generation, sighting)])
                }
                // The driver gives a generation to one launcher, and KubeVirt gives each attempt at a
                // migration a new one. So no other guest can have had these devices, seen or unseen.
                Report::WatchedSince((asker, _), time) => {
                    outbox.send([Report::WatchedSince(asker, time.and(Some(Time(0))))])
                }
                Report::Ended(_) | Report::Failed(_) | Report::Paused(..) => {}
            }
        };
        let watcher = Arc::new(Watcher::start(Daemon::Launcher(line.clone()), None, pass_on)?);
        Ok(Self { line, generations, watcher })
    }
}

impl<Asker> Drop for Launcher<Asker> {
    fn drop(&mut self) {
        self.line.cut();
    }
}

/// The thread that keeps a watcher for each recorded launcher whose pod is still on this machine.
struct Scanner<Asker> {
    pods: Pods,
    sockets: Sockets,
    outbox: Outbox<Asker>,
    /// By UID.
    launchers: BTreeMap<String, Launcher<Asker>>,
}

impl<Asker: Send + 'static> Scanner<Asker> {
    fn run(mut self, watchers: &Weak<Mutex<Watchers<Asker>>>) {
        while let Some(watchers) = watchers.upgrade() {
            if let Err(error) = self.scan() {
                warn!(%error, "can't watch KubeVirt's launchers, so a guest that leaves may stay held");
            }
            let mut now = Watchers::new();
            for Launcher { generations, watcher, .. } in self.launchers.values() {
                now.extend(locked(generations).iter().map(|it| (*it, watcher.clone())));
            }
            std::mem::swap(&mut *locked(&watchers), &mut now);
            drop((watchers, now));
            thread::sleep(SCAN_INTERVAL);
        }
    }

    /// Another program may have removed it.
    fn prepare_folder(&self) -> io::Result<()> {
        let link = self.sockets.launchers().join(KUBELET_LINK);
        if fs::read_link(&link).is_ok_and(|it| it == self.pods.kubelet) {
            return Ok(());
        }
        fs::remove_file(&link).ok();
        fs::create_dir(self.sockets.launchers()).ok();
        symlink(&self.pods.kubelet, link)
    }

    fn scan(&mut self) -> io::Result<()> {
        self.prepare_folder()?;
        let mut records = Vec::new();
        for entry in fs::read_dir(self.sockets.launchers())? {
            let path = entry?.path();
            records.extend(read_record(&path).map(|(generation, uid)| (uid, generation, path)));
        }
        let here = self.pods.find(records.iter().map(|(uid, ..)| uid.clone()).collect())?;
        let mut recorded = BTreeMap::<String, BTreeSet<Generation>>::new();
        for (uid, generation, path) in records {
            if here.contains(&uid) {
                recorded.entry(uid).or_default().insert(generation);
            } else if !self.sockets.is_bound(generation) {
                // Until then, it keeps the driver from giving that generation to another launcher.
                fs::remove_file(path)?;
            }
        }
        self.launchers.retain(|uid, _| recorded.contains_key(uid));
        for (uid, generations) in recorded {
            if let Some(launcher) = self.launchers.get(&uid) {
                *locked(&launcher.generations) = generations;
                continue;
            }
            let (pods, state) = (self.pods.clone(), Mutex::new(LineState::Unused));
            let line = Line { pods, uid: uid.clone(), state };
            self.launchers.insert(uid, Launcher::watch(line, generations, self.outbox.clone())?);
        }
        Ok(())
    }
}

fn read_record(path: &Path) -> Option<(Generation, String)> {
    let generation = Generation(path.file_name()?.to_str()?.strip_prefix('g')?.parse().ok()?);
    let uid = fs::read_link(path).ok()?.into_os_string().into_string().ok()?;
    is_uid(&uid).then_some((generation, uid))
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

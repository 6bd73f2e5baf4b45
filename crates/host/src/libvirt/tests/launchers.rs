//! Scripted daemons at the paths of KubeVirt's launchers.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use super::*;

const OTHER: Generation = Generation(8);

struct Node {
    libvirt: Libvirt<()>,
    sockets: Sockets,
    folder: tempfile::TempDir,
    /// All but answers.
    heard: Vec<News<()>>,
}

impl Node {
    fn start() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let sockets = Sockets::prepare(folder.path(), "c", None).unwrap();
        let (kubelet, gauge) = (Some(folder.path()), Gauge::default());
        let departures = Departures::open(sockets.clone(), false).unwrap();
        let libvirt = Libvirt::start(vec![], None, departures, kubelet, gauge, || {}).unwrap();
        Self { libvirt, sockets, folder, heard: Vec::new() }
    }

    fn pod(&self, uid: &str) -> PathBuf {
        self.folder.path().join("pods").join(uid)
    }

    fn socket(&self, uid: &str) -> PathBuf {
        let folder = self.pod(uid).join("volumes/kubernetes.io~empty-dir/libvirt-runtime");
        fs::create_dir_all(&folder).unwrap();
        folder.join("virtqemud-sock")
    }

    fn record(&self, uid: &str, generation: Generation) {
        symlink(uid, self.sockets.launchers().join(generation.to_string())).unwrap();
    }

    /// Its domain's XML names the other generation's socket, which must count for nothing.
    fn launch(&mut self, uid: &str, generation: Generation) -> Arc<Mutex<Daemon>> {
        let (short, foreign) = (self.folder.path().join("s"), Generation(15 - generation.0));
        let daemon =
            Daemon::run(&short, format!("<a socket='{}'/>", self.sockets.path(foreign).display()));
        fs::rename(short, self.socket(uid)).unwrap();
        self.record(uid, generation);
        until(|| self.ask(generation) == Whereabouts::Stayed);
        daemon
    }

    fn answer(&mut self) -> News<()> {
        let mut answer = None;
        until(|| {
            match self.libvirt.poll_news(baton_net::now(), |_| Time(0), |_| true) {
                Some(news @ (News::Prompt(_) | News::Ended(_))) => self.heard.push(news),
                news => answer = news,
            }
            answer.is_some()
        });
        answer.unwrap()
    }

    fn ask(&mut self, generation: Generation) -> Whereabouts {
        self.libvirt.ask((), generation);
        let News::Answer((), whereabouts) = self.answer() else { panic!("another answer") };
        whereabouts
    }

    fn watched_since(&mut self, generation: Generation) -> News<()> {
        self.libvirt.ask_about_ends((), generation);
        self.answer()
    }
}

#[track_caller]
fn until(mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(60), "waited in vain");
        thread::sleep(Duration::from_millis(1));
    }
}

fn change(daemon: &Mutex<Daemon>, state: Option<[u32; 2]>, event: [u32; 2]) {
    let mut daemon = daemon.lock().unwrap();
    daemon.state = state;
    daemon.tell(event);
}

#[test]
fn a_launcher_speaks_for_its_own_generations_and_for_no_other() {
    for (state, event) in [(None, MIGRATED), (Some(IN_POST_COPY), POST_COPY_BEGAN)] {
        let (mut node, plugged) = (Node::start(), Generation(9));
        let (leaving, _staying) = (node.launch("a", GENERATION), node.launch("b", OTHER));
        node.record("a", plugged);
        until(|| node.ask(plugged) == Whereabouts::Stayed);
        change(&leaving, state, event);
        let answers = [GENERATION, plugged, OTHER, Generation(10)].map(|it| node.ask(it));
        use Whereabouts::{Left, Stayed, Unknown};
        assert_eq!(answers, [Left, Left, Stayed, Unknown]);
        assert_eq!(node.heard, [News::Prompt(GENERATION), News::Prompt(plugged)]);
    }
}

#[test]
fn a_launcher_that_hangs_holds_up_no_other_and_is_let_go_with_its_pod() {
    let mut node = Node::start();
    let (hung, good) = (node.launch("a", OTHER), node.launch("b", GENERATION));
    let hang = hung.lock().unwrap();
    (0..5000).for_each(|_| node.libvirt.ask((), OTHER));
    change(&good, None, MIGRATED);
    assert_eq!(node.ask(GENERATION), Whereabouts::Left);

    fs::remove_dir_all(node.pod("a")).unwrap();
    until(|| hang.client.as_ref().unwrap().write(&[0]).is_err());
    assert!(!node.sockets.launchers().join(OTHER.to_string()).is_symlink());
}

#[test]
fn a_link_in_place_of_the_socket_or_its_folder_is_not_followed() {
    for is_folder in [false, true] {
        let mut node = Node::start();
        let (_victim, mut paths) =
            (node.launch("a", GENERATION), ["a", "b"].map(|it| node.socket(it)));
        if is_folder {
            paths.iter_mut().for_each(|it| _ = it.pop());
            fs::remove_dir(&paths[1]).unwrap();
        }
        let ups =
            "../".repeat(paths[1].strip_prefix(node.folder.path()).unwrap().iter().count() - 1);
        let target = Path::new(&ups).join(paths[0].strip_prefix(node.folder.path()).unwrap());
        symlink(target, &paths[1]).unwrap();
        assert_eq!(paths[1].canonicalize().unwrap(), paths[0].canonicalize().unwrap());
        node.record("b", OTHER);
        // A record that is made later is found no sooner.
        let _later = node.launch("c", Generation(9));
        // The daemon serves one client at a time, so there would be no answer if it had been dialled.
        assert_eq!(node.ask(OTHER), Whereabouts::Unknown);
    }
}

#[test]
fn a_launcher_that_sends_too_much_loses_its_connection() {
    let floods: [fn(&mut Daemon); 2] = [
        |daemon| daemon.client.as_ref().unwrap().write_all(&words(&[1 << 20])).unwrap(),
        |daemon| {
            for uuid in 10..18 {
                let event = [words(&[0]), string("more"), words(&[uuid; 5]), words(&STARTED)];
                daemon.send([318, 2, 0], &event.concat());
            }
        },
    ];
    for flood in floods {
        let mut node = Node::start();
        let daemon = node.launch("a", GENERATION);
        fs::remove_file(node.socket("a")).unwrap();
        flood(&mut daemon.lock().unwrap());
        until(|| node.watched_since(GENERATION) == News::WatchedSince((), None));
    }
}

#[test]
fn a_launchers_devices_have_had_one_guest_whose_end_is_told_once() {
    let mut node = Node::start();
    let daemon = node.launch("a", GENERATION);
    assert_eq!(node.watched_since(GENERATION), News::WatchedSince((), Some(Time(0))));
    assert_eq!(node.watched_since(OTHER), News::WatchedSince((), None));
    for _ in 0..2 {
        change(&daemon, None, DESTROYED);
        node.watched_since(GENERATION);
    }
    assert_eq!(node.heard.iter().filter(|it| **it == News::Ended(GENERATION)).count(), 1);
}

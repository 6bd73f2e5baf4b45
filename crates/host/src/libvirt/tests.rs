//! A scripted daemon, for the orders of events that a real one can't be made to show.

mod launchers;

use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Instant;

use super::rpc::{string, words};
use super::*;
use crate::handover::{Parcel, open};
use crate::sockets::Sockets;

const GENERATION: Generation = Generation(7);
const RUNNING: [u32; 2] = [1, 1];
const IN_POST_COPY: [u32; 2] = [3, 12];
const STARTED: [u32; 2] = [2, 0];
const POST_COPY_BEGAN: [u32; 2] = [3, 7];
const DESTROYED: [u32; 2] = [5, 1];
const MIGRATED: [u32; 2] = [5, 3];
const OFF_SINCE_MIGRATED: [u32; 2] = [5, 4];
const NEIGHBOUR: u32 = 8;

/// It has one domain, with no definition, and may have a neighbour that always runs.
#[derive(Default)]
struct Daemon {
    client: Option<UnixStream>,
    state: Option<[u32; 2]>,
    disk: String,
    is_unlisted: bool,
    /// Events that follow the next answer.
    late: Vec<[u32; 2]>,
    /// Its XML, or the error that comes in its place.
    neighbour: Option<Result<String, &'static str>>,
}

impl Daemon {
    fn run(socket: &Path, disk: String) -> Arc<Mutex<Self>> {
        let listener = UnixListener::bind(socket).unwrap();
        let daemon = Arc::new(Mutex::new(Self { state: Some(RUNNING), disk, ..Self::default() }));
        let shared = daemon.clone();
        thread::spawn(move || {
            for mut client in listener.incoming().flatten() {
                shared.lock().unwrap().client = client.try_clone().ok();
                let mut call = [0; 256];
                while client.read(&mut call).is_ok_and(|length| length > 0) {
                    shared.lock().unwrap().answer(&call);
                }
            }
        });
        daemon
    }

    fn domain() -> Vec<u8> {
        [string("vm"), words(&[9; 5])].concat()
    }

    fn send(&mut self, [procedure, kind, status]: [u32; 3], body: &[u8]) {
        let header = words(&[28 + body.len() as u32, 0x2000_8086, 1, procedure, kind, 0, status]);
        self.client.as_ref().unwrap().write_all(&[&header, body].concat()).unwrap();
    }

    fn tell(&mut self, event: [u32; 2]) {
        self.send([318, 2, 0], &[words(&[0]), Self::domain(), words(&event)].concat());
    }

    fn neighbour() -> Vec<u8> {
        [string("other"), words(&[NEIGHBOUR; 5])].concat()
    }

    fn answer(&mut self, call: &[u8]) {
        let word = |at: usize| u32::from_be_bytes(call[at..at + 4].try_into().unwrap());
        let (procedure, is_of_neighbour) = (word(12), word(32) == NEIGHBOUR);
        let (status, body) = match (procedure, self.state) {
            (273, _) if self.neighbour.is_some() => {
                (0, [words(&[2]), Self::neighbour(), Self::domain()].concat())
            }
            (212, _) if is_of_neighbour => (0, words(&RUNNING)),
            (14, _) if is_of_neighbour => match self.neighbour.as_ref().unwrap() {
                Ok(xml) => (0, string(xml)),
                Err(why) => (1, [words(&[1, 10, 1]), string(why)].concat()),
            },
            (273, _) if self.is_unlisted => (0, words(&[0])),
            (273, _) => (0, [words(&[1]), Self::domain()].concat()),
            (14 | 212, None) => (1, words(&[42, 10, 0])),
            (14, _) => (0, string(&xml("", &format!("<disk>{}</disk>", self.disk)))),
            (212, Some(state)) => (0, words(&state)),
            _ => (0, words(&[0])),
        };
        self.send([procedure, 1, status], &body);
        std::mem::take(&mut self.late).into_iter().for_each(|event| self.tell(event));
    }
}

fn xml(metadata: &str, devices: &str) -> String {
    format!("<domain id='1'><metadata>{metadata}</metadata><devices>{devices}</devices></domain>")
}

/// As an agent does when it starts.
fn watch(folder: &Path, inherited: Option<Subscription>) -> Libvirt<()> {
    let address = Address { socket: folder.join("libvirt"), name: "qemu:///system" };
    let sockets = Sockets::prepare(folder, "c", None).unwrap();
    sockets.bind(GENERATION).unwrap();
    let departures = Departures::open(sockets, false).unwrap();
    Libvirt::start(vec![address], inherited, departures, None, Gauge::default(), || {}).unwrap()
}

struct Scene {
    libvirt: Libvirt<()>,
    daemon: Arc<Mutex<Daemon>>,
    written_at: Time,
    is_open: bool,
    folder: tempfile::TempDir,
}

impl Scene {
    fn start() -> Self {
        Self::with_disk(|it| {
            format!("<source><host socket='{}'/></source>", it.path(GENERATION).display())
        })
    }

    fn with_disk(disk: impl Fn(&Sockets) -> String) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let sockets = Sockets::prepare(folder.path(), "c", None).unwrap();
        std::fs::create_dir(sockets.links()).unwrap();
        let daemon = Daemon::run(&folder.path().join("libvirt"), disk(&sockets));
        let libvirt = watch(folder.path(), None);
        let mut scene = Self { libvirt, daemon, written_at: Time(0), is_open: false, folder };
        assert_ne!(scene.ask(), Whereabouts::Left);
        scene
    }

    fn change(&self, state: Option<[u32; 2]>, events: &[[u32; 2]]) {
        let mut daemon = self.daemon.lock().unwrap();
        daemon.state = state;
        events.iter().for_each(|event| daemon.tell(*event));
    }

    /// `describe` is given the guest's own disk.
    fn start_neighbour(&self, describe: impl Fn(&str) -> Result<String, &'static str>) {
        let mut daemon = self.daemon.lock().unwrap();
        daemon.neighbour = Some(describe(&format!("<disk>{}</disk>", daemon.disk)));
        daemon.send([318, 2, 0], &[words(&[0]), Daemon::neighbour(), words(&STARTED)].concat());
    }

    fn hang_up(&self) {
        self.daemon
            .lock()
            .unwrap()
            .client
            .take()
            .unwrap()
            .shutdown(std::net::Shutdown::Both)
            .unwrap();
    }

    fn news(&mut self) -> News<()> {
        let began = Instant::now();
        loop {
            if let Some(news) =
                self.libvirt.poll_news(baton_net::now(), |_| self.written_at, |_| self.is_open)
            {
                return news;
            }
            assert!(began.elapsed() < Duration::from_secs(60), "there is no news");
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn ask(&mut self) -> Whereabouts {
        self.libvirt.ask((), GENERATION);
        loop {
            if let News::Answer((), whereabouts) = self.news() {
                return whereabouts;
            }
        }
    }

    /// Whether the guest is said to have ended before the answer, and the answer.
    fn ask_about_ends(&mut self) -> (bool, Option<Time>) {
        self.libvirt.ask_about_ends((), GENERATION);
        let mut has_ended = false;
        loop {
            match self.news() {
                News::WatchedSince((), time) => return (has_ended, time),
                news => has_ended |= news == News::Ended(GENERATION),
            }
        }
    }

    /// `meanwhile` comes when neither process reads libvirt's events.
    fn hand_over(&mut self, meanwhile: impl FnOnce(&Self)) {
        while !self.libvirt.pause() {
            self.libvirt.poll_news(baton_net::now(), |_| self.written_at, |_| self.is_open);
        }
        let mut descriptors = Outgoing::default();
        let parcel = Parcel::pack(&self.libvirt.save(&mut descriptors), &descriptors).unwrap();
        meanwhile(self);
        let (saved, mut descriptors) = open::<Option<Saved>>(parcel).unwrap();
        let subscription =
            saved.unwrap().restore(self.libvirt.watched_since(), &mut descriptors).unwrap();
        let successor = watch(self.folder.path(), Some(subscription));
        // Its thread must stay paused, as it would have ended with its process.
        std::mem::forget(std::mem::replace(&mut self.libvirt, successor));
    }

    fn migrate(&mut self) {
        self.change(None, &[MIGRATED]);
        assert_eq!(self.news(), News::Prompt(GENERATION));
        assert_eq!(self.ask(), Whereabouts::Left);
    }
}

#[test]
fn a_domain_that_is_forgotten_has_left_only_if_its_last_event_says_so() {
    let mut scene = Scene::start();
    scene.change(None, &[]);
    assert_ne!(scene.ask(), Whereabouts::Left);
    scene.migrate();
    scene.daemon.lock().unwrap().late = vec![STARTED, DESTROYED];
    assert_eq!(scene.ask(), Whereabouts::Stayed);
}

#[test]
fn an_event_counts_for_nothing_if_the_guest_runs_when_libvirt_is_asked() {
    for event in [MIGRATED, POST_COPY_BEGAN] {
        let mut scene = Scene::start();
        scene.change(Some(RUNNING), &[event]);
        assert_eq!(scene.news(), News::Prompt(GENERATION));
        assert_eq!(scene.ask(), Whereabouts::Stayed);
    }
}

#[test]
fn post_copy_is_told_only_once_qemu_has_had_time_for_its_last_writes() {
    let mut scene = Scene::start();
    scene.change(Some(IN_POST_COPY), &[POST_COPY_BEGAN]);
    assert_eq!(scene.news(), News::Prompt(GENERATION));
    let asked_at = baton_net::now();
    assert_eq!(scene.ask(), Whereabouts::Left);
    assert!(baton_net::now() - asked_at >= DRAIN_TIME);
}

#[test]
fn a_migration_says_nothing_of_whoever_has_written_to_the_disks_since() {
    let mut scene = Scene::start();
    scene.migrate();
    scene.written_at = baton_net::now();
    assert_eq!(scene.ask(), Whereabouts::Unknown);
}

#[test]
fn a_successor_hears_of_a_guest_that_leaves_during_the_handover() {
    let mut scene = Scene::start();
    scene.hand_over(|scene| scene.change(None, &[MIGRATED]));
    assert_eq!((scene.news(), scene.ask()), (News::Prompt(GENERATION), Whereabouts::Left));
}

/// H963.
#[test]
fn a_handover_is_no_break_in_the_watch() {
    let mut scene = Scene::start();
    let (_, since) = scene.ask_about_ends();
    scene.hand_over(|scene| scene.change(None, &[DESTROYED]));
    assert_eq!(scene.ask_about_ends(), (true, since));
}

#[test]
fn a_successor_takes_no_word_of_its_predecessors_that_a_guest_has_left() {
    let mut scene = Scene::start();
    scene.migrate();
    scene.hand_over(|_| {});
    assert_eq!(scene.ask(), Whereabouts::Unknown);
}

#[test]
fn events_from_before_a_break_in_the_connection_are_forgotten() {
    let mut scene = Scene::start();
    scene.migrate();
    scene.hang_up();
    assert_eq!([scene.ask(), scene.ask()], [Whereabouts::Unknown; 2]);
}

#[test]
fn an_agent_that_starts_while_libvirt_has_no_socket_does_not_deny_that_there_is_one() {
    let mut scene = Scene::start();
    let folder = scene.folder.path().to_owned();
    std::fs::remove_file(folder.join("libvirt")).unwrap();
    scene.libvirt = watch(&folder, None);
    assert_eq!(scene.ask(), Whereabouts::Unknown);
}

#[test]
fn a_domain_is_matched_by_its_block_device_and_never_by_another_agents_disk() {
    let device = |it: &Sockets| format!("<source dev='{}/g7.volume-1'/>", it.links().display());
    Scene::with_disk(device).migrate();
    for foreign in ["/dev/g7.volume-1", "/tmp/g7.00000000.sock"] {
        assert_eq!(
            Scene::with_disk(|_| format!("<source dev='{foreign}'/>")).ask(),
            Whereabouts::Unknown
        );
    }
}

#[test]
fn a_daemon_that_hangs_holds_up_no_asker_and_gives_no_answer_until_it_goes_on() {
    let mut scene = Scene::start();
    let daemon = scene.daemon.clone();
    let hang = daemon.lock().unwrap();
    (0..5000).for_each(|_| scene.libvirt.ask((), GENERATION));
    assert_eq!(scene.libvirt.poll_news(baton_net::NEVER, |_| Time(0), |_| false), None);
    drop(hang);
    assert_eq!(scene.news(), News::Answer((), Whereabouts::Stayed));
}

/// H104.
#[test]
fn an_odd_neighbour_hides_no_departure() {
    for odd in [Ok(xml("<a b:c='d'/>", "")), Ok(xml("", "<alias name='&'/>")), Err("too long")] {
        let mut scene = Scene::start();
        scene.start_neighbour(|_| odd.clone());
        assert_eq!(scene.ask(), Whereabouts::Stayed, "{odd:?}");
        scene.migrate();
    }
}

#[test]
fn a_guest_has_not_left_while_an_odd_neighbour_has_its_disk() {
    for (metadata, device) in [("<a b:c='d'/><devices></devices>", ""), ("", "<alias name='&'/>")] {
        let mut scene = Scene::start();
        scene.migrate();
        scene.start_neighbour(|disk| Ok(xml(metadata, &format!("{device}{disk}"))));
        assert_eq!(scene.ask(), Whereabouts::Stayed);
    }
}

/// The disk's real user is a QEMU that libvirt doesn't know.
#[test]
fn a_domain_that_only_mentions_a_disk_does_not_speak_for_it() {
    let mut scene = Scene::with_disk(|_| String::new());
    let socket = Sockets::prepare(scene.folder.path(), "c", None).unwrap();
    let _listener = socket.bind(GENERATION).unwrap();
    let mention = format!("<disk socket='{}'/>", socket.path(GENERATION).display());
    scene.start_neighbour(|_| Ok(xml(&mention, "")));
    assert_eq!(scene.ask(), Whereabouts::Unknown);
}

/// H183.
#[test]
fn a_departure_is_heard_while_the_guests_socket_is_missing() {
    for is_folder_gone in [false, true] {
        let mut scene = Scene::start();
        // A domain that was there at first is never forgotten, so this one must start later.
        scene.daemon.lock().unwrap().is_unlisted = true;
        scene.hang_up();
        while scene.daemon.lock().unwrap().client.is_none() {
            scene.ask();
        }
        assert_eq!(scene.ask(), Whereabouts::Unknown);
        scene.change(Some(RUNNING), &[STARTED]);
        std::fs::remove_dir_all(&scene.folder).unwrap();
        if !is_folder_gone {
            std::fs::create_dir(&scene.folder).unwrap();
        }
        scene.change(Some(IN_POST_COPY), &[POST_COPY_BEGAN]);
        assert_eq!(scene.ask(), Whereabouts::Left);
    }
}

/// T45.
#[test]
fn a_departure_is_found_by_an_agent_that_asks_libvirt_before_it_has_its_exports() {
    for state in [OFF_SINCE_MIGRATED, IN_POST_COPY] {
        let mut scene = Scene::start();
        scene.change(Some(state), &[]);
        let folder = scene.folder.path();
        let address = Address { socket: folder.join("libvirt"), name: "qemu:///system" };
        let sockets = Sockets::prepare(folder, "c", None).unwrap();
        let departures = Departures::open(sockets.clone(), false).unwrap();
        scene.libvirt =
            Libvirt::start(vec![address], None, departures, None, Gauge::default(), || {}).unwrap();
        // The daemon serves one client at a time.
        scene.hang_up();
        scene.ask();
        let _listener = sockets.bind(GENERATION).unwrap();
        assert_eq!(scene.ask(), Whereabouts::Left);
    }
}

#[test]
fn a_neighbour_that_libvirt_will_not_describe_may_be_whoever_has_the_disk_open() {
    for (state, event) in [(None, MIGRATED), (Some(IN_POST_COPY), POST_COPY_BEGAN)] {
        let mut scene = Scene::start();
        scene.is_open = true;
        scene.start_neighbour(|_| Err("too long"));
        scene.change(state, &[event]);
        assert_eq!(scene.ask(), Whereabouts::Unknown);
        scene.daemon.lock().unwrap().neighbour = Some(Ok(xml("", "")));
        assert_eq!(scene.ask(), Whereabouts::Left);
    }
}

/// L235.
#[test]
fn a_guests_end_is_told_before_the_answer_though_another_has_taken_its_place() {
    let mut scene = Scene::start();
    let (_, since) = scene.ask_about_ends();
    assert!(since.is_some());
    scene.daemon.lock().unwrap().late = vec![DESTROYED, STARTED];
    assert_eq!(scene.ask_about_ends(), (true, since));
    assert_eq!(scene.ask_about_ends(), (false, since));
}

/// L235.
#[test]
fn the_watch_begins_anew_whenever_a_guest_may_have_ended_unseen() {
    let lapses: [fn(&Scene); 3] = [
        Scene::hang_up,
        // It has gone before it could be asked for its disks.
        |scene| scene.change(None, &[DESTROYED, STARTED, DESTROYED]),
        |scene| {
            scene.start_neighbour(|_| Err("too long"));
            let event = [words(&[0]), Daemon::neighbour(), words(&DESTROYED)].concat();
            scene.daemon.lock().unwrap().send([318, 2, 0], &event);
        },
    ];
    for lapse in lapses {
        let mut scene = Scene::start();
        let before = baton_net::now();
        lapse(&scene);
        assert!(scene.ask_about_ends().1.is_none_or(|since| since >= before));
    }
}

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use baton_net::Awaited;
use mio::{Events, Waker};

use super::*;

type Job = Box<dyn FnOnce() + Send>;

struct Jobs(Poller, Receiver<Job>);

impl Turns for Jobs {
    fn poller(&mut self) -> &mut Poller {
        &mut self.0
    }

    fn wait(&mut self, deadline: Time, guest: impl FnMut(usize)) -> io::Result<bool> {
        let mut events = Events::with_capacity(8);
        self.0.wait(&mut events, deadline, Awaited::Member)?;
        let tokens = || events.iter().map(|event| event.token().0);
        tokens().filter(|&token| token < FIRST_TOKEN).for_each(guest);
        Ok(tokens().any(|token| token == FIRST_TOKEN))
    }

    fn await_drives(&mut self, _: Time) -> io::Result<bool> {
        unreachable!("it serves one client")
    }

    fn is_awaited(&self, _: Time) -> bool {
        true
    }

    fn turn(&mut self) -> Result<Time, Error> {
        self.1.try_iter().for_each(|job| job());
        Ok(now() + HEARTBEAT_INTERVAL)
    }
}

struct Client(Sender<Job>, Waker);

impl Client {
    fn send(&self, job: impl FnOnce() + Send + 'static) {
        self.0.send(Box::new(job)).unwrap();
        self.1.wake().unwrap();
    }

    fn await_turn_on(&self, name: &str) {
        for _ in 0..3000 {
            let (sender, names) = mpsc::channel();
            self.send(move || sender.send(thread::current()).unwrap());
            if names.recv_timeout(Duration::from_secs(30)).unwrap().name() == Some(name) {
                return;
            }
            thread::sleep(Duration::from_millis(10));
        }
        panic!("thread {name} never took the shard's turn");
    }
}

/// It returns once the two shards share a thread.
fn packed_pair() -> [Client; 2] {
    let polls = [0, 1].map(|_| Poller::new(Some(0)).unwrap());
    let threads = Arc::new(Threads::new(polls.iter().map(Poller::registry)).unwrap());
    let mut indexes = 0..;
    let clients = polls.map(|poll| {
        let (threads, index, (sender, jobs)) =
            (threads.clone(), indexes.next().unwrap(), mpsc::channel());
        let waker = Waker::new(poll.registry(), Token(FIRST_TOKEN)).unwrap();
        let run = move || threads.run(index, Jobs(poll, jobs));
        thread::Builder::new().name(index.to_string()).spawn(run).unwrap();
        Client(sender, waker)
    });
    clients[1].await_turn_on("0");
    clients
}

#[test]
fn light_shards_share_a_thread_until_a_burst_and_again_after_it() {
    let [_first, second] = packed_pair();
    let (sender, threads) = mpsc::channel();
    let went_home = (0..1000).any(|_| {
        let sender = sender.clone();
        second.send(move || {
            thread::sleep(2 * BURST);
            sender.send(thread::current()).unwrap();
        });
        threads.recv().unwrap().name() == Some("1")
    });
    assert!(went_home);
    second.await_turn_on("0");
}

#[test]
fn a_shard_that_hangs_does_not_hold_up_its_guest() {
    let [first, second] = packed_pair();
    let (_never, hang) = mpsc::channel::<()>();
    let (sender, has_hung) = mpsc::channel();
    first.send(move || _ = sender.send(()).map(|()| hang.recv()));
    has_hung.recv().unwrap();
    second.await_turn_on("1");
}

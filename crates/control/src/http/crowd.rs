//! Bounds the connections on which no admin's token has been shown.
//!
//! When they are too many, the oldest makes way for a newcomer. So strangers can take neither all of
//! the controller's memory and descriptors, nor the place of a caller who has a token to show.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::net::{Shutdown, shutdown};
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;

const STRANGERS_MAX: u64 = 2048;
/// A connection has this long to show its token before it must make way. In a pileup, the rest
/// wait in the kernel's backlog.
const GRACE: Duration = Duration::from_secs(2);
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);

type Stranger = (Instant, Weak<Mutex<TcpStream>>);

pub struct Crowd {
    room: Semaphore,
    /// By the order of their coming, and the last number given out.
    strangers: Mutex<(BTreeMap<u64, Stranger>, u64)>,
}

/// One connection's.
#[derive(Clone)]
pub struct Place(Arc<Crowd>, u64);

impl Crowd {
    pub fn new() -> Self {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self::of(STRANGERS_MAX.min(descriptors / 4) as usize)
    }

    fn of(places: usize) -> Self {
        Self { room: Semaphore::new(places), strangers: Mutex::default() }
    }

    /// Each call must be followed by one of [`enter`](Self::enter).
    pub async fn make_room(&self) {
        loop {
            if self.room.available_permits() == 0 {
                self.evict_oldest();
            }
            if let Ok(Ok(permit)) = timeout(REVIEW_INTERVAL, self.room.acquire()).await {
                return permit.forget();
            }
        }
    }

    pub fn enter(self: &Arc<Self>, stream: &Arc<Mutex<TcpStream>>) -> Place {
        let (strangers, last) = &mut *self.strangers.lock();
        *last += 1;
        strangers.insert(*last, (Instant::now(), Arc::downgrade(stream)));
        Place(self.clone(), *last)
    }

    fn evict_oldest(&self) {
        let (strangers, _) = &mut *self.strangers.lock();
        if let Some(oldest) = strangers.first_entry().filter(|it| it.get().0.elapsed() >= GRACE) {
            if let Some(stream) = oldest.remove().1.upgrade() {
                // It fails only if the connection is over already.
                let _ = shutdown(&*stream.lock(), Shutdown::Both);
            }
            self.room.add_permits(1);
        }
    }
}

impl Place {
    /// The connection is an admin's, or has ended.
    pub fn leave(&self) {
        let Self(crowd, number) = self;
        if crowd.strangers.lock().0.remove(number).is_some() {
            crowd.room.add_permits(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[tokio::test]
    async fn the_oldest_stranger_makes_way_for_a_newcomer_and_an_admin_never_does() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (crowd, mut connections) = (Arc::new(Crowd::of(2)), Vec::new());
        for is_admin in [true, false, false, false] {
            let far = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let near = Arc::new(Mutex::new(listener.accept().await.unwrap().0));
            crowd.make_room().await;
            Some(crowd.enter(&near)).filter(|_| is_admin).inspect(Place::leave);
            connections.push((far, near));
        }
        let is_closed = |(far, _): &mut (std::net::TcpStream, _)| {
            far.set_read_timeout(Some(REVIEW_INTERVAL)).unwrap();
            far.read(&mut [0]).is_ok()
        };
        assert!(connections.iter_mut().map(is_closed).eq([false, true, false, false]));
    }
}

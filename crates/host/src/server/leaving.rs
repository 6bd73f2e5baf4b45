//! The agent's last turns before a [handover](crate::handover).

use std::time::Duration;
use std::{io, process};

use baton_proto::Time;
use tracing::{info, warn};

use super::Server;
use crate::client::has_hung_up;
use crate::handover::{Annex, Order, Outgoing, Parcel, State, confirm, file_with};

/// How long libvirt may take to answer, or a resizer to give back a device's connection. The successor then
/// connects anew.
const PEER_WAIT_MAX: Duration = Duration::from_secs(3);
/// Longer than a failover.
const YIELD_WAIT_MAX: Duration = Duration::from_secs(10);
const REVIEW_INTERVAL: Duration = Duration::from_millis(10);

pub struct Leaving {
    order: Order,
    since: Time,
    /// Since when it has waited only for those two.
    calm_since: Time,
}

impl Leaving {
    fn new(order: Order, now: Time) -> Self {
        Self { order, since: now, calm_since: now }
    }

    pub fn poll_timeout(&self) -> Time {
        baton_net::now() + REVIEW_INTERVAL
    }
}

impl Server {
    /// Call it at the end of a turn.
    #[cold]
    pub(super) fn advance_handover(&mut self, now: Time) {
        let next = || self.orders.poll().map(|order| Leaving::new(order, now));
        let Some(mut leaving) = self.leaving.take().or_else(next) else { return };
        let is_busy = self.agent.is_yield_due()
            || self.exports.is_renewing_devices()
            || self.frontend.awaits_resends();
        if is_busy {
            leaving.calm_since = now;
            self.libvirt.unpause();
        }
        let is_ready = !is_busy
            && (self.libvirt.pause() && !self.exports.is_resizing_a_device()
                || now - leaving.calm_since >= PEER_WAIT_MAX);
        if self.agent.has_events()
            || self.frontend.has_writes_left_waiting()
            || (!is_ready && now - leaving.since < YIELD_WAIT_MAX)
        {
            self.leaving = Some(leaving);
            return;
        }
        self.frontend.stop_all_lasting();
        let Order::Restart(caller) = &leaving.order else { self.stop() };
        let reason = if self.frontend.awaits_resends() {
            "a block device has yet to resend its requests: try again".into()
        } else if !is_ready {
            "a guest has left or ended here, and its disks have yet to be let go: try again".into()
        } else if self.orders.is_stopping() {
            "it is being stopped".into()
        } else if has_hung_up(caller) {
            "its caller has given up".into()
        } else {
            let error =
                self.pack(&leaving.order).map_or_else(|it| it, |it| self.successor.exec(it));
            format!("can't start the successor: {error}")
        };
        warn!(reason, "not restarting");
        confirm(caller, Err(&reason));
        self.frontend.start_all_lasting();
        self.libvirt.unpause();
        self.leaving = self.orders.poll().map(|order| Leaving::new(order, now));
    }

    /// If systemd starts no successor, it closes the parcel, and with it the connections.
    fn stop(&self) -> ! {
        if let Err(error) = self.pack(&Order::Stop).and_then(baton_daemon::store_descriptor) {
            warn!(%error, "stopping with no handover");
        }
        process::exit(0)
    }

    fn pack(&self, order: &Order) -> io::Result<Parcel> {
        info!("handing over");
        let annex = file_with(&serde_json::to_vec(&Annex {
            watched_since: self.libvirt.watched_since(),
            devices_made_at: self.exports.devices_made_at(),
            replayed: self.frontend.replayed(),
        })?)?;
        let mut descriptors = Outgoing::default();
        let exports = self.agent.generations().filter_map(|it| self.agent.exported(it));
        let state = State {
            packed_at: baton_net::now(),
            exports: serde_json::to_string(&Vec::from_iter(exports))?,
            shut_outs: self.shut_outs(),
            agent: self.agent.hand_over(),
            frontend: self.frontend.save(&mut descriptors),
            libvirt: self.libvirt.save(&mut descriptors),
            caller: match order {
                Order::Restart(caller) => Some(descriptors.add(caller)),
                Order::Stop => None,
            },
        };
        descriptors.add(&annex);
        Parcel::pack(&state, &descriptors)
    }
}

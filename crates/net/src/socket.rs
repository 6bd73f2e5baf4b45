//! TCP sockets as Baton wants them, and what the kernel knows of their fate.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use baton_proto::health::{Segments, TcpSample};
use libc::c_int;
use mio::net::{TcpListener, TcpStream};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

const BACKLOG: c_int = 4096;
/// Since Linux 6.15. They aren't in `libc` yet.
const TCP_RTO_MAX_MS: c_int = 44;
const TCP_RTO_MIN_US: c_int = 45;
/// The least that Linux waits before it repeats a packet, unless it is told otherwise.
pub(crate) const USUAL_TIMEOUT: Duration = Duration::from_millis(200);

/// Only the dialler can mend a connection that the other end gave up during a glitch, so it must
/// find out soon even if it has nothing to send.
const DIALLER_KEEPALIVE: Duration = Duration::from_secs(1);
/// An acceptor only needs to free what a vanished dialler left behind.
const ACCEPTOR_KEEPALIVE: Duration = Duration::from_secs(10);

/// The sockets that it accepts inherit its options.
pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = open(address, ACCEPTOR_KEEPALIVE)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

/// Starts to connect. The socket turns writable when that has succeeded or failed.
pub(crate) fn connect(from: IpAddr, to: SocketAddr) -> io::Result<TcpStream> {
    let socket = open(to, DIALLER_KEEPALIVE)?;
    // Leaves the port to `connect`, which needs only a free pair of addresses and finds one fast.
    set_option(&socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
    socket.bind(&SocketAddr::new(from, 0).into())?;
    match socket.connect(&to.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

fn open(address: SocketAddr, keepalive: Duration) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    // Closing resets: the kernel never goes on sending what we have given up.
    socket.set_linger(Some(Duration::ZERO))?;
    let probes = TcpKeepalive::new().with_time(keepalive).with_interval(Duration::from_secs(1));
    socket.set_tcp_keepalive(&probes.with_retries(10))?;
    // It caps the backoff of window probes. Without it, a glitch only takes longer to notice.
    let _ = set_option(&socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, 1000);
    Ok(socket)
}

/// An older kernel keeps [`USUAL_TIMEOUT`], which is also the most that a newer one takes. That one
/// lowers its timeout by this, and seldom raises it again.
pub(crate) fn set_least_timeout(stream: &TcpStream, timeout: Duration) {
    let micros = timeout.min(USUAL_TIMEOUT).as_micros() as c_int;
    let _ = set_option(&SockRef::from(stream), libc::IPPROTO_TCP, TCP_RTO_MIN_US, micros);
}

/// The socket takes no more while it has this much that it has yet to send. What is in flight does not count.
pub(crate) fn limit_unsent(stream: &TcpStream, bytes: usize) {
    let _ = SockRef::from(stream).set_tcp_notsent_lowat(bytes as u32);
}

/// CUBIC, Linux's default, takes each loss for congestion. At 200 ms and 4% it leaves nineteen twentieths
/// of a link idle. Any other algorithm is the operator's choice, and stays. So does CUBIC if BBR is missing.
pub(crate) fn replace_cubic(stream: &TcpStream) {
    let socket = SockRef::from(stream);
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"cubic")) {
        let _ = socket.set_tcp_congestion(b"bbr");
    }
}

/// What has become of the bytes written to a socket.
pub(crate) enum Delivery {
    Complete,
    /// They are on their way, or the other end's kernel says that its process isn't reading.
    Pending,
    /// TCP has timed out, and has had no acknowledgement since.
    Failing,
}

/// What TCP knows of a connection.
pub(crate) struct Inspection {
    pub delivery: Delivery,
    /// Its segments are totals, which may wrap around.
    pub sample: TcpSample,
    /// Likewise: the repeats of segments that had arrived after all.
    pub needless_repeats: u32,
    /// The bytes that the other end's kernel has acknowledged.
    pub delivered: u64,
    pub has_unsent: bool,
}

pub(crate) fn inspect(stream: &TcpStream) -> io::Result<Inspection> {
    let info = tcp_info(stream)?;
    let round_trip = Duration::from_micros(info.tcpi_rtt.into());
    let segments =
        Segments { sent: info.tcpi_data_segs_out, retransmitted: info.tcpi_total_retrans };
    let failing = match info.tcpi_snd_wnd {
        // A kernel limits how often it answers window probes, so one may well go unanswered.
        0 => info.tcpi_probes >= 3,
        // Probes stand in for retransmissions when packets can't even leave this machine.
        _ => info.tcpi_retransmits > 0 || info.tcpi_probes > 0,
    };
    let delivery = if info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0 {
        Delivery::Complete
    } else if failing {
        Delivery::Failing
    } else {
        Delivery::Pending
    };
    Ok(Inspection {
        delivery,
        sample: TcpSample { round_trip, segments },
        needless_repeats: info.tcpi_dsack_dups,
        delivered: info.tcpi_bytes_acked,
        has_unsent: info.tcpi_notsent_bytes > 0,
    })
}

/// The most that one packet of this connection carries.
pub(crate) fn segment_bytes(stream: &TcpStream) -> io::Result<usize> {
    Ok(tcp_info(stream)?.tcpi_snd_mss as usize)
}

#[allow(unsafe_code)]
fn tcp_info(stream: &TcpStream) -> io::Result<libc::tcp_info> {
    // SAFETY: `tcp_info` is all integers, so zeros are a valid one.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    let (fd, into) = (stream.as_raw_fd(), (&raw mut info).cast());
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `info`.
    match unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, into, &mut length) } {
        0 => Ok(info),
        _ => Err(io::Error::last_os_error()),
    }
}

#[allow(unsafe_code)]
fn set_option(socket: &Socket, level: c_int, option: c_int, value: c_int) -> io::Result<()> {
    let (from, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes, which is the size of `value`.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, from, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

//! Whether a call's caller is still there.
//!
//! The server notices a closed connection only when it next reads from it. A controller that wakes
//! from a pause has begun the calls in its sockets' queues by then. So the kernel is asked instead.

use std::future::{Ready, ready};
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use axum::Extension;
use axum::extract::Request;
use axum::middleware::AddExtension;
use axum_server::accept::Accept;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tower_layer::Layer;

use super::crowd::{Crowd, Place};
use crate::intent::Caller;

/// Gives each request the socket that it came on.
#[derive(Clone)]
pub struct Acceptor(pub Arc<Crowd>);

pub struct Stream(Arc<Mutex<TcpStream>>, Place);

#[derive(Clone)]
pub struct Socket(Weak<Mutex<TcpStream>>, Place);

impl Socket {
    /// The request has an admin's token.
    pub fn vouch_for(request: &Request) {
        request.extensions().get::<Self>().expect("the acceptor adds it").1.leave();
    }

    /// Adds its caller to the request. The second value is to be kept for as long as the server wants
    /// the answer.
    pub fn caller_of(request: &mut Request) -> (Caller, Arc<Self>) {
        let socket: Self = request.extensions_mut().remove().expect("the acceptor adds it");
        let wanted = Arc::new(socket);
        let socket = Arc::downgrade(&wanted);
        let caller = Caller::new(move || socket.upgrade().is_some_and(|it| it.is_open()));
        request.extensions_mut().insert(caller.clone());
        (caller, wanted)
    }

    fn is_open(&self) -> bool {
        let Some(stream) = self.0.upgrade() else { return false };
        let stream = stream.lock();
        poll(&mut [PollFd::new(&*stream, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(0)
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.1.leave();
    }
}

impl<S> Accept<TcpStream, S> for Acceptor {
    type Stream = Stream;
    type Service = AddExtension<S, Socket>;
    type Future = Ready<io::Result<(Stream, Self::Service)>>;

    fn accept(&self, stream: TcpStream, service: S) -> Self::Future {
        let (tuned, stream) = (stream.set_nodelay(true), Arc::new(Mutex::new(stream)));
        let place = self.0.enter(&stream);
        let service = Extension(Socket(Arc::downgrade(&stream), place.clone())).layer(service);
        let stream = Stream(stream, place);
        ready(tuned.map(|()| (stream, service)))
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(cx, to)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(cx)
    }
}

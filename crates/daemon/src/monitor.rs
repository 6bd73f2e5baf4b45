//! Serves `/metrics`, `/ready` and a process's own few routes, away from its real work.
//!
//! Off loopback, every route but `/ready` needs a token.
//!
//! Hundreds of agents may share a machine, so this costs one parked thread and no runtime.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use prometheus_client::registry::Registry;

const READY: &str = "/ready";
pub const NOT_READY: &str = "not ready";
const CLIENTS_MAX: usize = 32;
const HEAD_BYTES_MAX: usize = 8 * 1024;
const CLIENT_PATIENCE: Duration = Duration::from_secs(2);

pub struct Response {
    status: u16,
    content_type: &'static str,
    body: String,
}

impl Response {
    pub fn text(status: u16, body: impl Into<String>) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: body.into() }
    }

    pub fn json(body: String) -> Self {
        Self { status: 200, content_type: "application/json", body }
    }

    pub fn metrics(registry: &Registry) -> Self {
        let mut body = String::new();
        prometheus_client::encoding::text::encode(&mut body, registry)
            .expect("writing to a string can't fail");
        let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
        Self { status: 200, content_type, body }
    }
}

struct Route {
    method: &'static str,
    path: &'static str,
    answer: Box<dyn Fn(&str) -> Response + Send + Sync>,
}

pub struct Monitor {
    routes: Vec<Route>,
    /// Judges a caller's token, which is empty if it has none.
    admits: Box<dyn Fn(&str) -> bool + Send + Sync>,
}

struct Request {
    method: String,
    target: String,
    token: String,
}

impl Monitor {
    pub fn new(
        registry: Registry,
        admits: impl Fn(&str) -> bool + Send + Sync + 'static,
        ready: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        Self::explaining(registry, admits, move || (!ready()).then(|| NOT_READY.into()))
    }

    /// `unready` says why the process is not ready, if it is not.
    pub fn explaining(
        registry: Registry,
        admits: impl Fn(&str) -> bool + Send + Sync + 'static,
        unready: impl Fn() -> Option<String> + Send + Sync + 'static,
    ) -> Self {
        Self { routes: Vec::new(), admits: Box::new(admits) }
            .route("GET", "/metrics", move |_| Response::metrics(&registry))
            .route("GET", READY, move |_| match unready() {
                None => Response::text(200, "ready\n"),
                Some(why) => Response::text(503, why + "\n"),
            })
    }

    /// `answer` is given the query, without its `?`.
    pub fn route(
        mut self,
        method: &'static str,
        path: &'static str,
        answer: impl Fn(&str) -> Response + Send + Sync + 'static,
    ) -> Self {
        self.routes.push(Route { method, path, answer: Box::new(answer) });
        self
    }

    /// Serves for as long as the process lives. Returns the address that it listens on.
    pub fn serve(self, address: SocketAddr) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind(address)?;
        let address = listener.local_addr()?;
        thread::Builder::new().name("monitor".into()).spawn(|| self.accept(listener, || true))?;
        Ok(address)
    }

    /// Serves while `work` runs. The port is free again when this returns.
    pub fn serve_during<T>(self, address: SocketAddr, work: impl FnOnce() -> T) -> io::Result<T> {
        let listener = TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        thread::scope(|scope| {
            let working = Arc::new(());
            let watched = Arc::downgrade(&working);
            let accept = || self.accept(listener, move || watched.strong_count() > 0);
            thread::Builder::new().name("monitor".into()).spawn_scoped(scope, accept)?;
            Ok(work())
        })
    }

    fn accept(self, listener: TcpListener, is_wanted: impl Fn() -> bool) {
        let monitor = Arc::new(self);
        while is_wanted() {
            // Each client's thread holds a reference, so the count is of those being served.
            let has_room = Arc::strong_count(&monitor) <= CLIENTS_MAX;
            let served = has_room
                && listener.accept().is_ok_and(|(client, _)| {
                    let monitor = monitor.clone();
                    thread::Builder::new().spawn(move || monitor.converse(client)).is_ok()
                });
            if !served {
                thread::sleep(Duration::from_millis(10));
            }
        }
    }

    fn converse(&self, mut client: TcpStream) -> io::Result<()> {
        client.set_read_timeout(Some(CLIENT_PATIENCE))?;
        client.set_write_timeout(Some(CLIENT_PATIENCE))?;
        let Response { status, content_type, body } = match read_request(&mut client)? {
            Some(request) => self.answer(&request, client.local_addr()?),
            None => Response::text(400, "that is not an HTTP request\n"),
        };
        let length = body.len();
        let challenge = if status == 401 { "WWW-Authenticate: Bearer\r\n" } else { "" };
        let head = format!(
            "HTTP/1.1 {status} \r\nContent-Type: {content_type}\r\nContent-Length: {length}\r\n\
             {challenge}Connection: close\r\n\r\n"
        );
        client.write_all((head + &body).as_bytes())
    }

    fn answer(&self, Request { method, target, token }: &Request, at: SocketAddr) -> Response {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        if path != READY && !at.ip().is_loopback() && !(self.admits)(token) {
            let advice = "send the token of `baton cert metrics-token` as `Authorization: Bearer`. \
                          It changes when the authority is replaced\n";
            return Response::text(401, advice);
        }
        match self.routes.iter().find(|route| route.method == method && route.path == path) {
            Some(route) => (route.answer)(query),
            None => Response::text(404, "there is no such route; try GET /metrics\n"),
        }
    }
}

impl Request {
    fn of(head: &httparse::Request) -> Option<Self> {
        let header = head.headers.iter().find(|it| it.name.eq_ignore_ascii_case("authorization"));
        let words = header.and_then(|it| str::from_utf8(it.value).ok()?.split_once(' '));
        let bearer = words.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        let token = bearer.map_or("", |(_, token)| token.trim()).into();
        Some(Self { method: head.method?.into(), target: head.path?.into(), token })
    }
}

/// `None` for anything else than a request of a sensible size.
fn read_request(client: &mut TcpStream) -> io::Result<Option<Request>> {
    let (mut head, mut length) = (vec![0; HEAD_BYTES_MAX], 0);
    let start = Instant::now();
    while start.elapsed() < CLIENT_PATIENCE {
        match client.read(&mut head[length..])? {
            0 => break,
            count => length += count,
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&head[..length]) {
            Ok(httparse::Status::Partial) => {}
            Ok(_) => return Ok(Request::of(&request)),
            Err(_) => break,
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use prometheus_client::metrics::counter::Counter;

    use super::*;

    fn start() -> SocketAddr {
        let mut registry = Registry::with_prefix("baton");
        registry.register("things", "Things", Counter::<u64>::default());
        Monitor::new(registry, |_| false, || false)
            .route("POST", "/echo", |query| Response::text(200, query))
            .serve(([127, 0, 0, 1], 0).into())
            .unwrap()
    }

    fn ask(address: SocketAddr, request: &str) -> String {
        let mut client = TcpStream::connect(address).unwrap();
        write!(client, "{request} HTTP/1.1\r\n\r\n").unwrap();
        io::read_to_string(client).unwrap()
    }

    #[test]
    fn it_serves_metrics_readiness_and_added_routes() {
        let address = start();
        assert!(ask(address, "GET /metrics").contains("baton_things_total 0"));
        assert!(ask(address, "GET /ready").starts_with("HTTP/1.1 503"));
        assert!(ask(address, "POST /echo?ms=5").ends_with("\r\n\r\nms=5"));
        assert!(ask(address, "GET /echo").starts_with("HTTP/1.1 404"));
    }

    #[test]
    fn garbage_and_silent_clients_hold_up_no_other() {
        let address = start();
        let silent = TcpStream::connect(address).unwrap();
        let mut garbage = TcpStream::connect(address).unwrap();
        garbage.write_all(b"\x00\xff\x00").unwrap();
        assert!(io::read_to_string(garbage).unwrap().starts_with("HTTP/1.1 400"));
        assert!(ask(address, "GET /metrics").starts_with("HTTP/1.1 200"));
        silent.set_nonblocking(true).unwrap();
        assert!(silent.peek(&mut [0]).is_err(), "the silent client was waited out first");
    }
}

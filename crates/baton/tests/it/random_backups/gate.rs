//! A command that reaches its controller through the test, one call at a time.
//!
//! So a story can stop it between any two changes, on a machine of any speed, and can give its controller a
//! wrong clock.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use jiff::{SignedDuration, Timestamp};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::harness::{Api, PATIENCE, Ran};

/// How wrong a controller's clock has been, and from when.
#[derive(Default)]
pub struct Clock(Vec<(Timestamp, SignedDuration)>);

impl Clock {
    pub fn set(&mut self, error: SignedDuration) {
        self.0.push((Timestamp::now(), error));
    }

    /// Gives each snapshot in an answer the date that this clock showed when it was taken.
    fn misdate(&self, answer: &mut Value) {
        match answer {
            Value::Array(items) => items.iter_mut().for_each(|it| self.misdate(it)),
            Value::Object(fields) => {
                if let Some(Value::String(created)) = fields.get_mut("created") {
                    let right: Timestamp = created.parse().unwrap();
                    let error = self.0.iter().rfind(|it| it.0 <= right).map(|it| it.1);
                    *created = (right + error.unwrap_or_default()).to_string();
                }
                fields.values_mut().for_each(|it| self.misdate(it));
            }
            _ => {}
        }
    }
}

pub struct Gated {
    child: Child,
    listener: TcpListener,
    outputs: [NamedTempFile; 2],
    /// A call that has been made, and not yet let through.
    waiting: Option<Call>,
    /// The stops that it has passed. There is one before each call that changes something, and one after.
    stops: usize,
    has_just_changed: bool,
}

struct Call {
    stream: TcpStream,
    method: String,
    path: String,
    body: String,
}

impl Gated {
    pub fn start(command: &mut Command) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let outputs = [(); 2].map(|()| NamedTempFile::new().unwrap());
        command.env("BATON_API", format!("http://{}", listener.local_addr().unwrap()));
        command.stdout(outputs[0].reopen().unwrap()).stderr(outputs[1].reopen().unwrap());
        let child = command.spawn().unwrap();
        Self { child, listener, outputs, waiting: None, stops: 0, has_just_changed: false }
    }

    /// Lets calls through up to this stop. Returns the one that then waits, or `None` at the command's end.
    pub fn pass(&mut self, stop: usize, api: &Api, clock: &Clock) -> Option<String> {
        let deadline = Instant::now() + 2 * PATIENCE;
        loop {
            assert!(Instant::now() < deadline, "the command hangs");
            let call = self.waiting.take();
            match call.or_else(|| Call::read(self.listener.accept().ok()?.0)) {
                Some(call) if self.stops == stop && self.is_a_stop(&call) => {
                    let call = self.waiting.insert(call);
                    return Some(format!("{} {}", call.method, call.path));
                }
                Some(call) => {
                    self.stops += usize::from(self.is_a_stop(&call));
                    self.has_just_changed = call.method != "GET";
                    call.answer(api, clock);
                }
                None if self.child.try_wait().unwrap().is_some() => return None,
                None => thread::sleep(Duration::from_micros(300)),
            }
        }
    }

    fn is_a_stop(&self, call: &Call) -> bool {
        self.has_just_changed || call.method != "GET"
    }

    pub fn interrupt(&self) {
        kill_process(Pid::from_child(&self.child), Signal::INT).unwrap();
    }

    /// Returns how it has ended, and how many stops it has passed. If it still runs, it is killed.
    pub fn end(mut self) -> (Ran, usize) {
        self.child.kill().unwrap();
        let code = self.child.wait().unwrap().code();
        let [stdout, stderr] = self.outputs.map(|it| fs::read_to_string(it).unwrap());
        (Ran { code, stdout, stderr }, self.stops)
    }
}

impl Call {
    /// `None` if the command has given it up half sent.
    fn read(stream: TcpStream) -> Option<Self> {
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut reader = BufReader::new(&stream);
        let lines = reader.by_ref().lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
        let length = head.iter().find_map(|it| it.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |it| it.parse().unwrap())];
        reader.read_exact(&mut body).ok()?;
        let (method, rest) = head.first()?.split_once(" /v1/")?;
        let (method, path) = (method.into(), rest.split_once(' ')?.0.into());
        Some(Self { stream, method, path, body: String::from_utf8(body).unwrap() })
    }

    fn answer(mut self, api: &Api, clock: &Clock) {
        let mut answer = api.send(&self.method, &self.path, &self.body);
        clock.misdate(&mut answer.body);
        let body = match answer.status {
            0 => return,
            204 => String::new(),
            _ => answer.body.to_string(),
        };
        let (status, length) = (answer.status, body.len());
        let head = format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {length}");
        // The command may have given it up.
        let _ = self.stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes());
    }
}

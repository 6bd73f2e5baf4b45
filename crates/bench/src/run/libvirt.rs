//! Stands in for each host's libvirt, so that an agent hears when a scripted VM has left it.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

const PROGRAM: u32 = 0x2000_8086;
const GET_XML: u32 = 14;
const GET_STATE: u32 = 212;
const LIFECYCLE_EVENT: u32 = 318;

/// One socket serves all agents, which are told apart by their process ids.
pub struct Libvirt {
    agents: Arc<Mutex<HashMap<u32, UnboundedSender<String>>>>,
}

impl Libvirt {
    pub fn listen(path: &Path) -> io::Result<Self> {
        let (listener, this) = (UnixListener::bind(path)?, Self { agents: Arc::default() });
        let agents = this.agents.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (sender, departures) = mpsc::unbounded_channel();
                let pid = stream.peer_cred().ok().and_then(|it| it.pid());
                agents.lock().extend(pid.map(|pid| (pid as u32, sender)));
                tokio::spawn(serve(stream, departures));
            }
        });
        Ok(this)
    }

    /// The VM whose disks were on this socket has migrated. Says whether its agent is listening.
    pub fn report(&self, agent: u32, socket: String) -> bool {
        self.agents.lock().get(&agent).is_some_and(|it| it.send(socket).is_ok())
    }
}

/// Each VM that has left is a domain, whose UUID is its place in the list.
async fn serve(
    mut stream: UnixStream,
    mut departures: UnboundedReceiver<String>,
) -> io::Result<()> {
    let (reply, event) = (1, 2);
    let (stopped_as_migrated, shut_off_as_migrated) = ([5, 3], [5, 4]);
    // An agent makes one short call at a time, in one write.
    let (mut domains, mut call) = (Vec::<Vec<u8>>::new(), [[0; 4]; 32]);
    loop {
        let (procedure, kind, body) = tokio::select! {
            Some(socket) = departures.recv() => {
                let domain = words(&[0, 0, domains.len() as u32, 0, 0, 0, 0]);
                domains.push(definition(&socket));
                (LIFECYCLE_EVENT, event, [domain, words(&stopped_as_migrated)].concat())
            }
            length = stream.read(call.as_flattened_mut()) => {
                if length? == 0 {
                    return Ok(());
                }
                let [_, _, _, procedure, _, _, _, _name, domain, ..] = call.map(u32::from_be_bytes);
                let body = match procedure {
                    GET_XML => domains[domain as usize].clone(),
                    GET_STATE => words(&shut_off_as_migrated),
                    _ => words(&[0]),
                };
                (procedure, reply, body)
            }
        };
        let header = words(&[28 + body.len() as u32, PROGRAM, 1, procedure, kind, 0, 0]);
        stream.write_all(&[header, body].concat()).await?;
    }
}

fn definition(socket: &str) -> Vec<u8> {
    let xml = format!("<domain><devices><disk><host socket='{socket}'/></disk></devices></domain>");
    let length = xml.len().next_multiple_of(4);
    [words(&[length as u32]), format!("{xml:length$}").into_bytes()].concat()
}

fn words(words: &[u32]) -> Vec<u8> {
    words.iter().copied().flat_map(u32::to_be_bytes).collect()
}

//! A running QEMU's monitor, reached directly or through libvirt.

use std::path::Path;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::time::timeout;

use crate::error::Error;
use crate::tool::VIRSH;

/// How long QEMU has to answer.
pub const QEMU_PATIENCE: Duration = Duration::from_secs(30);

pub enum Monitor {
    /// With no URI, the environment says which libvirt.
    Libvirt {
        domain: String,
        uri: Option<String>,
    },
    Qmp(BufReader<UnixStream>),
}

impl Monitor {
    pub async fn connect(socket: &Path) -> Result<Self, Error> {
        let stream = UnixStream::connect(socket).await.map_err(Error::file(socket))?;
        let mut monitor = Self::Qmp(BufReader::new(stream));
        monitor.ask("qmp_capabilities", json!({})).await?;
        Ok(monitor)
    }

    pub async fn status(&mut self) -> Result<Value, Error> {
        Ok(self.ask("query-status", json!({})).await?["status"].clone())
    }

    /// For what libvirt must know of.
    pub async fn order(&mut self, in_qmp: &str, in_virsh: &str) -> Result<(), Error> {
        match self {
            Self::Libvirt { domain, uri } => {
                virsh(uri, &[in_virsh, "--domain", domain]).await.map(drop)
            }
            Self::Qmp(_) => self.ask(in_qmp, json!({})).await.map(drop),
        }
    }

    pub async fn ask(&mut self, command: &str, arguments: Value) -> Result<Value, Error> {
        let id = format!("baton-{}-{command}", std::process::id());
        let mut request = json!({ "execute": command, "arguments": arguments });
        // libvirt adds its own.
        if matches!(self, Self::Qmp(_)) {
            request["id"] = id.as_str().into();
        }
        let request = request.to_string();
        let failed = |why: &str| Error::Program(format!("QEMU's {command}"), why.into());
        let parse = |text: &[u8]| {
            serde_json::from_slice::<Value>(text)
                .map_err(|_| failed("no answer in QMP: is that the socket of -qmp?"))
        };
        let answer = match self {
            Self::Libvirt { domain, uri } => {
                parse(&virsh(uri, &["qemu-monitor-command", "--domain", domain, &request]).await?)?
            }
            Self::Qmp(stream) => {
                stream.write_all(request.as_bytes()).await?;
                // The greeting and events come between the answers, and so may one to an earlier client.
                loop {
                    let mut line = Vec::new();
                    let read = timeout(QEMU_PATIENCE, stream.read_until(b'\n', &mut line)).await;
                    read.map_err(|_| failed("no answer: has another program that socket open?"))??;
                    let message = parse(&line)?;
                    if message["id"] == id {
                        break message;
                    }
                }
            }
        };
        let why = answer["error"]["desc"].as_str().unwrap_or_default();
        answer.get("return").cloned().ok_or_else(|| failed(why))
    }
}

pub async fn virsh(uri: &Option<String>, words: &[&str]) -> Result<Vec<u8>, Error> {
    VIRSH.run(|it| it.args(uri.iter().flat_map(|uri| ["--connect", uri])).args(words)).await
}

pub fn items(list: &Value) -> impl Iterator<Item = &Value> + Clone {
    list.as_array().into_iter().flatten()
}

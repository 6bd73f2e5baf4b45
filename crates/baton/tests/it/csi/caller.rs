//! A gRPC client for the controller's socket.

use std::path::{Path, PathBuf};

use prost::Message;
use tokio::runtime::Runtime;
use tonic::{Code, Status};

use crate::harness::{BATON, Background, TestCluster, wait_until};

/// A running `baton csi controller`.
pub struct Caller {
    http: reqwest::Client,
    runtime: Runtime,
    _plug_in: Background,
}

impl Caller {
    pub fn start(cluster: &TestCluster, folder: &Path, token: &str) -> Self {
        let socket: PathBuf = folder.join("csi.sock");
        let plug_in = Background::start(
            &format!(
                "{BATON} csi controller --no-attacher --retry-for 0 --socket {} --api {} --token {token}",
                socket.display(),
                cluster.api()
            ),
            &[],
        );
        wait_until("the plug-in listened", || {
            std::os::unix::net::UnixStream::connect(&socket).is_ok()
        });
        let tls = baton_api::tls_trusting(&std::fs::read(authority(cluster)).unwrap()).unwrap();
        let http =
            reqwest::Client::builder().tls_backend_preconfigured(tls).http2_prior_knowledge();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        Self { http: http.unix_socket(socket).build().unwrap(), runtime, _plug_in: plug_in }
    }

    /// One call, whatever comes of it.
    pub fn send<T: Message + Default>(
        &self,
        method: &str,
        request: &impl Message,
    ) -> Result<T, Status> {
        let service = if method.contains('/') { "" } else { "Controller/" };
        let message = request.encode_to_vec();
        let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
        let request =
            self.http.post(format!("http://localhost/csi.v1.{service}{method}")).body(frame);
        self.runtime.block_on(async {
            let response = request.header("content-type", "application/grpc").send().await.unwrap();
            match Status::from_header_map(response.headers()) {
                Some(status) => Err(status),
                None => Ok(T::decode(&response.bytes().await.unwrap()[5..]).unwrap()),
            }
        })
    }

    /// Repeats a call until its answer is final, as a sidecar does.
    pub fn call<T: Message + Default>(
        &self,
        method: &str,
        request: &impl Message,
    ) -> Result<T, Status> {
        let mut answer = None;
        wait_until(&format!("{method} got a final answer"), || {
            let answer = answer.insert(self.send(method, request));
            !answer.as_ref().is_err_and(|it| it.code() == Code::Unavailable)
        });
        answer.unwrap()
    }

    /// Makes the call twice, and asserts the same success.
    #[track_caller]
    pub fn ok<T: Message + Default + PartialEq + std::fmt::Debug>(
        &self,
        method: &str,
        request: &impl Message,
    ) -> T {
        let first = self.call(method, request).unwrap();
        assert_eq!(self.call::<T>(method, request).unwrap(), first, "a repeat of {method}");
        first
    }

    #[track_caller]
    pub fn refused(&self, method: &str, request: &impl Message, code: Code, mentions: &str) {
        let status = self.call::<()>(method, request).expect_err("it has succeeded");
        assert!(status.code() == code && status.message().contains(mentions), "{status:?}");
    }
}

/// reqwest wants one, though this socket has no TLS.
fn authority(cluster: &TestCluster) -> PathBuf {
    let config: toml::Table =
        std::fs::read_to_string(cluster.config_of("h1")).unwrap().parse().unwrap();
    Path::new(config["credentials"].as_str().unwrap()).join("ca.pem")
}

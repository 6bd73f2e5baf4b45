//! gRPC on a Unix socket, and CSI's identity service, which both plug-ins have.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use prost::Message;
use prost::bytes::{Buf, BufMut, Bytes};
use tokio::net::UnixListener;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::{Code, Status};
use tracing::{debug, info, warn};

use crate::messages::{Capabilities, Capability, Empty, Kind, PluginInfo};
use crate::{DRIVER, Error};

/// After a failed `accept`, as for want of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub type Answer = Result<Vec<u8>, Status>;

pub trait Service: Send + Sync + 'static {
    /// `method` is such as `Node/NodeGetInfo`.
    fn call(self: Arc<Self>, method: &str, request: Bytes) -> impl Future<Output = Answer> + Send;
}

pub async fn serve(path: &Path, service: Arc<impl Service>) -> Result<(), Error> {
    if path.symlink_metadata().is_ok_and(|it| it.file_type().is_socket()) {
        std::fs::remove_file(path).ok();
    }
    let listener =
        UnixListener::bind(path).map_err(|source| Error::Socket { path: path.into(), source })?;
    info!(socket = %path.display(), "serving");
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                let service = service.clone();
                let answer = hyper::service::service_fn(move |it| answer(service.clone(), it));
                let builder = http2::Builder::new(TokioExecutor::new());
                tokio::spawn(builder.serve_connection(TokioIo::new(stream), answer));
            }
            Err(error) => {
                warn!(%error, "can't accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn answer(
    service: Arc<impl Service>,
    request: hyper::Request<Incoming>,
) -> Result<hyper::Response<tonic::body::Body>, Infallible> {
    let method = request.uri().path().trim_start_matches("/csi.v1.").to_owned();
    let call = tower::service_fn(move |request: tonic::Request<Bytes>| {
        // In a task of its own, so that a caller who hangs up leaves nothing half done.
        let task = tokio::spawn(call(service.clone(), method.clone(), request.into_inner()));
        async {
            task.await.map_err(|it| Status::internal(it.to_string()))?.map(tonic::Response::new)
        }
    });
    Ok(tonic::server::Grpc::new(Undecoded).unary(call, request).await)
}

async fn call(service: Arc<impl Service>, method: String, request: Bytes) -> Answer {
    let answer = match method.as_str() {
        "Identity/GetPluginInfo" => {
            let vendor_version = env!("CARGO_PKG_VERSION").into();
            Ok(PluginInfo { name: DRIVER.into(), vendor_version }.encode_to_vec())
        }
        "Identity/GetPluginCapabilities" => {
            let (controller_service, online) = (1, Some(Kind { value: 1 }));
            let mut all = Capabilities::of(&[controller_service]);
            all.capabilities.push(Capability { service: None, volume_expansion: online });
            Ok(all.encode_to_vec())
        }
        "Identity/Probe" => Ok(Empty {}.encode_to_vec()),
        method => service.call(method, request).await,
    };
    match &answer {
        Err(status) if status.code() != Code::Unimplemented => {
            warn!(method, code = ?status.code(), "{}", status.message())
        }
        _ => debug!(method, "answered"),
    }
    answer
}

pub fn decode<T: Message + Default>(request: Bytes) -> Result<T, Status> {
    T::decode(request).map_err(|error| Status::invalid_argument(error.to_string()))
}

pub fn unknown(method: &str) -> Status {
    Status::unimplemented(format!("this plug-in does not offer {method}"))
}

pub fn required<'a>(field: &str, value: &'a str) -> Result<&'a str, Status> {
    match value {
        "" => Err(Status::invalid_argument(format!("{field} is required"))),
        value => Ok(value),
    }
}

/// The names that calls are at work on. CSI has a second call refused meanwhile.
#[derive(Default)]
pub struct Busy(Mutex<BTreeSet<String>>);

impl Busy {
    pub fn take(&self, name: &str) -> Result<impl Drop + Send + use<'_>, Status> {
        if !self.0.lock().insert(name.to_owned()) {
            return Err(Status::aborted(format!("an earlier call on {name} is still under way")));
        }
        Ok(scopeguard::guard(name.to_owned(), |name| _ = self.0.lock().remove(&name)))
    }
}

/// Passes messages on as bytes, so that tonic's code is compiled once, and not for each method.
struct Undecoded;

impl Codec for Undecoded {
    type Encode = Vec<u8>;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Undecoded {
    type Item = Vec<u8>;
    type Error = Status;

    fn encode(&mut self, message: Vec<u8>, output: &mut EncodeBuf<'_>) -> Result<(), Status> {
        output.put_slice(&message);
        Ok(())
    }
}

impl Decoder for Undecoded {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, input: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(input.copy_to_bytes(input.remaining())))
    }
}

//! The HTTP API.

mod caller;
mod calls;
mod crowd;
mod extract;
mod gate;
mod routes;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::{StatusCode, header};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use baton_api::{ApiError, Code};

use self::caller::Acceptor;
pub use self::calls::Calls;
use self::crowd::Crowd;
use crate::Config;
use crate::failure::Failure;
use crate::metrics::Metrics;

/// How long a connection may be idle, or take over a request's headers.
const HEAD_TIMEOUT: Duration = Duration::from_secs(30);
const HEAD_BYTES_MAX: usize = 16 * 1024;
const BODY_BYTES_MAX: usize = 64 * 1024;
/// A pileup may open thousands of connections in one second.
const BACKLOG: u32 = 16 * 1024;

pub fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = if address.is_ipv4() {
        tokio::net::TcpSocket::new_v4()
    } else {
        tokio::net::TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)?.into_std()
}

pub async fn serve(
    listener: std::net::TcpListener,
    tls: Option<rustls::ServerConfig>,
    router: Router,
) -> io::Result<()> {
    // One connection of HTTP/2 could hold hundreds of requests.
    let mut server =
        axum_server::from_tcp(listener)?.http1_only().first_request_timeout(HEAD_TIMEOUT);
    server.http_builder().http1().header_read_timeout(HEAD_TIMEOUT).max_buf_size(HEAD_BYTES_MAX);
    let (crowd, router) = (Arc::new(Crowd::new()), router.with_state::<()>(()));
    let acceptor = Acceptor(crowd.clone());
    // The server waits for this before it accepts the next connection.
    let service = tower::service_fn(move |_: SocketAddr| {
        let (crowd, router) = (crowd.clone(), router.clone());
        async move {
            crowd.make_room().await;
            Ok::<_, Infallible>(router)
        }
    });
    match tls {
        Some(tls) => {
            let tls = RustlsAcceptor::new(RustlsConfig::from_config(Arc::new(tls)));
            server.acceptor(tls.acceptor(acceptor)).serve(service).await
        }
        None => server.acceptor(acceptor).serve(service).await,
    }
}

pub fn router(parts: Arc<Calls>, metrics: Arc<Metrics>, config: &Config) -> Router {
    let (calls, document) = routes::calls();
    let document = document.to_json().expect("the document is plain JSON");
    let gate = Arc::new(gate::Gate::new(metrics, parts.witnesses.clone(), config));
    calls
        .fallback(async || Failure::NoSuchCall)
        .method_not_allowed_fallback(async || Failure::NoSuchCall)
        .layer(axum::middleware::from_fn_with_state(parts.waiting.clone(), gate::hold))
        .layer(axum::middleware::from_fn_with_state(gate, gate::guard))
        // These two say nothing about the cluster, and need no token.
        .route("/v1/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], document)))
        .route("/", get(Html(include_str!("page.html"))))
        .method_not_allowed_fallback(async || Failure::NoSuchCall)
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .with_state(parts)
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let error = ApiError::from(self);
        let status = StatusCode::from_u16(error.code.status()).expect("each code has a status");
        let challenge =
            (error.code == Code::Unauthorized).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (status, challenge, axum::Json(error)).into_response()
    }
}

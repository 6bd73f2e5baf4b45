//! Calls to a process's metrics port.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the body of a successful answer. HTTP/1.0 ends it by closing, so it needs no parsing.
pub async fn call(method: &str, url: &str) -> io::Result<String> {
    let parts = url.strip_prefix("http://").and_then(|rest| rest.split_once('/'));
    let (address, path) = parts.ok_or(io::ErrorKind::InvalidInput)?;
    let mut answer = String::new();
    let exchange = async {
        let mut stream = TcpStream::connect(address).await?;
        let request = format!("{method} /{path} HTTP/1.0\r\nContent-Length: 0\r\n\r\n");
        stream.write_all(request.as_bytes()).await?;
        stream.read_to_string(&mut answer).await
    };
    tokio::time::timeout(TIMEOUT, exchange).await??;
    match answer.split_once("\r\n\r\n") {
        Some((head, body)) if head.get(8..10) == Some(" 2") => Ok(body.into()),
        _ => Err(io::Error::other(answer.lines().next().unwrap_or("no answer"))),
    }
}

//! Calling a host that has several addresses, some of which may drop packets.

use std::{io, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{net::TcpStream, time::timeout};

/// How long one address has before the next is tried beside it, as in RFC 8305.
const HEAD_START: Duration = Duration::from_millis(250);
/// A peer decides how many addresses its name has.
const MAX_ADDRESSES: usize = 8;

/// The first connection that one of `addresses` accepts, or else the last error.
pub async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut calls, mut failure) = (FuturesUnordered::new(), io::ErrorKind::NotFound.into());
    for address in addresses.into_iter().take(MAX_ADDRESSES) {
        calls.push(TcpStream::connect(address));
        match timeout(HEAD_START, calls.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) | Err(_) => {}
        }
    }
    while let Some(outcome) = calls.next().await {
        match outcome {
            Ok(socket) => return Ok(socket),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

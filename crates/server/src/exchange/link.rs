//! Asking one peer of the federation, on its port for blobs.

use std::io;

use futures::stream;
use parmix_protocol::chain::NodeId;
use reqwest::RequestBuilder;
use tokio::{io::AsyncRead, time::timeout};
use tokio_util::io::StreamReader;

use super::{Exchange, PATIENCE};
use crate::{
    folder::{Membership, Settings},
    transfer::{self, PASS_HEADER},
};

/// A peer's address, and this node's pass for it.
pub(super) struct Link {
    pub peer: NodeId,
    http: reqwest::Client,
    url: String,
    pass: String,
}

impl Exchange {
    pub(super) fn links(&self, settings: &Settings) -> io::Result<Vec<Link>> {
        let (http, Membership { federation, me, key }) = (transfer::client()?, &self.membership);
        let mut links = Vec::new();
        for (peer, node) in federation.numbered().filter(|(peer, _)| peer != me) {
            let address = settings.peers.get(&peer).map_or(&node.blobs, |moved| &moved.blobs);
            let pass = format!("{me} {}", key.sign(&self.pass_digest(*me, peer).0));
            links.push(Link { peer, http: http.clone(), url: format!("http://{address}"), pass });
        }
        Ok(links)
    }
}

impl Link {
    pub(super) fn request(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url)).header(PASS_HEADER, &self.pass)
    }

    pub(super) fn get(
        &self,
        path: &str,
    ) -> impl Future<Output = io::Result<impl AsyncRead + Unpin + use<>>> + use<> {
        Self::send(self.request(path))
    }

    /// The body of a successful answer.
    pub(super) async fn send(request: RequestBuilder) -> io::Result<impl AsyncRead + Unpin> {
        let answer = timeout(PATIENCE, request.send()).await?.and_then(|it| it.error_for_status());
        let chunks = stream::try_unfold(answer.map_err(io::Error::other)?, async |mut answer| {
            let chunk = answer.chunk().await.map_err(io::Error::other)?;
            io::Result::Ok(chunk.map(|chunk| (chunk, answer)))
        });
        Ok(StreamReader::new(Box::pin(chunks)))
    }
}

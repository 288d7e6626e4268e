//! Fetching the file of a series.

use bytes::Bytes;
use parmix_crypto::Digest;
use parmix_protocol::{manifest::MAX_MANIFEST_BYTES, register::Series};

use crate::{Error, NodeError, RegisterClient, slots::ask_servers};

impl RegisterClient {
    /// The register's series with this id, from the first server that has it.
    pub async fn series_file(&self, id: Digest) -> Result<Series, Error> {
        let path = format!("/v1/files/{id}");
        let judge = |_, bytes: Bytes| {
            let series = Series::parse(&bytes).map_err(NodeError::lie)?;
            (series.id() == id)
                .then_some(series)
                .ok_or_else(|| NodeError::lie("it is another file"))
        };
        let found = ask_servers(
            self.servers(),
            &self.options,
            |it| it.get(&path, MAX_MANIFEST_BYTES),
            judge,
        );
        found.await.map_err(|failures| failures.of("the series"))
    }
}

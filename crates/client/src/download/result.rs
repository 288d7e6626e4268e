//! Getting a result that T+1 servers have signed.

use std::{fs, iter::repeat, path::Path, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parmix_protocol::{ResultName, ResultSignatures};
use parmix_record::{folder::RESULT, index::SIGNATURES};

use super::{
    parts::{Parts, off_thread},
    transport::Sources,
};
use crate::{Client, Error, Failures, http::Endpoint};

/// A result's name, and the signatures of T+1 servers on it, as JSON.
pub(super) struct Certain(ResultName, Vec<u8>);

impl Client {
    /// `result.json`, as T+1 servers have signed it. Any one node or mirror can give it, and none is trusted.
    ///
    /// After a remix it may be that of an earlier record. Only verifying the record needs no trust in the servers.
    pub async fn result(&self) -> Result<Bytes, Error> {
        let Certain(name, _) = self.certain_result().await?;
        let sources = Sources::new(&self.0.nodes, &[], &self.0.mirrors, &|_, _| ());
        let parts = Parts::new(self.round(), sources, None, Duration::ZERO);
        parts.serve(parts.result(name)).await
    }

    /// Asks every source at once, and pools their signatures until there are enough.
    pub(super) async fn certain_result(&self) -> Result<Certain, Error> {
        let on_mirror = format!("/{SIGNATURES}");
        let mut answers = FuturesUnordered::new();
        for (source, path) in self.sources_with("/v1/signatures", &on_mirror) {
            answers
                .push(async move { (source, source.get(path, ResultSignatures::MAX_BYTES).await) });
        }
        let (mut signatures, mut failures) = (ResultSignatures::default(), Failures::default());
        while let Some((source, answer)) = answers.next().await {
            let is_wanted = |name: ResultName| name.answers == self.0.options.answers_only;
            match answer {
                Ok(list) => signatures.add_list(self.round(), &list, is_wanted),
                Err(fault) => failures.note(&source.url, fault),
            }
            if let Some(name) = signatures.certain(self.round()).next() {
                return Ok(Certain(name, signatures.list(&[name])));
            }
        }
        Err(failures.of("a result that enough servers have signed"))
    }

    /// Each node and then each mirror, with the path that is right for it.
    pub(super) fn sources_with<'a>(
        &'a self,
        on_node: &'a str,
        on_mirror: &'a str,
    ) -> Vec<(&'a Endpoint, &'a str)> {
        let mirrors = self.0.mirrors.iter().zip(repeat(on_mirror));
        self.0.nodes.iter().zip(repeat(on_node)).chain(mirrors).collect()
    }
}

impl Certain {
    /// Adds the signatures to the index of the record in `dir`, if they are on its result.
    pub(super) async fn keep(self, dir: &Path) -> Result<(), Error> {
        let (Self(name, list), result, path) = (self, dir.join(RESULT), dir.join(SIGNATURES));
        let write = move || {
            let hash = blake3::Hasher::new().update_reader(fs::File::open(result)?)?.finalize();
            if hash == name.digest.0 { fs::write(path, list) } else { Ok(()) }
        };
        let failed = |error| parmix_record::Error::Io { path: dir.into(), error };
        Ok(off_thread(write).await.map_err(failed)?)
    }
}

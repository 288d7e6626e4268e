//! Gathering the servers' signatures on this node's results, so that it alone can serve a result that is certain.

use std::{path::PathBuf, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parmix_api::Mirror;
use parmix_crypto::ServerId;
use parmix_protocol::{ResultName, ResultSignatures, chain::NodeId};
use parmix_system::durable::write_durably;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{Node, Published};
use crate::Error;

/// The first and the longest pause before the servers are asked again.
const PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(60));
const PATIENCE: Duration = Duration::from_secs(5);

impl Node {
    /// The signatures on the results that this node serves, as JSON. There are none once it has refuted the record.
    pub(crate) fn result_signatures(&self) -> Vec<u8> {
        let (names, mut signatures) = (self.result_names(), self.results.signatures.lock());
        for &name in &names {
            if self.server().is_some_and(|me| !signatures.has(name, me))
                && let Some(own) = self.sign(name)
            {
                signatures.add(self.round(), &own);
            }
        }
        signatures.list(&names)
    }

    /// Reads what an earlier run has gathered.
    pub(crate) fn load_signatures(&self) {
        let saved = std::fs::read(self.signatures_file()).unwrap_or_default();
        self.results.signatures.lock().add_list(self.round(), &saved, |_| true);
    }

    /// Runs for as long as the round does.
    pub(crate) async fn gather_signatures(self: Arc<Self>) -> Result<(), Error> {
        loop {
            let news = self.results.news.notified();
            if !self.has_enough_signatures() {
                // Each server is asked on its own, so that a silent one holds up no other.
                let ask = |server: ServerId| self.ask_until_enough(server.into());
                self.round().servers().map(ask).collect::<FuturesUnordered<_>>().next().await;
                // The servers that signed may have left by the next start.
                let (path, list) = (self.signatures_file(), self.result_signatures());
                if let Err(error) = spawn_blocking(move || write_durably(&path, &list)).await? {
                    tracing::warn!(%error, "cannot save the signatures on the result");
                }
            }
            news.await;
        }
    }

    async fn ask_until_enough(&self, server: NodeId) {
        let mut pause = PAUSES.0;
        loop {
            let answer = self.fetcher.get(server, "/signatures", ResultSignatures::MAX_BYTES);
            let list = if server == self.me {
                self.result_signatures()
            } else {
                timeout(PATIENCE, answer).await.ok().flatten().unwrap_or_default()
            };
            let names = self.result_names();
            self.results.signatures.lock().add_list(self.round(), &list, |it| names.contains(&it));
            if self.has_enough_signatures() {
                return;
            }
            sleep(pause).await;
            pause = PAUSES.1.min(2 * pause);
        }
    }

    fn has_enough_signatures(&self) -> bool {
        let certain = Vec::from_iter(self.results.signatures.lock().certain(self.round()));
        self.result_names().iter().all(|name| certain.contains(name))
    }

    /// The names of what `/v1/result` and `/v1/answers` give.
    fn result_names(&self) -> Vec<ResultName> {
        if matches!(self.results.mirror.status(), Mirror::Refuted(_)) {
            return Vec::new();
        }
        let whole = self.results.published.get();
        let name = |(answers, published): (bool, Option<&Published>)| {
            let Published { result, digest, json_len, .. } = published?;
            Some(ResultName {
                answers,
                remixes: result.remixes.len() as u32,
                digest: *digest,
                len: *json_len,
            })
        };
        [(false, whole), (true, self.results.answers.get().or(whole))]
            .into_iter()
            .filter_map(name)
            .collect()
    }

    fn signatures_file(&self) -> PathBuf {
        self.folder.data_dir().join("signatures.json")
    }
}

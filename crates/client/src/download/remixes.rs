//! Starting a download again when a remix has replaced what it was after.
//!
//! A round that has had a remix may have several records, and the earlier ones have lost a blob. A download
//! begins with the first at once, so that a round without a remix waits for nothing.

use std::time::Duration;

use futures::future::join_all;
use parmix_api::Records;
use tokio::time::{sleep, timeout};

use crate::{Client, Error, http::Endpoint};

const ASK_EVERY: Duration = Duration::from_secs(5);
const MAX_RECORDS_BYTES: usize = 1 << 10;

/// Which record a download is after.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Wanted {
    remixes: u32,
    /// Its last block, if it has been published.
    height: Option<u64>,
}

impl Client {
    /// Runs `download`, which is given the height that its record must reach, until it ends and no remix has
    /// made it out of date. It must be able to go on from what an earlier run left.
    pub(super) async fn through_remixes<T, F: Future<Output = Result<T, Error>>>(
        &self,
        download: impl Fn(u64) -> F,
    ) -> Result<T, Error> {
        let mut wanted = Wanted::default();
        loop {
            let height = wanted.height.unwrap_or(0);
            let watch = async {
                while !self.is_outdated(&mut wanted).await {
                    sleep(ASK_EVERY).await;
                }
            };
            let outcome = tokio::select! {
                outcome = download(height) => outcome,
                () = watch => continue,
            };
            let lacks_a_part = matches!(outcome, Err(Error::Unavailable { .. }));
            if !lacks_a_part || !self.is_outdated(&mut wanted).await {
                return outcome;
            }
        }
    }

    /// Brings `wanted` up to date, and says whether the download must start again.
    async fn is_outdated(&self, wanted: &mut Wanted) -> bool {
        let Some(latest) = self.latest().await else { return false };
        let before = std::mem::replace(wanted, latest);
        match before.height {
            // A remix that is under way is no reason to give up a record whose blobs may yet be served.
            Some(_) => latest.remixes > 0 && latest.height != before.height,
            None => latest.remixes > before.remixes,
        }
    }

    /// The word of the node that is (T+1)th furthest along, which T liars cannot put ahead of every honest one.
    async fn latest(&self) -> Option<Wanted> {
        let ask = async |node: &Endpoint| {
            let answer = timeout(self.0.options.retry, node.get("/v1/records", MAX_RECORDS_BYTES));
            let records: Records = serde_json::from_slice(&answer.await.ok()?.ok()?).ok()?;
            let answers = records.answers_height.filter(|_| self.0.options.answers_only);
            Some(Wanted { remixes: records.remixes, height: answers.or(records.end_height) })
        };
        let answers = join_all(self.0.nodes.iter().map(ask)).await;
        let mut answers = Vec::from_iter(answers.into_iter().flatten());
        answers.sort_unstable();
        answers.into_iter().rev().take(self.round().threshold()).next_back()
    }
}

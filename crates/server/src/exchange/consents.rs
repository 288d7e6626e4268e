//! Passing on the operator's consent to an extension, where this node does not run the round's board.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use parmix_api::Consents;
use reqwest::{Client, header::CONTENT_TYPE, redirect::Policy};
use tokio::time::sleep;

use super::{Exchange, TIDY_EVERY};
use crate::{Error, folder::FolderError};

const TIMEOUT: Duration = Duration::from_secs(3);

impl Exchange {
    /// Posts each such consent to the round's nodes until its cutoff, since they may be down, or restart and forget it.
    pub(super) async fn keep_passing_consents_on(self: Arc<Self>) -> Result<(), Error> {
        loop {
            let requests = self.blocking(Self::consents_to_post).await.map_err(Error::Start)?;
            let requests = requests.unwrap_or_default();
            if !requests.is_empty()
                && let Ok(http) = client()
            {
                let post = |(url, json): (String, String)| {
                    http.post(url).header(CONTENT_TYPE, "application/json").body(json).send()
                };
                join_all(requests.into_iter().map(post)).await;
            }
            sleep(TIDY_EVERY).await;
        }
    }

    /// Each request's address and body.
    fn consents_to_post(&self) -> Result<Vec<(String, String)>, FolderError> {
        let mut requests = Vec::new();
        if self.folder.registers()?.iter().all(|register| register.takes_part()) {
            return Ok(requests);
        }
        for folder in self.folder.rounds()? {
            for consent in folder.kept_consents().unwrap_or_default() {
                let cutoff_ms = consent.body.cutoff_ms;
                if self.clock.now_ms() < cutoff_ms
                    && folder.register().is_some_and(|register| !register.takes_part())
                    && let Ok(round) = folder.manifest()
                {
                    let json = serde_json::json!(Consents { consents: vec![consent] }).to_string();
                    for node in round.manifest().nodes() {
                        requests.push((
                            format!("{}/v1/extensions/{cutoff_ms}", node.url),
                            json.clone(),
                        ));
                    }
                }
            }
        }
        Ok(requests)
    }
}

fn client() -> reqwest::Result<Client> {
    let builder = || Client::builder().no_proxy().redirect(Policy::none()).timeout(TIMEOUT);
    // A machine with no CA certificates can still use plain HTTP.
    builder().build().or_else(|_| builder().tls_certs_only([]).build())
}

//! Sending an operator's signed statements to the nodes.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parmix_api::{Consents, Extending};
use parmix_protocol::{Consent, ExtensionState, GiveUp, Signed, Statement, chain::NodeId};
use tokio::time::{Instant, sleep};

use crate::{Client, Error, Failures, http::Endpoint};

/// This many consents fit in the smallest request body that a node takes.
const CONSENTS_A_REQUEST: usize = 16;

const RETRY: Duration = Duration::from_millis(200);

impl Client {
    /// Hands a server's statement to every server. Returns how many took it.
    pub async fn post_statement(&self, statement: &Signed<Statement>) -> Result<usize, Error> {
        let servers = self.servers();
        tell(servers, "/v1/statements", "application/octet-stream", statement.to_entry()).await
    }

    /// Hands a consent to every node, and then every other consent to the same cutoff that any node has,
    /// since the nodes may not reach each other. Returns those consents, and what each node that answered
    /// says of the extension.
    pub async fn extend(
        &self,
        own: Signed<Consent>,
    ) -> (Vec<Signed<Consent>>, Vec<(NodeId, ExtensionState)>) {
        let (wanted, mut consents) = (own.body, vec![own]);
        // Nodes may be just starting, and any T that answer may keep the consent to themselves.
        let give_up = Instant::now() + self.0.options.timeout;
        let mut first = self.post_consents(wanted, &consents).await;
        while first.len() < self.round().threshold() && Instant::now() + RETRY < give_up {
            sleep(RETRY).await;
            first = self.post_consents(wanted, &consents).await;
        }
        let learn = |consents: &mut Vec<Signed<Consent>>, answers: &[(NodeId, Extending)]| {
            for consent in answers.iter().flat_map(|(_, answer)| &answer.consents) {
                let is_new = consents.iter().all(|known| known.server != consent.server);
                if is_new && consent.body == wanted && consent.check(self.round()).is_ok() {
                    consents.push(consent.clone());
                }
            }
        };
        learn(&mut consents, &first);
        let mut answers = Vec::new();
        for some in consents.chunks(CONSENTS_A_REQUEST) {
            answers = self.post_consents(wanted, some).await;
        }
        // Other operators may have signed meanwhile, and the states rest on their consents too.
        learn(&mut consents, &answers);
        (consents, answers.into_iter().map(|(node, answer)| (node, answer.state)).collect())
    }

    async fn post_consents(
        &self,
        to: Consent,
        consents: &[Signed<Consent>],
    ) -> Vec<(NodeId, Extending)> {
        let path = format!("/v1/extensions/{}", to.cutoff_ms);
        let body =
            Bytes::from(serde_json::json!(Consents { consents: consents.to_vec() }).to_string());
        let ask = async |node: NodeId| {
            let answer = self
                .endpoint(node)
                .ok()?
                .post(&path, "application/json", body.clone())
                .await
                .ok()?;
            Some((node, serde_json::from_slice(&answer.accepted().ok()?).ok()?))
        };
        join_all(self.round().nodes().map(ask)).await.into_iter().flatten().collect()
    }

    /// Hands a server's notice of giving up to every node. Returns how many took it.
    pub async fn post_give_up(&self, notice: &Signed<GiveUp>) -> Result<usize, Error> {
        let body = serde_json::json!(notice).to_string().into();
        tell(self.0.nodes.iter(), "/v1/give-up", "application/json", body).await
    }
}

async fn tell(
    nodes: impl Iterator<Item = &Endpoint>,
    path: &str,
    kind: &str,
    body: Bytes,
) -> Result<usize, Error> {
    let answers = nodes.map(|node| {
        let answer = node.post(path, kind, body.clone());
        async move { (node, answer.await.and_then(|answer| answer.accepted())) }
    });
    let (mut taken, mut failures) = (0, Failures::default());
    for (node, answer) in join_all(answers).await {
        answer.map_or_else(|fault| failures.note(&node.url, fault), |_| taken += 1);
    }
    if taken > 0 { Ok(taken) } else { Err(failures.of("an acknowledgement")) }
}

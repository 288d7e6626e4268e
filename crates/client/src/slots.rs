//! An issuer's requests: what has become of a member's slot, and changing it.
//!
//! Both go to every server at once. They are few, and an issuer should not wait for a server that is down.

use std::collections::{BTreeMap, BTreeSet};

use crate::Options;
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parmix_api::{HalfState, NoBallot, Voting};
use parmix_crypto::{MemberId, ServerId};
use parmix_protocol::{Forged, chain::Committee};
use parmix_protocol::{Reason, Receipt, Refusal, Signed, SignedChange};
use reqwest::StatusCode;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    Client, Error, Failures, NodeError, Outcome,
    http::{Answer, Endpoint},
};

/// What the board says of a member's slot.
#[derive(Clone, Debug)]
pub enum Slot {
    /// It has a ballot, as this receipt proves.
    Used(Receipt),
    /// T+1 servers agree that it has none. An honest one among them may be a moment behind.
    Unused {
        /// Whether a ballot could be cast now.
        voting: Voting,
        /// What each issuer has done with it.
        halves: Vec<HalfState>,
    },
}

impl Client {
    /// Asks whether a member has voted, and if not, which credential would count.
    pub async fn look_up(&self, member: MemberId) -> Result<Slot, Error> {
        self.look_up_where(member, |_, _| true).await
    }

    /// As [`Self::look_up`], and asks a server again for as long as its answer is not `is_current`.
    ///
    /// A receipt comes from the first server to see its block final. T+1 others may still agree on what was before.
    pub async fn look_up_where(
        &self,
        member: MemberId,
        is_current: impl Fn(Voting, &[HalfState]) -> bool,
    ) -> Result<Slot, Error> {
        let (round, path) = (self.round(), format!("/v1/members/{member}"));
        let mut said = BTreeMap::new();
        let judge = |server, answer: Answer| {
            if answer.status != StatusCode::NOT_FOUND {
                let receipt = Receipt::from_bytes(&answer.accepted()?).map_err(NodeError::lie)?;
                let is_theirs =
                    receipt.submission(round).map_err(NodeError::lie)?.member() == member;
                return is_theirs.then_some(Slot::Used(receipt)).ok_or_else(other_entry);
            }
            let NoBallot { voting, halves, .. } =
                serde_json::from_slice(&answer.body).map_err(NodeError::lie)?;
            if !is_current(voting, &halves) {
                let message = "it does not show a change that was confirmed".to_owned();
                return Err(NodeError::Declined { status: answer.status.as_u16(), message });
            }
            let word = (voting, halves.clone());
            said.insert(server, word.clone());
            if said.values().filter(|&it| *it == word).count() < round.threshold() {
                return Err(answer.declined());
            }
            Ok(Slot::Unused { voting, halves })
        };
        let found =
            ask_servers(self.servers(), &self.0.options, |server| server.ask(&path), judge).await;
        found.map_err(|failures| failures.of("an answer that enough servers agree on"))
    }

    /// Sends a change until it has a receipt, T+1 servers refuse it alike, or
    /// [`Options::patience`](crate::Options::patience) runs out.
    pub async fn change(&self, change: &SignedChange) -> Outcome {
        let round = self.round();
        let check = |refusal: &Signed<Refusal>| refusal.check(round);
        let judge = judge_entry(change.to_entry(), round.committee(), round.threshold(), check);
        ask_servers(self.servers(), &self.0.options, |server| post_change(server, change), judge)
            .await
            .unwrap_or_else(Outcome::Unknown)
    }
}

async fn post_change(server: &Endpoint, change: &SignedChange) -> Result<Answer, NodeError> {
    server.post("/v1/changes", "application/octet-stream", change.to_entry()).await
}

/// Takes the answers to an entry until one is its receipt on the `chain`, or `threshold` are refusals for one reason.
pub(crate) fn judge_entry(
    entry: Bytes,
    chain: &Committee,
    threshold: usize,
    check: impl Fn(&Signed<Refusal>) -> Result<(), Forged>,
) -> impl FnMut(usize, Answer) -> Result<Outcome, NodeError> {
    let mut refusers = BTreeMap::<Reason, BTreeSet<ServerId>>::new();
    move |_, answer| {
        if answer.status != StatusCode::UNPROCESSABLE_ENTITY {
            let receipt = Receipt::from_bytes(&answer.accepted()?).map_err(NodeError::lie)?;
            receipt.inclusion.verify(chain, &entry).map_err(NodeError::lie)?;
            let is_this = receipt.entry == entry;
            return is_this.then_some(Outcome::Receipt(receipt)).ok_or_else(other_entry);
        }
        let refusal: Signed<Refusal> =
            serde_json::from_slice(&answer.body).map_err(NodeError::lie)?;
        check(&refusal).map_err(NodeError::lie)?;
        let Refusal { submission, reason } = refusal.body;
        if submission != parmix_crypto::Digest::of(&entry) {
            return Err(other_entry());
        }
        let agreed = refusers.entry(reason).or_default();
        agreed.insert(refusal.server);
        let lone =
            NodeError::Declined { status: answer.status.as_u16(), message: reason.to_string() };
        (agreed.len() >= threshold).then_some(Outcome::Refused(reason)).ok_or(lone)
    }
}

/// Asks every server, and again after each answer that `judge` does not take as the outcome.
pub(crate) async fn ask_servers<'a, A, T, F: Future<Output = Result<A, NodeError>>>(
    servers: impl Iterator<Item = &'a Endpoint>,
    options: &Options,
    ask: impl Fn(&'a Endpoint) -> F,
    mut judge: impl FnMut(usize, A) -> Result<T, NodeError>,
) -> Result<T, Failures> {
    let (give_up, ask) = (Instant::now() + options.patience, &ask);
    let request = move |(number, server), tries: u32| async move {
        if tries > 0 {
            sleep(options.retry / (16 >> tries.min(4))).await;
        }
        (number, server, tries, ask(server).await)
    };
    let (mut open, mut failures) = (FuturesUnordered::new(), Failures::default());
    for (number, server) in servers.enumerate() {
        open.push(request((number, server), 0));
        failures.note(&server.url, NodeError::Slow);
    }
    while let Ok(Some((number, server, tries, answer))) = timeout_at(give_up, open.next()).await {
        match answer.and_then(|answer| judge(number, answer)) {
            Ok(outcome) => return Ok(outcome),
            Err(error) => failures.note(&server.url, error),
        }
        open.push(request((number, server), tries + 1));
    }
    Err(failures)
}

fn unconfirmed() -> NodeError {
    NodeError::Declined { status: 200, message: "too few other servers say the same".into() }
}

fn other_entry() -> NodeError {
    NodeError::lie("its answer is about something else")
}

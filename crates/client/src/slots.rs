//! An issuer's requests: what has become of a member's slot, and changing it.
//!
//! Both go to every server at once. They are few, and an issuer should not wait for a server that is down.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    time::Duration,
};

use futures::{
    StreamExt,
    channel::oneshot,
    future::{Either, join_all, select},
    stream::FuturesUnordered,
};
use parmix_api::{HalfState, ListedRound, NoBallot, Voting};
use parmix_crypto::{MemberId, RoundId, ServerId};
use parmix_protocol::{
    Action, Reason, Receipt, Refusal, RoundChanges, Signed, SignedChange, Stage,
};
use reqwest::StatusCode;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    Client, Error, Failures, NodeError, Outcome,
    http::{Answer, Endpoint, SMALL},
};

/// How long the remaining nodes have to bear out a change that too few have told of. One liar can cause this wait.
const WAIT_FOR_TELLERS: Duration = Duration::from_secs(3);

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

/// What has become of the rounds that a round replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Earlier {
    /// It is no correction, say T+1 servers.
    None,
    /// So many nodes have done with them that the rest are no quorum, even with the liars.
    Gone,
    /// This one could yet take ballots, and be kept in the correction's place.
    Running(RoundId),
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
        let found = self.ask_servers(|server| server.ask(&path), judge).await;
        found.map_err(|failures| failures.of("an answer that enough servers agree on"))
    }

    /// Sends a change until it has a receipt, T+1 servers refuse it alike, or
    /// [`Options::patience`](crate::Options::patience) runs out.
    pub async fn change(&self, change: &SignedChange) -> Outcome {
        let (round, entry) = (self.round(), change.to_entry());
        let mut refusers = BTreeMap::<Reason, BTreeSet<ServerId>>::new();
        let judge = |_, answer: Answer| {
            if answer.status != StatusCode::UNPROCESSABLE_ENTITY {
                let receipt = Receipt::from_bytes(&answer.accepted()?).map_err(NodeError::lie)?;
                receipt.inclusion.verify(round.committee(), &entry).map_err(NodeError::lie)?;
                let is_this = receipt.entry == entry;
                return is_this.then_some(Outcome::Receipt(receipt)).ok_or_else(other_entry);
            }
            let refusal: Signed<Refusal> =
                serde_json::from_slice(&answer.body).map_err(NodeError::lie)?;
            refusal.check(round).map_err(NodeError::lie)?;
            let Refusal { submission, reason } = refusal.body;
            if submission != change.digest() {
                return Err(other_entry());
            }
            let agreed = refusers.entry(reason).or_default();
            agreed.insert(refusal.server);
            let lone =
                NodeError::Declined { status: answer.status.as_u16(), message: reason.to_string() };
            (agreed.len() >= round.threshold()).then_some(Outcome::Refused(reason)).ok_or(lone)
        };
        let kind = "application/octet-stream";
        let outcome =
            self.ask_servers(|server| server.post("/v1/changes", kind, entry.clone()), judge);
        outcome.await.unwrap_or_else(Outcome::Unknown)
    }

    /// What several nodes say that they stored in the rounds that this one replaces. None of it is checked.
    ///
    /// So many have answered that T+1 of them are in any quorum. So each change that had a receipt is in an answer.
    /// If a revocation or mark is in no more than T answers, the other nodes get a little longer.
    pub async fn replaced_changes(&self) -> Result<Vec<Vec<RoundChanges>>, Error> {
        let (round, mut said) = (self.round(), BTreeMap::new());
        let needed = self.0.nodes.len() - round.committee().quorum() + round.threshold();
        let ask = async |node: &Endpoint| {
            let bytes = node.get("/v1/replaced-changes", RoundChanges::MAX_BYTES).await?;
            borsh::from_slice(&bytes).map_err(NodeError::lie)
        };
        let (start_wait, wait_started) = oneshot::channel();
        let mut start_wait = Some(start_wait);
        let judge = |node, rounds: Vec<RoundChanges>| {
            said.insert(node, rounds);
            if said.len() < needed {
                return Ok(None);
            }
            if let Some(start_wait) = start_wait.take() {
                _ = start_wait.send(());
            }
            Ok(is_borne_out(&said, round.threshold()).then_some(()))
        };
        let asking = self.ask_each(self.0.nodes.iter(), ask, judge);
        let waiting = async {
            _ = wait_started.await;
            sleep(WAIT_FOR_TELLERS).await;
        };
        let failures = match select(pin!(asking), pin!(waiting)).await {
            Either::Left((outcome, _)) => outcome.err(),
            Either::Right(_) => None,
        };
        match failures {
            Some(failures) if said.len() < needed => {
                Err(failures.of("the changes to the roll of any round that this one replaces"))
            }
            _ => Ok(said.into_values().collect()),
        }
    }

    /// A correction that has started and replaces this round, if T+1 servers say so. Silence shows nothing, so this
    /// asks again until T+1 say so or T+1 know of none.
    pub async fn replacement(&self) -> Result<Option<RoundId>, Error> {
        let (id, threshold) = (self.round().id(), self.round().threshold());
        let give_up = Instant::now() + self.0.options.patience;
        let ask = async |server: &Endpoint, wait| {
            let listed = timeout(wait, rounds_on(server)).await.unwrap_or(Err(NodeError::Slow))?;
            let Some(listed) = listed else { return Ok(None) };
            let new = listed.iter().find(|it| it.replaces.contains(&id)).map(|it| it.round);
            // A node that has just started lists no round as yet.
            let is_telling = new.is_some() || listed.iter().any(|it| it.round == id);
            is_telling.then_some(new).ok_or(NodeError::Slow)
        };
        let mut wait = self.0.options.retry;
        loop {
            let ask = |server| async move { (server, ask(server, wait).await) };
            let mut open = FuturesUnordered::from_iter(self.servers().map(ask));
            let (mut named, mut denials, mut failures) = (Vec::new(), 0, Failures::default());
            // Silent servers are waited for only while their word could matter.
            while named.len() < threshold
                && (denials < threshold || named.len() + open.len() >= threshold)
                && let Some((server, answer)) = open.next().await
            {
                match answer {
                    Ok(Some(round)) => named.push(round),
                    Ok(None) => denials += 1,
                    Err(error) => failures.note(&server.url, error),
                }
            }
            if named.len() >= threshold {
                let tellers =
                    |round: &RoundId| named.iter().filter(|&other| other == round).count();
                return Ok(named.iter().copied().max_by_key(tellers));
            } else if denials >= threshold {
                return Ok(None);
            } else if Instant::now() >= give_up {
                return Err(failures.of("whether a correction has replaced this round"));
            }
            sleep(self.0.options.retry / 4).await;
            // The line may only be slow.
            wait = (wait * 2).min(give_up - Instant::now()).max(self.0.options.retry);
        }
    }

    /// Asks what has become of the rounds that this one replaces.
    pub async fn earlier_rounds(&self) -> Result<Earlier, Error> {
        let (round, threshold) = (self.round(), self.round().threshold());
        let needed = self.0.nodes.len() - round.committee().quorum() + threshold;
        // Nodes may be a moment behind an abort.
        let settled = Instant::now() + self.0.options.retry / 2;
        let (mut no_correction, mut done, mut tellers) = (0, 0, BTreeMap::new());
        let ask = async |node: &Endpoint| {
            let Some(listed) = rounds_on(node).await? else { return Ok(None) };
            let own = listed.into_iter().find(|it| it.round == round.id());
            own.map(|own| own.rivals).ok_or(NodeError::Slow)
        };
        let judge = |node: usize, rivals: Option<Vec<RoundId>>| {
            let Some(&rival) = rivals.iter().flatten().next() else {
                tellers.remove(&node);
                no_correction += usize::from(rivals.is_none() && node < round.server_count());
                done += 1;
                if no_correction >= threshold {
                    return Ok(Some(Earlier::None));
                }
                return Ok((done >= needed).then_some(Earlier::Gone));
            };
            tellers.insert(node, rival);
            let alike = tellers.values().filter(|&&other| other == rival).count();
            if alike >= threshold && Instant::now() >= settled {
                return Ok(Some(Earlier::Running(rival)));
            }
            let message = format!(
                "it still runs round {rival:.12}. If that never started, its body must run `parmix retire --round {rival:.12} --unfinished --remove`"
            );
            Err(NodeError::Declined { status: StatusCode::OK.as_u16(), message })
        };
        let earlier = self.ask_each(self.0.nodes.iter(), ask, judge).await;
        earlier.map_err(|failures| failures.of("whether a round that this one replaces still runs"))
    }

    /// The rounds that replace this one, or that it replaces, which have opened and are not aborted. Each has its stage.
    ///
    /// Both the link and the stage take the word of T+1 servers. Silence shows no round, and servers have
    /// [`Options::patience`](crate::Options::patience) to list theirs.
    pub async fn opened_rivals(&self) -> Vec<(RoundId, Stage)> {
        let (id, options) = (self.round().id(), &self.0.options);
        let lists = self.servers().map(|server| timeout(options.patience, rounds_on(server)));
        let mut tellers = BTreeMap::<RoundId, Vec<String>>::new();
        for (server, answer) in self.servers().zip(join_all(lists).await) {
            let (Ok(Ok(Some(listed))), Some(host)) = (answer, host_of(server)) else { continue };
            // A set, so that a liar who repeats itself counts once.
            let mut named = BTreeSet::new();
            for entry in listed {
                if entry.round == id {
                    named.extend(entry.replaces);
                } else if entry.replaces.contains(&id) {
                    named.insert(entry.round);
                }
            }
            for rival in named {
                tellers.entry(rival).or_default().push(host.url.clone());
            }
        }
        tellers.retain(|_, hosts| hosts.len() >= self.round().threshold());

        let stage_of = async |(rival, hosts): (RoundId, Vec<String>)| {
            // A round that was removed has no manifest any more, and a liar may take its time to say so.
            let connect = Self::connect(Some(rival), &hosts, options.clone());
            let client = timeout(options.patience, connect).await.ok()?.ok()?;
            let stages = client.statuses().await.into_iter().map(|it| Some(it.ok()?.stage));
            // An abort is the highest stage, so liars and a server that is behind cannot outvote it.
            let stage = client.attested(stages)?;
            (Stage::Intake..Stage::Aborted).contains(&stage).then_some((rival, stage))
        };
        join_all(tellers.into_iter().map(stage_of)).await.into_iter().flatten().collect()
    }

    /// Asks every server, and again after each answer that `judge` does not take as the outcome.
    async fn ask_servers<'a, T, F: Future<Output = Result<Answer, NodeError>>>(
        &'a self,
        ask: impl Fn(&'a Endpoint) -> F,
        mut judge: impl FnMut(usize, Answer) -> Result<T, NodeError>,
    ) -> Result<T, Failures> {
        self.ask_each(self.servers(), ask, |server, answer| judge(server, answer).map(Some)).await
    }

    /// As [`Self::ask_servers`]. A node is not asked again once `judge` has taken its answer without an outcome.
    async fn ask_each<'a, A, T, F: Future<Output = Result<A, NodeError>>>(
        &'a self,
        nodes: impl Iterator<Item = &'a Endpoint> + Clone,
        ask: impl Fn(&'a Endpoint) -> F,
        mut judge: impl FnMut(usize, A) -> Result<Option<T>, NodeError>,
    ) -> Result<T, Failures> {
        let (give_up, ask) = (Instant::now() + self.0.options.patience, &ask);
        let request = move |(number, server), tries: u32| async move {
            if tries > 0 {
                sleep(self.0.options.retry / (16 >> tries.min(4))).await;
            }
            (number, server, tries, ask(server).await)
        };
        let mut open =
            FuturesUnordered::from_iter(nodes.clone().enumerate().map(|it| request(it, 0)));
        let mut failures = Failures::default();
        nodes.for_each(|server| failures.note(&server.url, NodeError::Slow));
        while let Ok(Some((number, server, tries, answer))) = timeout_at(give_up, open.next()).await
        {
            match answer.and_then(|answer| judge(number, answer)) {
                Ok(Some(outcome)) => return Ok(outcome),
                Ok(None) => {
                    failures.0.remove(&server.url);
                    continue;
                }
                Err(error) => failures.note(&server.url, error),
            }
            open.push(request((number, server), tries + 1));
        }
        Err(failures)
    }
}

/// Whether each revocation and mark in these answers is in `threshold` of them.
fn is_borne_out(answers: &BTreeMap<usize, Vec<RoundChanges>>, threshold: usize) -> bool {
    let mut tellers = BTreeMap::<_, BTreeSet<usize>>::new();
    for (&node, answer) in answers {
        for kept in answer {
            for change in &kept.changes {
                if !matches!(change.body.action, Action::Issue(_)) {
                    tellers.entry((kept.round, change.digest())).or_default().insert(node);
                }
            }
        }
    }
    tellers.values().all(|nodes| nodes.len() >= threshold)
}

/// The rounds that a node serves, or `None` if its address is not one of a federation.
async fn rounds_on(node: &Endpoint) -> Result<Option<Vec<ListedRound>>, NodeError> {
    let Some(host) = host_of(node) else { return Ok(None) };
    let json = host.get("/v1/rounds", 4 * SMALL).await?;
    serde_json::from_slice(&json).map(Some).map_err(NodeError::lie)
}

/// A node's address in its federation.
fn host_of(node: &Endpoint) -> Option<Endpoint> {
    let mut host = node.clone();
    host.url.truncate(node.url.rfind("/rounds/")?);
    Some(host)
}

fn other_entry() -> NodeError {
    NodeError::lie("its answer is about something else")
}

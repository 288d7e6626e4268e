//! Builds and checks blocks when the engine asks.
//!
//! A block is on this node's disk before any vote for it leaves, so a block with a quorum's votes
//! outlives the loss of any minority of disks.

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Plan,
        types::{self, Activity, Notarize},
    },
    types::Round,
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::channel::oneshot;
use parking_lot::Mutex;
use parmix_crypto::Digest;
use parmix_protocol::chain::Block;

use super::{AnyCertificate, Payload, Scheme, Vote, digest, payload};
use crate::{App, Error, Verdict, links::Lane, message::encode, node::Node};

type Request = types::Context<Payload, PublicKey>;

/// A node takes no part while its app is more final blocks behind than this, which slows the
/// board to the pace of a quorum's apps.
const MOST_UNAPPLIED: u64 = 8;
/// How often a leader looks for work that nobody woke it for, such as a deadline that has passed.
const WORK_POLL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(super) struct Automaton {
    pub node: Arc<Node>,
    pub signer: Scheme,
    /// Whether this node's latest vote was to skip a view.
    pub skipping: Arc<AtomicBool>,
    /// This node's block, until its own vote for it is on the way.
    unannounced: Arc<Mutex<Option<Arc<Block>>>>,
    /// When the latest block was built or arrived.
    last_block: Arc<Mutex<SystemTime>>,
    /// Keeps the work of abandoned views from piling up in the app.
    app_turn: Arc<tokio::sync::Mutex<()>>,
}

/// What a new block builds on.
struct Ancestry {
    height: u64,
    /// The ancestors that the app may not have applied, oldest first.
    pending: Arc<[Arc<Block>]>,
}

impl Automaton {
    pub fn new(node: Arc<Node>, signer: Scheme) -> Self {
        let last_block = Arc::new(Mutex::new(SystemTime::UNIX_EPOCH));
        let (skipping, unannounced, app_turn) = Default::default();
        Self { node, signer, skipping, unannounced, last_block, app_turn }
    }

    /// If `vote` is for this node's new block, sends both and returns true.
    ///
    /// The vote goes first: behind a large block on a thin link, its leader would seem dead.
    pub fn announce(&self, vote: &Bytes) -> bool {
        let Ok(Vote::Notarize(Notarize { proposal, .. })) = Vote::decode(vote.clone()) else {
            return false;
        };
        let named = |block: &mut Arc<Block>| block.digest() == digest(proposal.payload);
        let Some(block) = self.unannounced.lock().take_if(named) else { return false };
        let (node, encoded) = (&self.node, encode(&block));
        for peer in node.links.others() {
            let shown = node.outlet.shows(peer, &block);
            let messages = if shown.digest() == block.digest() {
                Some((vote.clone(), encoded.clone()))
            } else {
                let proposal = types::Proposal { payload: payload(shown.digest()), ..proposal };
                let vote = Notarize::sign(&self.signer, proposal).map(Vote::Notarize);
                vote.map(|vote| (vote.encode(), encode(&shown)))
            };
            if let Some((vote, block)) = messages {
                node.links.send([peer], Lane::Votes, vote);
                node.links.send([peer], Lane::Blocks, block);
            }
        }
        true
    }

    async fn build(self, view: u64, parent: Digest) -> Result<Option<Payload>, Error> {
        let node = &self.node;
        let began = node.runtime.now();
        let Ancestry { height, pending } = self.ancestry(parent).await?;
        let since_last = node.runtime.since(*self.last_block.lock());
        node.runtime.sleep(node.timeouts.block_gap.saturating_sub(since_last)).await;
        while let Some(left) = node.timeouts.heartbeat().checked_sub(node.runtime.since(began)) {
            let pending = pending.clone();
            if self.call_app(move |app, now_ms| app.has_work(&pending, now_ms)).await? {
                break;
            }
            node.runtime.within(left.min(WORK_POLL), node.work.notified()).await;
        }
        *self.last_block.lock() = node.runtime.now();
        let block = self.call_app(move |app, now_ms| {
            let content = app.propose(&pending, now_ms);
            Arc::new(Block::new(height, parent, content.time_ms, content.entries).in_view(view))
        });
        let block = block.await?;
        if let Err(error) = block.check_size() {
            tracing::error!(%error, "skipping this node's turn");
            return Ok(None);
        }
        node.keep(&block).await?;
        Ok(Some(payload(self.unannounced.lock().insert(block).digest())))
    }

    async fn check(self, view: u64, parent: Digest, name: Digest) -> Result<Option<bool>, Error> {
        let node = &self.node;
        *self.last_block.lock() = node.runtime.now();
        let block = node.await_block(name).await?;
        let Ancestry { height, pending } = self.ancestry(parent).await?;
        let header = block.header();
        if (header.height, header.view, header.parent) != (height, view, parent) {
            return Ok(Some(false));
        }
        loop {
            let (pending, judged) = (pending.clone(), block.clone());
            match self.call_app(move |app, now_ms| app.verify(&pending, &judged, now_ms)).await? {
                Verdict::Accept => return node.keep(&block).await.map(|()| Some(true)),
                Verdict::Reject => return Ok(Some(false)),
                Verdict::NotBefore(time_ms) => {
                    let wait = Duration::from_millis(time_ms.saturating_sub(node.now_ms()).max(1));
                    if wait > node.timeouts.view / 2 {
                        return Ok(Some(false));
                    }
                    node.runtime.sleep(wait).await;
                }
            }
        }
    }

    async fn ancestry(&self, parent: Digest) -> Result<Ancestry, Error> {
        let node = &self.node;
        let final_view = node.state(|state| state.certified.final_view());
        node.until_true(|state| {
            let tip = node.store.tip();
            tip.view >= final_view && tip.height <= state.applied_height + MOST_UNAPPLIED
        })
        .await;
        let (genesis, applied) = (node.committee.genesis(), node.app.height());
        let is_applied =
            |name: &Digest| node.store.header(name).is_some_and(|h| h.height <= applied);
        let mut pending = Vec::new();
        let mut next = parent;
        while next != genesis && !is_applied(&next) {
            let block = node.fetch_block(next).await?;
            next = block.header().parent;
            pending.push(block);
        }
        pending.reverse();
        let height = node.store.header(&parent).map_or(0, |header| header.height) + 1;
        Ok(Ancestry { height, pending: pending.into() })
    }

    async fn call_app<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn App, u64) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let turn = self.app_turn.clone().lock_owned().await;
        let call = move |node: &Node| {
            let _turn = turn;
            Ok(call(&*node.app, node.now_ms()))
        };
        self.node.blocking(call).await
    }

    /// Works on a request of the engine's for as long as it waits. `None` declines the request.
    fn answer<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<Option<T>, Error>> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (mut reply, answer) = oneshot::channel();
        self.node.spawn(|_| async move {
            let result = tokio::select! {
                biased;
                () = reply.closed() => None,
                result = work => result?,
            };
            let _ = result.map(|result| reply.send(result));
            Ok(())
        });
        answer
    }
}

impl commonware_consensus::Automaton for Automaton {
    type Context = Request;
    type Digest = Payload;

    async fn propose(&mut self, request: Request) -> oneshot::Receiver<Payload> {
        self.answer(self.clone().build(request.view().get(), digest(request.parent.1)))
    }

    async fn verify(&mut self, request: Request, block: Payload) -> oneshot::Receiver<bool> {
        self.answer(self.clone().check(
            request.view().get(),
            digest(request.parent.1),
            digest(block),
        ))
    }
}

impl CertifiableAutomaton for Automaton {
    /// A quorum has found the block valid, so this node need only hold it.
    async fn certify(&mut self, _: Round, block: Payload) -> oneshot::Receiver<bool> {
        let node = self.node.clone();
        self.answer(async move { node.fetch_block(digest(block)).await.map(|_| Some(true)) })
    }
}

impl Relay for Automaton {
    type Digest = Payload;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// The block leaves with its vote, in [`Automaton::announce`].
    fn broadcast(&mut self, _: Payload, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Automaton {
    type Activity = Activity<Scheme, Payload>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let certificate = match activity {
            Activity::Notarization(certificate) => AnyCertificate::Notarization(certificate),
            Activity::Nullification(certificate) => AnyCertificate::Nullification(certificate),
            Activity::Finalization(certificate) => AnyCertificate::Finalization(certificate),
            _ => return Feedback::Ok,
        };
        let node = &self.node;
        let with_block = !matches!(certificate, AnyCertificate::Nullification(_));
        node.patience.view_ended(certificate.view().get(), with_block, node.runtime.now());
        node.learn(certificate);
        Feedback::Ok
    }
}

//! Builds and checks blocks when the engine asks.
//!
//! A block is on this node's disk before any vote for it leaves, so a block with a quorum's votes
//! outlives the loss of any minority of disks.

use std::{sync::Arc, time::Duration};

use commonware_actor::Feedback;
use commonware_consensus::{
    CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Plan,
        types::{self, Activity},
    },
    types::Round,
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::channel::oneshot;
use parmix_crypto::Digest;
use parmix_protocol::chain::{Block, Proposal, Verdict};

use super::{
    ahead::{Ahead, Built, MIN_PARENT_BYTES},
    app_calls::AppCalls,
    network::Network,
};
use crate::{
    compact::CompactBlocks,
    config::Timeouts,
    error::Error,
    follow::{Ancestry, BlockFollower},
    pacemaker::Pacemaker,
    timings::Part,
    votes::{AnyCertificate, Payload, Scheme, digest, payload},
};

type Request = types::Context<Payload, PublicKey>;

/// The engine's name for the application whose blocks it orders.
#[derive(Clone)]
pub(crate) struct Automaton {
    app: AppCalls,
    /// Whether the node must back no block that takes input in a view.
    is_unsure_of: Arc<dyn Fn(u64) -> bool + Send + Sync>,
    pub(super) follower: Arc<BlockFollower>,
    pub(super) network: Arc<Network>,
    compact: Arc<CompactBlocks>,
    ahead: Arc<Ahead>,
    pacemaker: Arc<Pacemaker>,
    timeouts: Timeouts,
}

impl Automaton {
    pub fn new(
        app: AppCalls,
        is_unsure_of: Arc<dyn Fn(u64) -> bool + Send + Sync>,
        follower: Arc<BlockFollower>,
        network: Arc<Network>,
        compact: Arc<CompactBlocks>,
        pacemaker: Arc<Pacemaker>,
        timeouts: Timeouts,
    ) -> Self {
        let ahead = Arc::default();
        Self { app, is_unsure_of, follower, network, compact, ahead, pacemaker, timeouts }
    }

    /// Whether this node may help `block` to become final, and with it the `pending` ones.
    fn may_back(&self, pending: &[Arc<Block>], block: &Arc<Block>) -> bool {
        !(self.is_unsure_of)(block.header().view)
            || !pending.iter().chain([block]).any(|block| self.follower.app.takes_input(block))
    }

    /// Begins to store a block that the engine is about to vote for. The vote leaves once that is done.
    fn back(&self, block: &Arc<Block>) {
        let BlockFollower { blocks, tasks, .. } = &*self.follower;
        self.network.outbox.wait_for(blocks.keep(block));
        tasks.stopwatch.note_ready(block, self.pacemaker.room(), tasks.now());
    }

    async fn make(
        &self,
        view: u64,
        height: u64,
        parent: Digest,
        pending: Arc<[Arc<Block>]>,
    ) -> Result<Built, Error> {
        let (tasks, compact, room) =
            (&self.follower.tasks, self.compact.clone(), self.pacemaker.room());
        let (began, made) = (
            tasks.now(),
            self.app.call(move |app, now_ms| {
                let Proposal { time_ms, entries } = app.propose(&pending, now_ms, room);
                let block = Arc::new(Block::new(height, parent, time_ms, entries).in_view(view));
                (compact.announce(&block), block)
            }),
        );
        let (message, block) = tasks.timed(Part::Build, made).await?;
        Ok(Built { block, message, began, took: tasks.since(began) })
    }

    /// Begins the block after `parent`, which this node has just voted for, if it leads the next view.
    fn build_ahead(&self, pending: &[Arc<Block>], parent: Arc<Block>) {
        let (view, height, name) =
            (parent.header().view + 1, parent.header().height + 1, parent.digest());
        if self.network.keys.leader(view) != self.follower.blocks.links.me()
            || parent.encoded_len() < MIN_PARENT_BYTES
            || self.pacemaker.is_skipped(view)
        {
            return;
        }
        let (this, built) = (self.clone(), self.ahead.expect(view, name));
        let pending = pending.iter().cloned().chain([parent]).collect();
        self.follower.tasks.spawn(async move {
            let _ = built.send(this.make(view, height, name, pending).await?);
            Ok(())
        });
    }

    async fn build(self, view: u64, parent: Digest) -> Result<Option<Payload>, Error> {
        let tasks = &self.follower.tasks;
        self.pacemaker.time_to_propose(view).await;
        let Ancestry { height, pending } = self.follower.ancestry(parent).await?;
        self.pacemaker.note_own_proposal(view);
        let Built { block, message, .. } =
            match self.ahead.take(view, parent, self.pacemaker.room(), tasks).await {
                Some(built) => built,
                None => self.make(view, height, parent, pending.clone()).await?,
            };
        if let Err(error) = block.check_size() {
            tracing::error!(%error, "proposing nothing in this view");
            return Ok(None);
        }
        if !self.may_back(&pending, &block) {
            return Ok(None);
        }
        self.back(&block);
        self.network.propose(&block, message);
        Ok(Some(payload(block.digest())))
    }

    async fn check(self, view: u64, parent: Digest, name: Digest) -> Result<Option<bool>, Error> {
        let BlockFollower { blocks, tasks, .. } = &*self.follower;
        let (position, proposed) = (self.pacemaker.position(), tasks.now());
        if let Some((due, _)) = position.due.filter(|_| position.view == view) {
            tasks.spent(Part::WaitForLeader, due);
        }
        let block = blocks.wait_for(name).await?;
        let Ancestry { height, pending } = self.follower.ancestry(parent).await?;
        tasks.spent(Part::WaitForBlock, proposed);
        let header = block.header();
        if (header.height, header.view, header.parent) != (height, view, parent)
            || !self.may_back(&pending, &block)
        {
            return Ok(Some(false));
        }
        loop {
            let (before, judged) = (pending.clone(), block.clone());
            let verdict = self.app.call(move |app, now_ms| app.verify(&before, &judged, now_ms));
            match tasks.timed(Part::Check, verdict).await? {
                Verdict::Accept => {
                    self.back(&block);
                    self.build_ahead(&pending, block);
                    return Ok(Some(true));
                }
                Verdict::Reject => return Ok(Some(false)),
                Verdict::NotBefore(time_ms) => {
                    let wait =
                        Duration::from_millis(time_ms.saturating_sub(self.app.now_ms()).max(1));
                    if wait > self.timeouts.view / 2 {
                        return Ok(Some(false));
                    }
                    tasks.sleep(wait).await;
                }
            }
        }
    }

    async fn hold(self, name: Digest) -> Result<Option<bool>, Error> {
        let block = self.follower.blocks.fetch(name).await?;
        if (self.is_unsure_of)(block.header().view) {
            let Ancestry { pending, .. } = self.follower.ancestry(block.header().parent).await?;
            // An answer would cast the vote to finalize, and all honest nodes must give the same one. So it waits.
            while !self.may_back(&pending, &block) {
                self.follower.tasks.sleep(self.timeouts.view).await;
            }
        }
        Ok(Some(true))
    }

    /// Keeps the pacemaker in the same view as the engine.
    fn tell_pacemaker(&self, activity: &Activity<Scheme, Payload>) {
        let proposal = match activity {
            Activity::Certification(notarization) => &notarization.proposal,
            Activity::Finalization(finalization) => &finalization.proposal,
            Activity::Nullification(it) => return self.pacemaker.note_nullified(it.view().get()),
            _ => return,
        };
        let (store, name) = (&self.follower.blocks.store, digest(proposal.payload));
        let entries = store.header(&name).map_or(0, |header| header.count);
        let len = store.cached(&name).map(|block| block.encoded_len());
        self.pacemaker.note_block(proposal.view().get(), name, entries, len);
    }

    /// Works on a request of the engine's for as long as it waits. `None` declines the request.
    fn answer<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<Option<T>, Error>> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (mut reply, answer) = oneshot::channel();
        self.follower.tasks.spawn(async move {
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
        self.answer(self.clone().hold(digest(block)))
    }
}

impl Relay for Automaton {
    type Digest = Payload;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// Does nothing: the block is sent with its leader's vote, in `Network::send_vote`.
    fn broadcast(&mut self, _: Payload, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Automaton {
    type Activity = Activity<Scheme, Payload>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        self.tell_pacemaker(&activity);
        let certificate = match activity {
            Activity::Notarization(certificate) => AnyCertificate::Notarization(certificate),
            Activity::Nullification(certificate) => AnyCertificate::Nullification(certificate),
            Activity::Finalization(certificate) => AnyCertificate::Finalization(certificate),
            _ => return Feedback::Ok,
        };
        let BlockFollower { backoff, certificates, tasks, .. } = &*self.follower;
        let with_block = !matches!(certificate, AnyCertificate::Nullification(_));
        backoff.view_ended(certificate.view().get(), with_block, tasks.now());
        // Peers and members see what the node has learned.
        let certificates = certificates.clone();
        self.network.outbox.add(move || certificates.learn(certificate));
        Feedback::Ok
    }
}

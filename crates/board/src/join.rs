//! What a node does between starting and voting, and what it tells peers who do the same.
//!
//! A node cannot tell from its own disk whether that disk is old, so it asks its peers. It waits for
//! as many as form a quorum with it, which costs nothing: with fewer, no block could become final.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use parking_lot::Mutex;
use parmix_protocol::chain::{NodeId, quorum_for};
use rand_core::{CryptoRng, Rng};

use crate::{
    backoff::Backoff,
    engine::{Context, Environment, Journal},
    error::Error,
    follow::BlockFollower,
    guard::{EMPTY_VIEWS, Guard, Mark, peers_needed},
    health::Mode,
    links::Links,
    message::{Control, Status},
    tasks::Tasks,
    votes::{Certificates, Keys, Vote},
};

const HELLO_INTERVAL: Duration = Duration::from_millis(100);
/// A node that waits for its bound says hello to every peer within this time.
const HELLO_LIFETIME: Duration = Duration::from_secs(5);

/// Decides when this node may vote.
pub(crate) struct Joiner {
    pub keys: Arc<Keys>,
    pub links: Arc<Links>,
    pub tasks: Tasks,
    pub backoff: Arc<Backoff>,
    pub certificates: Arc<Certificates>,
    pub follower: Arc<BlockFollower>,
    pub mark: Arc<Mark>,
    /// [`Config::blank_until_ms`](crate::Config::blank_until_ms).
    pub blank_until: SystemTime,
    /// See [`fewest_peers`](crate::guard::fewest_peers).
    pub fewest_peers: usize,
    /// Set once the node knows up to which view it must be silent.
    pub guard: OnceLock<Arc<Guard>>,
    pub state: Mutex<JoinState>,
}

#[derive(Default)]
pub(crate) struct JoinState {
    pub mode: Mode,
    /// Until the journal is read, the node may know more than its certificates show, so it answers
    /// no hello.
    journal_read: bool,
    /// Answers to this node's hello that it has not yet read, the last one of each peer.
    statuses: BTreeMap<NodeId, Status>,
    /// When each node, this one included, last said that it has no journal and waits to learn its bound.
    waiting_for_bound: BTreeMap<NodeId, SystemTime>,
    /// The bound to write to the mark once the node is past it.
    unwritten_bound: Option<u64>,
    /// Up to this view the node may have forgotten votes if one peer more has lied than is tolerated. It is `u64::MAX`
    /// while the node has made do with fewer peers because of a seal.
    unsure_through: u64,
    /// The nonce of this start's hellos, and the peers that remembered, if those were too few.
    to_confirm: Option<(u128, BTreeSet<NodeId>)>,
    /// Each peer's last vote, in case that peer forgets it.
    pub last_votes: BTreeMap<NodeId, Vec<u8>>,
}

impl Joiner {
    /// Returns when the engine may start.
    pub async fn join<E: Environment>(
        &self,
        context: &mut Context<E>,
    ) -> Result<Arc<Guard>, Error> {
        let journal = self.read_journal(context).await?;
        self.state.lock().journal_read = true;
        let mark = self.mark.clone();
        let bound = self.tasks.blocking(move || mark.bound()).await?;
        let nonce = u128::from(context.next_u64()) << 64 | u128::from(context.next_u64());
        let stored_height = self.follower.stored_height();
        let mut survey = Survey {
            joiner: self,
            context,
            journal,
            bound,
            nonce,
            answered: BTreeSet::new(),
            remembering: BTreeSet::new(),
            forgetful: BTreeSet::new(),
            has_voted: false,
        };
        let nodes = self.keys.in_order().len();

        while survey.answered.len() + 1 < quorum_for(nodes) {
            if self.follower.applied().height >= stored_height {
                self.enter(Mode::Waiting);
            }
            survey.ask().await?;
        }
        let guard = match survey.bound {
            Some(bound) => Guard::new(bound, nodes, self.fewest_peers),
            None => self.learn_bound(&mut survey).await?,
        };
        let guard = self.guard.get_or_init(|| Arc::new(guard)).clone();

        // The board moves on while the node catches up. So the node catches up again and again, until one pass is
        // quick.
        loop {
            let (asked, target) = (self.tasks.now(), self.certificates.final_view());
            while !self.follower.applied().has_reached(stored_height, target) {
                self.enter(Mode::CatchingUp);
                survey.ask().await?;
            }
            if self.tasks.since(asked) <= self.backoff.base() * 2 {
                self.enter(Mode::Voting);
                return Ok(guard);
            }
        }
    }

    /// Asks peers until their answers bound the views in which this node may have forgotten a vote.
    async fn learn_bound<E: Environment>(
        &self,
        survey: &mut Survey<'_, E>,
    ) -> Result<Guard, Error> {
        let nodes = self.keys.in_order().len();
        let grounds = loop {
            if let Some(grounds) = survey.grounds(nodes) {
                break grounds;
            }
            self.enter(Mode::Rejoining);
            survey.ask().await?;
        };
        // The seal may be among the stored blocks although no peer that answered knows of it.
        let bound = self.certificates.view().max(self.follower.stored_view()) + 2;
        tracing::warn!(bound, ?grounds, "the vote journal may be lost; silent up to this view");
        survey.bound = Some(bound);
        let guard = Guard::new(bound, nodes, self.fewest_peers);
        if grounds == Grounds::AllOthersForgot {
            // A restart would forget on whom the node relies. So the mark waits until the silence is over,
            // and until then the node starts as one without a journal.
            self.state.lock().unwritten_bound = Some(bound);
            return Ok(guard.relying_on(survey.remembering.clone()));
        }
        if grounds == Grounds::Sealed && !survey.has_heard_all_who_remember(nodes) {
            // A restart would forget the doubt too, so the mark waits for more peers.
            let mut state = self.state.lock();
            state.unsure_through = u64::MAX;
            state.to_confirm = Some((survey.nonce, survey.remembering.clone()));
            return Ok(guard);
        }
        self.set_mark(Some(bound)).await?;
        Ok(guard)
    }

    /// Whether the node must back no block that [takes input](crate::App::takes_input) in `view`.
    pub fn is_unsure_of(&self, view: u64) -> bool {
        view <= self.state.lock().unsure_through
    }

    /// If the node has made do with fewer peers, goes on asking until enough remember.
    pub async fn confirm(self: Arc<Self>, mut rng: impl CryptoRng) -> Result<(), Error> {
        let Some((nonce, mut remembering)) = self.state.lock().to_confirm.take() else {
            return Ok(());
        };
        let mut highest_shown = 0;
        while remembering.len() < peers_needed(self.keys.in_order().len()) {
            for peer in self.links.others().filter(|peer| !remembering.contains(peer)) {
                self.links.send_control(peer, &Control::Hello { nonce, has_forgotten: false });
            }
            self.tasks.sleep(self.backoff.base() / 2).await;
            let statuses = std::mem::take(&mut self.state.lock().statuses);
            for (peer, status) in statuses {
                if status.nonce == nonce
                    && status.remembers
                    && let Some(shown) = self.keys.check_status(&mut rng, &status)
                {
                    let views = shown.certificates.iter().map(|it| it.view().get());
                    highest_shown = views.fold(highest_shown, u64::max);
                    remembering.insert(peer);
                }
            }
        }
        let bound = self.guard.get().map_or(0, |guard| guard.bound()).max(highest_shown + 2);
        self.set_mark(Some(bound)).await?;
        self.state.lock().unsure_through = bound;
        Ok(())
    }

    /// While the guard keeps the node silent, tells it of the seal. Then writes the mark, if that was put off.
    pub async fn wait_out_silence(self: Arc<Self>, guard: Arc<Guard>) -> Result<(), Error> {
        while !self.may_vote_after(self.certificates.view()) {
            if self.follower.app.is_sealed() {
                // The stored view is read after the app has shown the seal, so it is at least the seal's view.
                guard.note_seal(self.follower.stored_view());
            } else {
                guard.forget_seal();
            }
            self.tasks.sleep(self.backoff.base()).await;
        }
        let unwritten = self.state.lock().unwritten_bound.take();
        if unwritten.is_some() { self.set_mark(unwritten).await } else { Ok(()) }
    }

    /// The nodes that wait to learn their bounds, if too few are left to tell them.
    pub fn stranded(&self) -> Vec<NodeId> {
        let state = self.state.lock();
        let lately = state.waiting_for_bound.iter();
        let lately = lately.filter(|(_, said)| self.tasks.since(**said) < HELLO_LIFETIME);
        let nodes = Vec::from_iter(lately.map(|(&node, _)| node));
        if nodes.len() + self.fewest_peers > self.keys.in_order().len() {
            nodes
        } else {
            Vec::new()
        }
    }

    fn note_hello(&self, node: NodeId, has_forgotten: bool) {
        let waiting = &mut self.state.lock().waiting_for_bound;
        if has_forgotten {
            waiting.insert(node, self.tasks.now());
        } else {
            waiting.remove(&node);
        }
    }

    /// Whether the guard lets the node vote in the view after `view`.
    pub fn may_vote_after(&self, view: u64) -> bool {
        self.guard.get().is_some_and(|guard| guard.may_vote(view + 1))
    }

    pub fn answer_hello(&self, peer: NodeId, nonce: u128, has_forgotten: bool) {
        self.note_hello(peer, has_forgotten);
        let (your_vote, mode) = match &*self.state.lock() {
            JoinState { journal_read: false, .. } => return,
            state => (state.last_votes.get(&peer).cloned(), state.mode),
        };
        // `remembers` is read before the certificates. The view only rises, so it still holds for those that
        // are sent. A node with one view of silence left does not say so yet: the peer would count on its vote to skip that view.
        let remembers = self.may_vote_after(self.certificates.view());
        let has_forgotten = !remembers && (mode == Mode::Rejoining || self.guard.get().is_some());
        let certificates = self.certificates.encoded();
        let status = Status { nonce, certificates, remembers, has_forgotten, your_vote };
        self.links.send_control(peer, &Control::Status(status));
    }

    pub fn note_status(&self, peer: NodeId, status: Status) {
        self.state.lock().statuses.insert(peer, status);
    }

    pub fn note_vote(&self, peer: NodeId, bytes: &Bytes) {
        self.state.lock().last_votes.insert(peer, bytes.to_vec());
        if let Some(guard) = self.guard.get()
            && let Ok(Vote::Nullify(vote)) = Vote::decode(bytes.clone())
        {
            guard.saw_skip(peer, vote.view().get());
        }
    }

    /// A corrupt journal counts as lost.
    async fn read_journal<E: Environment>(
        &self,
        context: &mut Context<E>,
    ) -> Result<Journal, Error> {
        if let Some(journal) = Journal::read(context, &self.keys, &self.certificates).await? {
            return Ok(journal);
        }
        self.set_mark(None).await?;
        Journal::discard(context).await
    }

    async fn set_mark(&self, bound: Option<u64>) -> Result<(), Error> {
        let mark = self.mark.clone();
        self.tasks.blocking(move || mark.set(bound)).await
    }

    fn enter(&self, mode: Mode) {
        self.state.lock().mode = mode;
    }
}

/// Why a node without a journal may take the highest certified view that it knows, plus two, as its bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Grounds {
    /// Enough peers remember their votes.
    EnoughRemember,
    /// Only [`fewest_peers`](crate::guard::fewest_peers) remember, but the node holds the seal's certificate.
    Sealed,
    /// Only that many remember, but all the others say that they have lost their journals.
    AllOthersForgot,
    /// Every node has answered while the board must be blank, and none shows a certificate.
    NotStarted,
}

/// The hellos of one start, and what their answers have shown.
struct Survey<'a, E> {
    joiner: &'a Joiner,
    context: &'a mut Context<E>,
    journal: Journal,
    /// `None` while the journal may be lost.
    bound: Option<u64>,
    nonce: u128,
    answered: BTreeSet<NodeId>,
    /// The peers that said that they have never voted beyond the view after their certificates.
    remembering: BTreeSet<NodeId>,
    /// The peers that said that they have lost their journals.
    forgetful: BTreeSet<NodeId>,
    /// Whether a peer has shown a vote of this node's after the empty views.
    has_voted: bool,
}

impl<E: Environment> Survey<'_, E> {
    fn grounds(&self, nodes: usize) -> Option<Grounds> {
        let Joiner { follower, certificates, fewest_peers, .. } = self.joiner;
        // A block that the app has yet to apply may open the next round.
        let is_sealed =
            || follower.applied().view >= certificates.final_view() && follower.app.is_sealed();
        if self.remembering.len() >= peers_needed(nodes) {
            Some(Grounds::EnoughRemember)
        } else if self.remembering.len() >= *fewest_peers && is_sealed() {
            Some(Grounds::Sealed)
        } else if self.has_heard_all_who_remember(nodes) {
            Some(Grounds::AllOthersForgot)
        } else if self.board_has_not_started(nodes) {
            Some(Grounds::NotStarted)
        } else {
            None
        }
    }

    /// Whether nodes may begin a board although too few of them remember that none has begun.
    ///
    /// Every node must have answered, since one that is away may hold blocks. Even then, every node that held
    /// blocks may have lost them. So the board is taken for unstarted only while it can hold no ballot
    /// and no change to the roll.
    fn board_has_not_started(&self, nodes: usize) -> bool {
        let Joiner { certificates, tasks, blank_until, .. } = self.joiner;
        let has_heard_all = self.answered.len() + 1 == nodes;
        let is_harmless = tasks.time_of_day() < *blank_until;
        certificates.view() == 0 && !self.has_voted && has_heard_all && is_harmless
    }

    /// Whether every peer either remembers or has lost its journal, and enough remember.
    fn has_heard_all_who_remember(&self, nodes: usize) -> bool {
        self.remembering.union(&self.forgetful).count() + 1 == nodes
            && self.remembering.len() >= self.joiner.fewest_peers
    }

    /// Says hello to one peer, and to all whose answer is still needed, and reads the answers.
    async fn ask(&mut self) -> Result<(), Error> {
        let Joiner { links, tasks, backoff, guard, state, .. } = self.joiner;
        let heard = if self.bound.is_some() { &self.answered } else { &self.remembering };
        let needed = links.others().filter(|peer| guard.get().is_none() && !heard.contains(peer));
        let has_forgotten = self.bound.is_none() && guard.get().is_none();
        self.joiner.note_hello(links.me(), has_forgotten);
        for peer in needed.chain([links.next_peer(backoff.current())]) {
            links.send_control(peer, &Control::Hello { nonce: self.nonce, has_forgotten });
        }
        tasks.sleep(HELLO_INTERVAL).await;
        let statuses = std::mem::take(&mut state.lock().statuses);
        for (peer, status) in statuses {
            if status.nonce == self.nonce {
                self.read(peer, &status).await?;
            }
        }
        Ok(())
    }

    async fn read(&mut self, peer: NodeId, status: &Status) -> Result<(), Error> {
        let joiner = self.joiner;
        let Some(shown) = joiner.keys.check_status(self.context, status) else { return Ok(()) };
        let forgotten =
            |bound| shown.my_votes.iter().any(|v| v.view > bound && !self.journal.holds(v));
        if joiner.guard.get().is_none() && self.bound.is_some_and(forgotten) {
            tracing::warn!(%peer, "a peer holds a vote of this node's that its journal lacks");
            self.bound = None;
            joiner.set_mark(None).await?;
        }
        for certificate in shown.certificates {
            joiner.certificates.learn(certificate);
        }
        self.has_voted |= shown.my_votes.iter().any(|vote| vote.view > EMPTY_VIEWS);
        self.answered.insert(peer);
        if status.remembers {
            self.remembering.insert(peer);
        } else if status.has_forgotten {
            self.forgetful.insert(peer);
        }
        Ok(())
    }
}

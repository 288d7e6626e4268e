//! One node's copy of the board: how its parts fit together, and where each message goes.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use parking_lot::Mutex;
use parmix_protocol::chain::NodeId;
use tokio::sync::Notify;

use crate::{
    app::App,
    backoff::Backoff,
    blocks::Blocks,
    compact::CompactBlocks,
    config::Config,
    demand::{Demand, is_unsettled},
    engine::{
        self, AppCalls, Automaton, Context, Environment, Network, Outbox, VoteCount, VoteStorage,
        vote_log::{Sections, VoteFolder},
    },
    error::Error,
    follow::BlockFollower,
    guard::{Mark, fewest_peers},
    health::{Health, Mode},
    heartbeat::Heartbeats,
    join::Joiner,
    links::{Channel, Links, Transport},
    message::Control,
    pacemaker::Pacemaker,
    probe::{Probe, SyncDisks},
    rivals::Rivals,
    store::Store,
    tasks::Tasks,
    votes::{Certificates, Keys, Vote},
};

/// A voting node whose app is this many views behind is catching up again.
const FAR_BEHIND: u64 = 100;
/// So is one whose votes have waited this long, or whose app has lacked a final block and been given none, as when a
/// disk hangs.
const STUCK: Duration = Duration::from_secs(5);
/// Each view that the engine leaps over without a final block costs it 2 kB.
const LONGEST_LEAP: u64 = 4096;

/// What a replica needs from outside, real or simulated.
pub(crate) struct Parts {
    pub app: Arc<dyn App>,
    pub keys: Arc<Keys>,
    pub store: Store,
    pub mark: Mark,
    pub vote_folder: Box<dyn VoteFolder>,
    /// What that folder holds, unless it is damaged.
    pub votes: Option<Sections>,
    pub vote_count: VoteCount,
    pub sync_disks: SyncDisks,
    pub transport: Box<dyn Transport>,
    pub tasks: Tasks,
}

/// Owns the parts of one node's board. No part refers back to it.
pub(crate) struct Replica {
    pub links: Arc<Links>,
    pub blocks: Arc<Blocks>,
    pub certificates: Arc<Certificates>,
    pub joiner: Arc<Joiner>,
    /// Signals that the app may have new work.
    pub work: Arc<Notify>,
    app: Arc<dyn App>,
    tasks: Tasks,
    backoff: Arc<Backoff>,
    follower: Arc<BlockFollower>,
    automaton: Automaton,
    votes: Arc<VoteStorage>,
    network: Arc<Network>,
    compact: Arc<CompactBlocks>,
    pacemaker: Arc<Pacemaker>,
    heartbeats: Arc<Heartbeats>,
    rivals: Arc<Rivals>,
    probe: Arc<Probe>,
    demand: Arc<Demand>,
    /// The view at which the app was last seen to lack a final block, and since when.
    behind: Mutex<Option<(u64, SystemTime)>>,
}

impl Replica {
    pub fn new(config: &Config, parts: Parts) -> Arc<Self> {
        let Parts {
            app,
            keys,
            store,
            mark,
            vote_folder,
            votes,
            vote_count,
            sync_disks,
            transport,
            tasks,
        } = parts;
        let nodes = config.committee.keys().len();
        let timeouts = config.timeouts.for_nodes(nodes);
        let links = Arc::new(Links::new(config.me, nodes, transport, tasks.clone()));
        let backoff = Arc::new(Backoff::new(timeouts.view, tasks.now()));
        let certificates = Arc::new(Certificates::new(keys.clone()));
        let work = Arc::new(Notify::new());
        let blocks = Arc::new(Blocks {
            committee: config.committee.clone(),
            store: Arc::new(store),
            links: links.clone(),
            backoff: backoff.clone(),
            tasks: tasks.clone(),
            received: Default::default(),
            writes: Default::default(),
        });
        let follower = Arc::new(BlockFollower {
            app: app.clone(),
            blocks: blocks.clone(),
            certificates: certificates.clone(),
            backoff: backoff.clone(),
            tasks: tasks.clone(),
            applied: Default::default(),
            work: work.clone(),
        });
        let joiner = Arc::new(Joiner {
            keys: keys.clone(),
            links: links.clone(),
            tasks: tasks.clone(),
            backoff: backoff.clone(),
            certificates: certificates.clone(),
            follower: follower.clone(),
            mark: Arc::new(mark),
            blank_until: UNIX_EPOCH + Duration::from_millis(config.blank_until_ms),
            fewest_peers: fewest_peers(nodes, config.tolerate),
            guard: Default::default(),
            state: Default::default(),
        });
        let pacemaker = Arc::new(Pacemaker::new(
            keys.clone(),
            config.me,
            timeouts,
            backoff.clone(),
            tasks.clone(),
        ));
        let heartbeats = Arc::new(Heartbeats::new(
            links.clone(),
            certificates.clone(),
            pacemaker.clone(),
            work.clone(),
            tasks.clone(),
        ));
        let compact = Arc::new(CompactBlocks::new(
            app.clone(),
            keys.clone(),
            blocks.clone(),
            certificates.clone(),
        ));
        let outbox = Arc::new(Outbox::new(tasks.clone()));
        let votes = Arc::new(VoteStorage::new(
            vote_folder,
            votes,
            vote_count,
            outbox.clone(),
            tasks.clone(),
        ));
        let network = Arc::new(Network::new(keys, links.clone(), outbox, votes.clone()));
        let calls = AppCalls::new(app.clone(), config, tasks.clone());
        let demand = Arc::new(Demand {
            app: calls.clone(),
            follower: follower.clone(),
            pacemaker: pacemaker.clone(),
            heartbeats: heartbeats.clone(),
            timeouts,
        });
        let asked = joiner.clone();
        let automaton = Automaton::new(
            calls,
            Arc::new(move |view| asked.is_unsure_of(view)),
            follower.clone(),
            network.clone(),
            compact.clone(),
            pacemaker.clone(),
            timeouts,
        );
        Arc::new(Self {
            probe: Arc::new(Probe::new(links.clone(), backoff.clone(), sync_disks, tasks.clone())),
            rivals: Arc::new(Rivals::new(app.clone(), blocks.clone())),
            links,
            blocks,
            certificates,
            joiner,
            work,
            app,
            tasks,
            backoff,
            follower,
            automaton,
            votes,
            network,
            compact,
            pacemaker,
            heartbeats,
            demand,
            behind: Mutex::default(),
        })
    }

    /// Runs until something fails.
    pub async fn run(&self, context: impl Environment) -> Error {
        self.tasks.spawn(self.blocks.clone().write());
        self.tasks.spawn(self.network.outbox.clone().release());
        self.tasks.spawn(self.follower.clone().follow());
        self.tasks.spawn(self.follower.clone().deliver());
        self.tasks.spawn(self.follower.clone().announce_lag());
        self.tasks.spawn(self.rivals.clone().compare());
        self.tasks.spawn(self.probe.clone().time_disks());
        let rng = context.child("confirming");
        let mut context = Context::new(
            context,
            self.votes.clone(),
            self.backoff.clone(),
            self.pacemaker.clone(),
            self.tasks.clone(),
        );
        let take_part = async {
            let guard = self.joiner.join(&mut context).await?;
            self.tasks.spawn(self.votes.clone().write_behind());
            self.tasks.spawn(self.joiner.clone().wait_out_silence(guard.clone()));
            self.tasks.spawn(self.joiner.clone().confirm(rng));
            self.tasks.spawn(self.heartbeats.clone().send(guard.clone(), self.app.clone()));
            self.tasks.spawn(self.heartbeats.clone().send_when_overdue(guard.clone()));
            self.tasks.spawn(self.demand.clone().watch());
            self.tasks.spawn(self.probe.clone().ping());
            Err::<Infallible, _>(engine::run(context, self.automaton.clone(), guard).await)
        };
        tokio::select! {
            biased;
            error = self.tasks.failed() => error,
            Err(error) = take_part => error,
        }
    }

    pub fn receive(&self, from: NodeId, channel: Channel, bytes: Bytes) {
        if !self.links.admit(from, channel, &bytes) {
            return;
        }
        match channel {
            Channel::Votes => {
                self.joiner.note_vote(from, &bytes);
                if let Ok(vote) = Vote::decode(bytes.clone()) {
                    self.pacemaker.note_vote(from, &vote);
                }
                self.network.deliver(from, channel, bytes);
            }
            Channel::Certificates | Channel::Resolver => {
                if self
                    .network
                    .unfinal_view(channel, &bytes)
                    .is_none_or(|view| self.may_leap_to(view))
                {
                    self.network.deliver(from, channel, bytes);
                }
            }
            Channel::Control => match borsh::from_slice(&bytes) {
                Ok(Control::Hello { nonce, has_forgotten }) => {
                    self.joiner.answer_hello(from, nonce, has_forgotten)
                }
                Ok(Control::Status(status)) => self.joiner.note_status(from, status),
                Ok(Control::WantBlock(digest)) => self.blocks.serve_block(from, digest),
                Ok(Control::WantHistory { first, last }) => {
                    self.blocks.serve_history(from, first, last)
                }
                Ok(Control::HistoryFollows { more, len }) => {
                    self.blocks.note_history_follows(from, more, len)
                }
                Ok(Control::Heartbeat(heartbeat)) => {
                    // The stored block counts. A node that lost its journal has its certificates from its peers.
                    let tip = self.blocks.store.tip();
                    let names_another =
                        heartbeat.final_block.is_some_and(|block| block != tip.digest);
                    if heartbeat.final_view == tip.view && names_another {
                        self.rivals.note_disagreement(from);
                    }
                    self.heartbeats.hear(from, heartbeat);
                }
                Ok(Control::Lagging(is_lagging)) => self.links.note_lagging(from, is_lagging),
                Ok(Control::Ping(number)) => self.probe.note_ping(from, number),
                Ok(Control::Pong(number, pace)) => self.probe.note_pong(from, number, pace),
                Ok(Control::Rival(header)) => self.rivals.note_shown(from, header),
                Err(error) => tracing::debug!(%from, %error, "ignoring a malformed message"),
            },
            Channel::Blocks => self.blocks.receive_block(from, bytes),
            Channel::Compact => self.compact.receive(from, &bytes),
            Channel::History => self.blocks.receive_history(from, bytes),
            Channel::Gossip => self.app.message(from, bytes),
        }
    }

    /// Given a certificate that finalizes nothing, the engine opens a request for every view since its last final block.
    /// So a node that is far behind waits for a finalization, unless an honest peer says that there is none.
    fn may_leap_to(&self, view: u64) -> bool {
        let (final_view, earliest) =
            (self.certificates.final_view(), view.saturating_sub(LONGEST_LEAP));
        earliest <= final_view || self.heartbeats.has_honest_peer_in(earliest, final_view)
    }

    fn is_stuck_at(&self, applied_view: u64) -> bool {
        let mut behind = self.behind.lock();
        behind.take_if(|(view, _)| *view != applied_view);
        if self.certificates.final_view() <= applied_view {
            return false;
        }
        let (_, since) = behind.get_or_insert((applied_view, self.tasks.now()));
        self.tasks.since(*since) >= STUCK
    }

    pub fn mode(&self) -> Mode {
        let (view, applied) = (self.certificates.view(), self.follower.applied());
        let joined = self.joiner.state.lock().mode;
        match joined {
            Mode::Voting if self.certificates.final_view() > applied.view + FAR_BEHIND => {
                Mode::CatchingUp
            }
            Mode::Voting if self.network.outbox.lag() >= STUCK => Mode::CatchingUp,
            Mode::Voting if self.is_stuck_at(applied.view) => Mode::CatchingUp,
            Mode::Voting if !self.joiner.may_vote_after(view) => Mode::Rejoining,
            mode => mode,
        }
    }

    pub fn health(&self) -> Health {
        let lately = self.backoff.current() + Duration::from_secs(2);
        let unheard =
            self.links.others().filter(|n| !self.links.heard_within(*n, lately)).collect();
        let (view, applied) = (self.certificates.view(), self.follower.applied());
        let not_voting =
            self.links.others().filter(|n| !self.links.voted_within(*n, lately)).collect();
        // Far from its last final block the board pauses between blocks, and that is no rest.
        let is_block_owed = is_unsettled(view + 1, self.certificates.final_view());
        // Nor is the others' rest any use to a node that lacks their last block.
        let rests = !is_block_owed && applied.view >= self.certificates.final_view();
        // Peers whose disks hang are in the next view by their own unsent votes, while the board has not moved.
        let next_view = self.pacemaker.position().view.max(view + 1) + 1;
        Health {
            mode: self.mode(),
            view,
            height: applied.height,
            last_seen_resting: self.heartbeats.last_seen_resting().filter(|_| rests),
            is_left_behind: applied.view < self.certificates.final_view()
                || self.heartbeats.has_honest_peer_with_block_after(applied.view)
                || self.pacemaker.has_honest_peer_after(next_view),
            received: self.links.received(),
            timings: self.tasks.stopwatch.read(),
            unheard,
            not_voting,
            stranded: self.joiner.stranded(),
        }
    }
}

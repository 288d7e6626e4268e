//! One node's board: the state that its tasks share, and where each message goes.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_protocol::chain::{Committee, NodeId};
use tokio::sync::Notify;

use crate::{
    App, Config, Error, Health, Mode, Outlet, Timeouts,
    engine::{self, Certified, Host, Keys, Mailboxes, Patience},
    fetch::Arrivals,
    guard::{Guard, Mark},
    join,
    links::{Lane, Links, Wire},
    message::{Control, Status},
    runtime::Runtime,
    store::Store,
};

/// A voting node whose app is this many views behind is catching up again.
const FAR_BEHIND: u64 = 100;

/// What a node is made of, real or simulated.
pub(crate) struct Parts {
    pub app: Arc<dyn App>,
    pub outlet: Arc<dyn Outlet>,
    pub keys: Arc<Keys>,
    pub store: Store,
    pub mark: Mark,
    pub wire: Box<dyn Wire>,
    pub runtime: Arc<dyn Runtime>,
}

pub(crate) struct Node {
    pub committee: Committee,
    pub timeouts: Timeouts,
    pub app: Arc<dyn App>,
    pub outlet: Arc<dyn Outlet>,
    pub keys: Arc<Keys>,
    pub store: Store,
    pub mark: Mark,
    pub links: Links,
    pub runtime: Arc<dyn Runtime>,
    pub patience: Arc<Patience>,
    pub mailboxes: Mailboxes,
    /// Set once the node knows up to which view it must be silent.
    pub guard: OnceLock<Arc<Guard>>,
    /// Signals that the app has new work.
    pub work: Notify,
    clock_offset_ms: Arc<AtomicI64>,
    state: Mutex<State>,
    changed: Notify,
}

/// All that a node's tasks wait for.
#[derive(Default)]
pub(crate) struct State {
    pub mode: Mode,
    pub certified: Certified,
    /// Until then `certified` is not all that the node knows, and it answers no hello.
    pub journal_read: bool,
    pub arrivals: Arrivals,
    /// The height and the view of the last block that the app has taken.
    pub applied_height: u64,
    pub applied_view: u64,
    /// Answers to this node's hello that it has not yet read, the last one of each peer.
    pub statuses: BTreeMap<NodeId, Status>,
    /// Each peer's last vote, in case that peer forgets it.
    pub last_votes: BTreeMap<NodeId, Vec<u8>>,
    failure: Option<Error>,
}

impl Node {
    pub fn new(config: &Config, parts: Parts) -> Arc<Self> {
        let Parts { app, outlet, keys, store, mark, wire, runtime } = parts;
        let nodes = config.committee.keys().len();
        let timeouts = config.timeouts.for_nodes(nodes);
        Arc::new(Self {
            committee: config.committee.clone(),
            timeouts,
            links: Links::new(config.me, nodes, wire, outlet.clone(), runtime.clone()),
            patience: Arc::new(Patience::new(timeouts.view, runtime.now())),
            mailboxes: Mailboxes::default(),
            guard: OnceLock::new(),
            work: Notify::new(),
            clock_offset_ms: config.clock_offset_ms.clone(),
            state: Mutex::default(),
            changed: Notify::new(),
            app,
            outlet,
            keys,
            store,
            mark,
            runtime,
        })
    }

    /// Runs until something fails. `journal` is the storage for the engine's votes.
    pub async fn run<E: Host>(
        self: &Arc<Self>,
        context: E,
        journal: impl commonware_runtime::Storage,
    ) -> Error {
        self.spawn(Self::follow);
        self.spawn(Self::deliver);
        let mut context = engine::Context::new(context, journal, self.patience.clone());
        let take_part = async {
            let guard = join::join(self, &mut context).await?;
            self.spawn(Self::show_certificates);
            Err::<Infallible, _>(engine::run(self, context, guard).await)
        };
        tokio::select! {
            biased;
            error = self.until(|state| state.failure.clone()) => error,
            Err(error) = take_part => error,
        }
    }

    pub fn receive(self: &Arc<Self>, from: NodeId, lane: Lane, bytes: Bytes) {
        if !self.links.admit(from, lane, &bytes) {
            return;
        }
        match lane {
            Lane::Votes | Lane::Certificates | Lane::Resolver => {
                self.pass_to_engine(from, lane, bytes)
            }
            Lane::Control => match borsh::from_slice(&bytes) {
                Ok(Control::Hello(nonce)) => self.answer_hello(from, nonce),
                Ok(Control::Status(status)) => {
                    drop(self.update(|s| s.statuses.insert(from, status)))
                }
                Ok(Control::WantBlock(digest)) => self.serve_block(from, digest),
                Ok(Control::WantHistory(height)) => self.serve_history(from, height),
                Err(error) => tracing::debug!(%from, %error, "ignoring a malformed message"),
            },
            Lane::Blocks => self.update(|state| state.arrivals.add_block(from, bytes)),
            Lane::History => self.update(|state| state.arrivals.add_history(from, bytes)),
            Lane::Gossip => self.app.message(from, bytes),
        }
    }

    pub fn health(&self) -> Health {
        let lately = self.patience.current() + Duration::from_secs(2);
        let unheard =
            self.links.others().filter(|n| !self.links.heard_within(*n, lately)).collect();
        let state = self.state.lock();
        let view = state.certified.view();
        let mode = match state.mode {
            Mode::Voting if state.certified.final_view() > state.applied_view + FAR_BEHIND => {
                Mode::CatchingUp
            }
            Mode::Voting if !self.may_vote_after(view) => Mode::Rejoining,
            mode => mode,
        };
        Health {
            mode,
            view,
            height: state.applied_height,
            received: self.links.received(),
            unheard,
        }
    }

    /// Whether the guard lets the node vote in the view after `view`.
    pub fn may_vote_after(&self, view: u64) -> bool {
        self.guard.get().is_some_and(|guard| guard.may_vote(view + 1))
    }

    /// The time that the app is told.
    pub fn now_ms(&self) -> u64 {
        let now = self.runtime.now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        (now.as_millis() as u64).saturating_add_signed(self.clock_offset_ms.load(Relaxed))
    }

    /// Reads the state, or changes it in a way that no task waits for.
    pub fn state<T>(&self, look: impl FnOnce(&mut State) -> T) -> T {
        look(&mut self.state.lock())
    }

    /// Changes the state, and wakes the tasks that wait.
    pub fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let result = self.state(change);
        self.changed.notify_waiters();
        result
    }

    /// Waits until `find` finds something. The store's changes count as the state's.
    pub async fn until<T>(&self, mut find: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = pin!(self.changed.notified());
            if let Some(found) = self.state(&mut find) {
                return found;
            }
            changed.await;
        }
    }

    pub async fn until_true(&self, mut holds: impl FnMut(&mut State) -> bool) {
        self.until(|state| holds(state).then_some(())).await;
    }

    /// Starts a task whose failure is the node's.
    pub fn spawn<F>(self: &Arc<Self>, task: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = Result<(), Error>> + Send + 'static,
    {
        let (node, task) = (self.clone(), task(self.clone()));
        self.runtime.spawn(Box::pin(async move {
            if let Err(error) = task.await {
                node.fail(error);
            }
        }));
    }

    /// Runs disk work or the app's slow calls. A failure is the node's even if nobody waits for it.
    pub async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let node = self.clone();
        let work = move || work(&node).inspect_err(|error| node.fail(error.clone()));
        self.runtime.blocking(work).await
    }

    fn fail(&self, error: Error) {
        self.update(|state| {
            state.failure.get_or_insert(error);
        });
    }
}

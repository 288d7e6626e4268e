//! A node's status: how far the round has come, and what holds it up.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use parmix_api::{BatchStatus, LOST_SECRET, LostBlobs, Stalled, Status, TaskStatus, Waiting};
use parmix_core::{
    Health, closing::SealWait, peers::Contact, scheduler::Routes, tuning::presence::HEARTBEAT_MS,
};
use parmix_crypto::{BatchId, ServerId, Step};
use parmix_protocol::{
    Mix, Progress, Round, Stage, Task,
    chain::NodeId,
    register::Standing,
    result::{Blame, RemixReport},
    shortfall::{MAX_LOCAL_SHORTFALLS, Shortfall},
};

use super::Node;
use crate::Error;

pub(super) const STRANDED: &str = "they have lost their journals, and too few nodes remember the board for them to \
                        vote safely. Waiting will not help: start them from the disks that they last ran \
                        on, or hold a new round";

pub(super) const FORKED: &str = "the board has forked, so this node gives no receipts and decrypts nothing. Keep its \
                        folder as evidence, and tell the organiser. A further vote needs a new register";

const OLD_BOARD: &str = "the board has stopped for good: this round is of parmix 0.3.0, whose boards no longer run. \
                         Unless another node has its end, hold a new round";

/// The nodes that cannot play their part, as this node sees it.
#[derive(Default)]
struct Missing {
    absent: Vec<NodeId>,
    catching_up: Vec<NodeId>,
    /// Nodes that have sent no vote for some seconds, whatever their heartbeats say.
    not_voting: Vec<NodeId>,
    /// Servers that cannot work. None is listed while the board stands still, since then all say so.
    unable: Vec<ServerId>,
}

/// What a round can wait for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    NewProposal,
    Quorum,
    Deals,
    Members,
    Words,
    HeldSeal,
    Servers,
    Confirmations,
}

/// How long the round has waited, in one stage and with no gap.
#[derive(Default)]
pub(crate) struct Wait {
    latest: Option<(Stage, Need)>,
    noted_at_ms: u64,
    /// Each need has its own sum, so a short wait does not inherit the age of the outage before it,
    /// and a node that comes and goes cannot keep a long one recent.
    waited_ms: BTreeMap<Need, u64>,
}

impl Wait {
    /// A healthy round waits longest for a seal that is held back, and that lasts a minute at most.
    const RECENT_MS: u64 = 90_000;

    fn note(&mut self, waits: Option<(Stage, Need)>, now_ms: u64) {
        match (self.latest, waits) {
            (Some((before, need)), Some((stage, _))) if before == stage => {
                self.waited_ms.insert(need, self.age_ms((stage, need), now_ms));
            }
            _ => self.waited_ms.clear(),
        }
        (self.latest, self.noted_at_ms) = (waits, now_ms);
    }

    fn age_ms(&self, (stage, need): (Stage, Need), now_ms: u64) -> u64 {
        let Some((_, latest)) = self.latest.filter(|&(it, _)| it == stage) else { return 0 };
        let running_ms = if latest == need { now_ms.saturating_sub(self.noted_at_ms) } else { 0 };
        self.waited_ms.get(&need).unwrap_or(&0) + running_ms
    }

    fn is_recent(&self, waits: (Stage, Need), now_ms: u64) -> bool {
        self.age_ms(waits, now_ms) < Self::RECENT_MS
    }
}

impl Node {
    /// This node's view of the round.
    pub fn status(&self) -> Status {
        // Asked first, or a node that catches up meanwhile would vouch for an old snapshot.
        let may_answer = self.may_answer();
        let snapshot = self.ledger.snapshot();
        let progress = snapshot.progress.as_ref();
        let health = self.health();
        let missing = self.missing(&health);
        let batches = progress.mix().map(|mix| batch_statuses(progress, mix));
        let lost_secret = self.lost_secret();
        let waiting = waiting(progress, &missing, &health).filter(|_| !self.is_withdrawn());
        let waiting = waiting.map(|(need, waiting)| {
            let recent =
                self.wait.lock().is_recent((progress.stage(), need), self.clock.steady_ms());
            Waiting { recent, ..waiting }
        });
        Status {
            round: self.round().id(),
            node: self.me,
            ready: may_answer && health.is_ready() && !lost_secret,
            caught_up: may_answer,
            now_ms: self.clock.now_ms(),
            height: snapshot.height,
            stage: progress.stage(),
            // Its peers may know of a withdrawal that its own board, which nobody runs any more, will never show.
            standing: self.standing().map(|standing| match standing {
                Standing::Approved if self.folder.is_withdrawn() => Standing::Withdrawn,
                standing => standing,
            }),
            cutoff_ms: self.ledger.cutoff_ms(),
            base_cutoff_ms: Some(progress.base_cutoff_ms()),
            extension: self.ledger.extension(),
            inputs: progress.inputs(),
            late_inputs: progress.turnout().iter().map(|it| it.inputs - it.counted()).sum(),
            shortfalls: shortfalls(progress),
            electorate: progress.credentials().entitled(),
            roll_changes: progress.credentials().alterations(),
            waiting,
            stalled: self.stalled(&health),
            clock_error_ms: health.clock_error_ms,
            time_unauthenticated: self.clock.fault.lock().is_some(),
            kept_waiting_ms: self.turned_away.kept_waiting_ms(),
            own_call_failed: self.turned_away.own_call_failed() && !progress.closed(),
            turned_away: self.turned_away.all(),
            lost_blobs: self.lost_blobs(&health),
            lost_secret,
            secret_overdue: self.is_secret_overdue(progress),
            archived_by: progress.archived_by().iter().copied().collect(),
            key_retired: progress.is_key_retired(),
            absent: missing.absent,
            batches: batches.unwrap_or_default(),
            blamed: Blame::all(progress.blamed()),
            withdrawn: progress.withdrawn().iter().copied().collect(),
            abort_requests: progress.abort_requests().keys().copied().collect(),
            gave_up: health.gave_up,
            forked_at: health.forked_at,
            end_height: progress.ended().and_then(Progress::end_height),
            missing: health.missing_blobs,
            remixes: RemixReport::all(progress),
            remixing: progress.ending().is_none() && progress.mix().is_some_and(Mix::is_remixing),
            tallies_differ: self.results.tallies_differ.lock().clone(),
            mirror: self.results.mirror.status(),
            usage: self.results.meters.usage(),
            seal_to_result: self.results.published.get().map(|published| published.cost),
        }
    }

    /// What keeps this node from being healthy, other than catching up, in words for its operator.
    pub(crate) fn trouble(&self) -> Option<String> {
        self.trouble_with(&self.health())
    }

    fn trouble_with(&self, health: &Health) -> Option<String> {
        let clock = health.clock_error_ms.map(|error_ms| {
            let way = if error_ms > 0 { "ahead of" } else { "behind" };
            format!("this node's clock is {way} most other nodes'; check that NTP runs")
        });
        let stalled = self.stalled(health).map(|stalled| stalled.message);
        let secret = self.lost_secret().then(|| LOST_SECRET.to_owned());
        let blobs = self.lost_blobs(health).map(|lost| lost.message);
        let woken =
            health.has_just_woken.then(|| "this node stood still, and is catching up".to_owned());
        let behind = health
            .is_behind
            .then(|| "this node is catching up on blocks that it missed; if that lasts, check whether its disk or its link is slow".to_owned());
        let seal = health.is_seal_overdue.then(|| {
            match waiting(&self.ledger.snapshot().progress, &self.missing(health), health) {
                Some((_, Waiting { message, .. })) => {
                    format!("the seal is overdue, and is {message}")
                }
                None => "the cutoff has passed, and the board has neither sealed nor moved it"
                    .to_owned(),
            }
        });
        // A board that has stopped explains a late seal.
        let stalled = stalled.or(seal);
        let fork = health.forked_at.map(|_| FORKED.to_owned());
        let troubles = Vec::from_iter(
            [fork, clock, stalled, woken, behind, secret, blobs].into_iter().flatten(),
        );
        (!troubles.is_empty()).then(|| troubles.join("; "))
    }

    /// Logs each change in what is wrong with this node, and times the round's waits.
    pub(crate) async fn log_trouble(self: Arc<Self>) -> Result<(), Error> {
        let mut logged = None;
        loop {
            tokio::time::sleep(Duration::from_millis(HEARTBEAT_MS)).await;
            let health = self.health();
            self.time_wait(&health);
            let trouble = self.trouble_with(&health);
            match &trouble {
                _ if trouble == logged => {}
                Some(trouble) => tracing::warn!("{trouble}"),
                None => tracing::info!("this node is healthy again"),
            }
            logged = trouble;
        }
    }

    fn time_wait(&self, health: &Health) {
        let progress = self.ledger.snapshot().progress;
        let waiting = waiting(&progress, &self.missing(health), health);
        self.wait
            .lock()
            .note(waiting.map(|(need, _)| (progress.stage(), need)), self.clock.steady_ms());
    }

    fn is_secret_overdue(&self, progress: &Progress) -> bool {
        let ended_cutoff_ms = progress.ended().map(Progress::cutoff_ms);
        self.folder.is_secret_overdue(
            self.round().manifest().times,
            ended_cutoff_ms,
            self.clock.now_ms(),
        )
    }

    /// The answers' record must be available even if the board never finishes the comments.
    pub(crate) fn may_serve(&self) -> bool {
        self.may_answer() || self.results.answers.get().is_some()
    }

    /// A retired round has no secret by design, and one that waits for this operator's approval has lost nothing.
    fn lost_secret(&self) -> bool {
        let is_needed = self.server().is_some() && !self.is_finished() && !self.has_worker();
        let is_lost = || self.is_secret_damaged.load(SeqCst) || !self.folder.has_secret();
        is_needed && is_lost() && !self.folder.is_retired()
    }

    fn lost_blobs(&self, health: &Health) -> Option<LostBlobs> {
        let me = self.server()?;
        let lost = &health.owed_blobs;
        let first = lost.first()?;
        let others = first.holders.iter().filter(|&&it| it != me).map(|&it| NodeId::from(it));
        let mut message = format!(
            "this server lacks blobs that it signed for, such as blobs/{} of the {}, and is \
             fetching them; {} signed for that one too",
            first.blob.digest,
            first.task,
            names(self.round(), &Vec::from_iter(others)),
        );
        if self.ledger.snapshot().progress.is_key_retired() {
            message += ". The key is retired, so if nobody has a copy, the record is lost for good";
        }
        Some(LostBlobs { count: lost.len(), blob: first.blob.digest, message })
    }

    /// Whether its register has a successor, and so will never seal it.
    pub(crate) fn is_superseded(&self) -> bool {
        self.register.as_ref().is_some_and(|register| register.successor().is_some())
            && self.standing().is_some_and(|standing| standing.is_pending())
    }

    fn stalled(&self, health: &Health) -> Option<Stalled> {
        let progress = self.ledger.snapshot().progress;
        if self.register.is_none() && progress.ending().is_none() {
            let for_ms = self.clock.now_ms().saturating_sub(progress.passed_ms());
            return Some(Stalled {
                for_ms,
                nodes: Vec::new(),
                for_good: true,
                message: OLD_BOARD.into(),
            });
        }
        if self.is_superseded() {
            let for_ms = health.stalled_for_ms.unwrap_or(0);
            let message =
                "this round cannot go on, since the roll has passed to a later register".into();
            return Some(Stalled { for_ms, nodes: Vec::new(), for_good: true, message });
        }
        let for_ms = health.stalled_for_ms?;
        if let stranded @ [_, ..] = self.chain.health().stranded.as_slice() {
            let Waiting { nodes, message, .. } =
                waiting_for(self.round(), stranded.to_vec(), STRANDED);
            let message = format!("the board has stopped, and is {message}");
            return Some(Stalled { for_ms, nodes, for_good: true, message });
        }
        let (nodes, message) = match waiting_for_quorum(self.round(), &self.missing(health)) {
            Some(Waiting { nodes, message, .. }) => (nodes, format!("the board has stopped, and is {message}")),
            None if self.chain.health().is_left_behind => (Vec::new(), "the board has stopped at this node, although the others have gone on; check whether its disk hangs or its link is slow".to_owned()),
            None => (Vec::new(), "the board has stopped, although this node hears votes from enough others; they may be overloaded, or unable to hear each other".to_owned()),
        };
        Some(Stalled { for_ms, nodes, for_good: false, message })
    }

    fn missing(&self, health: &Health) -> Missing {
        let board = self.chain.health();
        // The others may have finished the round, and then they send no heartbeats for it.
        if board.is_left_behind {
            return Missing::default();
        }
        let Contact { in_step, present, .. } =
            self.core.contact(self.caught_up(), self.driver.clock.now());
        let can_work =
            |&it: &_| present.contains(&it) && (self.has_worker() || Some(it) != self.server());
        let unable = self.round().servers().filter(|server| in_step && !can_work(server));
        let (absent, catching_up) = (health.absent.clone(), health.catching_up.clone());
        Missing { absent, catching_up, not_voting: board.not_voting, unable: unable.collect() }
    }
}

fn batch_statuses(progress: &Progress, mix: &Mix) -> Vec<BatchStatus> {
    let routes = Routes::new(progress, mix);
    mix.all_batches().map(|batch| batch_status(&routes, mix, batch)).collect()
}

fn batch_status(routes: &Routes, mix: &Mix, batch: BatchId) -> BatchStatus {
    let offers = |task| mix.offers_for(task).map(|offered| offered.id().author).collect();
    let status = |task| TaskStatus {
        due: mix.is_due(task),
        first_choice: routes.first_choice(mix, task),
        offers: offers(task),
        accepted: mix.accepted_offer(task).map(|offered| offered.id().author),
    };
    BatchStatus {
        batch,
        track: mix.track_of(batch).name(),
        size: mix.track_of(batch).layout().size(batch),
        first_step: mix.steps_of(batch).start,
        dealt_on: !mix.track_of(batch).layout().is_decrypted(batch),
        steps: mix
            .steps_of(batch)
            .map(|k| status(Task::Shuffle { batch, step: Step(k) }))
            .collect(),
        shares: offers(Task::Share { batch }),
        output: status(Task::Output { batch }),
    }
}

/// Why the board cannot go on, if too few nodes take part.
fn waiting_for_quorum(round: &Round, missing: &Missing) -> Option<Waiting> {
    let (nodes, quorum) = (round.manifest().node_count(), round.committee().quorum());
    let causes = [
        (&missing.absent, ""),
        (&missing.catching_up, " to have caught up"),
        (&missing.not_voting, " to vote"),
    ];
    let mut out = BTreeSet::new();
    causes.into_iter().find_map(|(more, to_do)| {
        out.extend(more);
        (nodes - out.len() < quorum).then(|| {
            let why = format!("the board needs {quorum} of its {nodes} nodes{to_do}");
            waiting_for(round, out.iter().copied().collect(), &why)
        })
    })
}

fn waiting(progress: &Progress, missing: &Missing, health: &Health) -> Option<(Need, Waiting)> {
    let (round, keygen) = (progress.round(), progress.keygen());
    // A node that is working through old blocks knows only what the round once waited for.
    if progress.ending().is_some() || health.is_behind {
        return None;
    }
    let is_unopened = matches!(progress.stage(), Stage::KeyGeneration | Stage::Ready);
    if round.manifest().is_outdated() && is_unopened {
        let message = "waiting for the organiser to run `parmix propose` again: this round is of an \
                       earlier protocol version, and will not open";
        return Some((
            Need::NewProposal,
            Waiting { nodes: Vec::new(), message: message.into(), recent: true },
        ));
    }
    if let Some(waiting) = waiting_for_quorum(round, missing) {
        return Some((Need::Quorum, waiting));
    }
    if let Some(silent) = health.missing_members {
        let message = format!(
            "waiting for members: at least {} who were about to vote fell silent together, and few others get \
             through. Check the way from members to the servers. Each of them can hold the seal for a twentieth of `auto_extend`",
            silent.members
        );
        return Some((Need::Members, Waiting { nodes: Vec::new(), message, recent: true }));
    }
    let servers = |keep: &dyn Fn(&ServerId) -> bool| -> Vec<NodeId> {
        round.servers().filter(keep).map(NodeId::from).collect()
    };
    let out = |server: &ServerId| {
        missing.unable.contains(server) || progress.blamed().contains_key(server)
    };
    let absent_servers = || {
        let absent = servers(&|&server| missing.absent.contains(&server.into()));
        Some(absent).filter(|absent| !absent.is_empty())
    };
    let (need, waited_for, why) = match progress.stage() {
        Stage::KeyGeneration if keygen.keys().is_none() => {
            let why = "the key needs their deals".to_owned();
            (Need::Deals, servers(&|it| !keygen.dealt().contains(it)), why)
        }
        Stage::Intake if health.seal_wait == Some(SealWait::Words) => {
            let why = format!(
                "the seal needs the word of {} servers that were well in the closing period, or \
                 else {} must consent to a later cutoff",
                round.threshold(),
                round.majority(),
            );
            (Need::Words, absent_servers()?, why)
        }
        // A server that has just woken holds back too, for a moment and for nobody.
        Stage::Intake
            if health.seal_wait == Some(SealWait::Operators) && !health.consenting.is_empty() =>
        {
            let why = "some servers have consented to a later cutoff, and hold up the seal in case \
                       others join them, for a minute at most";
            let may_join = || servers(&|server| !health.consenting.contains(server));
            (Need::HeldSeal, absent_servers().unwrap_or_else(may_join), why.to_owned())
        }
        _ if progress.seal().is_some() && servers(&|it| !out(it)).len() < round.threshold() => {
            let why = format!("mixing needs {} servers that can work", round.threshold());
            (Need::Servers, servers(&out), why)
        }
        _ => {
            let group = progress.mix()?.to_confirm().into_iter().next()?;
            let needed = round.confirmations_needed();
            let why = format!("strict secrecy needs {needed} servers to confirm the mix");
            (Need::Confirmations, servers(&|it| !group.confirmed_by.contains(it)), why)
        }
    };
    Some((need, waiting_for(round, waited_for, &why)))
}

fn waiting_for(round: &Round, nodes: Vec<NodeId>, why: &str) -> Waiting {
    let message = format!("waiting for {}: {why}", names(round, &nodes));
    Waiting { nodes, message, recent: true }
}

fn names(round: &Round, nodes: &[NodeId]) -> String {
    let name = |&node: &NodeId| Some(format!("{} (node {node})", round.node(node)?.name));
    Vec::from_iter(nodes.iter().filter_map(name)).join(", ")
}

#[test]
fn a_wait_is_recent_until_it_has_outlasted_those_of_a_healthy_round() {
    let mut wait = Wait::default();
    assert!(wait.is_recent((Stage::Intake, Need::Quorum), 500_000));
    for now_ms in [500_000, 560_000] {
        wait.note(Some((Stage::Intake, Need::Quorum)), now_ms);
    }
    assert!(wait.is_recent((Stage::Intake, Need::Quorum), 561_000));
    assert!(!wait.is_recent((Stage::Intake, Need::Quorum), 590_000));
    assert!(wait.is_recent((Stage::Decrypting, Need::Quorum), 590_000));
    wait.note(None, 591_000);
    wait.note(Some((Stage::Intake, Need::Quorum)), 592_000);
    assert!(wait.is_recent((Stage::Intake, Need::Quorum), 593_000));
}

#[test]
fn a_wait_does_not_inherit_the_age_of_an_outage() {
    for waits in [(Stage::Intake, Need::HeldSeal), (Stage::Decrypting, Need::Confirmations)] {
        let mut wait = Wait::default();
        wait.note(Some((waits.0, Need::Quorum)), 0);
        assert!(wait.is_recent(waits, 100_000));
        wait.note(Some(waits), 100_000);
        assert!(wait.is_recent(waits, 189_000));
        assert!(!wait.is_recent(waits, 190_000));
    }
}

#[test]
fn a_node_that_comes_and_goes_keeps_no_wait_recent() {
    let turns = [Need::Quorum, Need::Confirmations].map(|need| (Stage::Decrypting, need));
    let mut wait = Wait::default();
    for turn in 0..=18 {
        wait.note(Some(turns[turn % 2]), turn as u64 * 10_000);
    }
    assert!(turns.iter().all(|&waits| !wait.is_recent(waits, 180_000)));
}

/// What a close would lose. Only a chair can act on the constituencies' own questions, and a thousand may be short.
fn shortfalls(progress: &Progress) -> Vec<Shortfall> {
    let (round, mut all) = (progress.round(), progress.shortfalls());
    if round.manifest().early_close().is_some() && !progress.closed() {
        all.extend(Shortfall::local(round, progress.turnout()).take(MAX_LOCAL_SHORTFALLS));
    }
    all
}

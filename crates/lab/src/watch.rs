//! Follows every node through its public port, as any observer could.

use std::time::{Duration, Instant};

use parmix_api::{Status, Usage};
use parmix_client::Client;
use parmix_protocol::{Stage, ballot::Comments, chain::NodeId};
use tokio::{sync::watch, task::JoinSet, time};

use crate::{judge::RoundOutcome, meter::UsageTotal};

/// The time between asking one node and asking the next.
const STAGGER: Duration = Duration::from_millis(10);
const LEAST_INTERVAL: Duration = Duration::from_millis(100);
/// A status lists every batch. With more than these the nodes take turns, or watching them would slow them down.
const BATCHES_PER_INTERVAL: usize = 64;
/// The interval while nothing is being timed.
const CALM_INTERVAL: Duration = Duration::from_secs(1);

/// What the nodes have reported so far.
#[derive(Default)]
pub struct View {
    /// The latest status of each honest node.
    pub statuses: Vec<Option<Status>>,
    /// When each of those was asked for.
    asked: Vec<Option<Instant>>,
    totals: Vec<UsageTotal>,
    /// All nodes' CPU while early batches were being mixed before the seal. Intake during that time is in it too.
    pub early_cpu_s: f64,
    /// When an honest node first said that the inputs were sealed.
    pub sealed: Option<Instant>,
    /// With comments apart, when an honest node first served the tally of the answers.
    pub answers_served: Option<Instant>,
    /// The outcome, as an honest node first reported it.
    pub ending: Option<Ending>,
    /// Each thing that an honest node has said it is waiting for.
    pub waited_for: Vec<String>,
}

/// How the round ended, when that was first served, and by whom.
#[derive(Clone, Copy)]
pub struct Ending {
    pub outcome: RoundOutcome,
    pub at: Instant,
    pub node: NodeId,
}

/// Keeps a [`View`] up to date until it is dropped.
pub struct Watch {
    pub view: watch::Receiver<View>,
    _followers: JoinSet<()>,
}

impl Watch {
    /// Starts to poll `nodes` nodes. Of what the `liars` report, only their resource usage is kept.
    ///
    /// Until `calm_until` it asks seldom, so that its own handshakes are not counted as the members' cost.
    pub fn start(
        client: &Client,
        nodes: usize,
        liars: &[usize],
        calm_until: Option<Instant>,
    ) -> Self {
        let (sender, view) = watch::channel(View {
            statuses: vec![None; nodes],
            asked: vec![None; nodes],
            totals: vec![UsageTotal::default(); nodes],
            ..View::default()
        });
        let interval = LEAST_INTERVAL.max(STAGGER * nodes as u32);
        let followers = (0..nodes).map(|node| {
            let (client, sender, honest) = (client.clone(), sender.clone(), !liars.contains(&node));
            async move {
                let mut ticks =
                    time::interval_at(time::Instant::now() + STAGGER * node as u32, interval);
                ticks.set_missed_tick_behavior(time::MissedTickBehavior::Skip);
                for tick in node.. {
                    ticks.tick().await;
                    let batches = sender.borrow().furthest().map_or(0, |it| it.batches.len());
                    if !tick.is_multiple_of((1 + batches / BATCHES_PER_INTERVAL).min(nodes)) {
                        continue;
                    }
                    ask(&client, NodeId(node as u16), honest, &sender).await;
                    if calm_until.is_some_and(|until| Instant::now() + 2 * CALM_INTERVAL < until) {
                        time::sleep(CALM_INTERVAL).await;
                    }
                }
            }
        });
        Self { view, _followers: followers.collect() }
    }

    /// Waits until `condition` holds, or until the `deadline`. Returns whether it holds.
    pub async fn until(&self, deadline: Instant, condition: impl FnMut(&View) -> bool) -> bool {
        let mut view = self.view.clone();
        matches!(time::timeout_at(deadline.into(), view.wait_for(condition)).await, Ok(Ok(_)))
    }
}

async fn ask(client: &Client, node: NodeId, honest: bool, view: &watch::Sender<View>) {
    let asked = Instant::now();
    let Ok(status) = client.status(node).await else { return };
    let is_news = honest && view.borrow().ending.is_none();
    let has_answers = client.round().manifest().form.comments == Comments::Apart
        && (Stage::AnswersPublished..=Stage::Published).contains(&status.stage);
    let awaits_answers = honest && has_answers && view.borrow().answers_served.is_none();
    if awaits_answers && client.answers_of(node).await.is_ok() {
        view.send_modify(|view| _ = view.answers_served.get_or_insert_with(Instant::now));
    }
    let outcome = match status.stage {
        Stage::Published if is_news && client.result_of(node).await.is_ok() => {
            Some(RoundOutcome::Published)
        }
        Stage::Aborted if is_news => Some(RoundOutcome::Aborted),
        _ => None,
    };
    let ending = outcome.map(|outcome| Ending { outcome, at: Instant::now(), node });
    view.send_modify(|view| {
        view.ending = view.ending.or(ending);
        if let Some(meter) = view.totals.get_mut(node.index()) {
            let before_s = meter.total().cpu_s;
            meter.note(status.usage);
            let was_mixing = std::mem::replace(&mut meter.is_mixing_early, mixes_early(&status));
            if (was_mixing || meter.is_mixing_early) && status.stage < Stage::Sealed {
                view.early_cpu_s += meter.total().cpu_s - before_s;
            }
        }
        if let Some(latest) = view.statuses.get_mut(node.index()).filter(|_| honest) {
            view.sealed = view.sealed.or((status.stage >= Stage::Sealed).then(Instant::now));
            let said = status.waiting.as_ref().map(|waiting| waiting.message.clone());
            let new = said.filter(|said| !view.waited_for.contains(said));
            view.waited_for.extend(new);
            *latest = Some(status);
            view.asked.get_mut(node.index()).into_iter().for_each(|at| *at = Some(asked));
        }
    });
}

fn mixes_early(status: &Status) -> bool {
    let mut steps = status.batches.iter().flat_map(|batch| &batch.steps);
    status.stage < Stage::Sealed && steps.any(|step| step.due)
}

impl View {
    /// The status of the honest node that is furthest on.
    pub fn furthest(&self) -> Option<&Status> {
        self.statuses.iter().flatten().max_by_key(|status| (status.height, status.now_ms))
    }

    /// What each node says that it has used, over all its runs.
    pub fn usage(&self) -> Vec<Usage> {
        self.totals.iter().map(|usage_total| usage_total.total()).collect()
    }

    /// An honest node's status, if it was asked for after `since`. One from before may be of a process that has
    /// since lost its disk.
    pub fn status_since(&self, node: usize, since: Instant) -> Option<&Status> {
        self.asked.get(node)?.filter(|&asked| asked >= since)?;
        self.statuses.get(node)?.as_ref()
    }

    /// The most remixes that an honest node has told of.
    pub fn remixes(&self) -> usize {
        self.statuses.iter().flatten().map(|status| status.remixes.len()).max().unwrap_or(0)
    }
}

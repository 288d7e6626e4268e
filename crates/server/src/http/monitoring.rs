//! Health and metrics. They count requests, and say nothing of who made them.

use std::{collections::BTreeMap, time::Instant};

use axum::{
    Json,
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use parking_lot::Mutex;
use parmix_api::{Mirror, Problem, Status};
use parmix_board::Timings;
use parmix_protocol::Stage;
use prometheus_client::metrics::{
    counter::ConstCounter,
    gauge::ConstGauge,
    histogram::{Histogram, exponential_buckets},
};

use super::{
    Shared, Unavailable,
    metrics::{Label, Metrics, of_round},
};
use crate::Node;

pub(super) const SECRET_OVERDUE_HELP: &str =
    "1 while it has its secret a day after the round should have ended";

/// Alerts about missing approvals begin this long before they are due, which leaves time to ring the others.
pub(super) const APPROVALS_NOTICE_MS: u64 = 3_600_000;

/// What is counted as it happens. All else is read from the node's status when asked for.
pub(crate) struct Traffic {
    answers: Mutex<BTreeMap<String, BTreeMap<StatusCode, u64>>>,
    receipt_seconds: Histogram,
}

impl Traffic {
    pub(crate) fn new() -> Self {
        let receipt_seconds = Histogram::new(exponential_buckets(0.025, 2.0, 10));
        Self { answers: Mutex::default(), receipt_seconds }
    }

    /// Counts the answer to a request that came at `start`. Each submission of a bundle counts as one too.
    pub(super) fn note(&self, route: &str, status: StatusCode, start: Instant) {
        if route == "/v1/submissions" && status == StatusCode::OK {
            self.receipt_seconds.observe(start.elapsed().as_secs_f64());
        }
        let mut answers = self.answers.lock();
        match answers.get_mut(route) {
            Some(by_status) => *by_status.entry(status).or_default() += 1,
            None => _ = answers.insert(route.to_owned(), [(status, 1)].into()),
        }
    }

    fn add_to(&self, metrics: &mut Metrics, round: &Label) {
        for (route, by_status) in self.answers.lock().iter() {
            for (status, &count) in by_status {
                let labels =
                    [round.clone(), ("route", route.clone()), ("status", status.as_str().into())];
                metrics.add(
                    "http_answers",
                    "Answers on the public port",
                    &labels,
                    ConstCounter::new(count),
                );
            }
        }
        let receipts = self.receipt_seconds.clone();
        metrics.add(
            "receipt_seconds",
            "From request to receipt",
            std::slice::from_ref(round),
            receipts,
        );
    }
}

/// Whether the node has caught up and has lost nothing, the board moves, and the node's clock is right.
#[utoipa::path(get, path = "/readyz", tag = "operator",
    responses((status = OK, body = String), Unavailable),
)]
pub(super) async fn ready(State(api): Shared) -> Response {
    match api.node.trouble() {
        Some(error) => (StatusCode::SERVICE_UNAVAILABLE, Json(Problem { error })).into_response(),
        None => api.ready().map(|_| "ready\n").into_response(),
    }
}

/// This round's metrics for Prometheus.
#[utoipa::path(get, path = "/metrics", tag = "operator",
    responses((status = OK, content_type = "application/openmetrics-text", body = String)),
)]
pub(super) async fn metrics(State(api): Shared) -> Metrics {
    let mut metrics = Metrics::default();
    add_round(&mut metrics, &api.node, &api.traffic);
    metrics
}

/// Whether nothing is amiss but that bodies have yet to approve, and they still have time. A node that cannot
/// catch up looks the same, so this always ends before the round opens.
fn awaits_approvals(status: &Status, deal_by_ms: u64) -> bool {
    status.stage == Stage::KeyGeneration
        && status.now_ms < deal_by_ms.saturating_sub(APPROVALS_NOTICE_MS)
        && status.clock_error_ms.is_none()
        && !status.lost_secret
        && status.stalled.as_ref().is_none_or(|stalled| status.height == 0 && !stalled.for_good)
}

/// The same for a register, whose board waits until enough bodies have approved its first round.
pub(super) fn awaits_founders(node: &crate::node::RegisterNode) -> bool {
    let begin_by_ms = node.register.file().begin_by_ms;
    node.core.height() == 0
        && node.board.health().stranded.is_empty()
        && node.clock.now_ms() < begin_by_ms.saturating_sub(APPROVALS_NOTICE_MS)
}

pub(super) fn add_round(metrics: &mut Metrics, node: &Node, traffic: &Traffic) {
    let (status, manifest) = (node.status(), node.round().manifest());
    let steps = status.batches.iter().flat_map(|batch| &batch.steps);
    let accepted: Vec<_> = steps.clone().filter(|step| step.accepted.is_some()).collect();
    let taken_over = accepted.iter().filter(|step| step.accepted != step.first_choice).count();
    let spare = manifest.node_count() - node.round().committee().quorum();
    let free = node.files.free_bytes().unwrap_or(0);
    let reveal_ms = if status.stage >= Stage::Embargoed { manifest.times.reveal_ms } else { 0 };
    let due_ms = status.cutoff_ms.max(reveal_ms);
    let flag = |is: bool| f64::from(is);
    let gauges = [
        ("ready", "1 while /readyz says that the node is healthy", flag(status.ready)),
        (
            "phase",
            "From 0, key generation, to 8, published, or 9, aborted",
            status.stage as u8 as f64,
        ),
        (
            "mixing",
            "1 from the seal to the ending, but not while an embargo holds the round",
            flag(status.stage.is_busy()),
        ),
        ("waiting", "1 while the round cannot go on", flag(status.waiting.is_some())),
        (
            "seal_put_off",
            "1 while the servers wait past the cutoff for members",
            flag(status.stage == Stage::Intake && status.base_cutoff_ms < Some(status.cutoff_ms)),
        ),
        (
            "awaiting_approvals",
            "1 while bodies have yet to approve, and over an hour to do so",
            flag(awaits_approvals(&status, manifest.times.deal_by_ms)),
        ),
        ("board_stalled", "1 while the board cannot make blocks", flag(status.stalled.is_some())),
        (
            "clock_wrong",
            "1 while it differs from most nodes'",
            flag(status.clock_error_ms.is_some()),
        ),
        (
            "time_unauthenticated",
            "1 while its time daemon follows no authenticated source",
            flag(status.time_unauthenticated),
        ),
        ("own_call_failed", "1 if its last call to itself failed", flag(status.own_call_failed)),
        ("board_height", "The last block applied", status.height as f64),
        ("inputs", "The turnout so far", status.inputs.into()),
        ("absent_nodes", "Nodes not heard from lately", status.absent.len() as f64),
        ("spare_nodes", "How many nodes the board can do without", spare as f64),
        ("shuffles", "Shuffles that the round needs", steps.count() as f64),
        ("shuffles_accepted", "Shuffles accepted", accepted.len() as f64),
        ("shuffles_taken_over", "Shuffles accepted from a stand-in", taken_over as f64),
        ("blamed_servers", "Servers proved to have lied", status.blamed.len() as f64),
        ("abort_requests", "Servers that ask to abort", status.abort_requests.len() as f64),
        ("record_verified", "1 once its copy verifies", flag(status.mirror == Mirror::Verified)),
        (
            "record_refuted",
            "1 if its copy does not verify",
            flag(matches!(status.mirror, Mirror::Refuted(_))),
        ),
        ("key_retired", "1 once the board has retired the round's key", flag(status.key_retired)),
        ("secret_overdue", SECRET_OVERDUE_HELP, flag(status.secret_overdue)),
        ("clock_seconds", "This node's clock", status.now_ms as f64 / 1e3),
        ("cutoff_seconds", "The round's cutoff", status.cutoff_ms as f64 / 1e3),
        (
            "work_due_seconds",
            "The cutoff, or after the mix the end of any embargo",
            due_ms as f64 / 1e3,
        ),
        ("disk_free_bytes", "Room for data", free as f64),
        ("peak_memory_bytes", "The most memory held", status.usage.peak_rss_bytes as f64),
    ];

    let (round, usage) = (of_round(status.round), status.usage);
    let labels = std::slice::from_ref(&round);
    for (name, help, value) in gauges {
        metrics.add(name, help, labels, ConstGauge::new(value));
    }
    metrics.add("cpu_seconds", "User and system time", labels, ConstCounter::new(usage.cpu_s));
    for (kind, bytes) in usage.received.by_kind() {
        let labels = [round.clone(), ("kind", kind.into())];
        metrics.add("received_bytes", "From other nodes", &labels, ConstCounter::new(bytes));
    }
    add_view_timings(metrics, &round, node.chain.health().timings);
    traffic.add_to(metrics, &round);
}

/// The rounds of one register share its board, and so these figures.
fn add_view_timings(metrics: &mut Metrics, round: &Label, timings: Timings) {
    for (part, spent) in timings.by_name() {
        let labels = [round.clone(), ("part", part.into())];
        let help = "How often each part of the board's views has ended";
        metrics.add("view_parts", help, &labels, ConstCounter::new(spent.count));
        let help = "What each part of the board's views has taken";
        metrics.add(
            "view_part_seconds",
            help,
            &labels,
            ConstCounter::new(spent.time.as_secs_f64()),
        );
    }
    let (help, full) = ("Blocks that took nearly all of their room", timings.full_blocks);
    metrics.add("full_blocks", help, std::slice::from_ref(round), ConstCounter::new(full));
}

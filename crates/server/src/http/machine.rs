//! What a node says about itself, and the metrics of the whole host.

use std::{collections::BTreeSet, sync::Arc};

use axum::{Json, extract::State};
use parmix_api::host::{HostStatus, Trouble};
use parmix_crypto::RoundId;
use parmix_system::{durable::free_bytes, unix_ms};
use prometheus_client::metrics::gauge::ConstGauge;

use super::{
    approvals::Awaited,
    metrics::{Metrics, of_register, of_round},
    monitoring::{SECRET_OVERDUE_HELP, add_round, awaits_founders},
    site::Site,
};
use crate::life::{Asked, Plan};

/// So that the answer stays short.
const MAX_TROUBLES: usize = 16;

/// This node's clock, what it takes part in, and why it is not ready.
#[utoipa::path(get, path = "/v1/node", tag = "host", responses((status = OK, body = HostStatus)))]
pub(super) async fn host_status(State(site): State<Arc<Site>>) -> Json<HostStatus> {
    let approved = site.approved.get(unix_ms() / HostStatus::MAX_AGE_MS, || {
        let mut items = site.folder.items().unwrap_or_default();
        items.retain(|item| item.takes_part() && !item.is_retired());
        items.iter().map(|item| item.digest()).collect()
    });
    let boards = site.exchange.boards().into_iter();
    let lost = boards.filter(|node| node.is_lost());
    let troubles = site.plan().troubles.into_iter().take(MAX_TROUBLES).map(|trouble| Trouble {
        message: trouble.to_string(),
        needs_operator: trouble.needs_operator(),
    });
    Json(HostStatus {
        now_ms: site.exchange.clock.now_ms(),
        approved: approved.to_vec(),
        lost: lost.map(|node| node.register.id().0).collect(),
        troubles: troubles.collect(),
        refusals: site.exchange.refusals_to_sign(),
    })
}

/// The metrics of every round that is approved and not retired, for Prometheus. The label `round` tells them apart.
#[utoipa::path(get, path = "/metrics", tag = "operator",
    responses((status = OK, content_type = "application/openmetrics-text", body = String)),
)]
pub(super) async fn all_metrics(State(site): State<Arc<Site>>) -> Metrics {
    let (mut metrics, plan) = (Metrics::default(), site.plan());
    let overdue = site.exchange.overdue_secrets().await.unwrap_or_default();
    add_machine(&mut metrics, &site);
    add_life(&mut metrics, &site, &plan);
    add_rounds(&mut metrics, &site, &plan, overdue);
    add_findings(&mut metrics, &site);
    metrics
}

fn add_machine(metrics: &mut Metrics, site: &Site) {
    let (clock, version) = (&site.exchange.clock, ("version", env!("CARGO_PKG_VERSION").into()));
    metrics.gauge("version", "Always 1. The label is the program's version", &[version], 1);
    let now_s = ConstGauge::new(clock.now_ms() as f64 / 1e3);
    metrics.add("clock_seconds", "This node's clock", &[], now_s);
    let is_wrong = site.exchange.is_clock_wrong();
    metrics.gauge("clock_wrong", "1 while it differs from most nodes'", &[], is_wrong.into());
    let help = "1 while its time daemon follows no authenticated source";
    metrics.gauge("time_unauthenticated", help, &[], clock.fault.lock().is_some().into());
    let free = free_bytes(site.folder.path()).unwrap_or(0);
    metrics.gauge("disk_free_bytes", "Room for data", &[], free);
    if let Some(certificate) = &site.certificate {
        let help = "When two thirds of the TLS certificate's life have passed; 0 if there is none";
        let due_s = certificate.validity().map_or(0, |validity| validity.renew_at_ms() / 1000);
        metrics.gauge("certificate_renewal_seconds", help, &[], due_s);
    }
}

fn add_life(metrics: &mut Metrics, site: &Site, plan: &Plan) {
    let help = "Proposals that wait for `parmix approve`";
    metrics.gauge("proposals_waiting", help, &[], plan.undecided.len() as u64);
    let urgent = Awaited::all(site, plan).iter().filter(|awaited| awaited.is_urgent).count();
    let help = "Proposals that this node has approved, and too few others, with under an hour left";
    metrics.gauge("approvals_urgent", help, &[], urgent as u64);
    let has_losses = plan.troubles.iter().any(|trouble| trouble.is_loss());
    let help = "1 while it lacks a record or a proposal's secret, or has yet to learn what it lost";
    metrics.gauge("has_losses", help, &[], has_losses.into());

    let boards = site.exchange.boards();
    for (&id, &is_ready) in &plan.registers {
        let awaits = boards.iter().any(|node| node.register.id() == id && awaits_founders(node));
        let help = "1 while its board has not begun, and has over an hour to do so";
        metrics.gauge("register_awaiting_approvals", help, &[of_register(id)], awaits.into());
        let help = "1 if the register's board runs here, and has a quorum";
        metrics.gauge("register_ready", help, &[of_register(id)], is_ready.into());
    }
    for node in boards {
        let id = node.register.id();
        let is_forked = node.knows_of_fork() && !plan.resting.contains(&id);
        let help = "1 if it knows of a fork of a board that is still in use";
        metrics.gauge("board_forked", help, &[of_register(id)], is_forked.into());
        let (committee, absent) = (node.register.committee(), node.board.health().unheard.len());
        let is_short = absent > 0 && committee.keys().len() - absent <= committee.quorum();
        metrics.gauge(
            "meeting_has_no_spare_node",
            "1 in a meeting's hours, while one more failure would stop its board",
            &[of_register(node.register.id())],
            (is_short && node.is_sitting()).into(),
        );
    }
}

fn add_rounds(metrics: &mut Metrics, site: &Site, plan: &Plan, mut overdue: Vec<RoundId>) {
    let running = "1 unless the round is starting or has stopped";
    // A round whose board is lost, and has a successor, would otherwise raise its alerts for good.
    for served in site.live_rounds().iter().filter(|it| plan.going_on.contains(&it.round.id())) {
        metrics.gauge("running", running, &[of_round(served.round.id())], 1);
        add_round(metrics, &served.node, &served.traffic);
        // A live round has said so itself.
        overdue.retain(|&id| id != served.round.id());
    }
    for id in overdue {
        metrics.gauge("secret_overdue", SECRET_OVERDUE_HELP, &[of_round(id)], 1);
    }
    let served = BTreeSet::from_iter(site.rounds().into_iter().map(|entry| entry.id.0));
    for (&id, vote) in &site.stored().votes {
        let is_due = vote.lacks_register || (vote.has_begun && vote.asked == Asked::Nothing);
        if is_due && !served.contains(&id) {
            metrics.gauge("running", running, &[of_round(RoundId(id))], 0);
        }
    }
}

/// What finished rounds have found.
fn add_findings(metrics: &mut Metrics, site: &Site) {
    site.running().iter().for_each(|served| site.findings.note(&served.node));
    for (&id, found) in site.findings.0.lock().iter() {
        if found.blamed > 0 && site.exchange.clock.now_ms() < found.shown_until_ms {
            let help = "Servers proved to have lied";
            metrics.gauge("blamed_servers", help, &[of_round(id)], found.blamed as u64);
        }
        if found.is_refuted {
            metrics.gauge("record_refuted", "1 if its copy does not verify", &[of_round(id)], 1);
        }
    }
}

//! What a node says about itself, and the metrics that must not come and go with a live round.

use std::sync::Arc;

use axum::{Json, extract::State};
use parmix_api::host::{HostStatus, Trouble};
use parmix_system::{durable::free_bytes, unix_ms};

use super::site::Site;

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
    let lost = boards.filter(|node| !node.board.health().stranded.is_empty());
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

/// One sample with its description. `labels` has its braces.
pub(super) fn gauge(name: &str, labels: &str, help: &str, value: f64) -> String {
    format!(
        "# HELP parmix_{name} {help}.\n# TYPE parmix_{name} gauge\nparmix_{name}{labels} {value}\n"
    )
}

/// The machine's own metrics, which have no label, and what finished rounds have found.
pub(super) fn metrics(site: &Site) -> Vec<String> {
    let (clock, mut pages) = (&site.exchange.clock, Vec::new());
    let is_wrong = site.exchange.clocks.most_differ(clock.uptime_ms());
    let is_unauthenticated = clock.fault.lock().is_some();
    for (name, help, value) in [
        ("clock_seconds", "This node's clock", clock.now_ms() as f64 / 1e3),
        ("clock_wrong", "1 while it differs from most nodes'", is_wrong.into()),
        (
            "time_unauthenticated",
            "1 while its time daemon follows no authenticated source",
            is_unauthenticated.into(),
        ),
        ("disk_free_bytes", "Room for data", free_bytes(site.folder.path()).unwrap_or(0) as f64),
    ] {
        pages.push(gauge(name, "", help, value));
    }
    for node in site.exchange.boards() {
        let (committee, absent) = (node.register.committee(), node.board.health().unheard.len());
        let is_short = absent > 0 && committee.keys().len() - absent <= committee.quorum();
        pages.push(gauge(
            "meeting_has_no_spare_node",
            &format!("{{register=\"{:.12}\"}}", node.register.id().0),
            "1 in a meeting's hours, while one more failure would stop its board",
            (is_short && node.is_sitting()).into(),
        ));
    }
    site.running().iter().for_each(|served| site.findings.note(&served.node));
    for (id, findings) in site.findings.0.lock().iter() {
        let round = format!("{{round=\"{id:.12}\"}}");
        if findings.blamed > 0 && clock.now_ms() < findings.shown_until_ms {
            let blamed = findings.blamed as f64;
            pages.push(gauge("blamed_servers", &round, "Servers proved to have lied", blamed));
        }
        if findings.is_refuted {
            pages.push(gauge("record_refuted", &round, "1 if its copy does not verify", 1.0));
        }
    }
    pages
}

//! What the public port answers outside any round: which rounds there are, whether all are ready, and the
//! organiser's requests.

use std::{collections::BTreeSet, fmt::Write, io, sync::Arc};

use axum::{
    Json, Router,
    body::Body,
    extract::{Path, Query, State},
    http::{HeaderMap, StatusCode, header},
    response::{Html, IntoResponse, Response},
    routing::get,
};
use futures::TryStreamExt;
use parmix_api::{ListedRound, NOT_RUNNING, Problem, RoundState};
use parmix_crypto::RoundId;
use parmix_port::net::Service;
use parmix_protocol::{federation::OneTimeKey, manifest::Manifest, register::RegisterId};
use parmix_system::unix_ms;
use serde::Deserialize;
use tokio_util::io::StreamReader;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    CATCHING_UP, Unavailable,
    approvals::Awaited,
    openapi::{Binary, JSON},
    problem,
    site::{Entry, Served, Site},
};
use crate::{
    exchange::NotStored,
    folder::FolderError,
    life::{LiveRound, Plan, Stored, Trouble, plan},
};

type Shared = State<Arc<Site>>;

pub(super) fn routes() -> OpenApiRouter<Arc<Site>> {
    OpenApiRouter::new()
        .routes(routes!(rounds))
        .routes(routes!(find_manifest))
        .routes(routes!(super::machine::host_status))
        .routes(routes!(box_keys))
        .routes(routes!(propose))
        .routes(routes!(super::lines::lineage, super::lines::take_lineage))
        .routes(routes!(super::lines::knowledge))
        .routes(routes!(super::lines::votes))
        .routes(routes!(alive))
        .routes(routes!(all_ready))
        .routes(routes!(super::machine::all_metrics))
}

impl Site {
    /// What the public port does.
    pub(crate) fn public(self: &Arc<Self>) -> Service {
        let own = Router::from(routes()).route("/", get(front_page));
        let own = own.route("/v1/openapi.json", get(super::document));
        self.public_with(super::for_the_public(own.with_state(self.clone())))
    }

    fn listed_round(&self, entry: &Entry) -> ListedRound {
        let membership = &self.exchange.membership;
        let own = membership.federation.nodes.get(membership.me.index());
        let url = format!("{}/rounds/{}", own.map_or("", |node| &node.url), entry.name);
        ListedRound { round: entry.id, title: entry.title.clone(), url }
    }

    /// Anyone may ask for this, so the folder is read once a second at most.
    pub(super) fn stored(&self) -> Arc<Stored> {
        self.stored.get(unix_ms() / 1000, || {
            let served = BTreeSet::from_iter(self.rounds().into_iter().map(|entry| entry.id));
            let (node, now_ms) = (&self.exchange.membership, self.exchange.clock.now_ms());
            let mut stored = self.folder.stored(node, now_ms, |id| served.contains(&id));
            stored.lost_registers = self.exchange.untried_predecessors();
            stored
        })
    }

    /// The node's plan, with all that its rounds say.
    pub(super) fn plan(&self) -> Plan {
        let (stored, mut observed) = (self.stored(), self.exchange.observed());
        observed.lacks_certificate =
            self.certificate.as_ref().is_some_and(|it| !it.is_valid_at(unix_ms()));
        for served in self.live_rounds() {
            let catching_up = || (!served.node.may_serve()).then(|| CATCHING_UP.0.to_owned());
            observed.live_rounds.push(LiveRound {
                id: served.round.id(),
                register: served.round.manifest().register,
                trouble: served.node.trouble().or_else(catching_up),
                is_superseded: served.node.is_superseded(),
            });
        }
        let others = stored.votes.iter().filter(|(_, vote)| vote.lacks_register);
        observed.owed_records =
            self.owed_records(&Vec::from_iter(others.map(|(&id, _)| RoundId(id))));
        plan(&stored, &observed)
    }

    /// Whether a register's board has nothing left to decide, so that it may never have a quorum again.
    pub(crate) fn is_resting(&self, register: RegisterId) -> bool {
        self.resting.get(unix_ms() / 1000, || self.plan().resting).contains(&register)
    }

    /// The rounds that have begun here, and are neither finished nor known to be withdrawn.
    pub(super) fn live_rounds(&self) -> Vec<Arc<Served>> {
        let is_live = |it: &Arc<Served>| !it.node.is_finished() && !it.node.folder.is_withdrawn();
        self.running().into_iter().filter(is_live).collect()
    }
}

/// The rounds that this node serves, the latest first, but for those that were withdrawn.
#[utoipa::path(get, path = "/v1/rounds", tag = "host", responses((status = OK, body = Vec<ListedRound>)))]
async fn rounds(State(site): Shared) -> Json<Vec<ListedRound>> {
    Json(site.offered_rounds().iter().map(|entry| site.listed_round(entry)).collect())
}

const FRONT_STYLE: &str = include_str!("front.css");

async fn front_page(State(site): Shared) -> impl IntoResponse {
    let escape =
        |text: &str| text.replace('&', "&amp;").replace('<', "&lt;").replace('"', "&quot;");
    let membership = &site.exchange.membership;
    let own = membership.federation.nodes.get(membership.me.index());
    let (name, federation) =
        (escape(own.map_or("", |it| &it.name)), escape(&membership.federation.name));
    let mut items = String::new();
    for entry in site.offered_rounds() {
        let (ListedRound { round, title, url }, stage) =
            (site.listed_round(&entry), entry.standing);
        let (url, title) = (escape(&url), escape(&title));
        let _ =
            write!(items, "<li><a href=\"{url}/\">{title}</a> {stage} · <code>{round:.12}</code>");
    }
    let page = format!(
        "<!doctype html><html lang=en><meta charset=utf-8><meta name=viewport content=\"width=device-width\">\
         <title>{name}</title><style>{FRONT_STYLE}</style>\
         <h1>{name}</h1><p>This is a parmix node of {federation}. {}<ul>{items}</ul>\
         <p>To take part, use the link in your letter. A node never asks for it.",
        if items.is_empty() { "It serves no round yet." } else { "Follow its rounds here:" },
    );
    let policy = "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";
    ([(header::CONTENT_SECURITY_POLICY, policy)], Html(page))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
struct Wanted {
    /// The round's id.
    round: Option<RoundId>,
}

/// The manifest of a round, which gives its address on every node. Check it against the round's id.
#[utoipa::path(get, path = "/v1/manifest", tag = "host", params(Wanted),
    responses((status = OK, body = Manifest), (status = NOT_FOUND, body = Problem),
        (status = GONE, description = "The node's operator has removed the round.", body = Problem)),
)]
async fn find_manifest(State(site): Shared, Query(Wanted { round }): Query<Wanted>) -> Response {
    if round.is_some_and(|id| site.folder.round(id).is_let_go()) {
        return problem(StatusCode::GONE, "this node has removed that round");
    }
    // With the manifest of a round that still waits, `parmix status` can name the bodies that have not approved it.
    let known = round.map(|id| site.folder.round(id)).filter(|folder| {
        site.rounds().iter().any(|entry| entry.id == folder.id())
            || folder.state() == RoundState::Approved
            // A node that is starting serves no round yet, and others may.
            || folder.has_begun()
    });
    match known.and_then(|folder| std::fs::read(folder.manifest_file()).ok()) {
        Some(manifest) => (JSON, manifest).into_response(),
        None if round.is_some() => problem(StatusCode::NOT_FOUND, NOT_RUNNING),
        None => problem(
            StatusCode::NOT_FOUND,
            "name a round by its id, or by its address under /rounds/; /v1/rounds lists both",
        ),
    }
}

/// The one-time keys that each node of the federation offers, as far as this one knows. Check their signatures.
#[utoipa::path(get, path = "/v1/box-keys", tag = "organiser",
    responses((status = OK, body = Vec<Vec<OneTimeKey>>)),
)]
async fn box_keys(State(site): Shared) -> impl IntoResponse {
    (JSON, site.exchange.box_keys())
}

/// Takes the organiser's proposal of a round, with its manifest and roll, and says how far that round has come here.
#[utoipa::path(put, path = "/v1/proposals/{round}", tag = "organiser",
    params(
        ("round" = RoundId, Path, description = "The round's id."),
        ("parmix-pass" = String, Header, description = "The organiser's signature for this node."),
    ),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = OK, body = RoundState),
        (status = FORBIDDEN, body = Problem, description = "The pass is not the organiser's."),
        (status = UNPROCESSABLE_ENTITY, body = Problem, description = "The node will not store it."),
        Unavailable,
    ),
)]
async fn propose(
    State(site): Shared,
    Path(round): Path<RoundId>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    if !site.exchange.is_organisers(round.0, &headers) {
        return problem(
            StatusCode::FORBIDDEN,
            "only the organiser of this node's federation can propose a round",
        );
    }
    let mut source = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
    let outcome = site.exchange.receive(round.0, &mut source).await;
    // A client that is still sending when the connection closes may never see the answer.
    let mut sink = tokio::io::sink();
    let rest = tokio::io::copy(&mut source, &mut sink);
    let _ = tokio::time::timeout(std::time::Duration::from_secs(600), rest).await;
    match outcome {
        Ok(state) => Json(state).into_response(),
        Err(NotStored::Refused(FolderError::Io(_, error))) => {
            problem(StatusCode::SERVICE_UNAVAILABLE, error)
        }
        Err(NotStored::Refused(error)) => problem(StatusCode::UNPROCESSABLE_ENTITY, error),
        Err(error) => problem(StatusCode::SERVICE_UNAVAILABLE, error),
    }
}

/// Whether the process is alive.
#[utoipa::path(get, path = "/healthz", tag = "operator", responses((status = OK, body = String)))]
async fn alive() -> &'static str {
    "alive\n"
}

/// Whether every approved register, and each of its rounds that has not finished, is running and ready, the node holds what it signed for in each finished round, and no proposed round lacks its secret.
#[utoipa::path(get, path = "/readyz", tag = "operator",
    responses((status = OK, body = String), Unavailable),
)]
async fn all_ready(State(site): Shared) -> Response {
    let plan = site.plan();
    if plan.troubles.is_empty() {
        // The node serves its other votes meanwhile, so a proposal that waits leaves it ready.
        let notes =
            String::from_iter(Awaited::all(&site, &plan).iter().map(|it| format!("{it}\n")));
        return format!("ready\n{notes}").into_response();
    }
    let troubles = Vec::from_iter(plan.troubles.iter().map(Trouble::to_string));
    problem(StatusCode::SERVICE_UNAVAILABLE, troubles.join("; "))
}

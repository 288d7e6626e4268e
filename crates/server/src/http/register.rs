//! What the public port answers about a register, under `/registers/{name}`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    extract::{Path, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use parking_lot::Mutex;
use parmix_api::{
    Problem,
    register::{Item, RegisterStatus},
};
use parmix_core::ledger::{Admission, Decision, Retry};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Refusal, Round, Signed,
    register::{Listed, RegisterFile, Series, SignedAct},
};
use tokio::{task::JoinSet, time::timeout};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    BUSY, CATCHING_UP, Origin, PortLimits, Quota, Site, Unavailable,
    cached::{File, Lifetime, Reader},
    certified::Certifier,
    changes,
    host::problem,
    intake::{LONGEST_WAIT, UNDECIDED},
    openapi::Binary,
    opening::{self, Openings},
    pages,
    site::{self, ServedRegister},
};
use crate::{Error, memory::Budget, node::RegisterNode};

/// An act may wait for the clock as well as for a block.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A whole meeting asks for the same manifest at once, and few ask for any other.
const CACHED_FILES: usize = 4;

const NOT_YET: Unavailable =
    Unavailable("the board cannot take that act yet, as far as this node has followed it; retry");

/// What a register's handlers share.
pub(super) struct RegisterApi {
    pub node: Arc<RegisterNode>,
    /// For the register's own chain.
    pub certifier: Certifier,
    pub port: Arc<PortLimits>,
    /// Changes and acts that wait for a block.
    pub changing: Quota<Origin>,
    pub openings: Openings,
    register: File,
    files: Mutex<Vec<(Digest, Arc<File>)>>,
    /// The title of each round and series, and the round that it follows.
    titles: Mutex<BTreeMap<Digest, (String, Option<RoundId>)>>,
}

pub(super) type Shared = State<Arc<RegisterApi>>;

/// Serves a register until the result is dropped.
pub(crate) fn serve_register(
    node: &Arc<RegisterNode>,
    site: &Arc<Site>,
    budget: Budget,
    tasks: &mut JoinSet<Result<(), Error>>,
) -> site::Listed {
    let port = site.limits.clone();
    let (accounts, reading) = (port.accounts.clone(), port.reading.clone());
    let api = Arc::new(RegisterApi {
        node: node.clone(),
        certifier: Certifier::new(node.chain.clone(), budget.receipts() / 16, accounts, reading),
        changing: Quota::new(changes::MOST_AT_ONCE, changes::MAX_PER_ADDRESS),
        openings: Openings::default(),
        port,
        register: File::new("application/json", Lifetime::Settled, node.register.file().to_bytes()),
        files: Mutex::default(),
        titles: Mutex::default(),
    });
    tasks.spawn(opening::follow(api.clone(), site.clone()));
    let router = Router::from(routes()).route("/", get(pages::public)).with_state(api);
    site.list_register(ServedRegister { node: node.clone(), public: super::for_the_public(router) })
}

pub(super) fn routes() -> OpenApiRouter<Arc<RegisterApi>> {
    OpenApiRouter::new()
        .routes(routes!(register_file))
        .routes(routes!(register_status))
        .routes(routes!(opening::opening))
        .routes(routes!(file))
        .routes(routes!(act))
        .routes(routes!(changes::register_change, changes::register_changes))
        .routes(routes!(changes::look_up))
}

impl RegisterApi {
    /// The node, if it may answer.
    pub(super) fn ready(&self) -> Result<&Arc<RegisterNode>, Unavailable> {
        self.node.caught_up().then_some(&self.node).ok_or(CATCHING_UP)
    }

    async fn title(&self, listed: &Listed) -> Option<(String, Option<RoundId>)> {
        if let Some(known) = self.titles.lock().get(&listed.id) {
            return Some(known.clone());
        }
        let file = self.node.file(listed.id).await?;
        let manifest = if listed.is_series {
            Series::parse(&file).ok()?.file().template.clone()
        } else {
            Round::parse(&file).ok()?.manifest().clone()
        };
        let title = (manifest.title.to_string(), manifest.follows);
        Some(self.titles.lock().entry(listed.id).or_insert(title).clone())
    }
}

/// `register.json`, byte for byte. Check it against the register's id.
#[utoipa::path(get, path = "/v1/register", tag = "register",
    responses((status = OK, body = RegisterFile)),
)]
async fn register_file(State(api): Shared, reader: Reader) -> Response {
    api.register.send(&reader)
}

/// This node's view of the register, its rounds and its series.
#[utoipa::path(get, path = "/v1/status", tag = "register",
    responses((status = OK, body = RegisterStatus)),
)]
async fn register_status(State(api): Shared) -> Json<RegisterStatus> {
    // Asked first, or a node that catches up meanwhile would vouch for an old state.
    let (node, caught_up) = (&api.node, api.node.caught_up());
    let (state, mut rounds, mut series) = (node.core.state(), Vec::new(), Vec::new());
    for listed in state.listed() {
        let (title, follows) = api.title(listed).await.unzip();
        let item = Item {
            id: listed.id,
            standing: listed.standing,
            name: listed.name(),
            title,
            follows: follows.flatten(),
            has_opened: listed.has_opened,
            approvals: state.approvals(listed.id).into_iter().collect(),
            next_call: state.next_call(listed.id),
            enders: state.enders(listed.id).into_iter().collect(),
        };
        if listed.is_series { series.push(item) } else { rounds.push(item) }
    }
    let has_prekey = |&server: &_| state.prekeys(server).is_some_and(|it| !it.keys.is_empty());
    Json(RegisterStatus {
        register: node.register.id(),
        node: node.me,
        caught_up,
        trouble: node.trouble(),
        now_ms: node.clock.now_ms(),
        height: state.height(),
        stage: state.stage(),
        changes: state.changes().len() as u64,
        rounds,
        series,
        prekeys: node.register.servers().filter(has_prekey).collect(),
    })
}

/// The manifest of one of the register's rounds, or a `series.json`, byte for byte. Check it against its id.
#[utoipa::path(get, path = "/v1/files/{id}", tag = "register",
    params(("id" = Digest, Path, description = "The id of the round or the series.")),
    responses((status = OK, body = Object), (status = NOT_FOUND, body = Problem)),
)]
async fn file(State(api): Shared, Path(id): Path<Digest>, reader: Reader) -> Response {
    let cached = api.files.lock().iter().find(|(it, _)| *it == id).map(|(_, file)| file.clone());
    if let Some(file) = cached {
        return file.send(&reader);
    }
    let Some(bytes) = api.node.file(id).await else {
        return problem(StatusCode::NOT_FOUND, "this node knows no round or series with that id");
    };
    let (file, mut files) =
        (Arc::new(File::new("application/json", Lifetime::Settled, bytes)), api.files.lock());
    files.truncate(CACHED_FILES - 1);
    files.insert(0, (id, file.clone()));
    file.send(&reader)
}

/// Takes a signed act of the organiser, a chair or a server, and answers with its receipt once it is final. The same
/// bytes may be sent again.
#[utoipa::path(post, path = "/v1/acts", tag = "register",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = UNPROCESSABLE_ENTITY, description = "T+1 alike are final.", body = Signed<Refusal>),
        Unavailable,
    ),
)]
async fn act(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    body: Bytes,
) -> Result<Response, Unavailable> {
    api.ready()?;
    let _permit = api.changing.take(origin).ok_or(BUSY)?;
    let decision = match SignedAct::parse(&body) {
        Ok(act) => timeout(LONGEST_WAIT, decide(&api, origin, &act)).await.or(Err(UNDECIDED))??,
        Err(reason) => Decision::Refused(reason),
    };
    answer(&api, origin, &body, decision).await
}

async fn decide(
    api: &RegisterApi,
    origin: Origin,
    act: &SignedAct,
) -> Result<Decision, Unavailable> {
    let (node, mut blocks) = (&api.node, api.node.subscribe());
    let admission = node.core.admit_act(act, node.clock.now_ms());
    match admission {
        Admission::Decided(decision) => {
            api.port.settle(origin, admission);
            return Ok(decision);
        }
        Admission::Retry(Retry::Early) => return Err(NOT_YET),
        Admission::Retry(retry) => return Err(retry.into()),
        Admission::Accepted | Admission::Wait => node.wake(),
    }
    loop {
        let _ = timeout(ASK_AGAIN_AFTER, blocks.changed()).await;
        if let Some(decision) = node.core.act_decision(act, node.clock.now_ms()) {
            return Ok(decision);
        }
    }
}

/// The receipt for the entry `sent` in the register's chain, or its signed refusal.
pub(super) async fn answer(
    api: &RegisterApi,
    origin: Origin,
    sent: &[u8],
    decision: Decision,
) -> Result<Response, Unavailable> {
    match decision {
        Decision::Input(place) => {
            Ok(api.certifier.receipt(place, origin).await.ok_or(BUSY)?.to_bytes().into_response())
        }
        Decision::Refused(reason) => {
            let refusal = api.node.sign(Refusal { submission: Digest::of(sent), reason });
            let refusal = Json(refusal.ok_or(Retry::Witness)?);
            Ok((StatusCode::UNPROCESSABLE_ENTITY, refusal).into_response())
        }
    }
}

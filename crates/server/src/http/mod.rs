//! The public HTTP interface. `docs/openapi.json` is made from the handlers.

mod approvals;
mod archive;
mod blob_index;
mod bundles;
mod cached;
mod certified;
mod changes;
mod comments;
mod crowd;
mod extension;
mod findings;
mod host;
mod intake;
mod lines;
mod machine;
mod members;
mod metrics;
mod monitoring;
mod news;
mod on_disk;
mod openapi;
mod opening;
mod pages;
mod parts;
mod presence;
mod range;
mod record;
mod register;
mod register_routes;
mod results;
mod shortcuts;
mod site;
mod standing;
mod trouble_log;
mod turnout;

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use axum::{
    Json, Router,
    extract::{MatchedPath, Request, State},
    http::{HeaderValue, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use cached::{File, Kept, Lifetime, Reader};
use certified::Certifier;
pub(crate) use monitoring::Traffic;
pub(crate) use on_disk::OnDisk;
use openapi::Binary;
pub use pages::static_page;
use parmix_api::{Problem, Status};
use parmix_budget::memory::Budget;
use parmix_core::{
    Event,
    ledger::{Admission, Decision},
};
use parmix_crypto::MemberId;
use parmix_port::net::{Accounts, Cost, Handler, Origin, Permit, Quota, connection_limit};
use parmix_protocol::{Entry, GiveUp, Signed, Statement};
pub(crate) use register_routes::serve_register;
pub(crate) use site::{Listed, Served, Site};
use tokio::{
    runtime::Handle,
    sync::{OnceCell, Semaphore},
};
use tower_http::cors::CorsLayer;
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{node::Node, threads::PortThreads};

const CONNECTIONS: usize = 8192;
/// However little memory a node is given, it must answer.
const FEWEST_CONNECTIONS: usize = 256;
/// The most memory that one connection can be made to hold: a TLS record, the buffers of HTTP, and a body.
const CONNECTION_BYTES: u64 = 64 << 10;
/// How many requests with one credential may wait for a block. A client has one open at a server.
const WAITING_PER_MEMBER: usize = 4;

/// What the handlers share. Each kind of request has its own bound, so a flood of one starves no other.
struct Api {
    node: Arc<Node>,
    certifier: Certifier,
    /// The key's receipt, which every member asks for.
    key: OnceCell<Bytes>,
    /// The proof that voting has opened.
    opened: OnceCell<String>,
    /// Requests that wait for a block with their submission, by the credential that signed it.
    submitting: Quota<MemberId>,
    /// The same for those that came in bundles, by the listed address that sent them.
    bundled: Quota<Origin>,
    payments: presence::Payments,
    port: Arc<PortLimits>,
    /// Issuers' changes that wait for a block.
    changing: Quota<Origin>,
    record: record::Downloads,
    crowd: crowd::Crowd,
    /// The status for the public page, by the second in which it was made.
    overview: Kept<u64, File>,
    archives: archive::Archives,
    results: results::Results,
    traffic: Arc<Traffic>,
    turnout: turnout::Stretches,
}

/// The bounds on all of a host's rounds together, since they share the port's connections and threads.
struct PortLimits {
    connections: usize,
    accounts: Arc<Accounts>,
    intake: Handle,
    reading: Handle,
    spare: Handle,
    submitting: Quota<MemberId>,
    /// Pages that wait for news of a register.
    watching: Semaphore,
    turns: bundles::Turns,
    visitors: crowd::Visitors,
}

impl PortLimits {
    fn new(accounts: Accounts, budget: Budget, threads: &PortThreads) -> Self {
        // With the readers' connections, that comes to a quarter of the memory.
        let by_memory = (budget.bytes() / 5 / CONNECTION_BYTES) as usize;
        let connections = connection_limit(by_memory.clamp(FEWEST_CONNECTIONS, CONNECTIONS), 3);
        // This is more than one round may take, so that a stalled one leaves some for the others.
        let submitting = connections * 7 / 8;
        Self {
            connections,
            accounts: Arc::new(accounts),
            intake: threads.intake.handle().clone(),
            reading: threads.reading.handle().clone(),
            spare: threads.spare.handle().clone(),
            submitting: Quota::new(submitting, submitting),
            watching: Semaphore::new(connections * 7 / 8),
            turns: bundles::Turns::new(connections),
            visitors: crowd::Visitors::new(),
        }
    }
}

type Shared = State<Arc<Api>>;

/// "Not now": the client should try again, or try another node.
#[derive(Clone)]
struct Unavailable(&'static str);

const BUSY: Unavailable = Unavailable("this node is busy; retry, or try another");
const CATCHING_UP: Unavailable = Unavailable("this node is catching up; try another");

impl IntoResponse for Unavailable {
    fn into_response(self) -> Response {
        let problem = Json(Problem { error: self.0.to_owned() });
        (StatusCode::SERVICE_UNAVAILABLE, [(header::RETRY_AFTER, "1")], problem).into_response()
    }
}

/// Nothing here depends on who asks, and a ballot page must reach every server.
fn any_origin() -> CorsLayer {
    CorsLayer::permissive().max_age(Duration::from_secs(3600))
}

/// Makes `router` fit for the public port. The uplink's layer is the outer one, since the other answers by itself.
fn for_the_public(router: Router) -> Router {
    // Each layer clones all those inside it for every request, so one does two jobs.
    let outer = async |request, next| say_if_plain(crowd::share_uplink(request, next).await);
    router.layer(any_origin()).layer(middleware::from_fn(outer))
}

/// A page's script must know that an answer is not compressed, and a liar can hide that header from it.
fn say_if_plain(mut response: Response) -> Response {
    let headers = response.headers_mut();
    let kind = headers.get(header::CONTENT_TYPE);
    if !kind.is_some_and(|kind| kind.as_bytes().starts_with(b"text/html")) {
        headers.entry(header::CONTENT_ENCODING).or_insert(HeaderValue::from_static("identity"));
    }
    response
}

/// One round's routes.
pub(crate) fn router(node: &Arc<Node>, site: &Site, traffic: Arc<Traffic>) -> Handler {
    // A connection whose request is being handled cannot be evicted, so submissions may take only part of the
    // connections.
    let submitting = site.limits.connections * 3 / 4;
    let api = Api {
        node: node.clone(),
        certifier: Certifier::new(
            node.chain.clone(),
            node.budget.receipts(),
            site.limits.accounts.clone(),
            site.limits.reading.clone(),
        ),
        key: OnceCell::new(),
        opened: OnceCell::new(),
        submitting: Quota::new(submitting, WAITING_PER_MEMBER),
        bundled: Quota::new(bundles::MOST_WAITING, bundles::MOST_WAITING),
        payments: presence::Payments::new(),
        port: site.limits.clone(),
        changing: Quota::new(changes::MOST_AT_ONCE, changes::MAX_PER_ADDRESS),
        record: record::Downloads::new(node),
        crowd: crowd::Crowd::new(site.access.readers_mbit_s),
        overview: Kept::default(),
        archives: archive::Archives::new(),
        results: results::Results::new(node.folder.clone()),
        traffic,
        turnout: turnout::Stretches::new(node.round()),
    };
    let api = Arc::new(api);
    let router = Router::from(routes())
        .route("/", get(pages::public))
        .route_layer(middleware::from_fn_with_state(api.clone(), pace_and_count))
        .with_state(api.clone());
    Handler { router: for_the_public(router), shortcut: Some(api) }
}

async fn pace_and_count(
    State(api): Shared,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let began = Instant::now();
    let response = crowd::pace(&api, route.as_str(), request, next).await;
    api.traffic.note(route.as_str(), response.status(), began);
    response
}

/// Each handler's annotation gives both its route and its description, so the two cannot differ.
fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(record::manifest))
        .routes(routes!(record::register))
        .routes(routes!(record::series))
        .routes(routes!(record::roll))
        .routes(routes!(intake::key))
        .routes(routes!(intake::submit))
        .routes(routes!(bundles::submit))
        .routes(routes!(presence::attend))
        .routes(routes!(members::member))
        .routes(routes!(turnout::turnout))
        .routes(routes!(changes::change))
        .routes(routes!(statement))
        .routes(routes!(give_up))
        .routes(routes!(extension::extend))
        .routes(routes!(status))
        .routes(routes!(overview))
        .routes(routes!(record::result))
        .routes(routes!(record::answers))
        .routes(routes!(record::signatures))
        .routes(routes!(record::blocks))
        .routes(routes!(record::blob))
        .routes(routes!(record::blob_tree))
        .routes(routes!(record::roll_tree))
        .routes(routes!(record::fork))
        .routes(routes!(record::records))
        .routes(routes!(archive::record))
        .routes(routes!(results::summary))
        .routes(routes!(results::winners))
        .routes(routes!(results::result_json))
        .routes(routes!(results::counts_csv))
        .routes(routes!(results::blt))
        .routes(routes!(results::search_comments))
        .routes(routes!(results::comments_csv))
        .routes(routes!(monitoring::ready))
        .routes(routes!(monitoring::metrics))
}

/// The description of the whole port.
fn description() -> &'static str {
    static JSON: OnceLock<String> = OnceLock::new();
    JSON.get_or_init(|| {
        openapi::describe(
            host::routes().into_openapi(),
            register_routes::routes().into_openapi(),
            routes().into_openapi(),
        )
    })
}

async fn document() -> impl IntoResponse {
    (openapi::JSON, description())
}

impl PortLimits {
    /// Charges `origin` for a refusal, or credits it for an entry that nobody had brought here before.
    fn settle(&self, origin: Origin, admission: Admission) {
        match admission {
            Admission::Accepted => self.accounts.credit(origin, Instant::now()),
            Admission::Decided(Decision::Refused(_)) => {
                self.accounts.charge(origin, Cost::Refusal, Instant::now());
            }
            // A replay earns nothing: anyone can read ballots off the board.
            Admission::Decided(Decision::Input(_)) | Admission::Wait | Admission::Retry(_) => {}
        }
    }
}

impl Api {
    /// Says "busy" to `ballots` ballots, and keeps the record of that.
    fn turn_away(&self, ballots: usize) -> Unavailable {
        self.node.turned_away.note_ballots(self.node.clock.now_ms(), ballots as u64);
        BUSY
    }

    /// The node, if it may answer.
    fn ready(&self) -> Result<&Arc<Node>, Unavailable> {
        if self.node.may_serve() { Ok(&self.node) } else { Err(CATCHING_UP) }
    }
}

/// This node's view of the round.
#[utoipa::path(get, path = "/v1/status", tag = "round",
    responses((status = OK, body = Status)),
)]
async fn status(State(api): Shared) -> Json<Status> {
    Json(api.node.status())
}

/// The status for the public page, which is made once a second.
///
/// It lacks `now_ms`, `height` and `usage`, and its `stalled.for_ms` is 0, so it changes only when there is news.
/// With more than 64 batches it lists none, and counts their tasks as `tasks: {"done": d, "all": a}`.
#[utoipa::path(get, path = "/v1/overview", tag = "round",
    responses((status = OK, body = Object), Unavailable),
)]
async fn overview(State(api): Shared, reader: Reader) -> Response {
    // Hundreds of constituencies would add a quarter of a megabyte to what every reader polls.
    const MOST_BATCHES_DRAWN: usize = 64;
    let make = || {
        let mut status = api.node.status();
        if let Some(stalled) = &mut status.stalled {
            stalled.for_ms = 0;
        }
        let tasks = (status.batches.len() > MOST_BATCHES_DRAWN).then(|| {
            let batches = std::mem::take(&mut status.batches);
            let all = batches.iter().flat_map(|it| it.tasks());
            let done = all.clone().filter(|task| task.accepted.is_some()).count();
            ("tasks".to_owned(), serde_json::json!({"done": done, "all": all.count()}))
        });
        let mut fields = serde_json::json!(status);
        if let Some(fields) = fields.as_object_mut() {
            fields.extend(tasks);
            fields.retain(|name, _| !["now_ms", "height", "usage"].contains(&name.as_str()));
        }
        File::json(Lifetime::Moment, &fields)
    };
    api.overview.get(api.node.clock.steady_ms() / 1000, make).send(&reader)
}

/// Takes a server's signed request to abort, as an entry for the board.
#[utoipa::path(post, path = "/v1/statements", tag = "operator",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = ACCEPTED),
        (status = BAD_REQUEST, description = "It is not signed by a server of this round."),
    ),
)]
async fn statement(State(api): Shared, body: Bytes) -> StatusCode {
    match Entry::parse(api.node.round(), body) {
        Ok(Entry::Statement(signed))
            if matches!(signed.body, Statement::Abort(_))
                && signed.check(api.node.round()).is_ok() =>
        {
            accepted_if_valid(&api, Event::Statement(signed))
        }
        _ => StatusCode::BAD_REQUEST,
    }
}

/// Takes a server's notice that it expects no result.
#[utoipa::path(post, path = "/v1/give-up", tag = "operator",
    request_body = Signed<GiveUp>,
    responses(
        (status = ACCEPTED),
        (status = BAD_REQUEST, description = "It is not signed by a server of this round, or its time is over a day from the node's."),
    ),
)]
async fn give_up(State(api): Shared, Json(notice): Json<Signed<GiveUp>>) -> StatusCode {
    let status = accepted_if_valid(&api, Event::GiveUp(notice));
    // The bodies may go on to a successor as soon as they have this answer. After a failure the register tries again.
    let node = api.node.clone();
    let note = move || node.folder.follow_notices(|| node.core.given_up(node.clock.now_ms()));
    let _ = tokio::task::spawn_blocking(note).await;
    status
}

fn problem(status: StatusCode, error: impl ToString) -> Response {
    (status, Json(Problem { error: error.to_string() })).into_response()
}

fn accepted_if_valid(api: &Api, event: Event) -> StatusCode {
    match api.node.driver.handle(event) {
        Ok(true) => StatusCode::ACCEPTED,
        Ok(false) | Err(_) => StatusCode::BAD_REQUEST,
    }
}

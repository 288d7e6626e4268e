//! What the public port answers about a register, under `/registers/{name}`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    extract::{Path, RawQuery, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use parking_lot::Mutex;
use parmix_api::{
    Problem,
    register::{DeskSerial, Item, RegisterStatus},
};
use parmix_budget::memory::Budget;
use parmix_core::ledger::{Admission, Decision, Retry};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Refusal, Round, Signed,
    register::{Listed, RegisterFile, Series, SignedAct},
};
use parmix_system::gzip;
use tokio::{task::spawn_blocking, time::timeout};

use super::{
    BUSY, CATCHING_UP, Origin, PortLimits, Quota, Unavailable,
    cached::{File, Kept, Lifetime, Reader},
    certified::Certifier,
    intake::{LONGEST_WAIT, UNDECIDED},
    news::Openings,
    openapi::Binary,
    problem,
    range::Wanted,
};
use crate::node::RegisterNode;

/// An act may wait for the clock as well as for a block.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A whole meeting asks for the same manifest at once, and few ask for any other.
const CACHED_FILES: usize = 4;

pub(super) const HANDED_OVER: Unavailable = Unavailable(parmix_api::register::HANDED_OVER);

const NOT_YET: Unavailable =
    Unavailable("the board cannot take that act now, by this node's blocks and clock; retry");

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
    /// What [`proposed_on_roll`] gave in this second.
    proposed: Kept<u64, Vec<Digest>>,
    files: Mutex<Vec<(FileName, Arc<File>)>>,
    titles: Mutex<BTreeMap<Digest, Titled>>,
    /// Held while a file is read for either of those. A crowd would otherwise have it read once for each of them.
    reading: tokio::sync::Mutex<()>,
}

/// What a round's or a series' file says of it. The board's state forgets that once it has ended.
#[derive(Clone)]
struct Titled {
    title: String,
    follows: Option<RoundId>,
    open_ms: Option<u64>,
}

/// A file's id, and whether it is packed.
type FileName = (Digest, bool);

pub(super) type Shared = State<Arc<RegisterApi>>;

impl RegisterApi {
    pub(super) fn new(
        node: Arc<RegisterNode>,
        port: Arc<PortLimits>,
        budget: Budget,
        changing: Quota<Origin>,
    ) -> Self {
        let (accounts, reading) = (port.accounts.clone(), port.reading.clone());
        Self {
            certifier: Certifier::new(
                node.chain.clone(),
                budget.receipts() / 16,
                accounts,
                reading,
            ),
            register: File::new(
                "application/json",
                Lifetime::Settled,
                node.register.file().to_bytes(),
            ),
            node,
            port,
            changing,
            openings: Openings::default(),
            files: Mutex::default(),
            proposed: Kept::default(),
            titles: Mutex::default(),
            reading: Default::default(),
        }
    }

    /// The node, if it may answer.
    pub(super) fn ready(&self) -> Result<&Arc<RegisterNode>, Unavailable> {
        self.node.caught_up().then_some(&self.node).ok_or(CATCHING_UP)
    }

    async fn file(&self, id: Digest, is_packed: bool) -> Option<Arc<File>> {
        let name = (id, is_packed);
        let cached = || Some(self.files.lock().iter().find(|(it, _)| *it == name)?.1.clone());
        if let Some(file) = cached() {
            return Some(file);
        }
        let _reading = self.reading.lock().await;
        if let Some(file) = cached() {
            return Some(file);
        }
        let bytes = self.node.file(id).await?;
        let make = move || match is_packed {
            true => File::new("application/gzip", Lifetime::Settled, gzip(bytes)),
            false => File::new("application/json", Lifetime::Settled, bytes),
        };
        let file = Arc::new(spawn_blocking(make).await.ok()?);
        let mut files = self.files.lock();
        files.truncate(CACHED_FILES - 1);
        files.insert(0, (name, file.clone()));
        Some(file)
    }

    async fn title(&self, listed: &Listed) -> Option<Titled> {
        let known = || self.titles.lock().get(&listed.id).cloned();
        if let Some(title) = known() {
            return Some(title);
        }
        let _reading = self.reading.lock().await;
        if let Some(title) = known() {
            return Some(title);
        }
        let file = self.node.file(listed.id).await?;
        let manifest = if listed.is_series {
            Series::parse(&file).ok()?.file().template.clone()
        } else {
            Round::parse(&file).ok()?.manifest().clone()
        };
        let open_ms = (!listed.is_series).then_some(manifest.times.open_ms);
        let title =
            Titled { title: manifest.title.to_string(), follows: manifest.follows, open_ms };
        Some(self.titles.lock().entry(listed.id).or_insert(title).clone())
    }
}

/// `register.json`, byte for byte. Check it against the register's id.
#[utoipa::path(get, path = "/v1/register", tag = "register",
    responses((status = OK, body = RegisterFile)),
)]
pub(super) async fn register_file(State(api): Shared, reader: Reader) -> Response {
    api.register.send(&reader)
}

/// This node's view of the register, its rounds and its series.
#[utoipa::path(get, path = "/v1/status", tag = "register",
    responses((status = OK, body = RegisterStatus)),
)]
pub(super) async fn register_status(State(api): Shared) -> Json<RegisterStatus> {
    // Asked first, or a node that catches up meanwhile would vouch for an old state.
    let (node, caught_up) = (&api.node, api.node.caught_up());
    let (state, mut rounds, mut series) = (node.core.state(), Vec::new(), Vec::new());
    for listed in state.listed() {
        let titled = api.title(listed).await;
        let times = state.round(RoundId(listed.id)).map(|round| &round.manifest().times);
        let ends_ms = match state.series(listed.id) {
            Some(series) => series.file().hours.iter().map(|&[_, to_ms]| to_ms).max(),
            None => times.map(|times| times.latest_cutoff_ms),
        };
        let item = Item {
            id: listed.id,
            standing: listed.standing,
            name: listed.name(),
            title: titled.as_ref().map(|titled| titled.title.clone()),
            follows: titled.as_ref().and_then(|titled| titled.follows),
            ends_ms,
            has_opened: listed.has_opened,
            opened_at: listed.opened_at.map(|place| place.get().into()),
            vote: Some(listed.vote),
            open_ms: times.map(|times| times.open_ms).or(titled.and_then(|titled| titled.open_ms)),
            reveal_ms: times.map(|times| times.reveal_ms).filter(|&reveal_ms| reveal_ms > 0),
            approvals: state.approvals(listed.id).into_iter().collect(),
            next_call: state.next_call(listed.id),
            shortlists: state.shortlists(RoundId(listed.id)).cloned(),
            enders: state.enders(listed.id).into_iter().collect(),
        };
        if listed.is_series { series.push(item) } else { rounds.push(item) }
    }
    let has_prekey = |&server: &_| state.prekeys(server).is_some_and(|it| !it.keys.is_empty());
    let proposed = api.proposed.get(node.clock.now_ms() / 1000, || proposed_on_roll(node));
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
        successor: node.successor(),
        has_signed_over: node.core.is_stopped(),
        serials: state
            .serials()
            .iter()
            .map(|it| DeskSerial { number: it.number, token: it.token })
            .collect(),
        unlisted: proposed.iter().copied().filter(|&id| state.standing(id).is_none()).collect(),
    })
}

/// The rounds and series in the node's folder that could yet take ballots, on any register with this one's roll.
fn proposed_on_roll(node: &RegisterNode) -> Vec<Digest> {
    let mut proposed = Vec::new();
    for item in node.host_folder.items().unwrap_or_default() {
        if !item.is_retired()
            && let Some(terms) = item.proposal().map(|proposal| proposal.terms)
            && let Some(on) = terms.on.filter(|_| node.clock.now_ms() < terms.until_ms)
            && node
                .host_folder
                .register(on.register)
                .read()
                .is_ok_and(|it| it.line() == node.register.line())
        {
            proposed.push(item.digest());
        }
    }
    proposed
}

/// The manifest of one of the register's rounds, or a `series.json`, byte for byte. Check it against its id. It takes a `Range`.
#[utoipa::path(get, path = "/v1/files/{id}", tag = "register",
    params(
        ("id" = Digest, Path, description = "The id of the round or the series."),
        ("packed" = Option<String>, Query, description = "As the whole query: a gzip file of it, which takes a `Range` too."),
    ),
    responses((status = OK, body = Object), (status = NOT_FOUND, body = Problem)),
)]
pub(super) async fn file(
    State(api): Shared,
    Path(id): Path<Digest>,
    RawQuery(query): RawQuery,
    reader: Reader,
    wanted: Wanted,
) -> Response {
    match api.file(id, query.as_deref() == Some("packed")).await {
        Some(file) => file.send_part(&reader, wanted),
        None => problem(StatusCode::NOT_FOUND, "this node knows no round or series with that id"),
    }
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
pub(super) async fn act(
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
        Admission::Retry(Retry::Early) if node.core.is_stopped() => {
            return Err(HANDED_OVER);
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

//! The result in other formats, and its comments.
//!
//! Each file is made once for each result. Only a search or an export is made for its reader. Searches take turns,
//! and an export is made as it is sent.

use std::{io, sync::Arc, time::Duration};

use async_stream::try_stream;
use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, Query, State},
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt,
    future::{self, BoxFuture},
    stream,
};
use parmix_api::Problem;
use parmix_core::disk::Disk;
use parmix_crypto::Digest;
use parmix_protocol::{
    Changes, Progress,
    constituency::ConstituencyId,
    outcome::Declaration,
    result::{ConstituencyReport, Outcome, RoundResult, TrackOutcome},
    tally::Tally,
};
use parmix_record::export;
use parmix_stv::Count;
use serde::{Deserialize, Serialize};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, oneshot},
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};
use utoipa::{IntoParams, ToSchema};

use super::{
    Api, BUSY, Origin, Permit, Quota, Shared, Unavailable,
    cached::{File, Kept, Lifetime, Reader, Version},
    comments::{self, Comments, Found, MAX_PAGE},
    openapi::JSON,
    parts::result_content,
    record::{FETCH_WAIT, NO_RESULT, NOT_HERE, unrefuted},
};
use crate::{
    Node,
    folder::{Moderation, ModerationStamp, RoundFolder},
    node::Published,
};

/// How long a request waits for its turn, or for a file that is being made.
const QUEUE_WAIT: Duration = Duration::from_secs(5);
/// So many requests may wait for a file. The others are told to come again.
const MAX_WAITING: usize = 16;
const MAX_SEARCHES: usize = 8;
const MAX_SEARCHES_PER_ADDRESS: usize = 2;
/// A search is followed by a rest of this many times its length, so that searches take a quarter of a core.
const REST_FACTOR: u32 = 3;
/// Only each address has a bound, or a few addresses that ask and never read could keep everyone from the result.
const MAX_EXPORTS_PER_ADDRESS: usize = 2;
const CSV: &str = "text/csv; charset=utf-8";

/// A file that takes long to make. It is begun when first asked for, and made even if that reader hangs up.
type Slow<T> = future::Shared<BoxFuture<'static, Result<Arc<T>, NoAnswer>>>;

/// What these requests share. A file is kept under the digest of the result that it is made from.
pub(super) struct Results {
    folder: RoundFolder,
    summary: Kept<Digest, File>,
    counts: Kept<Digest, File>,
    winners: Kept<Digest, Slow<File>>,
    moderation: Kept<ModerationStamp, Moderation>,
    comments: Kept<(Digest, ModerationStamp), Slow<Comments>>,
    waiting: Semaphore,
    searches: Quota<Origin>,
    turn: Arc<Semaphore>,
    /// Large files that are being sent.
    exports: Quota<Origin>,
}

impl Results {
    pub(super) fn new(folder: RoundFolder) -> Self {
        Self {
            folder,
            summary: Kept::default(),
            counts: Kept::default(),
            winners: Kept::default(),
            moderation: Kept::default(),
            comments: Kept::default(),
            waiting: Semaphore::new(MAX_WAITING),
            searches: Quota::new(MAX_SEARCHES, MAX_SEARCHES_PER_ADDRESS),
            turn: Arc::new(Semaphore::new(1)),
            exports: Quota::new(usize::MAX, MAX_EXPORTS_PER_ADDRESS),
        }
    }
}

#[derive(Clone)]
pub(super) enum NoAnswer {
    /// For this reader only, so no cache may keep it.
    Busy,
    NotYet(Unavailable),
    Never(StatusCode, &'static str),
}

const BEING_MADE: Unavailable = Unavailable("this node is still working that out; retry");
const ABORTED: NoAnswer = NoAnswer::Never(StatusCode::NOT_FOUND, "the round was aborted");
const NOT_RANKED: NoAnswer = NoAnswer::Never(StatusCode::NOT_FOUND, "no such ranked question");
const UNCOUNTABLE: NoAnswer = NoAnswer::Never(
    StatusCode::NOT_FOUND,
    "the count failed; give the BLT file to another program",
);
const WITHHELD: NoAnswer = NoAnswer::Never(
    StatusCode::FORBIDDEN,
    "this node's operator has not chosen to show comments; they are in the record",
);
const TOO_LONG: NoAnswer = NoAnswer::Never(StatusCode::BAD_REQUEST, "search for a shorter text");

/// What the public page draws.
#[derive(Serialize, ToSchema)]
pub(super) struct Summary {
    /// The submissions that the board admitted.
    inputs: u32,
    /// Those of them that the holders of proxies cast, if any.
    #[serde(skip_serializing_if = "Option::is_none")]
    by_proxy: Option<u32>,
    #[serde(flatten)]
    outcome: Outcome,
    /// The turnout of each constituency, if the manifest lists any.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    constituencies: Vec<ConstituencyReport>,
    /// What each question that has a rule has decided, by the online ballots alone.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    declarations: Vec<Declaration>,
    /// What the issuers changed on the roll, if anything.
    #[serde(skip_serializing_if = "Option::is_none")]
    changes: Option<Changes>,
    /// The electors who vote on paper, if any is marked. `changes` also counts those whom a correction has left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    on_paper: Option<u32>,
}

impl Summary {
    fn of(result: &RoundResult, progress: &Progress) -> Self {
        let mut outcome = result.outcome.without_rankings();
        // With hundreds of constituencies, their tables of anonymity would be nearly all of it.
        if let Outcome::Published { by_track, .. } = &mut outcome {
            for track in by_track {
                if let TrackOutcome::Published { anonymity, .. } = &mut track.outcome {
                    anonymity.retain(|scenario| scenario.known_percent.is_none());
                    anonymity.iter_mut().for_each(|scenario| scenario.figures.batches.clear());
                }
            }
        }
        Self {
            inputs: result.inputs,
            by_proxy: Some(result.by_proxy).filter(|&cast| cast > 0),
            outcome,
            constituencies: result.constituencies.clone(),
            declarations: result.declarations.clone(),
            changes: result.changes.clone(),
            on_paper: result.has_marks().then(|| progress.on_paper_among(None)),
        }
    }
}

/// The result without its rankings, which can run to many megabytes, and with only the assumed scenario for each
/// constituency's anonymity. With comments apart, it covers the answers as soon as they are published, and later both tracks.
#[utoipa::path(get, path = "/v1/summary", tag = "result", responses((status = OK, body = Summary), Unavailable))]
pub(super) async fn summary(State(api): Shared, reader: Reader) -> Result<Response, NoAnswer> {
    let result = api.node.results.latest().ok_or(NO_RESULT)?;
    let progress = api.node.ledger.snapshot().progress;
    let make = || File::json(Lifetime::Revocable, &Summary::of(&result.result, &progress));
    Ok(api.results.summary.get(result.digest, make).send(&reader))
}

/// The latest `result.json`, of the round or else of its answers, at the pace of the public's downloads.
#[utoipa::path(get, path = "/v1/result.json", tag = "result",
    responses((status = OK, body = RoundResult), Unavailable),
)]
pub(super) async fn result_json(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    reader: Reader,
) -> Result<Response, NoAnswer> {
    let result = latest(&api.node)?;
    let version = Version(result.digest, Lifetime::Revocable);
    if let Some(unchanged) = version.unchanged(&reader) {
        return Ok(unchanged);
    }
    let permit = api.results.exports.take(origin).ok_or(NoAnswer::Busy)?;
    Ok(version.label((JSON, export_body(result_content(result), permit))))
}

/// The winners of each ranked question that has seats and its least turnout, by the single transferable vote that its rule names.
#[utoipa::path(get, path = "/v1/winners", tag = "result", responses(
    (status = OK, body = Vec<Count>),
    (status = NOT_FOUND, description = "The round was aborted, or the count failed.", body = Problem),
    Unavailable,
))]
pub(super) async fn winners(State(api): Shared, reader: Reader) -> Result<Response, NoAnswer> {
    tally(&api.node)?;
    // The count can take minutes, and the comments' result changes nothing in it.
    let results = &api.node.results;
    let digest = results.answers.get().or(results.published.get()).ok_or(NO_RESULT)?.digest;
    let node = api.node.clone();
    let count = move || {
        let counts = parmix_stv::count_all(&node.round().manifest().form, &latest(&node)?.result);
        Ok(File::json(Lifetime::Revocable, &counts.map_err(|_| UNCOUNTABLE)?))
    };
    Ok(made_once(&api, &api.results.winners, digest, count).await?.send(&reader))
}

/// The counts, a line for each option.
#[utoipa::path(get, path = "/v1/result.csv", tag = "result", responses(
    (status = OK, content_type = "text/csv", body = String),
    (status = NOT_FOUND, description = "The round was aborted.", body = Problem),
    Unavailable,
))]
pub(super) async fn counts_csv(State(api): Shared, reader: Reader) -> Result<Response, NoAnswer> {
    tally(&api.node)?;
    let (latest, form) = (latest(&api.node)?, &api.node.round().manifest().form);
    let csv = || export::counts_csv(form, &latest.result, &export::ByHand::new());
    let make = || File::new(CSV, Lifetime::Revocable, csv());
    Ok(api.results.counts.get(latest.digest, make).send(&reader))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Election {
    /// The seats to fill; by default the question's own, or 1.
    seats: Option<usize>,
    /// The number of the constituency, if it is a local question.
    constituency: Option<u16>,
}

/// The ballots of a ranked question, for a counting program.
#[utoipa::path(get, path = "/v1/result/{file}", tag = "result",
    params(("file" = String, Path, description = "The question's number and `.blt`."), Election),
    responses(
        (status = OK, content_type = "text/plain", body = String),
        (status = NOT_FOUND, description = "No such question, or aborted.", body = Problem),
        Unavailable,
    ),
)]
pub(super) async fn blt(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    Path(file): Path<String>,
    Query(Election { seats, constituency }): Query<Election>,
) -> Result<Response, NoAnswer> {
    let question = file.strip_suffix(".blt").and_then(|it| it.parse().ok()).ok_or(NOT_RANKED)?;
    tally(&api.node)?;
    let permit = api.results.exports.take(origin).ok_or(NoAnswer::Busy)?;
    let (form, local) = (&api.node.round().manifest().form, constituency.map(ConstituencyId));
    let blt = export::blt_of(form, &latest(&api.node)?.result, local, question, seats);
    let chunks = blt.ok_or(NOT_RANKED)?.map(|chunk| Ok(chunk.into()));
    let body = export_body(stream::iter(chunks), permit);
    let kind = [(CONTENT_TYPE, "text/plain; charset=utf-8")];
    Ok((kind, Lifetime::Revocable.header(), body).into_response())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Search {
    /// Text to look for, in any case; at most 200 bytes.
    q: Option<String>,
    /// How many matches to skip.
    offset: Option<usize>,
    /// How many to give; by default 50, and at most 200.
    limit: Option<usize>,
}

/// Searches the comments. They are in the order of the output, and are hostile text.
#[utoipa::path(get, path = "/v1/comments", tag = "result", params(Search), responses(
    (status = OK, body = Found),
    (status = BAD_REQUEST, description = "The text is too long.", body = Problem),
    (status = FORBIDDEN, description = "The operator shows no comments.", body = Problem),
    (status = NOT_FOUND, description = "The round was aborted.", body = Problem),
    Unavailable,
))]
pub(super) async fn search_comments(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    reader: Reader,
    Query(search): Query<Search>,
) -> Result<Response, NoAnswer> {
    let (offset, limit) = (search.offset.unwrap_or(0), search.limit.unwrap_or(50).min(MAX_PAGE));
    let text = search.q.unwrap_or_default();
    if text.len() > comments::MAX_QUERY_BYTES {
        return Err(TOO_LONG);
    }
    let comments = shown_comments(&api).await?;
    let found = if text.is_empty() {
        // Every visitor asks for this, and it reads a few kilobytes that the kernel has cached.
        comments.page(offset, limit)
    } else {
        let search = move || {
            let pattern = comments::pattern(&text).ok_or(TOO_LONG)?;
            Ok(comments.search(&pattern, offset, limit))
        };
        in_turn(&api, origin, search).await?
    };
    let found = found.map_err(|error| comments_failed(&api, &error))?;
    let json = serde_json::to_vec(&found).unwrap_or_default();
    let version = Version(Digest::of(&json), Lifetime::Revocable);
    Ok(version.unchanged(&reader).unwrap_or_else(|| version.label((JSON, json))))
}

/// Every comment that the operator has not hidden, a line each.
#[utoipa::path(get, path = "/v1/comments.csv", tag = "result", responses(
    (status = OK, content_type = "text/csv", body = String),
    (status = FORBIDDEN, description = "The operator shows no comments.", body = Problem),
    (status = NOT_FOUND, description = "The round was aborted.", body = Problem),
    Unavailable,
))]
pub(super) async fn comments_csv(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
) -> Result<Response, NoAnswer> {
    let comments = shown_comments(&api).await?;
    let permit = api.results.exports.take(origin).ok_or(NoAnswer::Busy)?;
    let lines = try_stream! {
        yield Bytes::from(export::COMMENTS_HEADING);
        for number in 0..comments.chunk_count() {
            let comments = comments.clone();
            let chunk = spawn_blocking(move || comments.chunk(number)).await?;
            let chunk = chunk.inspect_err(|error| _ = comments_failed(&api, error))?;
            yield String::from_iter(chunk.iter().map(|comment| export::comment_csv(comment))).into();
        }
    };
    Ok(([(CONTENT_TYPE, CSV)], export_body(lines, permit)).into_response())
}

fn latest(node: &Node) -> Result<&Published, Unavailable> {
    unrefuted(node, node.results.latest())
}

fn tally(node: &Node) -> Result<&Tally, NoAnswer> {
    match &latest(node)?.result.outcome {
        Outcome::Published { tally, .. } => Ok(tally),
        Outcome::Aborted { .. } => Err(ABORTED),
    }
}

/// The comments, if the operator shows them. They are written when first asked for, so that the result does not
/// wait for it, and again whenever the operator's choice has changed.
async fn shown_comments(api: &Arc<Api>) -> Result<Arc<Comments>, NoAnswer> {
    let Results { folder, moderation, .. } = &api.results;
    let stamp = folder.moderation_stamp();
    let mut is_unreadable = false;
    let read = || folder.moderation().inspect_err(|_| is_unreadable = true).unwrap_or_default();
    let choice = moderation.get(stamp, read);
    // A file that cannot be read shows none, until a later request can read it.
    if is_unreadable {
        moderation.forget();
    }
    if !choice.show {
        return Err(WITHHELD);
    }
    tally(&api.node)?;
    let result = api.node.results.published.get().ok_or(NO_RESULT)?;
    let (digest, progress) = (result.digest, result.progress.clone());
    let (node, scratch, runtime) = (api.node.clone(), folder.data_dir(), Handle::current());
    let write = move || {
        // A node fetches the plaintexts once it has the result, so an early request may have to wait for them.
        let fetched =
            runtime.block_on(async { timeout(FETCH_WAIT, node.results.fetch_outputs()).await });
        fetched.ok().and_then(Result::ok).ok_or(NOT_HERE)?;
        write_comments(&node, &progress, &scratch, &choice).map_err(|error| {
            tracing::warn!(%error, "cannot write the comments for the public page");
            BEING_MADE.into()
        })
    };
    made_once(api, &api.results.comments, (digest, stamp), write).await
}

fn write_comments(
    node: &Node,
    progress: &Progress,
    scratch: &std::path::Path,
    moderation: &Moderation,
) -> io::Result<Comments> {
    let mut writer = comments::Writer::new(tempfile::tempfile_in(scratch)?, moderation);
    let mix = progress.mix().ok_or(io::ErrorKind::NotFound)?;
    for (batch, blob) in mix.outputs().filter(|it| mix.track_of(it.0).form().comment_bytes > 0) {
        let packed = node.files.read(blob).ok_or(io::ErrorKind::NotFound)?;
        let track = mix.track_of(batch);
        let plaintexts = track.unpack(batch, &packed).ok_or(io::ErrorKind::InvalidData)?;
        writer.add_batch(track.form(), &plaintexts)?;
    }
    writer.finish()
}

/// Has the file of comments written again.
fn comments_failed(api: &Api, error: &io::Error) -> NoAnswer {
    tracing::warn!(%error, "cannot read the comments for the public page");
    api.results.comments.forget();
    BEING_MADE.into()
}

/// Waits a while for the file that is kept under `key`, and begins it if nobody has.
async fn made_once<K: PartialEq, T: Send + Sync + 'static>(
    api: &Api,
    kept: &Kept<K, Slow<T>>,
    key: K,
    make: impl FnOnce() -> Result<T, NoAnswer> + Send + 'static,
) -> Result<Arc<T>, NoAnswer> {
    let threads = api.node.results.threads.clone();
    let begin = || {
        let making = spawn_blocking(move || threads.spare.install(make).map(Arc::new));
        making.map(|made| made.unwrap_or(Err(BEING_MADE.into()))).boxed().shared()
    };
    let making = Slow::clone(&kept.get(key, begin));
    let made = match making.clone().now_or_never() {
        Some(made) => made,
        None => {
            let _waiting = api.results.waiting.try_acquire().map_err(|_| BEING_MADE)?;
            timeout(QUEUE_WAIT, making).await.map_err(|_| BEING_MADE)?
        }
    };
    if matches!(made, Err(NoAnswer::NotYet(_))) {
        kept.forget();
    }
    made
}

/// Runs `work` that grows with the turnout, when no other such work is running. It keeps its turn even if the
/// client hangs up, or a client could start any number by hanging up.
async fn in_turn<T: Send + 'static>(
    api: &Api,
    origin: Origin,
    work: impl FnOnce() -> Result<T, NoAnswer> + Send + 'static,
) -> Result<T, NoAnswer> {
    let _place = api.results.searches.take(origin).ok_or(NoAnswer::Busy)?;
    let turn = timeout(QUEUE_WAIT, api.results.turn.clone().acquire_owned()).await;
    let turn = turn.ok().and_then(Result::ok).ok_or(NoAnswer::Busy)?;
    let (threads, (answer, answered)) = (api.node.results.threads.clone(), oneshot::channel());
    tokio::spawn(async move {
        let began = Instant::now();
        let _ = spawn_blocking(move || answer.send(threads.spare.install(work)).is_ok()).await;
        sleep(began.elapsed() * REST_FACTOR).await;
        drop(turn);
    });
    answered.await.map_err(|_| NoAnswer::Busy)?
}

fn export_body(
    chunks: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
    permit: Permit<Origin>,
) -> Body {
    Body::from_stream(chunks.inspect(move |_| {
        let _held_to_the_end = &permit;
    }))
}

impl From<Unavailable> for NoAnswer {
    fn from(unavailable: Unavailable) -> Self {
        Self::NotYet(unavailable)
    }
}

/// A cache keeps a refusal too, or the crowd would pass through it for as long as there is no result.
impl IntoResponse for NoAnswer {
    fn into_response(self) -> Response {
        match self {
            Self::Busy => BUSY.into_response(),
            Self::NotYet(unavailable) => (Lifetime::Moment.header(), unavailable).into_response(),
            Self::Never(status, why) => {
                let problem = Json(Problem { error: why.into() });
                (status, Lifetime::Revocable.header(), problem).into_response()
            }
        }
    }
}

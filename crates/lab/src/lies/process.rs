//! `parmix-liar`: a real node whose worker, board and HTTP handlers are wrapped by a [`Liar`].

use std::{
    collections::HashSet, convert::Infallible, future::pending, path::PathBuf, sync::Arc,
    time::Duration,
};

use anyhow::Result;
use axum::{
    Json, Router,
    body::{Body, to_bytes},
    extract::{Request, State},
    http::StatusCode,
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::stream;
use parmix_api::bundle::Frame;
use parmix_board::{App, Board, Config, lab};
use parmix_core::{
    Event,
    gossip::{Gossip, Outgoing},
    job::Worker,
    tuning::remix::PATIENCE_MS,
    worker::Honest,
};
use parmix_crypto::ServerId;
use parmix_protocol::{Refusal, Round, Signed, Submission, chain::NodeId, manifest::ManifestError};
use parmix_server::{Node, Options, PASS_HEADER, Wiring, WorkerParts};
use parmix_system::unix_ms;

use super::{
    Answer, Excuse, Liar, Parts, TimedLie,
    voter::{Liars, Voter},
};

const TICK: Duration = Duration::from_millis(20);
const DRIP: Duration = Duration::from_secs(1);

/// Runs a dishonest server, for rehearsals. Never use it in a real round.
#[derive(clap::Parser)]
#[command(name = "parmix-liar", version)]
pub struct Args {
    /// The node's folder
    dir: PathBuf,
    /// Print events as JSON lines on standard output
    #[arg(long)]
    events: bool,
    /// A file that holds the milliseconds to add to the clock
    #[arg(long, value_name = "FILE")]
    clock_offset_file: Option<PathBuf>,
    /// End when a register fails, instead of starting it again
    #[arg(long)]
    stop_on_failure: bool,
    /// A lie to tell, and from when: drop, or drop@step:3. With none, the node is honest, except that it
    /// serves a round with more witnesses than `parmix` allows
    #[arg(long = "as", value_name = "LIE[@FROM]")]
    timed_lies: Vec<TimedLie>,
    /// The other dishonest servers
    #[arg(long, value_delimiter = ',', value_name = "SERVERS")]
    accomplices: Vec<u16>,
    /// How long to try to fetch a blob before consenting to a remix. `parmix` always waits ten minutes
    #[arg(long, value_name = "MS", default_value_t = PATIENCE_MS)]
    remix_after_ms: u64,
}

/// Runs the node until it is stopped. It lies in every round of which it has the secret.
pub fn run(args: Args) -> Result<()> {
    let options = Options {
        dir: args.dir.clone(),
        events: args.events,
        clock_offset_file: args.clock_offset_file.clone(),
        stop_on_failure: args.stop_on_failure,
    };
    let args = Arc::new(args);
    let wire = move || -> Box<dyn Wiring> {
        Box::new(LiarWiring { args: args.clone(), liars: Arc::default() })
    };
    Ok(parmix_server::serve_with(&options, wire)?)
}

struct LiarWiring {
    args: Arc<Args>,
    liars: Arc<Liars>,
}

impl Wiring for LiarWiring {
    /// The witness rule is waived, so that faults can be played on small boards.
    fn admit(&self, _: &Round) -> Result<(), ManifestError> {
        Ok(())
    }

    fn remix_after_ms(&self) -> u64 {
        self.args.remix_after_ms
    }

    fn worker(&self, honest: Honest, parts: WorkerParts, node: &Arc<Node>) -> Arc<dyn Worker> {
        if self.args.timed_lies.is_empty() {
            return Arc::new(honest);
        }
        let WorkerParts { me, key, secret, core, disk } = parts;
        let accomplices = self.args.accomplices.iter().copied().map(ServerId).collect();
        let parts = Parts { me, key, secret, core, disk };
        let liar = Arc::new(Liar::new(parts, self.args.timed_lies.clone(), accomplices));
        self.liars.lock().insert(node.round().id().0, liar.clone());
        tokio::spawn(carry_out_plans(liar.clone(), node.clone()));
        liar
    }

    fn board(&self, config: Config, honest: Arc<dyn App>) -> Result<Board, parmix_board::Error> {
        if self.args.timed_lies.is_empty() {
            return Board::start(config, honest);
        }
        let voter = Arc::new(Voter::new(honest, self.liars.clone()));
        lab::start(config, voter.clone(), voter)
    }

    fn public(&self, router: Router, node: &Arc<Node>) -> Router {
        self.blobs(router, node)
    }

    fn blobs(&self, router: Router, node: &Arc<Node>) -> Router {
        router.layer(from_fn_with_state((self.liars.clone(), node.clone()), intercept))
    }
}

async fn carry_out_plans(liar: Arc<Liar>, node: Arc<Node>) {
    let (mut blocks, mut fetching) = (node.ledger().subscribe(), HashSet::new());
    while !node.is_finished() {
        let liar = liar.clone();
        let plan = tokio::task::spawn_blocking(move || (liar.gossip(unix_ms()), liar.plan()));
        let Ok((gossip, liar_plan)) = plan.await else { return };
        gossip.iter().for_each(|outgoing| node.driver().send(outgoing));
        for signed in liar_plan.post {
            let _ = node.driver().handle(Event::Statement(signed));
        }
        for statement in liar_plan.targeted {
            let gossip = Gossip::Statement(statement.signed);
            for peer in statement.to {
                node.driver().send(&Outgoing { to: Some(peer), gossip: gossip.clone() });
            }
        }
        for held in liar_plan.fetch.into_iter().filter(|held| fetching.insert(held.blob)) {
            let node = node.clone();
            tokio::spawn(async move { node.fetch(&held).await });
        }
        let _ = tokio::time::timeout(TICK, blocks.changed()).await;
    }
}

async fn intercept(
    State((liars, node)): State<(Arc<Liars>, Arc<Node>)>,
    mut request: Request,
    honest: Next,
) -> Response {
    let liar = liars.lock().get(&node.round().id().0).cloned();
    let Some(liar) = liar else { return honest.run(request).await };
    if liar.is_silent() {
        return pending().await;
    }
    // Like a node of an earlier release, it gives one blob at a time. So its excuses cover each.
    if let Some(Ok(for_one)) = request.uri().to_string().split_once("&more=").map(|it| it.0.parse())
    {
        *request.uri_mut() = for_one;
    }
    let path = request.uri().path();
    if let Some(blob) = path.split_once("/blobs/").and_then(|(_, name)| name.parse().ok()) {
        let pass = request.headers().get(PASS_HEADER).and_then(|pass| pass.to_str().ok());
        let peer = pass.and_then(|pass| pass.split(' ').next()?.parse().ok()).map(NodeId);
        if let Some(excuse) = liar.excuse(peer, blob) {
            return make_excuse(excuse).await;
        }
    } else if path == "/v1/key" {
        if let Some(receipt) = liar.false_key() {
            return receipt.to_bytes().into_response();
        }
    } else if path == "/v1/submissions" {
        let (head, body) = request.into_parts();
        let Ok(body) = to_bytes(body, 1 << 20).await else { return pending().await };
        return match Submission::parse(node.round(), body.clone()).map(|it| (liar.answer(&it), it))
        {
            Ok((Some(answer), it)) => match false_refusal(&liar, &node, answer, &it) {
                Some(refusal) => (StatusCode::UNPROCESSABLE_ENTITY, Json(refusal)).into_response(),
                None => pending().await,
            },
            _ => honest.run(Request::from_parts(head, body.into())).await,
        };
    } else if path == "/v1/bundles" {
        let (head, body) = request.into_parts();
        let Ok(body) = to_bytes(body, 1 << 20).await else { return pending().await };
        return match lie_to_bundle(&liar, &node, &body) {
            Some(frames) if frames.is_empty() => pending().await,
            Some(frames) => frames.into_response(),
            None => honest.run(Request::from_parts(head, body.into())).await,
        };
    }
    honest.run(request).await
}

/// The frames of the liar's false refusals, unless it has no lie for any submission in the bundle.
fn lie_to_bundle(liar: &Liar, node: &Node, bundle: &[u8]) -> Option<Vec<u8>> {
    let mut frames = None;
    for (index, bytes) in (0..).zip(bundle.chunks(Submission::len(node.round()))) {
        if let Ok(submission) = Submission::parse(node.round(), Bytes::copy_from_slice(bytes))
            && let Some(answer) = liar.answer(&submission)
        {
            let frames = frames.get_or_insert_default();
            if let Some(refusal) = false_refusal(liar, node, answer, &submission) {
                let body = &serde_json::to_vec(&refusal).unwrap_or_default();
                Frame { index, status: 422, body }.write_to(frames);
            }
        }
    }
    frames
}

/// Carries out a lie about a submission. `None` means that its sender is kept waiting.
fn false_refusal(
    liar: &Liar,
    node: &Node,
    answer: Answer,
    submission: &Submission,
) -> Option<Signed<Refusal>> {
    let Answer::Refuse { reason, posts } = answer else { return None };
    if posts {
        node.driver().send(&Outgoing::to_all(Gossip::Submissions(submission.bytes().to_vec())));
    }
    Some(liar.sign(Refusal { submission: submission.digest(), reason }))
}

async fn make_excuse(excuse: Excuse) -> Response {
    let (len, gap) = match excuse {
        Excuse::NotFound => return StatusCode::NOT_FOUND.into_response(),
        Excuse::Stall => return pending().await,
        Excuse::Drip => (1, DRIP),
        Excuse::Flood => (1 << 16, Duration::ZERO),
    };
    let junk = stream::unfold((), move |()| async move {
        tokio::time::sleep(gap).await;
        Some((Ok::<_, Infallible>(vec![0; len]), ()))
    });
    Body::from_stream(junk).into_response()
}

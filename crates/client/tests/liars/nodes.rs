//! Scripted nodes that serve a played round, each truthfully or not.

use std::{
    convert::Infallible,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, SystemTime},
};

use axum::{
    Json, Router,
    body::Body,
    http::{StatusCode, Uri},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use parmix_api::bundle::{BACKLOG_HEADER, BacklogNotice, Frame};
use parmix_client::{Client, Options};
use parmix_conformance::{Parties, Plan, Play};
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{Reason, Refusal, ResultName, Signed, Statement};
use tokio::net::TcpListener;

/// A finished round of seven servers and a witness, with T = 2.
pub static PLAY: LazyLock<Play> = LazyLock::new(|| played(Plan::SMALL));
/// Another round among the same keys.
pub static OTHER: LazyLock<Play> = LazyLock::new(|| played(Plan { title: "Other", ..Plan::SMALL }));

const NEVER: Duration = Duration::from_secs(3600);
const PAGE_BLOCKS: usize = 5;

fn played(plan: Plan) -> Play {
    let mut play = Play::new(plan);
    play.start_mixing().finish();
    play
}

pub struct Request {
    pub node: u16,
    pub path: String,
    pub body: Bytes,
    pub backlog: Option<BacklogNotice>,
}

pub struct Nodes {
    pub urls: Vec<String>,
    asked: Arc<[AtomicUsize; 8]>,
}

impl Nodes {
    /// A node for which `script` gives `None` never answers.
    pub async fn start(
        script: impl Fn(&Request) -> Option<Response> + Clone + Send + Sync + 'static,
    ) -> Self {
        Self::start_some(8, script).await
    }

    /// Only the first `count` nodes. They listen until the test ends.
    pub async fn start_some(
        count: u16,
        script: impl Fn(&Request) -> Option<Response> + Clone + Send + Sync + 'static,
    ) -> Self {
        LazyLock::force(&PLAY);
        let (mut urls, asked) = (vec![], Arc::<[AtomicUsize; 8]>::default());
        for node in 0..count {
            let (script, asked) = (script.clone(), asked.clone());
            let answer = move |uri: Uri, headers: axum::http::HeaderMap, body| async move {
                asked[usize::from(node)].fetch_add(1, SeqCst);
                let backlog = headers.get(BACKLOG_HEADER);
                let backlog = backlog.map(|it| BacklogNotice::parse(it.to_str().unwrap()).unwrap());
                match script(&Request { node, path: uri.to_string(), body, backlog }) {
                    Some(response) => response,
                    None => std::future::pending().await,
                }
            };
            let listener = listen().await;
            urls.push(format!("http://{}", listener.local_addr().unwrap()));
            tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
        }
        Self { urls, asked }
    }

    /// A client that no timer moves on, so that a test hangs if it needs one.
    pub fn client(&self) -> Client {
        self.client_with(untimed())
    }

    pub fn client_with(&self, options: Options) -> Client {
        Client::new(PLAY.round().clone(), self.urls.clone(), options).unwrap()
    }

    /// How many requests each node has had.
    pub fn asked(&self) -> [usize; 8] {
        self.asked.each_ref().map(|count| count.load(SeqCst))
    }
}

async fn listen() -> TcpListener {
    let mut ports = 2048..4096;
    loop {
        if let Ok(listener) = TcpListener::bind(("127.0.0.1", ports.next().unwrap())).await {
            return listener;
        }
    }
}

pub fn untimed() -> Options {
    let clock = || SystemTime::UNIX_EPOCH;
    Options {
        hedge: NEVER,
        retry: NEVER,
        clock,
        patience: NEVER,
        timeout: NEVER,
        ..Options::default()
    }
}

/// The height from which a request asks for blocks, if it does.
pub fn first_block(path: &str) -> Option<usize> {
    path.strip_prefix("/v1/blocks?from=")?.split('&').next()?.parse().ok()
}

/// What an honest node of `play` answers.
pub fn truth(play: &Play, Request { node, path, body, .. }: &Request) -> Vec<u8> {
    if let Some(from) = first_block(path) {
        let blocks = play.blocks.iter().skip(from - 1).take(PAGE_BLOCKS);
        let page = blocks.map(|block| (block, play.parties.certify(block.header())));
        return borsh::to_vec(&page.collect::<Vec<_>>()).unwrap();
    }
    if let Some(digest) = path.strip_prefix("/v1/blobs/") {
        return play.blobs.get(&digest.parse().unwrap()).cloned().unwrap_or_default();
    }
    match path.as_str() {
        _ if path.starts_with("/v1/manifest") => play.round().manifest().to_bytes(),
        "/v1/roll" => play.parties.roll.to_bytes().unwrap(),
        "/v1/key" | "/v1/key?keep" => play.receipt(&key_entry(play)).to_bytes(),
        "/v1/signatures" => signatures(play, &play.result().to_bytes(), [*node]),
        "/v1/result" => play.result().to_bytes(),
        _ => play.receipt(body).to_bytes(),
    }
}

/// The signatures of these nodes on `result`, for the round of `play`.
pub fn signatures(play: &Play, result: &[u8], nodes: impl IntoIterator<Item = u16>) -> Vec<u8> {
    let (digest, len) = (Digest::of(result), result.len() as u64);
    let name = ResultName { answers: false, remixes: play.remixes.len() as u32, digest, len };
    let sign = |server: ServerId| {
        Signed::new(play.round().id(), server, &Parties::node_key(server.into()), name)
    };
    serde_json::to_vec(&Vec::from_iter(nodes.into_iter().map(ServerId).map(sign))).unwrap()
}

pub fn key_entry(play: &Play) -> Bytes {
    let mut entries = play.blocks.iter().flat_map(|block| block.entries());
    let says_key = |entry: &&Bytes| {
        let signed = borsh::from_slice::<Signed<Statement>>(&entry[1..]);
        signed.is_ok_and(|signed| signed.body == play.announcement())
    };
    entries.find(says_key).unwrap().clone()
}

pub fn honest(request: &Request) -> Option<Response> {
    say(truth(&PLAY, request))
}

pub fn honest_frame(index: u16, submission: &Bytes) -> Vec<u8> {
    let mut frame = Vec::new();
    Frame { index, status: 200, body: &PLAY.receipt(submission).to_bytes() }.write_to(&mut frame);
    frame
}

/// Answers a bundle with a `frame` for each submission, the last first, and all else honestly.
pub fn bundled(request: &Request, frame: impl Fn(u16, &Bytes) -> Vec<u8>) -> Option<Response> {
    if request.path != "/v1/bundles" {
        return honest(request);
    }
    let submissions = request.body.chunks(PLAY.inputs[0].bytes().len()).enumerate().rev();
    let frames =
        submissions.flat_map(|(index, it)| frame(index as u16, &request.body.slice_ref(it)));
    say(Vec::from_iter(frames))
}

pub fn say(answer: impl IntoResponse) -> Option<Response> {
    Some(answer.into_response())
}

/// A refusal of `bytes` in the name of `server`, signed with the key of `signer`.
pub fn refusal_by(server: u16, signer: u16, bytes: &[u8], reason: Reason) -> Option<Response> {
    let key = Parties::node_key(ServerId(signer).into());
    let refusal = Refusal { submission: Digest::of(bytes), reason };
    let signed = Signed::new(PLAY.round().id(), ServerId(server), &key, refusal);
    say((StatusCode::UNPROCESSABLE_ENTITY, Json(signed)))
}

pub fn refusal(request: &Request, reason: Reason) -> Option<Response> {
    refusal_by(request.node, request.node, &request.body, reason)
}

/// An answer that never ends, with a pause before each chunk.
pub fn endless(chunk: usize, pause: Duration) -> Option<Response> {
    let chunks = stream::repeat(Bytes::from(vec![0; chunk])).then(move |chunk| async move {
        tokio::time::sleep(pause).await;
        Ok::<_, Infallible>(chunk)
    });
    say(Body::from_stream(chunks))
}

/// An answer that begins with `bytes`, and then hangs.
pub fn unfinished(bytes: Vec<u8>) -> Option<Response> {
    let begun = stream::iter([Ok::<_, Infallible>(Bytes::from(bytes))]);
    say(Body::from_stream(begun.chain(stream::pending())))
}

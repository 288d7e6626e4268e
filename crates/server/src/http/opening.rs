//! The news that every open ballot page waits for: a round has opened, the chair has closed it, or it has its result.
//!
//! Each piece of news is made once. A page that waits costs a connection and a timer, and no thread. A page that has
//! just loaded sends a nonce, and gets T + 1 servers' word from this one.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use axum::{
    Extension,
    extract::{Query, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use parmix_api::{
    Assured, NoBallot, Problem,
    register::{Enclosed, Opening},
};
use parmix_crypto::{MemberId, RoundId};
use parmix_port::net::Served;
use parmix_protocol::{
    Entry, Place, Receipt,
    assurance::{Nonce, hash_for},
    federation::round_name,
    register::Fact,
};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{
    BUSY, Origin, Site, Unavailable,
    news::News,
    openapi::JSON,
    problem,
    register::{RegisterApi, Shared},
    standing::{Found, find},
};
use crate::{
    Error, Node,
    node::{Chain, RegisterNode},
};

/// Shorter than the idle timeouts of proxies and of mobile networks.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// A request waits this long for the receipt of an opening that the board has.
const RECEIPT_WAIT: Duration = Duration::from_secs(2);
/// And this long for T other servers' assurances. By then the page has asked another server.
const ASSURANCE_WAIT: Duration = Duration::from_secs(1);
/// A longer manifest is a download, which shares the readers' part of the link.
const MAX_ENCLOSED_BYTES: usize = 16 << 10;
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
const NO_STORE: [(header::HeaderName, &str); 1] = [(header::CACHE_CONTROL, "no-store")];
/// A header, since a meeting can end before its first vote, when the answer is a 404.
const MEETING_OVER: [(&str, &str); 1] = [("parmix-meeting", "over")];

/// Makes the news of each round that opens, until the next one does.
pub(super) async fn follow(api: Arc<RegisterApi>, site: Arc<Site>) -> Result<(), Error> {
    let (core, mut blocks) = (&api.node.core, api.node.subscribe());
    loop {
        // An old round's news would only bring it into memory.
        while !api.node.caught_up() {
            sleep(TRY_AGAIN_AFTER / 4).await;
        }
        let latest = core.state().opening();
        let report = async {
            if let Some((stage, round)) = latest {
                while report(&api, &site, stage, round).await.is_none() {
                    sleep(TRY_AGAIN_AFTER).await;
                }
            }
            std::future::pending().await
        };
        let next_opening = async {
            while core.state().opening() == latest {
                let _ = blocks.changed().await;
            }
        };
        tokio::select! {
            () = next_opening => {}
            () = report => {}
        }
    }
}

async fn report(api: &RegisterApi, site: &Site, stage: u32, round: RoundId) -> Option<()> {
    let state = api.node.core.state();
    let name = state.listed().iter().find(|listed| listed.id == round.0)?.name()?;
    if site.folder.round(round).is_let_go() {
        let receipt = Some(receipt_from_the_board(&api.node, round).await?);
        let opening = Opening {
            stage,
            round,
            name,
            news: Opening::ENDED,
            receipt,
            close: None,
            withdrawn_in: Vec::new(),
            enclosed: None,
            assured: None,
            standing: None,
        };
        api.openings.publish(&opening, Weak::new());
        return Some(());
    }
    let node = site.await_round(&name).await?.node.clone();
    let mut blocks = node.ledger.subscribe();
    let place = node.ledger.snapshot().progress.opening()?.place;
    let mut opening = Opening {
        stage,
        round,
        name: round_name(node.round().manifest().nonce),
        news: Opening::OPEN,
        receipt: Some(receipt_in_hex(&node, place).await?),
        close: None,
        withdrawn_in: Vec::new(),
        enclosed: enclosed(&node).await,
        assured: None,
        standing: None,
    };
    loop {
        let withdrawn = node.ledger.snapshot().progress.withdrawn().clone();
        let places = withdrawn.iter().map(|it| it.constituency.map(|id| id.0));
        opening.withdrawn_in = Vec::from_iter(BTreeSet::from_iter(places));
        if let Some(place) = node.ledger.snapshot().progress.close_place() {
            (opening.news, opening.close) =
                (Opening::CLOSED, Some(receipt_in_hex(&node, place).await?));
        }
        if node.results.latest().is_some() {
            opening.news = Opening::ENDED;
        }
        api.openings.publish(&opening, Arc::downgrade(&node));
        if opening.news == Opening::ENDED {
            return Some(());
        }
        let changed = async {
            let has_news = blocks.wait_for(|now| {
                now.progress.close_place().is_some() != opening.close.is_some()
                    || now.progress.withdrawn().len() != withdrawn.len()
            });
            drop(has_news.await);
        };
        tokio::select! {
            () = changed => {}
            () = node.results.first() => {}
        }
    }
}

async fn enclosed(node: &Node) -> Option<Enclosed> {
    let key = receipt_in_hex(node, node.ledger.snapshot().progress.key_place()?).await?;
    let manifest = String::from_utf8(node.round().manifest().to_bytes()).ok();
    Some(Enclosed { manifest: manifest.filter(|text| text.len() <= MAX_ENCLOSED_BYTES), key })
}

/// T + 1 servers' word that `node`'s round is open, given after they were sent `nonce` (spec: Assurances).
pub(super) async fn assure(node: &Node, nonce: Nonce) -> Option<Assured> {
    let joined = node.driver.challenges.join(nonce);
    let (answered, index) = timeout(ASSURANCE_WAIT, joined).await.ok()??;
    let progress = node.ledger.snapshot().progress;
    // A candidate may have withdrawn meanwhile.
    if answered.by.first()?.body.withdrawn != hash_for(&progress) {
        return None;
    }
    let withdrawn = Vec::from_iter(progress.withdrawn().iter().copied());
    let (by, count, path) = (answered.by.clone(), answered.count, answered.tree.path(index));
    Some(Assured { withdrawn, by, index, count, path })
}

/// The last fields of an [`Opening`], which differ from page to page.
#[derive(Serialize)]
struct Personal {
    #[serde(skip_serializing_if = "Option::is_none")]
    assured: Option<Assured>,
    #[serde(skip_serializing_if = "Option::is_none")]
    standing: Option<Box<NoBallot>>,
}

impl Personal {
    async fn gather(node: &Node, nonce: Nonce, member: Option<u32>) -> Self {
        let assured = assure(node, nonce).await;
        let found = member.filter(|_| node.may_serve()).map(|it| find(node, MemberId(it)));
        let standing = if let Some(Ok(Found::Nothing(it))) = found { Some(it) } else { None };
        Self { assured, standing }
    }

    /// Adds any that it has to the JSON of the other fields, so that those need not be written again for each page.
    fn added_to(&self, opening: &[u8]) -> Option<Bytes> {
        let own = serde_json::to_vec(self).ok().filter(|json| json != b"{}")?;
        Some([opening.strip_suffix(b"}")?, b",", own.strip_prefix(b"{")?].concat().into())
    }
}

/// The receipt of the opening of a round that this node has removed. The register notes an opening in the same block.
async fn receipt_from_the_board(register: &RegisterNode, round: RoundId) -> Option<String> {
    let (fact, state) = (Fact::Opened.about(round).to_entry(), register.core.state());
    let opening = Entry::opening(state.opening()?.0);
    for number in (1..=state.height()).rev() {
        if register.chain.block(number).await?.entries().contains(&fact) {
            let chain = register.chain.beside(number, round.0)?;
            let index = chain.block(1).await?.entries().iter().position(|it| *it == opening)?;
            return receipt_on(&chain, Place { height: 1, index: index.try_into().ok()? }).await;
        }
    }
    None
}

pub(super) async fn receipt_in_hex(node: &Node, place: Place) -> Option<String> {
    receipt_on(&node.chain, place).await
}

async fn receipt_on(chain: &Chain, place: Place) -> Option<String> {
    let (section, finality) = chain.finalized(place.height).await?;
    Some(hex::encode(Receipt::new(&section, &section.tree(), place.index, finality)?.to_bytes()))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Known {
    /// The stage of the last opening that the reader has, or 0. Without it the node does not wait.
    after: Option<u32>,
    /// The last `news` that it has of that opening. By default it waits only for the next opening.
    news: Option<u8>,
    /// How long to wait, if less than 20 seconds. A page has its requests end in turn, and so notices silence sooner.
    wait_ms: Option<u64>,
    /// 16 random bytes in hexadecimal, for T + 1 servers to sign. The node then waits for no news.
    nonce: Option<String>,
    /// With a nonce: the round whose manifest and key the reader has. Those of any other are enclosed.
    #[param(value_type = Option<String>)]
    has: Option<RoundId>,
    /// With a nonce: the member whose standing is wanted too.
    member: Option<u32>,
}

/// The latest opening. If the reader knows all that it says, the answer waits up to 20 seconds for news.
///
/// Once a meeting has ended, and no other is approved, the answer has the header `Parmix-Meeting: over`.
#[utoipa::path(get, path = "/v1/opening", tag = "member", params(Known), responses(
    (status = OK, body = Opening),
    (status = NOT_FOUND, description = "No round has opened.", body = Problem),
    Unavailable,
))]
pub(super) async fn opening(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    Query(known): Query<Known>,
) -> Result<Response, Unavailable> {
    let stage_on_board = api.ready()?.core.state().opening().map(|(stage, _)| stage);
    let mut news = api.openings.0.subscribe();
    let reached = |news: &Option<News>| news.as_ref().map(|news| news.reached);
    // No answer may hide an opening that this node knows of.
    let is_current = news.wait_for(|it| reached(it).map(|(stage, _)| stage) >= stage_on_board);
    timeout(RECEIPT_WAIT, is_current).await.map(drop).or(Err(BUSY))?;
    let after = known.after.filter(|_| known.nonce.is_none());
    let seen = after.map(|stage| (stage, known.news.unwrap_or(Opening::ENDED)));
    if seen.is_some() && reached(&news.borrow()) <= seen {
        let _place = api.port.watching.try_acquire().or(Err(BUSY))?;
        let wait = known.wait_ms.map_or(LONGEST_WAIT, Duration::from_millis).min(LONGEST_WAIT);
        let _ = timeout(wait, news.wait_for(|it| reached(it) > seen)).await;
        // A close calls for no further request, and credit given then could only serve a flood.
        let told = reached(&news.borrow()).filter(|&told| Some(told) > seen);
        if told.is_some_and(|(_, news)| news != Opening::CLOSED) && api.node.is_sitting() {
            api.port.accounts.credit_news(origin, Instant::now());
        }
    }
    let nonce = known.nonce.and_then(|text| hex::FromHex::from_hex(text).ok());
    let node = news.borrow().as_ref().and_then(|news| news.node.upgrade());
    let personal = match nonce.zip(node) {
        Some((nonce, node)) => {
            let personal = Personal::gather(&node, nonce, known.member).await;
            // Where a chair can close, the page goes on to T + 1 servers.
            let manifest = node.round().manifest();
            if personal.assured.is_some() && manifest.series.is_none() && manifest.chair.is_none() {
                api.port.accounts.note_served(origin, Served::Opening, Instant::now());
            }
            Some((node.round().id(), personal))
        }
        None => None,
    };
    let meeting = api.node.has_adjourned().then_some(MEETING_OVER);
    let news = news.borrow();
    let Some(news) = &*news else {
        let answer = problem(StatusCode::NOT_FOUND, "no round has opened yet");
        return Ok((meeting, NO_STORE, answer).into_response());
    };
    // These answers do not share the readers' part of the link, so a flood must not get the long one.
    let is_flood = || api.port.accounts.is_debtor(origin, Instant::now());
    let opening = if nonce.is_some() && known.has != Some(news.round) && !is_flood() {
        &news.with_enclosed
    } else if Some(news.reached.0) > after {
        &news.with_receipt
    } else {
        &news.without_receipt
    };
    let personal = personal.filter(|&(round, _)| round == news.round);
    let answer = personal.and_then(|(_, personal)| personal.added_to(opening));
    Ok((meeting, JSON, NO_STORE, answer.unwrap_or_else(|| opening.clone())).into_response())
}

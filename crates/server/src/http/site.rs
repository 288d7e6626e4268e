//! The rounds that a host serves, and how a request finds its own.
//!
//! On both ports, all that belongs to a round is under `/rounds/{name}`. The rest is the host's.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Router,
    http::{Uri, request::Parts},
    response::Redirect,
};
use parking_lot::RwLock;
use parmix_api::bundle;
use parmix_crypto::RoundId;
use parmix_protocol::{Round, Submission, federation::round_name};

use super::{PortLimits, Unavailable};
use crate::{
    exchange::Exchange,
    net::{Route, Routes},
    node::Node,
    tls::Certificate,
};

const NO_SUCH_ROUND: Unavailable = Unavailable(
    "this node is not running that round: it has yet to approve it, is starting it, or has removed it; try another",
);
/// Room for an operator's statement, and for a submission that is a little too long to get its refusal.
const SPARE_BODY_BYTES: usize = 4096;

/// All that a host's two HTTP ports answer.
pub(crate) struct Site {
    pub(super) exchange: Arc<Exchange>,
    pub(crate) certificate: Option<Arc<Certificate>>,
    pub(super) limits: Arc<PortLimits>,
    running: RwLock<BTreeMap<String, Arc<Served>>>,
    /// The rounds that are approved and not retired. Each of them should be running.
    expected: RwLock<Vec<RoundId>>,
    /// The rounds that wait for approval, and of which this node has no secret.
    without_secret: RwLock<Vec<RoundId>>,
}

/// A running round's routes.
pub(crate) struct Served {
    pub round: Arc<Round>,
    pub node: Arc<Node>,
    pub public: Router,
    pub blobs: Router,
}

/// A round is served until this is dropped.
pub(crate) struct Listed<'a>(&'a Site, String);

impl Site {
    pub(crate) fn new(exchange: Arc<Exchange>, certificate: Option<Arc<Certificate>>) -> Self {
        let (running, expected, without_secret) = Default::default();
        let limits = Arc::new(PortLimits::new());
        Self { exchange, certificate, limits, running, expected, without_secret }
    }

    pub(crate) fn list(&self, served: Served) -> Listed<'_> {
        let name = round_name(served.round.manifest().nonce);
        self.running.write().insert(name.clone(), Arc::new(served));
        Listed(self, name)
    }

    pub(crate) fn expect(&self, rounds: Vec<RoundId>) {
        *self.expected.write() = rounds;
    }

    pub(crate) fn note_without_secret(&self, rounds: Vec<RoundId>) {
        *self.without_secret.write() = rounds;
    }

    /// The proposed rounds in which this server could not work. A server that is restored without a round's
    /// backup hears of that round as a proposal, although it may be open.
    pub(super) fn proposed_without_secret(&self) -> Vec<RoundId> {
        let membership = &self.exchange.membership;
        let is_server = membership.me.index() < membership.federation.server_count();
        if is_server { self.without_secret.read().clone() } else { Vec::new() }
    }

    /// The running rounds, the latest opening first.
    pub(super) fn running(&self) -> Vec<Arc<Served>> {
        let mut running = Vec::from_iter(self.running.read().values().cloned());
        running.sort_by_key(|it| std::cmp::Reverse(it.round.manifest().times.open_ms));
        running
    }

    /// Each round that should be running, and its routes if it is.
    pub(super) fn expected(&self) -> Vec<(RoundId, Option<Arc<Served>>)> {
        let running = self.running();
        let find = |&id| (id, running.iter().find(|it| it.round.id() == id).cloned());
        self.expected.read().iter().map(find).collect()
    }

    /// The routes of the public port, of which `own` are the host's.
    pub(super) fn public_with(self: &Arc<Self>, own: Router) -> Routes {
        self.routes(own, |served| Route {
            router: served.public.clone(),
            body_bytes: Some(
                bundle::MOST_BYTES.max(Submission::len(&served.round) + SPARE_BODY_BYTES),
            ),
        })
    }

    /// The routes of the port where nodes fetch blobs and proposals.
    pub(crate) fn for_peers(self: &Arc<Self>) -> Routes {
        let of_round =
            |served: &Served| Route { router: served.blobs.clone(), body_bytes: Some(0) };
        self.routes(self.exchange.router(), of_round)
    }

    fn routes(self: &Arc<Self>, own: Router, of_round: fn(&Served) -> Route) -> Routes {
        let site = self.clone();
        let absent = Router::new().fallback(async || NO_SUCH_ROUND).layer(super::any_origin());
        // The round's page has relative links, so its address must end with a slash.
        let to_page = Router::new().fallback(async |uri: Uri| {
            Redirect::permanent(&format!("./{}/", uri.path().trim_start_matches("/rounds/")))
        });
        Arc::new(move |head: &mut Parts| {
            let target = head.uri.path_and_query().map_or("/", |it| it.as_str());
            let Some(named) = target.strip_prefix("/rounds/") else {
                // Only the organiser's upload has a body, and its handler checks a pass before it reads any.
                return Route { router: own.clone(), body_bytes: None };
            };
            let (name, rest) = named.split_at(named.find(['/', '?']).unwrap_or(named.len()));
            let Some(served) = site.running.read().get(name).cloned() else {
                return Route { router: absent.clone(), body_bytes: Some(bundle::MOST_BYTES) };
            };
            let Some(uri) = rest.parse().ok().filter(|_| rest.starts_with('/')) else {
                return Route { router: to_page.clone(), body_bytes: Some(0) };
            };
            head.uri = uri;
            of_round(&served)
        })
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.running.write().remove(&self.1);
    }
}

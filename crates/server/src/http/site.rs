//! The rounds that a host serves, and how a request finds its own.
//!
//! On both ports, all that belongs to a round is under `/rounds/{name}`. The rest is the host's.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU32,
    sync::Arc,
};

use axum::{
    Json, Router,
    http::{Method, StatusCode, Uri, request::Parts},
    response::Redirect,
};
use parking_lot::RwLock;
use parmix_api::{Problem, bundle};
use parmix_crypto::RoundId;
use parmix_protocol::{Round, Submission, federation::round_name};
use tokio::runtime::Handle;

use super::{
    BUSY, PortLimits, Unavailable, any_origin,
    crowd::{Need, Read, Shares, Uplink, bytes_per_second},
    for_the_public,
};
use crate::{
    Error,
    exchange::Exchange,
    folder::Settings,
    memory::Budget,
    net::{
        Access, Accounts, Lane, Origin, RequestBody, Rights, Route, Season, Service, Shed, Spare,
        report_stalls,
    },
    node::Node,
    threads::PortThreads,
    tls::Certificate,
};

const NO_SUCH_ROUND: Unavailable = Unavailable(
    "this node is not running that round: it has yet to approve it, is starting it, or has removed it; try another",
);
const NO_BUNDLES: &str = "this node takes bundles only from the addresses in its `port.bundles_from`; send submissions one by one";
const NO_METRICS: &str = "this node shows metrics only to its own machine, and to the addresses in its `port.metrics_from`";
/// Room for an operator's statement, and for a submission that is a little too long to get its refusal.
const SPARE_BODY_BYTES: usize = 4096;
/// Members begin to come this long before a round opens.
const EARLY_MS: u64 = 3_600_000;
/// The debtors' budget ends this long before the close, so that their line is empty by then.
const BEFORE_CLOSE_MS: u64 = 2000;
/// A round that has not ended this long after its cutoff, or its embargo, may never end, and no longer holds back readers.
const LATE_MS: u64 = 2 * 3_600_000;
/// Room for one server's consent to an extension, in JSON.
const CONSENT_BYTES: usize = 256;

/// All that a host's two HTTP ports answer.
pub(crate) struct Site {
    pub(crate) exchange: Arc<Exchange>,
    pub(crate) certificate: Option<Arc<Certificate>>,
    pub(super) limits: Arc<PortLimits>,
    pub(super) access: Access,
    /// Whether requests from this machine may be the public's, through a proxy that the operator has not named.
    has_unnamed_proxy: bool,
    running: RwLock<BTreeMap<String, Arc<Served>>>,
    /// The rounds that are approved and not retired. Each of them should be running.
    expected: RwLock<Vec<RoundId>>,
    /// The rounds that an approved correction replaces.
    replaced: RwLock<BTreeSet<RoundId>>,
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

impl Served {
    /// Whether its board holds a ballot or a change to the roll.
    fn is_used(&self) -> bool {
        let progress = self.node.ledger.snapshot().progress;
        progress.inputs() > 0 || progress.credentials().changes().is_some()
    }

    fn need(&self) -> Need {
        let (times, now_ms) = (self.round.manifest().times, self.node.clock.now_ms());
        let (cutoff_ms, progress) =
            (self.node.ledger.cutoff_ms(), self.node.ledger.snapshot().progress);
        let mix_begins_ms = cutoff_ms.max(times.reveal_ms);
        if !progress.closed() && now_ms + EARLY_MS >= times.open_ms && now_ms < cutoff_ms + LATE_MS
        {
            Need::Ballots
        } else if progress.stage().is_busy() && now_ms < mix_begins_ms + LATE_MS {
            Need::Mix
        } else {
            Need::Nothing
        }
    }

    fn season(&self) -> Season {
        let from_ms = self.node.ledger.close_ms().saturating_sub(BEFORE_CLOSE_MS);
        if self.need() != Need::Ballots {
            Season::Shut
        } else if (from_ms..=self.node.ledger.cutoff_ms()).contains(&self.node.clock.now_ms()) {
            Season::Closing
        } else {
            Season::Open
        }
    }
}

/// A round is served until this is dropped.
pub(crate) struct Listed<'a>(&'a Site, String);

impl Site {
    pub(crate) fn new(
        exchange: Arc<Exchange>,
        certificate: Option<Arc<Certificate>>,
        settings: &Settings,
        budget: Budget,
        threads: &PortThreads,
    ) -> Self {
        let (access, membership) = (settings.port.clone(), &exchange.membership);
        let own = membership.federation.nodes.get(membership.me.index());
        let has_proxy = certificate.is_none() && own.is_some_and(|it| it.url.starts_with("https:"));
        Self {
            limits: Arc::new(PortLimits::new(access.address_scale, budget, threads)),
            has_unnamed_proxy: has_proxy && access.proxies.is_empty(),
            exchange,
            certificate,
            access,
            running: RwLock::default(),
            expected: RwLock::default(),
            replaced: RwLock::default(),
            without_secret: RwLock::default(),
        }
    }

    /// Whether members reach the public port through a proxy, named or not.
    pub(crate) fn has_proxy(&self) -> bool {
        self.has_unnamed_proxy || !self.access.proxies.is_empty()
    }

    /// How many connections the public port keeps open.
    pub(crate) fn connections(&self) -> usize {
        self.limits.connections
    }

    pub(crate) fn list(&self, served: Served) -> Listed<'_> {
        let name = round_name(served.round.manifest().nonce);
        self.running.write().insert(name.clone(), Arc::new(served));
        Listed(self, name)
    }

    pub(crate) fn expect(&self, rounds: Vec<RoundId>) {
        *self.expected.write() = rounds;
    }

    pub(crate) fn note_replaced(&self, rounds: BTreeSet<RoundId>) {
        *self.replaced.write() = rounds;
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

    /// Each round that should be running, and its routes if it is. A replaced round is left out while it is unused:
    /// the other nodes may have removed it, and nobody waits for it.
    pub(super) fn expected(&self) -> Vec<(RoundId, Option<Arc<Served>>)> {
        let (running, replaced) = (self.running(), self.replaced.read());
        let find = |&id| (id, running.iter().find(|it| it.round.id() == id).cloned());
        let mut expected = Vec::from_iter(self.expected.read().iter().map(find));
        expected.retain(|(id, served)| {
            !replaced.contains(id) || served.as_ref().is_some_and(|served| served.is_used())
        });
        expected
    }

    /// What the public port does, where `own` are the host's routes.
    pub(super) fn public_with(self: &Arc<Self>, own: Router) -> Service {
        let (site, finder) = (self.clone(), Finder::new(self.clone(), own, for_the_public));
        let (no_bundles, no_metrics) = (forbidden(NO_BUNDLES), forbidden(NO_METRICS));
        let (uplink, host) = (Arc::new(Uplink::new(self.access.readers_mbit_s)), self.clone());
        let shares = Shares { uplink, read: Read::Other, need: Arc::new(move || host.need()) };
        let routes = move |head: &mut Parts, rights: Rights| {
            let (served, router) = finder.find(head, |served| &served.public);
            let read = Read::of(head.uri.path(), served.is_some());
            let route = |lane, body| Route { router, lane, body };
            let may_read_metrics =
                rights.is_monitor || (rights.is_local && !site.has_unnamed_proxy);
            let (last, no_body) = (Lane::Intake { has_sequel: false }, RequestBody::Whole(0));
            let chosen = match (served, &head.method, head.uri.path()) {
                (_, _, "/metrics") if !may_read_metrics => {
                    Route { router: no_metrics.clone(), lane: Lane::Reading, body: no_body }
                }
                (Some(_), &Method::POST, "/v1/bundles") if rights.may_send_bundles => {
                    route(Lane::Intake { has_sequel: true }, RequestBody::Whole(bundle::MOST_BYTES))
                }
                (Some(_), &Method::POST, "/v1/bundles") => Route {
                    router: no_bundles.clone(),
                    lane: last,
                    body: RequestBody::Ignored(bundle::MOST_BYTES),
                },
                // An issuer sends many changes, and a member one ballot.
                (Some(served), &Method::POST, path) => {
                    let lane = Lane::Intake { has_sequel: path == "/v1/changes" };
                    route(lane, RequestBody::Whole(longest_body(&served.round)))
                }
                // A page asks with `?keep` while its member reviews the ballot, which then needs no handshake.
                // HEAD runs the same handler, so it must pay the same.
                (Some(_), &Method::GET | &Method::HEAD, path) if is_look_up(path) => {
                    route(Lane::Intake { has_sequel: head.uri.query() == Some("keep") }, no_body)
                }
                // A proxy keeps connections for members' requests alone, and these must not move one among the readers.
                (None, method, path)
                    if path.starts_with("/rounds/")
                        && (method == Method::POST || is_look_up(path)) =>
                {
                    route(last, RequestBody::Ignored(bundle::MOST_BYTES))
                }
                // The handler of the organiser's upload checks a pass before it reads any of it.
                (None, &Method::PUT, path) if path.starts_with("/v1/proposals/") => {
                    route(Lane::Reading, RequestBody::Streamed)
                }
                _ => route(Lane::Reading, RequestBody::Ignored(bundle::MOST_BYTES)),
            };
            // One stranger who reads without pause could fill a thin link, and leave none of it for receipts.
            let is_stranger = !may_read_metrics && !rights.may_send_bundles;
            if chosen.lane == Lane::Reading && is_stranger {
                head.extensions.insert(Shares { read, ..shares.clone() });
            }
            chosen
        };
        let (site, doorman, host) = (self.clone(), self.clone(), self.clone());
        let rate = bytes_per_second(self.access.readers_mbit_s);
        let spare = Spare::new(self.limits.spare.clone(), rate);
        Service {
            routes: Arc::new(routes),
            tls: self.certificate.clone().map(Certificate::acceptor),
            access: self.access.clone(),
            accounts: self.limits.accounts.clone(),
            intake: self.limits.intake.clone(),
            reading: self.limits.reading.clone(),
            spare: Some(spare),
            busy: Router::new().fallback(async || BUSY).layer(any_origin()),
            has_room_for: Box::new(move |origin| doorman.has_room_for(origin)),
            on_shed: Box::new(move |shed| site.note_shed(shed)),
            season: Box::new(move || host.season()),
        }
    }

    /// What the port where nodes fetch blobs and proposals does, on the caller's threads.
    pub(crate) fn for_peers(self: &Arc<Self>) -> Service {
        // Any success earns credit on this port, so no layer may answer a stranger's OPTIONS.
        let finder = Finder::new(self.clone(), self.exchange.router(), |router| router);
        let routes = move |head: &mut Parts, _| {
            let (_, router) = finder.find(head, |served| &served.blobs);
            Route { router, lane: Lane::Peer, body: RequestBody::Whole(0) }
        };
        Service {
            routes: Arc::new(routes),
            tls: None,
            access: Access::default(),
            accounts: Arc::new(Accounts::new(NonZeroU32::MIN)),
            intake: Handle::current(),
            reading: Handle::current(),
            spare: None,
            busy: Router::new(),
            has_room_for: Box::new(|_| true),
            on_shed: Box::new(drop),
            season: Box::new(|| Season::Shut),
        }
    }

    /// While members vote, each connection may be a ballot. After the seal it is most likely a reader's, and
    /// handshakes without a bound would take the processor from the mix and from auditors.
    fn has_room_for(&self, origin: Origin) -> bool {
        let is_closed = |served: &Arc<Served>| served.node.ledger.snapshot().progress.closed();
        let any_is_closed = self.running.read().values().any(is_closed);
        !any_is_closed
            || self.any_is_open()
            || origin.is_listed()
            || self.limits.visitors.admit(origin)
    }

    /// Whether members may be coming to vote in some round.
    fn any_is_open(&self) -> bool {
        self.need() == Need::Ballots
    }

    fn need(&self) -> Need {
        self.running.read().values().map(|served| served.need()).max().unwrap_or(Need::Nothing)
    }

    fn season(&self) -> Season {
        self.running.read().values().map(|served| served.season()).max().unwrap_or(Season::Shut)
    }

    /// Tells the rounds whenever the public port's threads stand still. It must run on others.
    pub(crate) async fn watch_threads(self: Arc<Self>) -> Result<(), Error> {
        let report = |wait| self.note_shed(Shed::of_wait(wait));
        match report_stalls(self.limits.intake.clone(), report).await {}
    }

    /// A connection that is dropped before its handshake has named no round, so it counts in each that is open.
    fn note_shed(&self, shed: Shed) {
        for Served { node, round, .. } in self.running.read().values().map(Arc::as_ref) {
            let now_ms = node.clock.now_ms();
            let window = round.manifest().times.open_ms..node.ledger.cutoff_ms();
            if shed.has_dropped && window.contains(&now_ms) {
                node.turned_away.note_connections(now_ms, shed.connections, shed.is_overload);
            }
            if let Some(wait) = shed.long_wait.filter(|_| now_ms >= window.start) {
                node.turned_away.note_wait(now_ms, wait.as_millis() as u64);
            }
        }
    }
}

/// Finds the router of a request on one port.
struct Finder {
    site: Arc<Site>,
    own: Router,
    absent: Router,
    to_page: Router,
}

impl Finder {
    /// `with_layers` adds the port's layers to a router.
    fn new(site: Arc<Site>, own: Router, with_layers: fn(Router) -> Router) -> Self {
        let absent = with_layers(Router::new().fallback(async || NO_SUCH_ROUND));
        // The round's page has relative links, so its address must end with a slash.
        let to_page = Router::new().fallback(async |uri: Uri| {
            Redirect::permanent(&format!("./{}/", uri.path().trim_start_matches("/rounds/")))
        });
        Self { site, own, absent, to_page: with_layers(to_page) }
    }

    /// If the request is for a running round, this returns that too, and takes its name off the path.
    fn find(
        &self,
        head: &mut Parts,
        of_round: fn(&Served) -> &Router,
    ) -> (Option<Arc<Served>>, Router) {
        let target = head.uri.path_and_query().map_or("/", |it| it.as_str());
        let Some(named) = target.strip_prefix("/rounds/") else { return (None, self.own.clone()) };
        let (name, rest) = named.split_at(named.find(['/', '?']).unwrap_or(named.len()));
        let Some(served) = self.site.running.read().get(name).cloned() else {
            return (None, self.absent.clone());
        };
        let Some(uri) = rest.parse().ok().filter(|_| rest.starts_with('/')) else {
            return (None, self.to_page.clone());
        };
        head.uri = uri;
        let router = of_round(&served).clone();
        (Some(served), router)
    }
}

fn is_look_up(path: &str) -> bool {
    path.contains("/v1/members/") || path.ends_with("/v1/key")
}

fn forbidden(why: &'static str) -> Router {
    let answer = async move || (StatusCode::FORBIDDEN, Json(Problem { error: why.to_owned() }));
    for_the_public(Router::new().fallback(answer))
}

/// The longest body of a POST, other than a bundle.
fn longest_body(round: &Round) -> usize {
    SPARE_BODY_BYTES + Submission::len(round).max(CONSENT_BYTES * round.server_count())
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.running.write().remove(&self.1);
    }
}

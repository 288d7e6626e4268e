//! The registers and rounds that a host serves, and how its ports treat each request for them.

mod finder;

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU32,
    sync::Arc,
    time::Duration,
};

use axum::{
    Json, Router,
    http::{Method, StatusCode, request::Parts},
};
use finder::{Finder, Scope};
use parking_lot::RwLock;
use parmix_api::{Problem, bundle, standing};
use parmix_budget::memory::Budget;
use parmix_core::closing::timers::PAUSE;
use parmix_crypto::RoundId;
use parmix_port::{
    net::{
        Access, Accounts, Handler, InCredit, Lane, LongPause, Origin, RequestBody, Rights, Route,
        Season, Service, Shed, Spare, report_stalls,
    },
    tls::Certificate,
};
use parmix_protocol::{
    Round, Stage, Submission,
    federation::round_name,
    register::{RegisterId, Standing},
};
use tokio::{runtime::Handle, sync::Notify, time::timeout};

use super::{
    BUSY, OnDisk, PortLimits, any_origin,
    cached::Kept,
    crowd::{Need, Read, Shares, Uplink, bytes_per_second},
    for_the_public,
};
use crate::{
    Error,
    exchange::Exchange,
    folder::{Folder, RoundFolder, RoundState, Settings},
    life::Stored,
    node::{Node, RegisterNode},
    threads::PortThreads,
};

const NO_BUNDLES: &str = "this node takes bundles only from the addresses in its `port.bundles_from`; send submissions one by one";
const NO_METRICS: &str = "this node shows metrics only to its own machine, and to the addresses in its `port.metrics_from`";
/// Room for an operator's statement, and for a submission that is a little too long to get its refusal.
const SPARE_BODY_BYTES: usize = 4096;
/// Room for a part of a proposal, and for a chair's call.
const LONGEST_ACT: usize = parmix_protocol::chain::MAX_ENTRY_BYTES;
/// Members begin to come this long before a round opens.
const EARLY_MS: u64 = 3_600_000;
/// The debtors' budget ends this long before the close, so that their line is empty by then.
const BEFORE_CLOSE_MS: u64 = 2000;
/// A round that has not ended this long after its cutoff, or its embargo, may never end, and no longer holds back readers.
const LATE_MS: u64 = 2 * 3_600_000;
/// Room for one server's consent to an extension, in JSON.
const CONSENT_BYTES: usize = 256;

/// They bound the memory of requests about a line of registers.
const LINE_PERMITS: usize = 128;
pub(super) const LINE_PERMITS_PER_ADDRESS: usize = 32;

/// A request waits this long for a round to come into memory, and asks for it this often.
const LOAD_PATIENCE: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// All that a host's two HTTP ports answer.
pub(crate) struct Site {
    pub(super) folder: Folder,
    pub(crate) exchange: Arc<Exchange>,
    pub(crate) certificate: Option<Arc<Certificate>>,
    pub(super) limits: Arc<PortLimits>,
    pub(super) access: Access,
    /// Whether requests from this machine may be the public's, through a proxy that the operator has not named.
    has_unnamed_proxy: bool,
    running: RwLock<BTreeMap<String, Arc<Served>>>,
    on_disk: RwLock<BTreeMap<String, Arc<OnDisk>>>,
    registers: RwLock<BTreeMap<String, Arc<ServedRegister>>>,
    /// Notified when a round is added to `running`.
    listed: Notify,
    /// The folder's facts, by the second in which they were read.
    pub(super) stored: Kept<u64, Stored>,
    /// The boards with nothing left to decide, likewise.
    pub(super) resting: Kept<u64, BTreeSet<RegisterId>>,
    /// What the operator has approved. Anyone may ask, so the folder is not read each time.
    pub(super) approved: Kept<u64, Vec<parmix_crypto::Digest>>,
    pub(super) line_readers: parmix_port::net::Quota<Origin>,
    pub(super) findings: super::findings::Findings,
}

/// A running register's routes.
pub(super) struct ServedRegister {
    pub node: Arc<RegisterNode>,
    pub public: Handler,
}

/// A running round's routes.
pub(crate) struct Served {
    pub round: Arc<Round>,
    pub node: Arc<Node>,
    pub public: Handler,
    pub blobs: Router,
    pub traffic: Arc<super::Traffic>,
}

impl Served {
    fn need(&self) -> Need {
        let (times, now_ms) = (self.round.manifest().times, self.node.clock.now_ms());
        let (cutoff_ms, progress) =
            (self.node.ledger.cutoff_ms(), self.node.ledger.snapshot().progress);
        let mix_begins_ms = cutoff_ms.max(times.reveal_ms);
        if self.node.is_finished() {
            Need::Nothing
        } else if !progress.closed()
            && now_ms + EARLY_MS >= times.open_ms
            && now_ms < cutoff_ms + LATE_MS
        {
            Need::Ballots
        } else if progress.stage().is_busy() && now_ms < mix_begins_ms + LATE_MS {
            Need::Mix
        } else {
            Need::Nothing
        }
    }

    fn is_closing(&self) -> bool {
        let from_ms = self.node.ledger.close_ms().saturating_sub(BEFORE_CLOSE_MS);
        self.need() == Need::Ballots
            && (from_ms..=self.node.ledger.watch_until_ms()).contains(&self.node.clock.now_ms())
    }

    fn is_in_chairs_hands(&self) -> bool {
        let (manifest, now_ms) = (self.round.manifest(), self.node.clock.now_ms());
        manifest.series.is_some()
            || manifest.chair.is_some_and(|chair| chair.from_ms <= now_ms + BEFORE_CLOSE_MS)
    }

    /// A meeting's vote is all rush: a whole hall comes at the chair's word, and the chair may close at any moment.
    fn season(&self) -> Season {
        if self.need() != Need::Ballots {
            Season::Shut
        } else if self.is_closing() || self.is_in_chairs_hands() {
            Season::Closing
        } else {
            Season::Open
        }
    }
}

/// A round or a register is served until this is dropped.
pub(crate) struct Listed {
    site: Arc<Site>,
    name: String,
    unlist: fn(&Site, &str),
}

/// A line in the host's list of rounds.
pub(super) struct Entry {
    pub id: RoundId,
    pub name: String,
    pub title: String,
    open_ms: u64,
    pub standing: &'static str,
}

impl Site {
    pub(crate) fn new(
        folder: Folder,
        exchange: Arc<Exchange>,
        certificate: Option<Arc<Certificate>>,
        settings: &Settings,
        budget: Budget,
        threads: &PortThreads,
    ) -> Self {
        let (access, membership) = (settings.port.clone(), &exchange.membership);
        let own = membership.federation.nodes.get(membership.me.index());
        let has_proxy = certificate.is_none() && own.is_some_and(|it| it.url.starts_with("https:"));
        let accounts = Accounts::new(access.address_scale).sharing(exchange.served_lately.clone());
        Self {
            limits: Arc::new(PortLimits::new(accounts, budget, threads)),
            has_unnamed_proxy: has_proxy && access.proxies.is_empty(),
            folder,
            exchange,
            certificate,
            access,
            running: RwLock::default(),
            on_disk: RwLock::default(),
            registers: RwLock::default(),
            listed: Notify::new(),
            stored: Kept::default(),
            resting: Kept::default(),
            approved: Kept::default(),
            line_readers: parmix_port::net::Quota::new(LINE_PERMITS, LINE_PERMITS_PER_ADDRESS),
            findings: Default::default(),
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

    pub(crate) fn list(self: &Arc<Self>, served: Served) -> Listed {
        let name = round_name(served.round.manifest().nonce);
        self.running.write().insert(name.clone(), Arc::new(served));
        self.listed.notify_waiters();
        let unlist = |site: &Self, name: &str| {
            // Freeing a round takes a while, which no request should wait for.
            let served = site.running.write().remove(name);
            if let Some(served) = served {
                site.findings.note(&served.node);
            }
        };
        Listed { site: self.clone(), name, unlist }
    }

    /// Lists a finished round. A request for it then asks for it to be [listed](Self::list), and waits.
    pub(crate) fn list_on_disk(
        self: &Arc<Self>,
        round: &Round,
        folder: &RoundFolder,
        is_owed: bool,
    ) -> (Arc<OnDisk>, Listed) {
        let name = round_name(round.manifest().nonce);
        let on_disk = Arc::new(OnDisk::new(round, folder.clone(), longest_body(round), is_owed));
        self.on_disk.write().insert(name.clone(), on_disk.clone());
        let unlist = |site: &Self, name: &str| drop(site.on_disk.write().remove(name));
        (on_disk, Listed { site: self.clone(), name, unlist })
    }

    pub(super) fn list_register(self: &Arc<Self>, served: ServedRegister) -> Listed {
        let name = served.node.register.name();
        self.registers.write().insert(name.clone(), Arc::new(served));
        let unlist = |site: &Self, name: &str| drop(site.registers.write().remove(name));
        Listed { site: self.clone(), name, unlist }
    }

    /// The round with this name, if it is in memory.
    pub(super) fn round(&self, name: &str) -> Option<Arc<Served>> {
        self.running.read().get(name).cloned()
    }

    /// The finished round with this name, whether or not it is in memory.
    pub(super) fn on_disk(&self, name: &str) -> Option<Arc<OnDisk>> {
        self.on_disk.read().get(name).cloned()
    }

    pub(super) fn register(&self, name: &str) -> Option<Arc<ServedRegister>> {
        self.registers.read().get(name).cloned()
    }

    /// Waits a while for a round that is starting, or is on the disk.
    pub(super) async fn await_round(&self, name: &str) -> Option<Arc<Served>> {
        let found = async {
            loop {
                let listed = self.listed.notified();
                if let Some(served) = self.round(name) {
                    return Some(served);
                }
                if self
                    .on_disk(name)
                    .inspect(|round| round.want())
                    .is_some_and(|it| it.is_removed())
                {
                    return None;
                }
                let _ = timeout(ASK_AGAIN_AFTER, listed).await;
            }
        };
        timeout(LOAD_PATIENCE, found).await.ok()?
    }

    /// The rounds in memory.
    pub(super) fn running(&self) -> Vec<Arc<Served>> {
        self.running.read().values().cloned().collect()
    }

    /// Every round that is served, the latest opening first.
    pub(super) fn rounds(&self) -> Vec<Entry> {
        let mut entries = BTreeMap::new();
        let on_disk = self.on_disk.read().clone();
        let [aborted, retired] =
            [Standing::Aborted, Standing::Retired].map(|end| self.standing_as(&[end]));
        let in_public =
            |stage| if stage == Stage::Aborted { "called off" } else { standing(stage) };
        for (name, round) in on_disk.into_iter().filter(|(_, round)| !round.is_removed()) {
            let (id, title, open_ms) = (round.folder.id(), round.title.clone(), round.open_ms);
            // Only its board says how a round ended, and that may no longer run here.
            let is_among =
                |ids: &[_]| round.register.is_some_and(|board| ids.contains(&(id, board)));
            let standing = match (is_among(&aborted), is_among(&retired)) {
                (true, _) => in_public(Stage::Aborted),
                (_, true) => in_public(Stage::Published),
                _ => "archived",
            };
            entries.insert(id, Entry { id, name, title, open_ms, standing });
        }
        for served in self.running() {
            let (id, manifest, node) = (served.round.id(), served.round.manifest(), &served.node);
            let stage = node.may_answer().then(|| node.ledger.snapshot().progress.stage());
            let entry = Entry {
                id,
                name: round_name(manifest.nonce),
                title: manifest.title.to_string(),
                open_ms: manifest.times.open_ms,
                standing: stage.map_or("waiting for the other nodes", in_public),
            };
            entries.insert(id, entry);
        }
        let mut entries = Vec::from_iter(entries.into_values());
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.open_ms));
        entries
    }

    /// The same, without those that were withdrawn. Whoever has the address of one of those learns so there.
    pub(super) fn offered_rounds(&self) -> Vec<Entry> {
        let is_withdrawn = |entry: &Entry| self.folder.round(entry.id).is_withdrawn();
        self.rounds().into_iter().filter(|entry| !is_withdrawn(entry)).collect()
    }

    /// The ids that have one of these standings on a running register, each with that register.
    fn standing_as(&self, standings: &[Standing]) -> Vec<(RoundId, RegisterId)> {
        let mut found = Vec::new();
        for served in self.registers.read().values() {
            let state = served.node.core.state();
            for listed in state.listed().iter().filter(|it| standings.contains(&it.standing)) {
                found.push((RoundId(listed.id), served.node.register.id()));
            }
        }
        found
    }

    /// The finished rounds of which this node may lack what it signed for. It keeps those of its boards, and `others`.
    pub(super) fn owed_records(&self, others: &[RoundId]) -> Vec<RoundId> {
        let mut owed = BTreeSet::from_iter(others.iter().copied());
        let ended = self.standing_as(&[Standing::Retired, Standing::Aborted]);
        owed.extend(ended.into_iter().map(|(id, _)| id));
        // A round that has just finished is in memory a moment before it is listed as on the disk.
        let mut is_owed = BTreeMap::from_iter(
            self.running().iter().map(|it| (it.round.id(), !it.node.owed_blobs().is_empty())),
        );
        is_owed.extend(self.on_disk.read().values().map(|it| (it.folder.id(), it.is_owed())));
        owed.retain(|id| is_owed.get(id) != Some(&false));
        owed.into_iter()
            .filter(|&id| self.folder.round(id).state() != RoundState::Removed)
            .collect()
    }

    /// Whether a live round needs all of this node's link and cores.
    pub(crate) fn is_closing_or_mixing(&self) -> bool {
        let is_busy = |it: &Arc<Served>| it.need() == Need::Mix || it.is_closing();
        self.running.read().values().any(is_busy)
    }

    /// What the public port does, where `own` are the host's routes.
    pub(super) fn public_with(self: &Arc<Self>, own: Router) -> Service {
        let (site, finder) = (
            self.clone(),
            Finder::new(self.clone(), own, |served| served.public.clone(), for_the_public),
        );
        let (no_bundles, no_metrics) = (forbidden(NO_BUNDLES), forbidden(NO_METRICS));
        let (uplink, host) = (Arc::new(Uplink::new(self.access.readers_mbit_s)), self.clone());
        let shares = Shares { uplink, read: Read::Other, need: Arc::new(move || host.need()) };
        let routes = move |head: &mut Parts, rights: Rights| {
            let (scope, handler) = finder.find(head);
            let read = Read::of(head.uri.path(), matches!(scope, Scope::Round { .. }));
            let route = |lane, body| Route { handler, lane, body };
            let may_read_metrics =
                rights.is_monitor || (rights.is_local && !site.has_unnamed_proxy);
            let (last, no_body) = (Lane::Intake { has_sequel: false }, RequestBody::Whole(0));
            let is_in_credit = head.extensions.remove::<InCredit>().is_some();
            let mut parameters = head.uri.query().unwrap_or_default().split('&');
            let has_sequel = parameters.clone().any(|it| it == "keep");
            let chosen = match (scope, &head.method, head.uri.path()) {
                (_, _, "/metrics") if !may_read_metrics => {
                    Route { handler: no_metrics.clone(), lane: Lane::Reading, body: no_body }
                }
                (Scope::Round { .. }, &Method::POST, "/v1/bundles") if rights.may_send_bundles => {
                    route(Lane::Intake { has_sequel: true }, RequestBody::Whole(bundle::MOST_BYTES))
                }
                (Scope::Round { .. }, &Method::POST, "/v1/bundles") => Route {
                    handler: no_bundles.clone(),
                    lane: last,
                    body: RequestBody::Ignored(bundle::MOST_BYTES),
                },
                (Scope::Register, &Method::POST, path) => {
                    let longest =
                        if path == "/v1/changes" { SPARE_BODY_BYTES } else { LONGEST_ACT };
                    route(Lane::Intake { has_sequel: true }, RequestBody::Whole(longest))
                }
                (Scope::Register, &Method::GET | &Method::HEAD, "/v1/opening") => {
                    // A page's first request waits for no news, and its ballot needs the same connection.
                    if parameters.any(|it| it.starts_with("nonce=")) {
                        head.extensions.insert(LongPause);
                        route(Lane::Intake { has_sequel }, no_body)
                    } else {
                        route(Lane::Watching { has_sequel }, no_body)
                    }
                }
                // After each piece of news a whole room asks for these, far faster than one address may read.
                (Scope::Register, &Method::GET, path)
                    if is_in_credit && path.starts_with("/v1/files/") && site.is_sitting() =>
                {
                    route(Lane::Intake { has_sequel: true }, no_body)
                }
                (
                    Scope::Round { is_called: true, .. },
                    &Method::GET,
                    "/v1/summary" | "/v1/winners",
                ) if is_in_credit => {
                    head.extensions.insert(InCredit);
                    route(last, no_body)
                }
                // An issuer sends many changes, and a member one ballot. A page renews its presence until then.
                (Scope::Round { longest_body, .. }, &Method::POST, path) => {
                    let has_sequel =
                        path == "/v1/changes" || (path == "/v1/presence" && has_sequel);
                    route(Lane::Intake { has_sequel }, RequestBody::Whole(longest_body))
                }
                // A page asks with `?keep` while its member reviews the ballot, which then needs no handshake.
                // HEAD runs the same handler, so it must pay the same.
                (Scope::Round { .. }, &Method::GET | &Method::HEAD, path) if is_look_up(path) => {
                    route(Lane::Intake { has_sequel }, no_body)
                }
                // A proxy keeps connections for members' requests alone, and these must not move one among the readers.
                (Scope::Absent, method, path) if method == Method::POST || is_look_up(path) => {
                    route(last, RequestBody::Ignored(bundle::MOST_BYTES))
                }
                // The handler of the organiser's upload checks a pass before it reads any of it.
                (Scope::Host, &Method::PUT, path) if path.starts_with("/v1/proposals/") => {
                    route(Lane::Reading, RequestBody::Streamed)
                }
                (Scope::Host, &Method::POST, path) if path.starts_with("/v1/lines/") => {
                    route(Lane::Reading, RequestBody::Streamed)
                }
                _ => route(Lane::Reading, RequestBody::Ignored(bundle::MOST_BYTES)),
            };
            // One stranger who reads without pause could fill a thin link, and leave none of it for receipts.
            let is_stranger = !may_read_metrics && !rights.may_read_freely;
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
        let finder = Finder::new(
            self.clone(),
            self.exchange.router(),
            |served| served.blobs.clone().into(),
            |router| router,
        );
        let routes = move |head: &mut Parts, _| {
            let (_, handler) = finder.find_round(head);
            Route { handler, lane: Lane::Peer, body: RequestBody::Whole(0) }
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
        let any_is_closed =
            !self.on_disk.read().is_empty() || self.running.read().values().any(is_closed);
        !any_is_closed
            || self.season() != Season::Shut
            || origin.is_listed()
            || self.limits.visitors.admit(origin)
    }

    fn need(&self) -> Need {
        self.running.read().values().map(|served| served.need()).max().unwrap_or(Need::Nothing)
    }

    fn season(&self) -> Season {
        let of_rounds = self.running.read().values().map(|served| served.season()).max();
        // In a meeting, members come between the votes too.
        match of_rounds.unwrap_or(Season::Shut) {
            Season::Shut if self.is_sitting() => Season::Open,
            season => season,
        }
    }

    fn is_sitting(&self) -> bool {
        self.registers.read().values().any(|served| served.node.is_sitting())
    }

    /// Tells the rounds whenever the public port's threads stand still. It must run on others.
    pub(crate) async fn watch_threads(self: Arc<Self>) -> Result<(), Error> {
        let report = |wait| self.note_shed(Shed::of_wait(wait));
        match report_stalls(self.limits.intake.clone(), PAUSE, report).await {}
    }

    /// A connection that is dropped before its handshake has named no round, so it counts in each that is open.
    fn note_shed(&self, shed: Shed) {
        for Served { node, round, .. } in self.running.read().values().map(Arc::as_ref) {
            let now_ms = node.clock.now_ms();
            let window = round.manifest().times.open_ms..node.ledger.watch_until_ms();
            if shed.has_dropped && window.contains(&now_ms) {
                node.turned_away.note_connections(now_ms, shed.connections, shed.is_overload);
            }
            if let Some(wait) = shed.long_wait.filter(|_| now_ms >= window.start) {
                node.turned_away.note_wait(now_ms, wait.as_millis() as u64);
            }
        }
    }
}

fn is_look_up(path: &str) -> bool {
    path.contains("/v1/members/") || path.ends_with("/v1/key")
}

fn forbidden(why: &'static str) -> Handler {
    let answer = async move || (StatusCode::FORBIDDEN, Json(Problem { error: why.to_owned() }));
    for_the_public(Router::new().fallback(answer)).into()
}

/// The longest body of a POST, other than a bundle.
fn longest_body(round: &Round) -> usize {
    SPARE_BODY_BYTES + Submission::len(round).max(CONSENT_BYTES * round.server_count())
}

impl Drop for Listed {
    fn drop(&mut self) {
        (self.unlist)(&self.site, &self.name);
    }
}

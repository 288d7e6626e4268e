//! How proposals and one-time keys get around: the organiser uploads a proposal to each node that it can reach,
//! and nodes ask each other for what they have missed.
//!
//! A proposal travels as its length, its JSON, its file, and a register's roll. The signed JSON is checked before any
//! more is read, and gives the lengths of the rest. Nodes ask on the port for blobs, with a pass.
//!
//! That port is plain HTTP, and a node destroys secrets when its peers say that a key is retired. So news travels behind its
//! author's signature, which covers a nonce that the asker has just drawn.

mod clocks;
mod consents;
mod earlier;
pub(crate) mod evidence;
mod handovers;
mod lines;
mod link;
mod old_blocks;
pub(crate) mod sealed;
mod served;
mod steward;
mod turns;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use axum::{
    Router,
    body::Body,
    extract::{Path, State},
    http::{HeaderMap, StatusCode},
    routing::get,
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hex::FromHex;
use parmix_crypto::{Digest, RoundId, sign::Signature};
use parmix_port::net::{Quota, ServedLately};
use parmix_protocol::{
    chain::NodeId,
    federation::{Kind, MAX_PROPOSAL_BYTES, OneTimeKey, SignedTerms, Terms, upload_digest},
    register::RegisterId,
};
use parmix_system::durable::free_bytes;
use serde::{Deserialize, Serialize};
use tokio::{
    fs::File,
    io::{AsyncRead, AsyncReadExt, AsyncSeekExt, AsyncWriteExt},
    sync::Semaphore,
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};
use tokio_util::io::ReaderStream;

pub(crate) use self::old_blocks::OldBoard;
use self::{
    link::Link,
    turns::{Turn, Turns},
};
use crate::{
    Error,
    clock::Clock,
    folder::{
        Earlier, Folder, FolderError, ItemFolder, Membership, RoundState, Settings, random_seed,
    },
    life::Report,
    node::RegisterNode,
    transfer::PASS_HEADER,
};

/// How often a node asks each peer, on a board of up to eleven. On a larger one it asks less often.
const ASK_EVERY: Duration = Duration::from_secs(10);
/// For so long after its start a node asks more often if a peer has not answered yet, since it may be starting too.
const STARTING_MS: u64 = 60_000;
const TIDY_EVERY: Duration = Duration::from_secs(5);
/// Peers usually bring a restored round's files within this time.
const FETCH_PATIENCE_MS: u64 = 15_000;
const REMIND_EVERY_MS: u64 = 600_000;
/// A sender has this long for each MiB.
const PATIENCE: Duration = Duration::from_secs(20);
const MOST_NEWS_BYTES: u64 = 1 << 20;
const NONCE_HEADER: &str = "parmix-nonce";
/// The most proposals that are fetched from a peer before it is asked for its news again.
const MOST_AT_A_TIME: usize = 512;
/// The disk space that a proposal must leave for the rounds that are running.
const SPARE_DISK_BYTES: u64 = 1 << 30;

pub(crate) struct Exchange {
    folder: Folder,
    pub(crate) membership: Membership,
    pub(crate) clock: Arc<Clock>,
    clocks: clocks::PeerClocks,
    /// The public port's.
    pub(crate) served_lately: Arc<ServedLately>,
    /// Bounds how many rolls are received at once, since each takes disk space. There are T+1 permits, so
    /// peers that send slowly on purpose cannot hold them all.
    receiving: Semaphore,
    turns: Turns,
    /// The one-time keys that each node offers, as JSON for the organiser.
    box_keys: parking_lot::Mutex<Bytes>,
    serving: Quota<NodeId>,
    /// The files of old rounds have their own, since they may take long and must not keep out the news.
    sending_old: Quota<NodeId>,
    /// What each peer said of its own life, in its last news.
    reports: parking_lot::Mutex<BTreeMap<NodeId, Arc<Report>>>,
    boards: parking_lot::Mutex<BTreeMap<RegisterId, Arc<RegisterNode>>>,
    /// The old rounds and registers that each peer keeps, and in which this node had a part.
    kept_by: parking_lot::Mutex<BTreeMap<NodeId, Earlier>>,
    /// The evidence that it has made for its own old rounds and registers.
    evidence: parking_lot::Mutex<BTreeMap<Digest, Bytes>>,
    old_boards: parking_lot::Mutex<BTreeMap<RoundId, Arc<OldBoard>>>,
    /// The earlier registers that it has asked each peer for.
    tried: parking_lot::Mutex<BTreeSet<(NodeId, RegisterId)>>,
    /// The nodes whose news it has followed up since its start, and itself.
    asked: parking_lot::Mutex<BTreeSet<NodeId>>,
    /// See [`Observed::failures`](crate::life::Observed::failures).
    failures: parking_lot::Mutex<BTreeMap<Digest, String>>,
    lines: lines::Lines,
    /// By the asker's key, since it may be of another federation.
    lines_for_peers: Quota<[u8; 32]>,
    lines_for_others: Quota<[u8; 32]>,
    /// Why each proposal that the log has told of was refused. Peers offer it again with every news.
    refusals: parking_lot::Mutex<BTreeMap<Digest, String>>,
}

/// What a node tells a peer that asks.
#[derive(Serialize, Deserialize)]
struct News {
    now_ms: Option<u64>,
    box_keys: Vec<OneTimeKey>,
    proposals: Vec<Digest>,
    #[serde(flatten)]
    report: Report,
    #[serde(default)]
    earlier: Earlier,
}

/// Why a proposal was not stored.
#[derive(Debug, thiserror::Error)]
pub(crate) enum NotStored {
    #[error(transparent)]
    Refused(#[from] FolderError),
    #[error("the proposal did not arrive whole: {0}")]
    Transfer(#[from] io::Error),
    #[error("this node's disk is too full for the roll")]
    DiskFull,
}

impl Exchange {
    pub(crate) fn new(folder: Folder, membership: Membership, clock: Arc<Clock>) -> Self {
        let receiving = Semaphore::new(usize::from(membership.federation.tolerate) + 1);
        let box_keys = Bytes::from("[]").into();
        let (serving, (turns, reports, refusals)) = (Quota::new(usize::MAX, 3), Default::default());
        Self {
            folder,
            membership,
            clock,
            clocks: Default::default(),
            served_lately: Arc::default(),
            receiving,
            turns,
            box_keys,
            serving,
            sending_old: Quota::new(usize::MAX, 2),
            reports,
            boards: Default::default(),
            kept_by: Default::default(),
            evidence: Default::default(),
            asked: Default::default(),
            old_boards: Default::default(),
            tried: Default::default(),
            failures: Default::default(),
            lines: Default::default(),
            lines_for_peers: Quota::new(usize::MAX, 3),
            lines_for_others: Quota::new(32, 3),
            refusals,
        }
    }

    /// Starts the tasks that tidy the folder and ask each peer.
    pub(crate) fn start(
        self: &Arc<Self>,
        settings: &Settings,
        tasks: &mut JoinSet<Result<(), Error>>,
    ) -> io::Result<()> {
        tasks.spawn(self.clone().keep_tidy());
        tasks.spawn(self.clone().keep_passing_consents_on());
        tasks.spawn(self.clone().keep_lines());
        tasks.spawn(self.clone().keep_asking_who_is_served(self.links(settings)?));
        for link in self.links(settings)? {
            tasks.spawn(self.clone().keep_asking(link));
        }
        Ok(())
    }

    /// The one-time keys that each node offers, as far as this one knows.
    pub(crate) fn box_keys(&self) -> Bytes {
        self.box_keys.lock().clone()
    }

    /// Whether the organiser has signed this upload to this node.
    pub(crate) fn is_organisers(&self, id: Digest, headers: &HeaderMap) -> bool {
        let Membership { federation, key, .. } = &self.membership;
        let pass = headers.get(PASS_HEADER).and_then(|pass| FromHex::from_hex(pass).ok());
        let signed = upload_digest(id, key.public());
        pass.is_some_and(|pass| federation.organiser.verify(&signed.0, &Signature(pass)).is_ok())
    }

    /// Reads the proposal `id`, and stores as much of it as this node lacks.
    pub(crate) async fn receive(
        self: &Arc<Self>,
        id: Digest,
        source: &mut (impl AsyncRead + Unpin),
    ) -> Result<RoundState, NotStored> {
        self.receive_in_turn(id, source, &self.turns.take(id)).await
    }

    async fn receive_in_turn(
        self: &Arc<Self>,
        id: Digest,
        source: &mut (impl AsyncRead + Unpin),
        turn: &Turn,
    ) -> Result<RoundState, NotStored> {
        let outcome = self.store(id, source, turn).await;
        // Anyone can break a transfer or forge a proposal, and must not be able to fill the log that way.
        if let Err(
            error @ (NotStored::DiskFull
            | NotStored::Refused(
                FolderError::TooMany | FolderError::KeyTaken(..) | FolderError::AddressTaken(_),
            )),
        ) = &outcome
        {
            self.log_refusal(id, error.to_string());
        }
        outcome
    }

    fn log_refusal(&self, id: Digest, why: String) {
        let mut refusals = self.refusals.lock();
        if refusals.get(&id) != Some(&why) {
            tracing::warn!("the proposal {id:.12} is refused: {why}");
            if refusals.len() >= MOST_AT_A_TIME {
                refusals.clear();
            }
            refusals.insert(id, why);
        }
    }

    pub(crate) async fn overdue_secrets(self: &Arc<Self>) -> Option<Vec<RoundId>> {
        self.blocking(|it| it.folder.overdue_secrets(it.clock.now_ms())).await.ok()?.ok()
    }

    async fn store(
        self: &Arc<Self>,
        id: Digest,
        source: &mut (impl AsyncRead + Unpin),
        turn: &Turn,
    ) -> Result<RoundState, NotStored> {
        let len = timeout(PATIENCE, source.read_u32_le()).await.map_err(io::Error::from)??;
        let json = read(source, (len as usize).min(MAX_PROPOSAL_BYTES) as u64).await?;
        let proposal: SignedTerms = serde_json::from_slice(&json).map_err(io::Error::from)?;
        let Terms { id: proposed, kind, file_bytes, roll_bytes, .. } = proposal.terms;
        if proposed != id {
            return Err(io::Error::other("it is another round's").into());
        }
        let store = move |it: &Self| {
            let stored = it.folder.store_proposal(&proposal, it.clock.now_ms())?;
            it.offer_keys().map(|()| stored)
        };
        let (folder, _permit) =
            (self.blocking(store.clone()).await??, self.receiving.acquire().await);
        if folder.state() == RoundState::Fetching {
            self.require_room(file_bytes, roll_bytes)?;
            let file = read(source, file_bytes).await?;
            let Some(roll) = spool(source, roll_bytes, &folder, turn).await? else {
                return Ok(folder.state());
            };
            let item = folder.clone();
            self.blocking(move |it| it.folder.store_files(&item, &file, roll)).await??;
            self.blocking(store).await??;
            if folder.state() == RoundState::Proposed && kind != Kind::Register {
                tracing::info!("{} {id:.12} is proposed; `parmix approve` shows it", kind.noun());
            }
        }
        Ok(folder.state())
    }

    fn require_room(&self, file_bytes: u64, roll_bytes: u64) -> Result<(), NotStored> {
        // The roll is received into one file, and copied from there.
        let needed = file_bytes + 2 * roll_bytes + SPARE_DISK_BYTES;
        if free_bytes(self.folder.path())? < needed { Err(NotStored::DiskFull) } else { Ok(()) }
    }

    /// What peers can ask.
    pub(crate) fn router(self: &Arc<Self>) -> Router {
        let routes =
            Router::new().route("/news", get(news)).route("/proposals/{id}", get(proposal));
        let routes = routes.route("/earlier/{id}", get(earlier::send));
        let routes = routes.route("/earlier/{id}/{after}", get(old_blocks::send));
        let routes = routes.route("/evidence/{id}", get(evidence::send));
        let routes = routes.route("/served/{known}/{question}", get(served::send));
        let routes = routes.route("/lines/{line}", get(lines::send));
        routes.route("/successions/{id}", get(handovers::send)).with_state(self.clone())
    }

    async fn keep_tidy(self: Arc<Self>) -> Result<(), Error> {
        let (mut last_trouble, mut remind_at_ms) = (None, FETCH_PATIENCE_MS);
        loop {
            if self.clock.uptime_ms() >= remind_at_ms {
                remind_at_ms += REMIND_EVERY_MS;
                self.blocking(Self::remind_of_restored_rounds).await.map_err(Error::Start)?;
            }
            let trouble = self
                .blocking(Self::tidy)
                .await
                .map_err(Error::Start)?
                .err()
                .map(|it| it.to_string());
            if let Some(error) = trouble.as_ref().filter(|_| trouble != last_trouble) {
                tracing::error!(error, "cannot renew or erase one-time keys");
            }
            last_trouble = trouble;
            sleep(TIDY_EVERY).await;
        }
    }

    /// A backup names only its round, so until the proposal is here the node does not know which register to run.
    fn remind_of_restored_rounds(&self) {
        for round in self.folder.rounds().unwrap_or_default() {
            if round.is_approved() && !round.is_retired() && round.state() == RoundState::Fetching {
                tracing::warn!(
                    "round {:.12} is approved, but no other node has supplied its manifest yet; if every node was \
                     restored, none has it, and the organiser must run `parmix propose` again",
                    round.id()
                );
            }
        }
    }

    pub(crate) fn tidy(&self) -> Result<(), FolderError> {
        let followed = self.follow_plan().1.and(self.recall_earlier());
        // A federation's only server has nobody else to ask.
        let followed = followed.and(self.note_asked(self.membership.me));
        let now_ms = self.clock.now_ms();
        let mut tidied = self.folder.tidy(now_ms);
        if self.clock.is_trusted() {
            tidied = tidied.and(self.folder.expire_keys(now_ms));
        }
        tidied.and(self.offer_keys()).and(followed)
    }

    /// What this node tells a peer that asks: its signature, and then the JSON.
    pub(crate) fn news(&self, asker: NodeId, nonce: Digest) -> Result<Vec<u8>, FolderError> {
        let proposals = self.folder.recent_proposals(self.clock.now_ms())?;
        let report = self.stored().report(&proposals);
        let asking = self.membership.federation.nodes.get(asker.index());
        let earlier =
            self.folder.earlier_with(asking.ok_or(FolderError::NotListed)?.key, &proposals)?;
        let (now_ms, box_keys) = (Some(self.clock.now_ms()), self.folder.unused_keys()?);
        let news = News { now_ms, box_keys, proposals, report, earlier };
        let json = serde_json::json!(news).to_string().into_bytes();
        let signed = self.news_digest(self.membership.me, asker, nonce, &json);
        Ok([&self.membership.key.sign(&signed.0).0[..], &json].concat())
    }

    fn offer_keys(&self) -> Result<(), FolderError> {
        let Membership { federation, key, .. } = &self.membership;
        let (mut known, taken) = (self.folder.peers_keys(), self.folder.taken_keys()?);
        // An absent peer cannot say which have been taken since, and a new federation's organiser has no note of them.
        known.values_mut().for_each(|keys| keys.retain(|key| !taken.contains(key)));
        known.insert(key.public(), self.folder.unused_keys()?);
        let offers =
            federation.nodes.iter().map(|node| known.remove(&node.key).unwrap_or_default());
        *self.box_keys.lock() = serde_json::json!(Vec::from_iter(offers)).to_string().into();
        Ok(())
    }

    async fn keep_asking(self: Arc<Self>, link: Link) -> Result<(), Error> {
        let (federation, peer) = (&self.membership.federation, link.peer);
        let pause = ASK_EVERY * federation.nodes.len().div_ceil(11) as u32;
        loop {
            let nonce = Digest(*random_seed());
            let question = link.request("/news").header(NONCE_HEADER, nonce.to_string());
            self.clocks.note_question(peer, self.clock.now_ms());
            if let Ok(news) = Link::send(question).await {
                for id in self.read_news(peer, nonce, news).await.unwrap_or_default() {
                    // The request follows the turn, since a connection would not outlast the wait.
                    let turn = self.turns.wait(id).await;
                    if !self.blocking(move |it| it.lacks(id)).await.unwrap_or(false) {
                        continue;
                    }
                    let Ok(mut source) = link.get(&format!("/proposals/{id}")).await else {
                        break;
                    };
                    match self.receive_in_turn(id, &mut source, &turn).await {
                        // A peer that makes up proposals gets no further. One that is refused for another reason
                        // must not hide those after it.
                        Err(NotStored::Refused(FolderError::Proposal(_))) => break,
                        Err(error) => {
                            tracing::debug!(%peer, %id, %error, "a proposal was not stored")
                        }
                        Ok(_) => {}
                    }
                }
                // Tidying follows the plan too, and logs its failures.
                if let Ok((plan, _)) = self.blocking(Self::follow_plan).await {
                    self.join_proven(&link, plan.certificates_wanted).await;
                }
                self.recall_proven(&link).await;
                self.mend_earlier(&link).await;
                self.fetch_successions(|path| link.get(&path)).await;
                // The next news tries again, and tidying logs its own failures.
                let _ = self.blocking(move |it| it.note_asked(peer)).await;
            }
            let is_awaited =
                self.clock.uptime_ms() < STARTING_MS && !self.reports.lock().contains_key(&peer);
            sleep(if is_awaited { pause / 10 } else { pause }).await;
        }
    }

    /// Keeps the peer's keys and its report, and returns the proposals that it lists and this node lacks. `nonce` is the one
    /// that this node sent with its question.
    pub(crate) async fn read_news(
        self: &Arc<Self>,
        peer: NodeId,
        nonce: Digest,
        source: impl AsyncRead + Unpin,
    ) -> io::Result<Vec<Digest>> {
        let mut answer = Vec::new();
        timeout(PATIENCE, source.take(MOST_NEWS_BYTES).read_to_end(&mut answer)).await??;
        let json = self.signed_part(peer, nonce, &answer);
        let json = json.ok_or_else(|| io::Error::other("the peer has not signed this news"))?;
        let News { now_ms, box_keys, proposals, report, earlier } = serde_json::from_slice(json)?;
        if let Some(theirs_ms) = now_ms {
            self.clocks.note(peer, theirs_ms, self.clock.now_ms(), self.clock.uptime_ms());
        }
        self.kept_by.lock().insert(peer, earlier);
        self.reports.lock().insert(peer, report.into());
        self.blocking(move |it| {
            if let Some(node) = it.membership.federation.nodes.get(peer.index()) {
                // They are only a copy, and are tried again with the next news.
                let _ = it.folder.keep_peers_keys(node.key, box_keys);
            }
            // The order stays, since a round needs its register first.
            let mut seen = BTreeSet::new();
            proposals
                .into_iter()
                .filter(|id| seen.insert(*id))
                .filter(|id| it.lacks(*id))
                .take(MOST_AT_A_TIME)
                .collect()
        })
        .await
    }

    fn lacks(&self, id: Digest) -> bool {
        let item = self.folder.find_item(id);
        item.is_none_or(|item| item.state() == RoundState::Fetching || item.proposal().is_none())
    }

    /// The JSON in an answer, if `peer` has signed it for this node and this nonce.
    fn signed_part<'a>(&self, peer: NodeId, nonce: Digest, answer: &'a [u8]) -> Option<&'a [u8]> {
        let (signature, json) = answer.split_first_chunk()?;
        let node = self.membership.federation.nodes.get(peer.index())?;
        let signed = self.news_digest(peer, self.membership.me, nonce, json);
        node.key.verify(&signed.0, &Signature(*signature)).ok().map(|()| json)
    }

    fn news_digest(&self, author: NodeId, asker: NodeId, nonce: Digest, json: &[u8]) -> Digest {
        let (federation, ends) =
            (self.membership.federation.id(), [author, asker].map(|it| it.0.to_le_bytes()));
        Digest::tagged("parmix v3 news", &[&federation.0, ends.as_flattened(), &nonce.0, json])
    }

    fn pass_digest(&self, from: NodeId, to: NodeId) -> Digest {
        let (federation, ends) =
            (self.membership.federation.id(), [from, to].map(|it| it.0.to_le_bytes()));
        Digest::tagged("parmix v3 federation pass", &[&federation.0, ends.as_flattened()])
    }

    fn sender(&self, headers: &HeaderMap) -> Option<NodeId> {
        let (from, signature) = headers.get(PASS_HEADER)?.to_str().ok()?.split_once(' ')?;
        let (from, signature) = (NodeId(from.parse().ok()?), FromHex::from_hex(signature).ok()?);
        let node = self.membership.federation.nodes.get(from.index())?;
        let signed = self.pass_digest(from, self.membership.me);
        node.key.verify(&signed.0, &Signature(signature)).ok().map(|()| from)
    }

    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> io::Result<T> {
        let exchange = self.clone();
        Ok(spawn_blocking(move || work(&exchange)).await?)
    }
}

async fn news(
    State(exchange): State<Arc<Exchange>>,
    headers: HeaderMap,
) -> Result<Vec<u8>, StatusCode> {
    let from = exchange.sender(&headers).ok_or(StatusCode::FORBIDDEN)?;
    let nonce = headers.get(NONCE_HEADER).and_then(|nonce| FromHex::from_hex(nonce).ok());
    let nonce = Digest(nonce.ok_or(StatusCode::BAD_REQUEST)?);
    let permit = exchange.serving.take(from).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let news = exchange.blocking(move |it| {
        let _held = permit;
        it.news(from, nonce).ok()
    });
    news.await.ok().flatten().ok_or(StatusCode::SERVICE_UNAVAILABLE)
}

/// A node that lacks the files sends the proposal alone. That is enough for the peer to erase the
/// key that it takes.
async fn proposal(
    State(exchange): State<Arc<Exchange>>,
    Path(id): Path<Digest>,
    headers: HeaderMap,
) -> Result<Body, StatusCode> {
    let from = exchange.sender(&headers).ok_or(StatusCode::FORBIDDEN)?;
    let permit = exchange.serving.take(from).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let found = exchange.blocking(move |it| {
        let item = it.folder.find_item(id)?;
        Some((item.proposal()?, item.files_to_send()))
    });
    let (proposal, paths) = found.await.ok().flatten().ok_or(StatusCode::NOT_FOUND)?;
    Ok(files_behind(proposal.framed().into(), paths, permit))
}

/// `head`, and then those of the files that are there. The `permit` is held to the end.
fn files_behind(head: Bytes, paths: Vec<PathBuf>, permit: impl Send + 'static) -> Body {
    let files = stream::iter(paths).filter_map(async |path| File::open(path).await.ok());
    let files = files.flat_map(|file| ReaderStream::with_capacity(file, 1 << 18));
    Body::from_stream(stream::iter([Ok(head)]).chain(files).inspect(move |_| {
        let _held = &permit;
    }))
}

/// Reads exactly `len` bytes into a nameless file, of which a broken transfer or a crash leaves nothing. It stops, and
/// returns none, once another sender has supplied the item.
async fn spool(
    source: &mut (impl AsyncRead + Unpin),
    len: u64,
    item: &ItemFolder,
    turn: &Turn,
) -> io::Result<Option<std::fs::File>> {
    let mut file = File::from_std(tempfile::tempfile_in(item.path())?);
    for start in (0..len).step_by(1 << 20) {
        if !item.lacks_files() {
            return Ok(None);
        }
        let piece = read(source, (len - start).min(1 << 20)).await?;
        turn.received(piece.len() as u64);
        file.write_all(&piece).await?;
    }
    file.flush().await?;
    file.rewind().await?;
    Ok(Some(file.into_std().await))
}

/// Reads exactly `len` bytes, taking memory only as they arrive.
async fn read(source: &mut (impl AsyncRead + Unpin), len: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    while let left @ 1.. = len - bytes.len() as u64 {
        let mut piece = (&mut *source).take(left.min(1 << 20));
        if timeout(PATIENCE, piece.read_to_end(&mut bytes)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(bytes)
}

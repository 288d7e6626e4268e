//! How the signatures that found a successor get around (spec 5.8). A node asks the nodes of a line's registers for their
//! lineage, whatever federation they are in now, and signs what its operator has approved.
//!
//! A lineage proves itself. The answer is signed all the same, since a restored node relies on having heard all of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use axum::{
    extract::{Path, State},
    http::{HeaderMap, StatusCode},
};
use futures::future::join_all;
use hex::FromHex;
use parking_lot::Mutex;
use parmix_api::host::Refusal;
use parmix_crypto::{
    Digest,
    sign::{Signature, VerifyingKey},
};
use parmix_protocol::{
    register::{Lineage, Register, RegisterId, Role},
    version::LINEAGE_TAG,
};
use tokio::{
    io::AsyncReadExt,
    time::{Instant, sleep, timeout},
};

use super::{ASK_EVERY, Exchange, Link, NONCE_HEADER};
use crate::{
    Error,
    folder::{FolderError, RoundState, random_seed},
    transfer::{self, PASS_HEADER},
};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// How often it asks while its own board waits for the answers.
const ASK_SOON: Duration = Duration::from_millis(500);
/// A peer that is down must not hold up the next question to the others for long.
const PATIENCE: Duration = Duration::from_secs(3);
/// A refusal replays the whole list of changes, so it is not tried again at once.
const SIGN_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// What this run of the node has learnt about lines.
#[derive(Default)]
pub(super) struct Lines {
    /// The peers whose lineage it has stored.
    heard: Mutex<BTreeSet<(RegisterId, VerifyingKey)>>,
    /// The lines with a board that has had no quorum since they were last asked about.
    stalled: Mutex<BTreeSet<RegisterId>>,
    /// Why it does not sign an approved successor, and since when.
    refusals: Mutex<BTreeMap<RegisterId, (String, Instant)>>,
}

/// What the loop keeps, so that a node with nothing to do parses nothing.
#[derive(Default)]
struct Cache {
    registers: BTreeMap<RegisterId, Arc<Register>>,
    lineages: BTreeMap<RegisterId, (Option<u64>, Arc<Lineage>)>,
    asked_at: BTreeMap<RegisterId, Instant>,
}

/// Whom to ask about one line: each peer's address for blobs.
struct Errand {
    register: Arc<Register>,
    peers: BTreeMap<VerifyingKey, String>,
}

impl Exchange {
    /// Whether a quorum of the register's nodes, with this one, has told it of the line's later registers.
    pub(crate) fn has_heard_of_line(&self, register: &Register) -> bool {
        let (heard, own) = (self.lines.heard.lock(), self.membership.key.public());
        let keys = register.committee().keys().iter();
        let told = keys.filter(|&&key| key == own || heard.contains(&(register.line(), key)));
        told.count() >= register.committee().quorum()
    }

    /// Has the node ask about a line whose board has no quorum. The others may have gone on while this one was down.
    pub(crate) fn note_stalled(&self, line: RegisterId) {
        self.lines.stalled.lock().insert(line);
    }

    /// Why it does not sign each successor that its operator has approved.
    pub(crate) fn refusals_to_sign(&self) -> Vec<Refusal> {
        let refusals = self.lines.refusals.lock();
        refusals.iter().map(|(id, (why, _))| Refusal { register: id.0, why: why.clone() }).collect()
    }

    /// What an approved successor waits for, in words for the operator.
    pub(crate) fn what_successor_awaits(&self, id: RegisterId) -> Result<String, FolderError> {
        let successor = self.folder.register(id).read()?;
        if successor.number() == 0 {
            return Ok(
                "no peer has its handover; if it never started, the organiser must propose again"
                    .into(),
            );
        }
        let missing = self.folder.lineage(&successor)?.missing(id);
        Ok(match self.lines.refusals.lock().get(&id) {
            Some((why, _)) => format!("this node refuses to sign it, since {why}"),
            None => missing.to_string(),
        })
    }

    pub(super) async fn keep_lines(self: Arc<Self>) -> Result<(), Error> {
        let http = transfer::client().map_err(Error::Start)?;
        let (mut cache, mut last_trouble) = (Cache::default(), None);
        loop {
            let look = move |exchange: &Self| (exchange.look_at_lines(&mut cache), cache);
            let (errands, kept) = self.blocking(look).await.map_err(Error::Start)?;
            cache = kept;
            let trouble = errands.as_ref().err().map(ToString::to_string);
            if let Some(error) = trouble.as_ref().filter(|_| trouble != last_trouble) {
                tracing::warn!(error, "cannot follow a change of bodies");
            }
            last_trouble = trouble;
            for errand in errands.unwrap_or_default() {
                let (exchange, http) = (self.clone(), http.clone());
                tokio::spawn(async move {
                    let Errand { register, peers } = &errand;
                    let asks = peers.iter().map(|(&peer, address)| {
                        exchange.ask_for_lineage(&http, register, peer, address)
                    });
                    join_all(asks).await
                });
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Signs what is due, and returns the questions that are.
    fn look_at_lines(&self, cache: &mut Cache) -> Result<Vec<Errand>, FolderError> {
        let mut lines = BTreeMap::<RegisterId, Vec<(Arc<Register>, bool)>>::new();
        for folder in self.folder.registers()? {
            let state = folder.state();
            if !matches!(state, RoundState::Proposed | RoundState::Approved) {
                continue;
            }
            if !cache.registers.contains_key(&folder.id()) {
                cache.registers.extend(folder.read().ok().map(|read| (folder.id(), read.into())));
            }
            if let Some(register) = cache.registers.get(&folder.id()) {
                let held = (register.clone(), state == RoundState::Approved);
                lines.entry(register.line()).or_default().push(held);
            }
        }
        let (mut errands, mut trouble) = (Vec::new(), None);
        for mut held in lines.into_values() {
            held.sort_by_key(|&(_, is_approved)| !is_approved);
            match self.look_at_line(&held, cache) {
                Ok(errand) => errands.extend(errand),
                Err(error) => trouble = Some(error),
            }
        }
        // Trouble with one line must not keep the others waiting.
        trouble.filter(|_| errands.is_empty()).map_or(Ok(errands), Err)
    }

    /// `held` are the node's registers of one line, each with whether it is approved, and those first.
    fn look_at_line(
        &self,
        held: &[(Arc<Register>, bool)],
        cache: &mut Cache,
    ) -> Result<Option<Errand>, FolderError> {
        let Some((trusted, _)) = held.first() else { return Ok(None) };
        let (line, own) = (trusted.line(), self.membership.key.public());
        let stamp = self.folder.lineage_stamp(line)?;
        let lineage = match cache.lineages.get(&line) {
            Some((read_at, lineage))
                if *read_at == stamp && lineage.get(trusted.id()).is_some() =>
            {
                lineage.clone()
            }
            _ => Arc::new(self.folder.lineage(trusted)?),
        };
        cache.lineages.insert(line, (stamp, lineage.clone()));

        // A node that holds only a successor may know of no founded register at all.
        let founded = lineage.registers().filter(|register| lineage.is_founded(register.id()));
        let current = founded.map(|register| register.number()).max().unwrap_or(0);
        let mut is_urgent = false;
        let mut is_open = lineage.registers().any(|register| register.number() > current)
            || self.lines.stalled.lock().contains(&line);
        for (register, is_approved) in held {
            let awaits_proof = register.number() > 0 && !lineage.is_founded(register.id());
            is_open |= awaits_proof && register.number() > current;
            if *is_approved && awaits_proof && register.number() > current {
                self.sign_or_note_refusal(&lineage, register);
                is_urgent = true;
            }
            if *is_approved && self.folder.register(register.id()).may_have_forgotten(line)? {
                is_open |= lineage.successor_of(register.id()).is_none();
                is_urgent |= is_open && !self.has_heard_of_line(register);
            }
        }
        let in_term = self.clock.now_ms() <= trusted.file().ends_ms;
        let pause = if is_urgent && in_term { ASK_SOON } else { ASK_EVERY };
        let pause = pause * trusted.committee().keys().len().div_ceil(11) as u32;
        let is_due = cache.asked_at.get(&line).is_none_or(|at| at.elapsed() >= pause);
        if !(is_due && (is_urgent || (is_open && in_term))) {
            return Ok(None);
        }
        cache.asked_at.insert(line, Instant::now());
        self.lines.stalled.lock().remove(&line);

        // It calls only addresses that are its federation's, or that its operator has agreed to.
        let approved = held.iter().filter(|(_, is_approved)| *is_approved);
        let earlier = approved.flat_map(|(register, _)| register.predecessors());
        let signed = lineage
            .registers()
            .filter(|later| lineage.has_signed(later.id(), Role::Predecessor, own));
        let registers = earlier.filter_map(|id| lineage.get(id)).chain(signed);
        let mut peers = BTreeMap::new();
        for register in registers.chain(held.iter().map(|(register, _)| register)) {
            peers.extend(register.file().nodes().map(|node| (node.key, node.blobs.clone())));
        }
        let moved = self.folder.settings()?.peers;
        for (number, node) in self.membership.federation.numbered() {
            if let Some(address) = peers.get_mut(&node.key) {
                address.clone_from(moved.get(&number).map_or(&node.blobs, |peer| &peer.blobs));
            }
        }
        peers.remove(&own);
        Ok(Some(Errand { register: trusted.clone(), peers }))
    }

    fn sign_or_note_refusal(&self, lineage: &Lineage, successor: &Register) {
        let id = successor.id();
        let last = self.lines.refusals.lock().get(&id).cloned();
        if last.as_ref().is_some_and(|(_, at)| at.elapsed() < SIGN_AGAIN_AFTER) {
            return;
        }
        match self.folder.sign_approved(lineage, successor, &self.membership.key) {
            Ok(()) => drop(self.lines.refusals.lock().remove(&id)),
            Err(error) => {
                let why = error.to_string();
                if last.is_none_or(|(told, _)| told != why) {
                    tracing::warn!("this node does not sign register {id:.12}: {why}");
                }
                self.lines.refusals.lock().insert(id, (why, Instant::now()));
            }
        }
    }

    async fn ask_for_lineage(
        self: &Arc<Self>,
        http: &reqwest::Client,
        register: &Arc<Register>,
        peer: VerifyingKey,
        address: &str,
    ) -> io::Result<()> {
        let (line, key, nonce) = (register.line(), &self.membership.key, Digest(*random_seed()));
        let pass = format!("{} {}", key.public(), key.sign(&pass_digest(line, peer).0));
        let request = http.get(format!("http://{address}/lines/{line}")).header(PASS_HEADER, pass);
        let question = Link::send(request.header(NONCE_HEADER, nonce.to_string()));
        let (source, mut answer) = (timeout(PATIENCE, question).await??, Vec::new());
        let mut source = source.take((Lineage::MAX_BYTES + size_of::<Signature>()) as u64);
        timeout(super::PATIENCE, source.read_to_end(&mut answer)).await??;
        let register = register.clone();
        self.blocking(move |exchange| exchange.read_lineage(&register, peer, nonce, &answer))
            .await?
    }

    /// Stores the lineage with which `peer` has answered this `nonce`.
    pub(crate) fn read_lineage(
        &self,
        register: &Register,
        peer: VerifyingKey,
        nonce: Digest,
        answer: &[u8],
    ) -> io::Result<()> {
        let (signature, json) = answer.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
        let signed = answer_digest(register.line(), nonce, json);
        peer.verify(&signed.0, &Signature(*signature)).map_err(io::Error::other)?;
        self.folder.take_lineage(register, json).map_err(io::Error::other)?;
        self.lines.heard.lock().insert((register.line(), peer));
        Ok(())
    }

    /// This node's signature, and then its lineage. There is none for an `asker` that has no part in the line.
    pub(crate) fn lineage_for(
        &self,
        line: RegisterId,
        asker: VerifyingKey,
        nonce: Digest,
    ) -> Option<Vec<u8>> {
        let held = self.folder.registers_of(line).ok()?;
        let lineage = self.folder.lineage(&held.first()?.1).ok()?;
        let mut registers = lineage.registers().chain(held.iter().map(|(_, register)| register));
        registers.find(|register| register.lists(asker))?;
        let json = lineage.to_bytes();
        let signature = self.membership.key.sign(&answer_digest(line, nonce, &json).0);
        Some([&signature.0[..], &json].concat())
    }
}

fn pass_digest(line: RegisterId, to: VerifyingKey) -> Digest {
    Digest::tagged(LINEAGE_TAG, &[&[0], &line.0.0, &to.0])
}

fn answer_digest(line: RegisterId, nonce: Digest, json: &[u8]) -> Digest {
    Digest::tagged(LINEAGE_TAG, &[&[1], &line.0.0, &nonce.0, json])
}

pub(super) async fn send(
    State(exchange): State<Arc<Exchange>>,
    Path(line): Path<RegisterId>,
    headers: HeaderMap,
) -> Result<Vec<u8>, StatusCode> {
    let read_pass = || {
        let (key, signature) = headers.get(PASS_HEADER)?.to_str().ok()?.split_once(' ')?;
        let key = VerifyingKey(FromHex::from_hex(key).ok()?);
        let signed = pass_digest(line, exchange.membership.key.public());
        key.verify(&signed.0, &Signature(FromHex::from_hex(signature).ok()?)).ok()?;
        Some((key, Digest(FromHex::from_hex(headers.get(NONCE_HEADER)?).ok()?)))
    };
    let (asker, nonce) = read_pass().ok_or(StatusCode::FORBIDDEN)?;
    // Anyone can make a key, and must not be able to keep out a restored peer that way.
    let is_peer = exchange.membership.federation.number_of(asker).is_some();
    let quota = if is_peer { &exchange.lines_for_peers } else { &exchange.lines_for_others };
    let permit = quota.take(asker.0).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let answer = exchange.blocking(move |exchange| {
        let _held = permit;
        exchange.lineage_for(line, asker, nonce)
    });
    answer.await.ok().flatten().ok_or(StatusCode::FORBIDDEN)
}

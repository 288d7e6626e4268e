//! Getting from a round's id to its manifest and key.

use std::{
    collections::HashSet,
    sync::{Arc, OnceLock, atomic::AtomicI64},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use parmix_crypto::{Digest, PublicKey, RoundId};
use parmix_protocol::{
    Receipt, Round, Submission,
    chain::NodeId,
    manifest::MAX_MANIFEST_BYTES,
    register::{Register, RegisterId},
};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::timeout,
};

use crate::{
    Error, Failures, NodeError, Options, RegisterClient, RoundKey,
    http::{Answer, Endpoint},
    outbox::Outbox,
    receipt_limit::ReceiptLimit,
    register::{Address, register_from},
};

/// How far the times that servers have told were from the device's clock.
#[derive(Default)]
pub(crate) struct ToldTimes {
    /// At least 0.
    pub most_ahead_ms: AtomicI64,
    /// At most 0.
    pub most_behind_ms: AtomicI64,
}

/// A client of one round. Clones share their connections and what they have checked.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub round: Arc<Round>,
    pub nodes: Vec<Endpoint>,
    pub options: Options,
    pub key: OnceCell<RoundKey>,
    /// The register, once the manifest is known to fit it.
    pub register: OnceLock<Arc<Register>>,
    /// One for each server.
    pub outboxes: Vec<Arc<Outbox>>,
    pub told: ToldTimes,
    pub under_way: Semaphore,
    /// A cache of certificates already verified: the hash of each header together with its proof of
    /// finality.
    pub certified: Mutex<HashSet<Digest>>,
    /// Held while a record is being opened.
    pub opening: Arc<tokio::sync::Mutex<()>>,
}

impl Client {
    /// A client that reaches node `i` at `urls[i]`, and any further nodes where the manifest says.
    pub fn new(round: Arc<Round>, mut urls: Vec<String>, options: Options) -> Result<Self, Error> {
        let manifest = round.manifest();
        urls.truncate(manifest.node_count());
        urls.extend(manifest.nodes().skip(urls.len()).map(|node| node.url.clone()));
        let receipt_limit = ReceiptLimit::new(round.server_count(), round.threshold());
        let nodes = Endpoint::sharing(&urls, &options, receipt_limit)?;
        let (key, told, certified) = Default::default();
        let under_way = Semaphore::new(options.submissions);
        let outbox =
            |it: &Endpoint| Outbox::new(it.clone(), options.clone(), Submission::len(&round));
        let outboxes = nodes.iter().take(round.server_count()).map(outbox).collect();
        Ok(Self(Arc::new(Shared {
            round,
            nodes,
            options,
            key,
            register: OnceLock::new(),
            outboxes,
            told,
            under_way,
            certified,
            opening: Arc::default(),
        })))
    }

    /// Gets the manifest of round `id` from any of `urls`, and from then on uses its addresses.
    ///
    /// The id may also be a register's, as in a [`Credential`](crate::Credential). It then means the round whose own
    /// address is given, or else the register's only one. If that is not clear, the error lists the rounds.
    ///
    /// Without an id, this takes the first node's word. The addresses must then be the round's own, or a
    /// register's, which stands for its latest round.
    pub async fn connect(
        id: Option<RoundId>,
        urls: &[String],
        options: Options,
    ) -> Result<Self, Error> {
        let nodes = Endpoint::all(urls, &options)?;
        let found = first_good(&nodes, options.hedge, 1, |node| find(node, id)).await;
        let (register, name) = match found.map_err(|failures| failures.of("the manifest"))? {
            Found::Round(round) => return Self::new(round, vec![], options),
            Found::Register(register, name) => (register, name),
        };
        let register = RegisterClient::new(register, vec![], options)?;
        let rounds = register.rounds().await?;
        let is_guess = id.is_some() && name.is_none();
        let meant = match (name, &rounds[..]) {
            (Some(name), _) => rounds.iter().find(|round| round.name == name),
            // Answers that were written for a round could mean other options in its correction.
            (None, [only]) if !only.is_correction => Some(only),
            _ if is_guess => None,
            _ => match register.opening().await? {
                Some(opened) => return register.round(opened.round).await,
                None => rounds.last(),
            },
        };
        if let Some(meant) = meant {
            let client = register.round(meant.id).await?;
            // A chair may call any vote first.
            if !(is_guess && client.round().manifest().series.is_some()) {
                return Ok(client);
            }
        }
        Err(Error::WhichRound(rounds))
    }

    /// Keeps the register that the manifest names, if the manifest fits it.
    pub(crate) fn keep_register(&self, register: Arc<Register>) -> Result<(), Error> {
        register.fits(self.round().manifest()).map_err(|why| Error::Misfit(why.to_string()))?;
        self.0.register.get_or_init(|| register);
        Ok(())
    }

    /// The round.
    pub fn round(&self) -> &Arc<Round> {
        &self.0.round
    }

    /// The encryption key, checked against its certificate. It is fetched once. The key exists before voting opens, so
    /// to sign a ballot take it from [`opening`](Self::opening).
    pub async fn key(&self) -> Result<&RoundKey, Error> {
        let fetch =
            || async { Ok(RoundKey::new(self.round().id(), self.certified_key().await?.0)) };
        self.0.key.get_or_try_init(fetch).await
    }

    /// Fetches the encryption key, with the receipt that proves it.
    pub async fn certified_key(&self) -> Result<(PublicKey, Receipt), Error> {
        // As with a submission, T+1 are asked once one is slow.
        let threshold = self.round().threshold();
        let ask = |node| self.key_from(node);
        let limit = || self.0.nodes.first().map(Endpoint::receipt_limit);
        loop {
            let before = limit();
            let found = first_good(&self.0.nodes, self.0.options.hedge, threshold, ask);
            match found.await {
                // The receipt is long, and there is now more room for it.
                Err(_) if limit() > before => {}
                found => return found.map_err(|failures| failures.of("a certified key")),
            }
        }
    }

    async fn key_from(&self, node: &Endpoint) -> Result<(PublicKey, Receipt), NodeError> {
        self.check_key(node.ask("/v1/key").await?)
    }

    pub(crate) fn check_key(&self, answer: Answer) -> Result<(PublicKey, Receipt), NodeError> {
        let bytes = answer.accepted()?;
        let receipt = Receipt::from_bytes(&bytes).map_err(NodeError::lie)?;
        Ok((receipt.key(self.round()).map_err(NodeError::lie)?, receipt))
    }

    pub(crate) fn servers(&self) -> impl Iterator<Item = &Endpoint> + Clone {
        self.0.nodes.iter().take(self.round().server_count())
    }

    pub(crate) fn endpoint(&self, node: NodeId) -> Result<&Endpoint, NodeError> {
        let missing = || NodeError::Unreachable(format!("the round has no node {node}"));
        self.0.nodes.get(node.index()).ok_or_else(missing)
    }
}

/// What an id or an address names.
enum Found<'a> {
    Round(Arc<Round>),
    /// With the name of a round, if the address has one.
    Register(Arc<Register>, Option<&'a str>),
}

async fn find(node: &Endpoint, id: Option<RoundId>) -> Result<Found<'_>, NodeError> {
    let Address { host, round: name, register } = Address::of(&node.url);
    let round = match (register, id) {
        (Some(_), None) => {
            return Ok(Found::Register(register_from(node, None).await?.into(), None));
        }
        (Some(_), Some(_)) => manifest_from(&node.at(host.to_owned()), id).await,
        (None, _) => manifest_from(node, id).await,
    };
    match (round, id) {
        (Ok(round), _) => Ok(Found::Round(round.into())),
        (Err(fault @ (NodeError::Declined { .. } | NodeError::False(_))), Some(id)) => {
            let register = register_from(node, Some(RegisterId(id.0))).await.or(Err(fault))?;
            Ok(Found::Register(register.into(), name))
        }
        (Err(fault), _) => Err(fault),
    }
}

async fn manifest_from(node: &Endpoint, id: Option<RoundId>) -> Result<Round, NodeError> {
    // A round's own address ignores the query. A host's needs it.
    let path = id.map_or("/v1/manifest".into(), |id| format!("/v1/manifest?round={id}"));
    let bytes = node.get(&path, MAX_MANIFEST_BYTES).await?;
    let round = Round::parse(&bytes).map_err(NodeError::lie)?;
    if id.is_some_and(|id| id != round.id()) {
        return Err(NodeError::lie(format_args!("it serves another round, {:.12}", round.id())));
    }
    Ok(round)
}

/// Asks each node once, in order, moving on after a fault or after `hedge` without an answer. It keeps
/// at least `when_slow` requests open once it has waited that long.
pub(crate) async fn first_good<'a, T, F: Future<Output = Result<T, NodeError>>>(
    nodes: &'a [Endpoint],
    hedge: Duration,
    when_slow: usize,
    ask: impl Fn(&'a Endpoint) -> F,
) -> Result<T, Failures> {
    let (mut nodes, mut asked) = (nodes.iter(), FuturesUnordered::new());
    let mut failures = Failures::default();
    let mut width = 1_usize;
    loop {
        for node in nodes.by_ref().take(width.saturating_sub(asked.len()).max(1)) {
            let answer = ask(node);
            asked.push(async move { (node, answer.await) });
        }
        match timeout(hedge, asked.next()).await {
            Ok(Some((_, Ok(good)))) => return Ok(good),
            Ok(Some((node, Err(fault)))) => failures.note(&node.url, fault),
            Ok(None) => return Err(failures),
            Err(_) => width = when_slow,
        }
    }
}

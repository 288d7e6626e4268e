//! A client of one round, and that round's key.

use std::{
    collections::HashSet,
    sync::{Arc, OnceLock, atomic::AtomicI64},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use parmix_crypto::{Digest, PublicKey, ServerId};
use parmix_protocol::{Receipt, Round, chain::NodeId, register::Register};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::timeout,
};

use crate::{
    Error, Failures, NodeError, Options, RoundKey,
    http::{Answer, Endpoint},
    outbox::{Outbox, Sending},
    receipt_limit::ReceiptLimit,
};

/// How far the times that servers have told were from the device's clock.
#[derive(Default)]
pub(crate) struct ToldTimes {
    /// At least 0.
    pub most_ahead_ms: AtomicI64,
    /// At most 0.
    pub most_behind_ms: AtomicI64,
    pub tellers: Mutex<HashSet<ServerId>>,
    /// Held by the one ballot that asks for the time.
    pub asking: tokio::sync::Mutex<()>,
}

/// A client of one round. Clones share their connections and what they have checked.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub round: Arc<Round>,
    pub nodes: Vec<Endpoint>,
    pub mirrors: Vec<Endpoint>,
    pub options: Options,
    pub key: OnceCell<RoundKey>,
    /// The register, once the manifest is known to fit it.
    pub register: OnceLock<Arc<Register>>,
    /// One for each server.
    pub outboxes: Vec<Arc<Outbox>>,
    pub told: ToldTimes,
    /// Set once the round is known to take no more ballots.
    pub ended: OnceCell<()>,
    pub under_way: Semaphore,
    pub sending: Arc<Sending>,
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
        let mirrors = Endpoint::all(&options.mirrors, &options)?;
        let (key, told, certified) = Default::default();
        let (under_way, sending) = (Semaphore::new(options.submissions), Sending::new(&round));
        let outbox = |(number, it): (usize, &Endpoint)| {
            Outbox::new(it.clone(), number, options.clone(), sending.clone())
        };
        let outboxes = nodes.iter().take(round.server_count()).enumerate().map(outbox).collect();
        Ok(Self(Arc::new(Shared {
            round,
            nodes,
            mirrors,
            options,
            key,
            register: OnceLock::new(),
            outboxes,
            told,
            ended: OnceCell::new(),
            under_way,
            sending,
            certified,
            opening: Arc::default(),
        })))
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

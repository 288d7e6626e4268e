//! Getting from a register's id to its rounds, and to the one that takes ballots.

use std::{sync::Arc, time::Duration};

use data_encoding::HEXLOWER_PERMISSIVE;
use futures::{StreamExt, future::select_all, stream::FuturesUnordered};
use parmix_api::register::{Opening, RegisterStatus};
use parmix_crypto::RoundId;
use parmix_protocol::{
    Receipt, Round,
    chain::NodeId,
    federation::round_name,
    manifest::MAX_MANIFEST_BYTES,
    register::{Register, RegisterId},
};
use reqwest::StatusCode;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Client, Error, Failures, NodeError, Options,
    client::first_good,
    http::Endpoint,
    line::fetch_lineage,
    listed::{ListedRound, listed_in},
    receipt_limit::ReceiptLimit,
};
use parmix_protocol::register::Lineage;

pub(crate) const MAX_STATUS_BYTES: usize = 16 << 20;
/// A node holds a request for the next opening for 20 s.
const HELD_FOR: Duration = Duration::from_secs(30);

/// A client of one register. Clones share their connections.
#[derive(Clone)]
pub struct RegisterClient {
    pub(crate) register: Arc<Register>,
    /// The register's address on each node.
    pub(crate) nodes: Arc<[Endpoint]>,
    pub(crate) options: Options,
}

/// A register's rounds, as T+1 servers list them.
#[derive(Clone)]
pub(crate) struct Listing {
    pub rounds: Vec<ListedRound>,
    /// The register to which it has handed its roll, if those servers have heard of one.
    pub successor: Option<RegisterId>,
    /// Whether any of them says that no round can still take ballots.
    pub is_idle: bool,
}

/// An opening that the board has certified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opened {
    /// The register's stage that it began. A later opening has a higher one.
    pub stage: u32,
    /// The round that it opened.
    pub round: RoundId,
}

impl RegisterClient {
    /// A client that reaches node `i` on the host `urls[i]`, and any further nodes where the register says.
    pub fn new(
        register: Arc<Register>,
        urls: Vec<String>,
        options: Options,
    ) -> Result<Self, Error> {
        let mut addresses = Vec::new();
        for (at, node) in register.file().nodes().enumerate() {
            let host = Address::of(urls.get(at).unwrap_or(&node.url)).host;
            addresses.push(format!("{host}/registers/{}", register.name()));
        }
        let receipt_limit = ReceiptLimit::new(register.server_count(), register.threshold());
        let nodes = Endpoint::sharing(&addresses, &options, receipt_limit)?.into();
        Ok(Self { register, nodes, options })
    }

    /// Gets register `id` from any of `urls`, and from then on uses its addresses.
    ///
    /// Without an id, they must be the register's own addresses, and this takes the first node's word for it.
    pub async fn connect(
        id: Option<RegisterId>,
        urls: &[String],
        options: Options,
    ) -> Result<Self, Error> {
        let nodes = Endpoint::all(urls, &options)?;
        let found = first_good(&nodes, options.hedge, 1, |node| register_from(node, id)).await;
        Self::new(Arc::new(found.map_err(|failures| failures.of("the register"))?), vec![], options)
    }

    /// The register.
    pub fn register(&self) -> &Arc<Register> {
        &self.register
    }

    /// One node's status. It is unsigned, and that node may be lying.
    pub async fn status(&self, node: NodeId) -> Result<RegisterStatus, NodeError> {
        let missing = || NodeError::Unreachable(format!("the register has no node {node}"));
        let endpoint = self.nodes.get(node.index()).ok_or_else(missing)?;
        let bytes = endpoint.get("/v1/status", MAX_STATUS_BYTES).await?;
        let status: RegisterStatus = serde_json::from_slice(&bytes).map_err(NodeError::lie)?;
        if (status.register, status.node) != (self.register.id(), node) {
            return Err(NodeError::lie("it is another node, or serves another register"));
        }
        Ok(status)
    }

    /// The register's rounds, oldest first, once T+1 servers list the same.
    pub async fn rounds(&self) -> Result<Vec<ListedRound>, Error> {
        Ok(self.listing().await?.rounds)
    }

    /// The same, with what those servers say of the register's future.
    pub(crate) async fn listing(&self) -> Result<Listing, Error> {
        let ask = async |(node, endpoint)| (endpoint, self.status(node).await);
        let mut answers = FuturesUnordered::new();
        for asked in self.register.nodes().zip(self.servers()) {
            answers.push(ask(asked));
        }
        let (mut lists, mut failures) = (Vec::new(), Failures::default());
        while let Some((endpoint, answer)) = answers.next().await {
            let endpoint: &Endpoint = endpoint;
            match answer {
                Ok(status) if status.caught_up => {
                    // A round that was given up stands as open for good.
                    let is_idle = status.has_signed_over
                        || !status.rounds.iter().any(|item| item.standing.is_pending());
                    let (successor, rounds) = (status.successor, listed_in(status));
                    let own = Listing { rounds, successor, is_idle };
                    lists.push(own.clone());
                    let alike = lists
                        .iter()
                        .filter(|it| (&it.rounds, it.successor) == (&own.rounds, own.successor));
                    if alike.clone().count() >= self.register.threshold() {
                        return Ok(Listing { is_idle: alike.clone().any(|it| it.is_idle), ..own });
                    }
                }
                Ok(_) => {}
                Err(fault) => failures.note(&endpoint.url, fault),
            }
        }
        Err(failures.of("a list of rounds that enough others confirm"))
    }

    /// The successor that any of its nodes, or of those at `urls`, can prove. Bodies that have left may never hear of one.
    pub(crate) async fn proven_successor(&self, urls: &[String]) -> Option<Arc<Register>> {
        let hosts = self.register.file().nodes().map(|node| node.url.clone());
        let mut hosts =
            Vec::from_iter(hosts.chain(urls.iter().map(|url| Address::of(url).host.into())));
        hosts.sort();
        hosts.dedup();
        let prove = async |host: &String| {
            let mut lineage = Lineage::new(&self.register);
            fetch_lineage(&mut lineage, std::slice::from_ref(host), &self.options).await.ok()?;
            lineage.successor_of(self.register.id()).cloned()
        };
        let mut answers = FuturesUnordered::from_iter(hosts.iter().map(prove));
        while let Some(answer) = answers.next().await {
            if answer.is_some() {
                return answer;
            }
        }
        None
    }

    /// The rounds of the registers that have had the roll since this one, from its `successor` on.
    pub(crate) async fn later_rounds(
        &self,
        mut successor: Option<RegisterId>,
        urls: &[String],
    ) -> Result<Vec<ListedRound>, Error> {
        let (mut register, mut later) = (self.clone(), Vec::new());
        while successor.is_some() {
            // If no node stays, only the lineage has the new addresses. A successor of version 4 is in none.
            let (old, options) =
                (register.nodes.iter().map(|it| it.url.clone()), self.options.clone());
            register = match register.proven_successor(urls).await {
                Some(proven) => Self::new(proven, vec![], options)?,
                None => Self::connect(successor, &Vec::from_iter(old), options).await?,
            };
            let listing = register.listing().await?;
            later.extend(listing.rounds);
            successor = listing.successor;
        }
        Ok(later)
    }

    /// The highest opening that T+1 servers' answers hold, or none if no round has opened. Its round may have closed.
    pub async fn opening(&self) -> Result<Option<Opened>, Error> {
        let mut answers = FuturesUnordered::new();
        for node in self.servers() {
            answers.push(async move { (node, self.opening_from(node, "/v1/opening").await) });
        }
        let (mut heard, mut failures) = (Vec::new(), Failures::default());
        while let Some((node, answer)) = answers.next().await {
            match answer {
                Ok(opened) => heard.push(opened),
                Err(fault) => failures.note(&node.url, fault),
            }
            if heard.len() >= self.register.threshold() {
                return Ok(heard.into_iter().flatten().max_by_key(|opened| opened.stage));
            }
        }
        Err(failures.of("the latest opening"))
    }

    /// When the board opened this round, which must be the latest that it has opened.
    pub async fn opened_ms(&self, round: RoundId) -> Result<u64, Error> {
        let ask = async |node: &Endpoint| {
            let answer = node.ask("/v1/opening").await?.accepted()?;
            let opening: Opening = serde_json::from_slice(&answer).map_err(NodeError::lie)?;
            let receipt = receipt_in(&opening.receipt.unwrap_or_default())?;
            if opening.round != round {
                let message = "its latest opening is another round's".to_owned();
                return Err(NodeError::Declined { status: 200, message });
            }
            receipt.opening(&self.register, round).map_err(NodeError::lie)?;
            Ok(receipt.inclusion.header.time_ms)
        };
        // A node serves an opening a moment after its status shows it.
        let give_up = Instant::now() + self.options.patience;
        loop {
            match first_good(&self.nodes, self.options.hedge, self.register.threshold(), &ask).await
            {
                Err(_) if Instant::now() < give_up => sleep(self.options.retry / 16).await,
                found => return found.map_err(|failures| failures.of("the round's opening")),
            }
        }
    }

    /// Waits, however long it takes, until some server shows an opening above the stage `after`.
    pub async fn next_opening(&self, after: u32) -> Opened {
        let path = &format!("/v1/opening?after={after}&keep");
        let mut waits = Vec::new();
        for node in self.servers() {
            waits.push(Box::pin(async move {
                let node = node.waiting(HELD_FOR);
                loop {
                    let again = Instant::now() + self.options.retry;
                    match self.opening_from(&node, path).await {
                        Ok(Some(opened)) if opened.stage > after => return opened,
                        _ => sleep_until(again).await,
                    }
                }
            }));
        }
        select_all(waits).await.0
    }

    /// A client of one of the register's rounds.
    pub async fn round(&self, id: RoundId) -> Result<Client, Error> {
        let ask = |node| self.manifest_from(node, id);
        let found = first_good(&self.nodes, self.options.hedge, self.register.threshold(), ask);
        let round = found.await.map_err(|failures| failures.of("the manifest"))?;
        let address = |node: &Endpoint| {
            format!("{}/rounds/{}", Address::of(&node.url).host, round_name(round.manifest().nonce))
        };
        let urls = self.nodes.iter().map(address).collect();
        let client = Client::new(Arc::new(round), urls, self.options.clone())?;
        client.keep_register(self.register.clone())?;
        Ok(client)
    }

    pub(crate) fn servers(&self) -> impl Iterator<Item = &Endpoint> + Clone {
        self.nodes.iter().take(self.register.server_count())
    }

    async fn manifest_from(&self, node: &Endpoint, id: RoundId) -> Result<Round, NodeError> {
        let bytes = node.get(&format!("/v1/files/{id}"), MAX_MANIFEST_BYTES).await?;
        let round = Round::parse(&bytes).map_err(NodeError::lie)?;
        (round.id() == id).then_some(round).ok_or_else(|| NodeError::lie("it is another file"))
    }

    async fn opening_from(&self, node: &Endpoint, path: &str) -> Result<Option<Opened>, NodeError> {
        let answer = node.ask(path).await?;
        if answer.status == StatusCode::NOT_FOUND {
            return Ok(None);
        }
        let Opening { round, receipt, .. } =
            serde_json::from_slice(&answer.accepted()?).map_err(NodeError::lie)?;
        let receipt = receipt_in(&receipt.unwrap_or_default())?;
        let stage = receipt.opening(&self.register, round).map_err(NodeError::lie)?;
        Ok(Some(Opened { stage, round }))
    }
}

pub(crate) fn receipt_in(hex: &str) -> Result<Receipt, NodeError> {
    let bytes = HEXLOWER_PERMISSIVE.decode(hex.as_bytes()).map_err(NodeError::lie)?;
    Receipt::from_bytes(&bytes).map_err(NodeError::lie)
}

/// With an id, `node` may be any address on a host.
pub(crate) async fn register_from(
    node: &Endpoint,
    id: Option<RegisterId>,
) -> Result<Register, NodeError> {
    let own =
        id.map(|id| node.at(format!("{}/registers/{:.16}", Address::of(&node.url).host, id.0)));
    let bytes = own.as_ref().unwrap_or(node).get("/v1/register", MAX_MANIFEST_BYTES).await?;
    parse_register(&bytes, id)
}

pub(crate) fn parse_register(bytes: &[u8], id: Option<RegisterId>) -> Result<Register, NodeError> {
    let register = Register::parse(bytes).map_err(NodeError::lie)?;
    if id.is_some_and(|id| id != register.id()) {
        return Err(NodeError::lie("it serves another register"));
    }
    Ok(register)
}

/// The parts of a node's address, or of a round's or a register's on that node.
pub(crate) struct Address<'a> {
    pub host: &'a str,
    pub round: Option<&'a str>,
    pub register: Option<&'a str>,
}

impl<'a> Address<'a> {
    pub fn of(url: &'a str) -> Self {
        let url = url.trim_end_matches('/');
        let split =
            |folder| url.rsplit_once(folder).filter(|(_, name): &(_, &str)| !name.contains('/'));
        let (round, register) = (split("/rounds/"), split("/registers/"));
        Self {
            host: round.or(register).map_or(url, |(host, _)| host),
            round: round.map(|(_, name)| name),
            register: register.map(|(_, name)| name),
        }
    }
}

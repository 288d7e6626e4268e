//! Getting from an id or an address to the round that it means.

use std::sync::Arc;

use parmix_crypto::RoundId;
use parmix_protocol::{
    Round,
    manifest::MAX_MANIFEST_BYTES,
    register::{Register, RegisterId},
};

use crate::{
    Client, Error, NodeError, Options, RegisterClient,
    client::first_good,
    http::Endpoint,
    register::{Address, Listing, register_from},
};

impl Client {
    /// Gets the manifest of round `id` from any of `urls`, and from then on uses its addresses.
    ///
    /// The id may also be a register's, as in a [`Credential`](crate::Credential). It then means the round whose own
    /// address is given, or else the only one of a register that has no successor.
    /// If that is not clear, the error lists the rounds.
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
        let Listing { mut rounds, mut successor, is_idle } = register.listing().await?;
        let is_guess = id.is_some() && name.is_none();
        if is_guess && is_idle && successor.is_none() {
            successor = register.proven_successor(urls).await.map(|proven| proven.id());
        }
        // A code serves the successors' votes too.
        if is_guess && successor.is_some() {
            rounds.extend(register.later_rounds(successor, urls).await?);
            return Err(Error::WhichRound(rounds));
        }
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

    /// Gets the manifest from any of the [mirrors](Options::mirrors). Without an id, this takes the first one's word.
    pub async fn of_mirrors(id: Option<RoundId>, options: Options) -> Result<Self, Error> {
        let mirrors = Endpoint::all(&options.mirrors, &options)?;
        let ask = |mirror| manifest_at(mirror, "/manifest.json", id);
        let round = first_good(&mirrors, options.hedge, 1, ask).await;
        Self::new(round.map_err(|failures| failures.of("the manifest"))?.into(), vec![], options)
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
    manifest_at(node, &path, id).await
}

async fn manifest_at(node: &Endpoint, path: &str, id: Option<RoundId>) -> Result<Round, NodeError> {
    let bytes = node.get(path, MAX_MANIFEST_BYTES).await?;
    let round = Round::parse(&bytes).map_err(NodeError::lie)?;
    if id.is_some_and(|id| id != round.id()) {
        return Err(NodeError::lie(format_args!("it serves another round, {:.12}", round.id())));
    }
    Ok(round)
}

//! Asking nodes about a line of registers (spec 5.8). A node answers these with no board running.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use parmix_crypto::Digest;
use parmix_protocol::register::{ChangeList, Knowledge, Lineage, Register};

use crate::{Error, NodeError, Options, client::first_good, http::Endpoint};

/// A node holds some hundreds of proposals at most.
const MAX_VOTES_BYTES: usize = 1 << 17;

/// Each node's answer, in the order of the addresses.
pub type Answers<T> = Vec<Result<T, NodeError>>;

/// Adds to `lineage` what the nodes at `urls` know. Returns each one's own lineage, which has been checked.
pub async fn fetch_lineage(
    lineage: &mut Lineage,
    urls: &[String],
    options: &Options,
) -> Result<Answers<Lineage>, Error> {
    let (nodes, path) = (Endpoint::all(urls, options)?, format!("/v1/lines/{}", lineage.line()));
    let bodies = join_all(nodes.iter().map(|node| node.get(&path, Lineage::MAX_BYTES))).await;
    let mut answers = Vec::new();
    for body in bodies {
        answers.push(body.and_then(|body| {
            let mut theirs = Lineage::new(lineage.current());
            theirs
                .merge_json(&body)
                .and_then(|()| lineage.merge(&theirs))
                .map_err(NodeError::lie)?;
            Ok(theirs)
        }));
    }
    Ok(answers)
}

/// Gives the nodes at `urls` this lineage. A node takes it if it holds a register of that line.
pub async fn post_lineage(
    lineage: &Lineage,
    urls: &[String],
    options: &Options,
) -> Result<Answers<()>, Error> {
    let path = format!("/v1/lines/{}", lineage.line());
    let body = bytes::Bytes::from(lineage.to_bytes());
    let post = async |node: &Endpoint| {
        node.post(&path, "application/json", body.clone()).await?.accepted().map(drop)
    };
    Ok(join_all(Endpoint::all(urls, options)?.iter().map(post)).await)
}

/// What each node at `urls` says that it knows of `register`. None of it is checked.
pub async fn fetch_knowledge(
    register: &Register,
    urls: &[String],
    options: &Options,
) -> Result<Answers<Knowledge>, Error> {
    let nodes = Endpoint::all(urls, options)?;
    Ok(join_all(nodes.iter().map(|node| knowledge_at(node, register))).await)
}

/// The list of changes that `successor` names, from the first of its own nodes that has it.
pub async fn fetch_list(successor: &Register, options: &Options) -> Result<Vec<u8>, Error> {
    let wanted = successor.change_list().unwrap_or(ChangeList::of(&[]));
    if wanted.bytes == 0 {
        return Ok(Vec::new());
    }
    let ask = async |node: &Endpoint| {
        let mut list = knowledge_at(node, successor).await?.list();
        list.truncate(wanted.bytes as usize);
        let is_wanted = ChangeList::of(&list) == wanted;
        is_wanted.then_some(list).ok_or_else(|| NodeError::lie("it has another list of changes"))
    };
    let urls = Vec::from_iter(successor.file().nodes().map(|node| node.url.clone()));
    let found = first_good(&Endpoint::all(&urls, options)?, options.hedge, 1, ask).await;
    found.map_err(|failures| failures.of("the list of changes"))
}

/// The votes that T + 1 of a register's nodes say that their operators have approved there.
pub async fn fetch_votes(register: &Register, options: &Options) -> Result<Vec<Digest>, Error> {
    let urls = Vec::from_iter(register.file().nodes().map(|node| node.url.clone()));
    let nodes = Endpoint::all(&urls, options)?;
    let path = format!("/v1/lines/{}/{}/votes", register.line(), register.id());
    let bodies = join_all(nodes.iter().map(|node| node.get(&path, MAX_VOTES_BYTES))).await;
    let mut witnesses = BTreeMap::<Digest, usize>::new();
    for body in bodies.into_iter().flatten() {
        for vote in serde_json::from_slice::<BTreeSet<Digest>>(&body).unwrap_or_default() {
            *witnesses.entry(vote).or_default() += 1;
        }
    }
    witnesses.retain(|_, &mut nodes| nodes >= register.threshold());
    Ok(witnesses.into_keys().collect())
}

async fn knowledge_at(node: &Endpoint, register: &Register) -> Result<Knowledge, NodeError> {
    let path = format!("/v1/lines/{}/{}", register.line(), register.id());
    borsh::from_slice(&node.get(&path, Knowledge::MAX_BYTES).await?).map_err(NodeError::lie)
}

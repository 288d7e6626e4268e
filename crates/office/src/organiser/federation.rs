//! Setting up a federation, which makes the organiser's [office](super::office).

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, bail, ensure};
use parmix_api::host::PublicFile;
use parmix_client::printable;
use parmix_crypto::sign::SigningKey;
use parmix_protocol::{
    federation::{Federation, Identity},
    manifest::witnesses_fit,
};
use parmix_system::{can_be_called, durable::create_dir_durably};

pub use super::office::FEDERATION;
use super::office::{BOX_KEYS, KEY, write_json};
use crate::{Refusal, files};

/// Makes the folder `out`, with a new organiser's key.
pub fn create(
    out: &Path,
    name: String,
    tolerate: u16,
    mut bodies: Vec<PublicFile>,
) -> Result<Federation> {
    bodies.sort_by_key(|body| body.node.witness);
    let (nodes, box_keys): (Vec<_>, Vec<_>) =
        bodies.into_iter().map(|body| (body.node, body.box_keys)).unzip();
    refuse_shared_addresses(&nodes)?;
    let seed = files::random_seed()?;
    let organiser = SigningKey::from_seed(&seed).public();
    let federation = Federation {
        version: parmix_protocol::federation::VERSION,
        name,
        organiser,
        tolerate,
        nodes,
    };
    Federation::parse(&federation.to_bytes())
        .map_err(|error| Refusal::BadFederation { why: error.to_string() })?;

    files::must_be_new(out)?;
    create_dir_durably(out).with_context(|| files::cannot_write(out))?;
    files::create_secret(&out.join(KEY), &*seed)?;
    write_json(&out.join(BOX_KEYS), &box_keys)?;
    files::create(&out.join(FEDERATION), &federation.to_bytes())?;
    Ok(federation)
}

/// One node would answer for both, and count twice where a client needs the word of several.
fn refuse_shared_addresses(nodes: &[Identity]) -> Result<()> {
    let mut owners = BTreeMap::new();
    for node in nodes {
        for address in [&node.url, &node.board, &node.blobs] {
            let plain = one_spelling(address).unwrap_or_else(|| address.to_lowercase());
            if let Some(other) = owners.insert(plain, node).filter(|other| other.key != node.key) {
                bail!(
                    "{:?} and {:?} both give the address {address:?}; ask the body whose it is not to run \
                     `parmix init` again, in a new folder",
                    other.name,
                    node.name
                );
            }
        }
    }
    Ok(())
}

/// The host, port and path that a caller would make of a URL, or of `HOST:PORT`.
fn one_spelling(address: &str) -> Option<String> {
    let scheme = if address.contains("://") { "" } else { "https://" };
    let url = reqwest::Url::parse(&format!("{scheme}{address}")).ok()?;
    let (host, port) = (url.host_str()?.trim_end_matches('.'), url.port_or_known_default()?);
    Some(format!("{host}:{port}{}", url.path().trim_end_matches('/')))
}

/// A federation in words.
pub fn describe(federation: &Federation) -> String {
    let mut words = format!("{}\nFederation {}\n\n", printable(&federation.name), federation.id());
    for (id, node) in federation.numbered() {
        let role = if node.witness { "witness" } else { "server " };
        let (name, url) = (printable(&node.name), printable(&node.url));
        words += &format!("  {role}  key {:.16}  {name} (node {id})  {url}\n", node.key);
    }
    let (servers, tolerate) = (federation.server_count(), federation.tolerate);
    words += &format!(
        "\n  Any {} of the {servers} servers together can read every ballot.\n  \
         Only the organiser, whose key begins {:.16}, can propose a round.\n",
        usize::from(tolerate) + 1,
        federation.organiser,
    );
    if !witnesses_fit(servers, federation.nodes.len() - servers, tolerate) {
        words += "  With so many witnesses, every round must set strict_secrecy.\n";
    }
    words
}

/// A body's `public.json`. Messages call it `name`.
pub fn parse_public(name: &str, text: &str) -> Result<PublicFile> {
    let public: PublicFile = serde_json::from_str(text)
        .with_context(|| format!("{name} is not a public.json from `parmix init`"))?;
    for address in [&public.node.board, &public.node.blobs] {
        ensure!(
            can_be_called(address),
            "{name} gives the address {address:?}, which no node can call; ask that body to run `parmix init` \
             again, in a new folder"
        );
    }
    Ok(public)
}

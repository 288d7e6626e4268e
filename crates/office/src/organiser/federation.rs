//! `parmix federation`, which makes the organiser's [office](super::office).

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::printable;
use parmix_crypto::sign::SigningKey;
use parmix_protocol::{
    federation::{Federation, Identity},
    manifest::witnesses_fit,
};
use parmix_server::{can_be_called, durable::create_dir_durably, folder::PublicFile};
use serde::Deserialize;
use serde_json::json;

use super::office::{BOX_KEYS, FEDERATION, KEY, write_json};
use crate::{files, output::Output};

#[derive(clap::Args)]
pub struct Args {
    /// The organiser's TOML file; docs/organiser.md has an example
    plan: PathBuf,
    /// The folder to make
    #[arg(long, value_name = "DIR", default_value = "federation")]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
}

/// The organiser's file. Paths start at its folder.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Plan {
    name: String,
    tolerate: u16,
    servers: Vec<PathBuf>,
    #[serde(default)]
    witnesses: Vec<PathBuf>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let cannot_use = || format!("cannot use {}", args.plan.display());
    let plan: Plan = files::read_toml(&args.plan)?.with_context(cannot_use)?;
    let dir = args.plan.parent().unwrap_or(Path::new("."));
    let listed =
        plan.servers.iter().map(|it| (it, false)).chain(plan.witnesses.iter().map(|it| (it, true)));
    let read =
        |(path, witness)| public_file(&dir.join(path), witness).map(|it| (it.node, it.box_keys));
    let (nodes, box_keys): (Vec<_>, Vec<_>) = listed.map(read).collect::<Result<_>>()?;
    refuse_shared_addresses(&nodes)?;
    let seed = files::random_seed()?;
    let organiser = SigningKey::from_seed(&seed).public();
    let federation = Federation {
        version: parmix_protocol::federation::VERSION,
        name: plan.name,
        organiser,
        tolerate: plan.tolerate,
        nodes,
    };
    Federation::parse(&federation.to_bytes()).with_context(cannot_use)?;

    files::must_be_new(&args.out)?;
    create_dir_durably(&args.out).with_context(|| files::cannot_write(&args.out))?;
    files::create_secret(&args.out.join(KEY), &*seed)?;
    write_json(&args.out.join(BOX_KEYS), &box_keys)?;
    files::create(&args.out.join(FEDERATION), &federation.to_bytes())?;
    let words = format!(
        "{}\nSend {} to every body, and announce the federation's id by another route.\n\
         Keep the rest of that folder private, and back it up: only its key can propose a round.\n\
         Next: `parmix new FOLDER`, for each round.",
        describe(&federation),
        args.out.join(FEDERATION).display(),
    );
    args.output.done(json!({"federation": federation.id()}), words)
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

fn public_file(path: &Path, is_witness: bool) -> Result<PublicFile> {
    let name = path.display();
    let public: PublicFile = serde_json::from_str(&files::read_text(path)?)
        .with_context(|| format!("{name} is not a public.json from `parmix init`"))?;
    let role = if is_witness { "server" } else { "witness" };
    ensure!(public.node.witness == is_witness, "{name} is that of a {role}; list it as one");
    for address in [&public.node.board, &public.node.blobs] {
        ensure!(
            can_be_called(address),
            "{name} gives the address {address:?}, which no node can call; ask that body to run `parmix init` \
             again, in a new folder"
        );
    }
    Ok(public)
}

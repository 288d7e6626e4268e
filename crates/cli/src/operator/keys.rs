//! The commands that set a node up, once: `init` and `join`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use parmix_crypto::Digest;
use parmix_office::organiser::federation::describe;
use parmix_protocol::federation::Federation;
use parmix_server::folder::{Listen, NewNode, Settings};
use parmix_system::can_be_called;
use serde_json::json;

use super::{backup, place::NodeDir, tls};
use crate::{files, output::Output};

#[derive(clap::Args)]
pub struct Init {
    #[command(flatten)]
    node: NodeDir,
    /// The body's name, as the public will see it
    #[arg(long)]
    name: String,
    /// The name or address at which the other nodes reach this machine
    #[arg(long)]
    host: String,
    /// The port for the board; blobs take the next one
    #[arg(long, default_value_t = 7100, value_parser = clap::value_parser!(u16).range(1..65535))]
    port: u16,
    /// Where members reach this node [default: https://HOST]
    #[arg(long)]
    url: Option<String>,
    /// Only store and vote: hold no key share and mix nothing
    #[arg(long)]
    witness: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    tls: tls::Args,
}

#[derive(clap::Args)]
pub struct Join {
    #[command(flatten)]
    node: NodeDir,
    /// The organiser's federation.json
    #[arg(long, value_name = "FILE")]
    federation: PathBuf,
    /// The federation's id, as announced by another route than the one that brought the file
    #[arg(long)]
    id: Digest,
    #[command(flatten)]
    output: Output,
}

pub fn init(args: Init) -> Result<ExitCode> {
    let Init { name, witness, port, .. } = args;
    let is_ipv6 = args.host.parse::<std::net::Ipv6Addr>().is_ok();
    let host = if is_ipv6 { format!("[{}]", args.host) } else { args.host };
    let url = args.url.map_or(format!("https://{host}"), |url| url.trim_end_matches('/').into());
    ensure!(url.starts_with("https://") || url.starts_with("http://"), "--url must begin https://");
    let (board, blobs) = (format!("{host}:{port}"), format!("{host}:{}", port + 1));
    ensure!(
        can_be_called(&board),
        "--host takes a bare name or address, such as vote.example.org, and {host:?} is none. A name has only \
         ASCII letters, digits and hyphens, with dots between its parts"
    );

    let listen = Listen::as_published(&board, &blobs, &url).context("--url has no valid port")?;
    let mut settings = Settings::new(listen);
    let tls = args.tls.apply(&url, &mut settings)?;

    let folder = args.node.folder();
    let node = folder.init(
        NewNode { name, witness, board, blobs, url },
        &settings,
        parmix_system::unix_ms(),
    )?;
    let words = format!(
        "Made the node. Its public key begins {:.16}, and its settings are in {}.\n\
         {tls}\n\
         Send {} to the organiser, and nothing else from this folder.\n\
         Next: `parmix join`, once the organiser has sent federation.json.",
        node.key,
        folder.settings_file().display(),
        folder.public_file().display()
    );
    args.output.done(&node, words)
}

pub fn join(args: &Join) -> Result<ExitCode> {
    let federation = Federation::parse(&files::read(&args.federation)?)?;
    let id = federation.id();
    ensure!(
        id == args.id,
        "do not join, and tell the organiser: this file is that of federation {id}"
    );
    let me = args.node.folder().join(&federation)?;
    let (backup, keep) = backup::describe(&args.node.folder().back_up(None)?);
    let words = format!(
        "{}\nJoined as node {me}. Check with each body that its key begins as above, before you approve any round.\n\
         \n{keep} An earlier paper with that heading is out of date: destroy it.\n\n\
         Next: start the node, and leave it running.",
        describe(&federation),
    );
    args.output.done(json!({"federation": id, "node": me, "backup": backup}), words)
}

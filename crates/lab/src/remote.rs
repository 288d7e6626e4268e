//! Setting up a round whose nodes run on other machines.

use std::{
    fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use parmix_crypto::Digest;
use parmix_protocol::Round;
use parmix_server::folder::Listen;

use crate::{
    NodeOptions, cluster, jsonl,
    out::Out,
    setup::{self, Bodies, Organiser, Seed, Site},
    workload::Workload,
};

/// Where and when such a round runs.
#[derive(Clone, Debug, clap::Args)]
pub struct Hosts {
    /// The machines, dealt round the nodes in order
    #[arg(long, value_delimiter = ',', requires = "prepare")]
    pub hosts: Vec<String>,
    /// Node N listens on this port plus 3N, and on the two after that
    #[arg(long, default_value_t = 7000, requires = "prepare")]
    pub first_port: u16,
    /// When the window opens, in seconds since 1970. Leave time to start the nodes and to encrypt
    #[arg(long, value_name = "SECONDS", requires = "prepare")]
    pub open_at: Option<u64>,
    /// Until when key generation waits for absent servers, in seconds since 1970 [default: open]
    #[arg(long, value_name = "SECONDS", requires = "prepare")]
    pub keys_by: Option<u64>,
    /// Derive every key from this text, so that each machine can prepare the same round by itself
    #[arg(long, requires = "prepare")]
    pub seed: Option<String>,
    /// Read the roll from this file, or make it and leave it there. Copy it to small machines: a core makes four million keys a minute
    #[arg(long, value_name = "FILE", requires = "seed")]
    pub roll: Option<PathBuf>,
    /// Make only these nodes' folders; with no number, only what the clients need
    #[arg(long, value_delimiter = ',', num_args = 0.., requires = "prepare")]
    pub only: Option<Vec<usize>>,
}

/// Writes the node folders, and all that [`Rehearsal::attach`](crate::Rehearsal::attach) needs.
pub fn prepare(
    workload: &Workload,
    out: &Path,
    hosts: &Hosts,
    options: &NodeOptions,
) -> Result<()> {
    let open_ms =
        hosts.open_at.context("say when the round opens, with --open-at")?.saturating_mul(1000);
    ensure!(!hosts.hosts.is_empty(), "name the machines, with --hosts");
    let sites = (0..workload.round.nodes()).zip(hosts.hosts.iter().cycle());
    let sites =
        sites.map(|(node, host)| hosts.site(node, host, workload)).collect::<Result<Vec<_>>>()?;
    let seed =
        hosts.seed.as_ref().map_or_else(Seed::random, |text| Seed(Digest::of(text.as_bytes())));

    let out = Out::fresh(out)?;
    let organiser = match &hosts.roll {
        Some(file) => Organiser::with_roll_in(&workload.round, seed, file)?,
        None => Organiser::new(&workload.round, seed, 0),
    };
    // Nothing here may depend on the time of the call, since each machine makes its own.
    let keys_by_ms = hosts.keys_by.map_or(open_ms, |seconds| seconds.saturating_mul(1000));
    let times = setup::times(&workload.round, keys_by_ms, open_ms);
    let bodies = Bodies::federate(&out.nodes(), &sites, &workload.round, seed, options)?;
    let proposed = organiser.assemble(&bodies, times)?;
    for node in 0..sites.len() {
        if hosts.only.as_ref().is_none_or(|only| only.contains(&node)) {
            organiser.approve(&bodies, node, &proposed, options)?;
        } else {
            cluster::remove(setup::folder(&out.nodes(), node).path())?;
        }
    }
    fs::write(out.manifest(), proposed.subject.manifest().to_bytes())?;
    if workload.round.has_browsers() {
        fs::write(out.authority(), seed.authority()?.root())?;
    }
    jsonl::write_one(&out.seed(), &seed.0)
}

/// The round that was prepared in `out`, and the seed of its credentials.
pub(crate) fn prepared(out: &Out) -> Result<(Round, Seed)> {
    let manifest = fs::read(out.manifest()).with_context(|| {
        format!("cannot read {}; run --prepare with this --out first", out.manifest().display())
    })?;
    Ok((Round::parse(&manifest)?, Seed(jsonl::read_one(&out.seed())?)))
}

impl Hosts {
    fn site(&self, node: usize, host: &str, workload: &Workload) -> Result<Site> {
        let is_local = host == "localhost" || host == "127.0.0.1";
        let ip = if is_local { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        let port = |offset| {
            let port = u16::try_from(usize::from(self.first_port) + 3 * node + offset);
            port.map(|port| (ip, port).into()).context("--first-port is too high for so many nodes")
        };
        Ok(Site::new(
            host,
            Listen { board: port(0)?, blobs: port(1)?, http: port(2)? },
            &workload.round,
        ))
    }
}

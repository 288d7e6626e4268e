//! A round on loopback for tests that start the nodes, and play the members, themselves.

use std::{path::Path, sync::Arc};

use anyhow::Result;
use parmix_client::Issuer;
use parmix_protocol::Round;

use crate::{
    NodeOptions,
    cluster::Ports,
    setup::{self, Bodies, Organiser, Seed, Site},
    workload,
};

/// Node folders that have approved one round, with ports of their own.
pub struct Testbed {
    /// The round.
    pub round: Arc<Round>,
    /// The source of its members' credentials.
    pub issuer: Issuer,
    /// The nodes' ports, and any more that a test reserves.
    pub ports: Ports,
    bodies: Bodies,
}

impl Testbed {
    /// Makes the folders `0`, `1` and so on in `dir`. Until `open_ms`, the key waits for every server.
    pub fn set(
        settings: &workload::Round,
        dir: &Path,
        open_ms: u64,
        options: &NodeOptions,
    ) -> Result<Self> {
        let (seed, mut ports) = (Seed::random(), Ports::default());
        let site = |_| Ok(Site::new("127.0.0.1", ports.reserve_node()?, settings));
        let sites = (0..settings.nodes()).map(site).collect::<Result<Vec<_>>>()?;
        let bodies = Bodies::federate(dir, &sites, settings, seed, options)?;
        let (round, issuer) = approve(&bodies, settings, open_ms, options)?;
        Ok(Self { round, issuer, ports, bodies })
    }

    /// Has every node approve one more round, whether or not it is running.
    pub fn add_round(
        &self,
        settings: &workload::Round,
        open_ms: u64,
        options: &NodeOptions,
    ) -> Result<(Arc<Round>, Issuer)> {
        approve(&self.bodies, settings, open_ms, options)
    }
}

fn approve(
    bodies: &Bodies,
    settings: &workload::Round,
    open_ms: u64,
    options: &NodeOptions,
) -> Result<(Arc<Round>, Issuer)> {
    let seed = Seed::random();
    let mut organiser = Organiser::new(settings, seed, 0);
    organiser.reissues = settings.members;
    let proposed = organiser.assemble(bodies, setup::times(settings, open_ms, open_ms))?;
    for node in 0..settings.nodes() {
        organiser.approve(bodies, node, &proposed, options)?;
    }
    Ok((proposed.subject, seed.issuer()))
}

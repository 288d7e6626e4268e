//! A round on loopback for tests that start the nodes, and play the members, themselves.

use std::{path::Path, sync::Arc};

use anyhow::Result;
use parmix_client::Issuer;
use parmix_crypto::sign::SigningKey;
use parmix_protocol::{
    Round,
    ballot::Question,
    register::{Register, Series},
};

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

/// A register with an approved series, and all that its chair and its members need.
#[allow(missing_docs, reason = "the names say it")]
pub struct Sitting {
    pub register: Arc<Register>,
    pub series: Arc<Series>,
    pub issuer: Issuer,
    pub chair: SigningKey,
    pub questions: Vec<Question>,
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

    /// The same for a series, whose hours begin now.
    pub fn add_series(&self, settings: &workload::Round) -> Result<Sitting> {
        let seed = Seed::random();
        let organiser = Organiser::new(settings, seed, 0);
        let proposed = organiser.assemble_series(&self.bodies, parmix_system::unix_ms())?;
        for node in 0..settings.nodes() {
            organiser.approve(&self.bodies, node, &proposed, &NodeOptions::default())?;
        }
        Ok(Sitting {
            register: proposed.register,
            series: proposed.subject,
            issuer: seed.issuer(),
            chair: seed.chair(),
            questions: setup::form(settings).questions,
        })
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

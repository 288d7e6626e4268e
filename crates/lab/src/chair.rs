//! Plays a workload several times on one register, as the chair of a meeting would call its votes.

use std::{
    fs,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::{Outcome, RegisterClient};
use parmix_protocol::{
    chain::NodeId,
    register::{Act, Call, Series, Wording},
};
use parmix_system::unix_ms;
use rayon::prelude::*;
use rustix::thread::CpuSet;
use tokio::{runtime::Runtime, time};

use crate::{
    Options, Rehearsal,
    auditor::Audit,
    cluster::Cluster,
    out::Out,
    script::{Author, Survey},
    setup::{self, Organiser, Seed},
    start::{Secrets, Surveyed, federate, runtime},
    summary::{Summary, rounded},
    workload::Workload,
};

/// From a call to its opening, beside the time that the lab needs to encrypt every ballot ahead.
const LEAD: Duration = Duration::from_millis(600);
/// The round trips from a call to its key.
const LEAD_ROUND_TRIPS: u32 = 12;
/// On a crowded host the lead is so many times as long.
const CROWDED_PATIENCE: u32 = 6;
const POLL: Duration = Duration::from_millis(20);

/// A series, and how far it has come.
pub(crate) struct Chair {
    pub series: Arc<Series>,
    client: RegisterClient,
    secrets: Secrets,
    survey: Survey,
    called: Instant,
    /// For each earlier round, the seconds from its call until it was verified.
    earlier_s: Vec<Option<f64>>,
    /// It carries the nodes' proxied links, so it outlives each round's.
    runtime: Runtime,
}

impl Chair {
    /// The times of the rounds so far, with the present one's.
    pub fn times_with(&self, audit: Option<Audit>) -> impl Iterator<Item = Option<f64>> {
        let present = audit.map(|audit| rounded((audit.at - self.called).as_secs_f64()));
        self.earlier_s.iter().copied().chain([present])
    }

    /// Waits until every honest node has the approved series, and every honest server's prekeys.
    async fn await_nodes(&self, workload: &Workload, cluster: &Cluster) -> Result<()> {
        let (liars, give_up) = (workload.liars(), Instant::now() + workload.round.give_up());
        let honest = Vec::from_iter((0..workload.round.nodes()).filter(|it| !liars.contains(it)));
        let servers = || honest.iter().filter(|&&node| node < workload.round.servers.into());
        for &node in &honest {
            while !self.client.status(NodeId(node as u16)).await.is_ok_and(|status| {
                status.item(self.series.id()).is_some_and(|series| series.next_call.is_some())
                    && servers().all(|&it| status.prekeys.iter().any(|has| has.index() == it))
            }) {
                ensure!(cluster.crashes().is_empty(), cluster.crashes().join("; "));
                ensure!(Instant::now() < give_up, "node {node} never got ready for the series");
                time::sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// Calls the next round, and returns once its requests are encrypted.
    fn call(
        mut self,
        workload: &Workload,
        options: &Options,
        out: Out,
        cluster: Arc<Cluster>,
    ) -> Result<Rehearsal> {
        let (settings, number) = (&workload.round, self.earlier_s.len() as u32 + 1);
        let lead = LEAD + LEAD_ROUND_TRIPS * settings.node_round_trip() + self.survey.effort;
        let lead = lead * if options.crowded { CROWDED_PATIENCE } else { 1 };
        // Real pages are open before the call. The lab's need the manifest, so the opening waits for them.
        let lead = lead + self.survey.lead(settings);
        let open_ms = unix_ms() + lead.as_millis() as u64;
        let wording = Wording {
            title: format!("Vote {number}").into(),
            description: None,
            questions: setup::form(settings).questions,
        };
        let close_ms = open_ms + settings.window_ms();
        let call = Call::new(self.series.id(), number, open_ms, close_ms, &wording);
        self.called = Instant::now();
        let seed = self.secrets.seed;
        let called = self.runtime.block_on(self.client.call(call, &seed.chair()));
        let round = called?.context("the board refused the chair's call")?.round().clone();

        let secrets = self.secrets.clone();
        let mut it = Rehearsal::new(workload, options, out, round, secrets, runtime()?, false)?;
        cluster.strike(workload, &it.round, &it.events, None)?;
        (it.cluster, it.register) = (Some(cluster), Some(self.client.register().clone()));
        fs::write(it.out.manifest(), it.round.manifest().to_bytes())?;
        let key = it.runtime.block_on(async {
            while it.client.key().await.is_err() && unix_ms() < close_ms {
                time::sleep(POLL).await;
            }
            it.client.key().await
        })?;
        let (form, members) = (&it.round.manifest().form, it.round.manifest().members);
        let author = Author { round: it.round.id(), key, form, seed, members };
        // A called round cannot start again. Requests that are ready late are sent late, which the summary shows.
        it.lines = author.write(workload, &self.survey, |_| Ok(()))?;
        it.chair = Some(self);
        Ok(it)
    }
}

impl Rehearsal {
    pub(crate) fn start_series(
        (workload, survey): Surveyed,
        out: &Path,
        options: &Options,
        cores: &[CpuSet],
    ) -> Result<Self> {
        let (out, seed, runtime) = (Out::fresh(out)?, Seed::random(), runtime()?);
        let (mut cluster, bodies, secrets) =
            federate(workload, &out, seed, options, cores, &runtime)?;
        let organiser = Organiser::new(&workload.round, seed, options.guests);
        let proposed = organiser.assemble_series(&bodies, unix_ms())?;
        let approve = |node| organiser.approve(&bodies, node, &proposed, &options.nodes);
        (0..workload.round.nodes()).into_par_iter().try_for_each(approve)?;
        cluster.install(workload, &options.nodes, &out.logs())?;
        cluster.switch_on()?;

        let trusting =
            parmix_client::Options { authority: secrets.authority.clone(), ..Default::default() };
        let chair = Chair {
            series: proposed.subject,
            client: RegisterClient::new(proposed.register, Vec::new(), trusting)?,
            secrets,
            survey,
            called: Instant::now(),
            earlier_s: Vec::new(),
            runtime,
        };
        chair.runtime.block_on(chair.await_nodes(workload, &cluster))?;
        chair.call(workload, options, out, cluster.into())
    }

    /// If the round has a chair of its own, has them bring its close forward to the end of the window, halfway there.
    pub(crate) fn close_as_chair(&self) -> Result<()> {
        let Some(chair) = self.round.manifest().chair else { return Ok(()) };
        let register = self.register.clone().context("a chair needs nodes on this machine")?;
        let close = Act::Close { round: self.round.id(), close_ms: chair.from_ms };
        let close = close.sign(register.id(), &self.seed.chair());
        let client = RegisterClient::new(register, Vec::new(), Default::default())?;
        thread::sleep(self.clock.at(self.window_ms() / 2) - Instant::now());
        match self.runtime.block_on(client.post(&close)) {
            Outcome::Receipt(_) => Ok(()),
            Outcome::Refused(reason) => bail!("the board refused the chair's close: {reason}"),
            Outcome::Unknown(_) => bail!("the chair's close got no answer"),
        }
    }

    /// Whether no round of a series follows this one.
    pub fn is_last(&self) -> bool {
        let repeat = self.workload.round.repeat as usize;
        self.chair.as_ref().is_none_or(|chair| chair.earlier_s.len() + 1 >= repeat)
    }

    /// Calls the series' next round, on the same nodes. Its files replace those of this one, which ended as `summary` says.
    pub fn call_next(mut self, summary: &Summary) -> Result<Self> {
        let mut chair = self.chair.take().context("the round is of no series")?;
        chair.earlier_s.clone_from(&summary.call_to_verified_s);
        let cluster = self.cluster.take().context("the nodes are stopped")?;
        chair.call(&self.workload, &self.options, self.out.clone(), cluster)
    }
}

//! From a workload to a running cluster and a script, in time for the window to open.
//!
//! The open time is part of the round's id, and so of every proof: it must be fixed before anything
//! is encrypted. It is chosen from a measurement, and if that proves too hopeful, the rehearsal
//! starts afresh with more time, since a window that opened on unready clients would measure nothing.

use std::{
    collections::BTreeSet, fs, net::SocketAddr, path::Path, sync::Arc, thread, time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::Client;
use parmix_crypto::PublicKey;
use parmix_protocol::{Round, Stage, State, chain::NodeId};
use parmix_system::unix_ms;
use rayon::prelude::*;
use rustix::thread::CpuSet;
use tokio::runtime::{self, Runtime};

use crate::{
    Options, Rehearsal,
    clock::Clock,
    cluster::{Cluster, pinning},
    events::Events,
    out::Out,
    progress, remote,
    script::{Author, Survey},
    setup::{self, Bodies, Organiser, Seed},
    watch::Watch,
    workload::{Moment, Part, Workload},
};

const ATTEMPTS: u32 = 5;
/// How much longer than measured the encryption may take.
const SLACK: f64 = 1.4;
/// A generous guess at the round trips that nodes need to find each other and make the key.
const KEY_ROUND_TRIPS: u32 = 40;
/// The speed of a slow disk, to estimate how long the nodes take to copy the roll.
const DISK_BYTES_PER_S: f64 = 200e6;
/// The clients get this many threads, or a third of the cores if that is more. Further ones would only take cores from the nodes.
const CLIENT_THREADS: usize = 6;
/// Connections to each server: about as many requests as a server works on at once. Many more would use
/// up this machine's ports, which members on their own machines do not share.
const MOST_CONNECTIONS: usize = 6000;

pub(crate) type Surveyed<'a> = (&'a Workload, Survey);

/// What a round's clients need beyond its manifest.
#[derive(Clone)]
pub(crate) struct Secrets {
    /// The source of the members' credentials.
    pub seed: Seed,
    /// The root of the nodes' certificates, if they serve TLS.
    pub authority: Option<String>,
    /// The nodes' public ports without the distance that the manifest's have. Empty if the nodes run elsewhere.
    pub near_ports: Vec<u16>,
}

/// The window opened before the rehearsal was ready.
#[derive(Debug, thiserror::Error)]
#[error("the window opened before {0}")]
struct Late(&'static str);

impl Rehearsal {
    /// Starts a cluster on this machine, and returns shortly before its window opens.
    pub fn start(workload: &Workload, out: &Path, options: &Options) -> Result<Self> {
        let beside = options.beside.as_deref().map(|dir| workload.open_beside(dir)).transpose()?;
        let survey = |it| Survey::of(it, &setup::form(&it.round)).map(|survey| (it, survey));
        let (first, beside) = (survey(workload)?, beside.as_ref().map(survey).transpose()?);
        options.port_core.map(pinning::vacate).transpose()?;
        let counts = &workload.round.server_cores;
        ensure!(
            counts.is_empty() || options.port_core.is_none(),
            "--port-core would take the ports off the server_cores"
        );
        let cores = pinning::allot(counts)?;
        if workload.round.repeat > 1 {
            ensure!(beside.is_none(), "no round can run beside a series");
            return Self::start_series(first, out, options, &cores);
        }
        let attempt =
            |patience| Self::start_once(&first, beside.as_ref(), out, options, &cores, patience);
        let mut patience = 1;
        for _ in 1..ATTEMPTS {
            match attempt(patience) {
                Err(error) if error.is::<Late>() => {
                    eprintln!("{error}; starting again with more time")
                }
                other => return other,
            }
            patience *= 2;
        }
        attempt(patience).with_context(|| {
            format!("the rehearsal cannot start; see {}", Out::existing(out).logs().display())
        })
    }

    /// Takes the clients' part in a round that [`prepare`](crate::prepare) set up in `out`, and whose
    /// nodes someone else runs.
    pub fn attach(workload: &Workload, out: &Path, options: &Options) -> Result<Self> {
        let (mut rehearsal, survey) = Self::prepared(workload, out, options)?;
        rehearsal.get_ready(&survey).context("prepare the round again, with a later --open-at")?;
        Ok(rehearsal)
    }

    /// As [`attach`](Self::attach), but `count` players send the requests, and report them to this `address`.
    pub fn attach_as_judge(
        workload: &Workload,
        out: &Path,
        options: &Options,
        count: u32,
        address: SocketAddr,
    ) -> Result<Self> {
        let (mut rehearsal, survey) = Self::prepared(workload, out, options)?;
        rehearsal.players = Some(rehearsal.meet(&survey, address, count)?);
        Ok(rehearsal)
    }

    /// Is one of those players, until all its requests have ended. Returns how many it had.
    pub fn play_part(
        workload: &Workload,
        out: &Path,
        options: &Options,
        part: Part,
        judge: &str,
    ) -> Result<usize> {
        ensure!(
            workload.round.abandoned_share == 0.0,
            "players cannot play an abandoned_share, since none knows who never votes"
        );
        let (rehearsal, survey) = Self::prepared(workload, out, options)?;
        rehearsal.send_part(&survey, part, judge)
    }

    fn prepared(workload: &Workload, out: &Path, options: &Options) -> Result<(Self, Survey)> {
        ensure!(workload.round.repeat == 1, "a series can be played only on this machine");
        let out = Out::existing(out);
        let (round, seed) = remote::prepared(&out)?;
        let (manifest, settings) = (round.manifest(), &workload.round);
        ensure!(
            (
                manifest.node_count(),
                manifest.members,
                manifest.times.cutoff_ms - manifest.times.open_ms
            ) == (settings.nodes(), settings.members, settings.cutoff_ms() + settings.spared_ms()),
            "this round was prepared for another workload"
        );
        let survey = Survey::of(workload, &manifest.form)?;
        let secrets =
            Secrets { seed, authority: authority(workload, seed)?, near_ports: Vec::new() };
        Ok((Self::new(workload, options, out, Arc::new(round), secrets, runtime()?, true)?, survey))
    }

    fn start_once(
        (workload, survey): &Surveyed,
        beside: Option<&Surveyed>,
        out: &Path,
        options: &Options,
        cores: &[CpuSet],
        patience: u32,
    ) -> Result<Self> {
        let (out, seed, runtime) = (Out::fresh(out)?, Seed::random(), runtime()?);
        let organiser = Organiser::new(&workload.round, seed, options.guests);
        let other = beside.map(|(it, _)| (*it, Organiser::new(&it.round, Seed::random(), 0)));
        let (mut cluster, bodies, secrets) =
            federate(workload, &out, seed, options, cores, &runtime)?;
        let (nodes, round_trip) = (cluster.sites.len(), workload.round.node_round_trip());

        let organisers = [&organiser].into_iter().chain(other.iter().map(|(_, it)| it));
        let keys: Duration = organisers
            .map(|it| {
                (key_generation_time(nodes, it.roll_len()) + KEY_ROUND_TRIPS * round_trip)
                    * patience
            })
            .sum();
        let effort = survey.effort + beside.map_or(Duration::ZERO, |(_, survey)| survey.effort);
        let encryption = effort.mul_f64(SLACK) * patience;
        let leads = beside.map(|(it, survey)| survey.lead(&it.round));
        let lead = survey.lead(&workload.round).max(leads.unwrap_or_default());
        let after = |span: Duration| unix_ms() + span.as_millis() as u64;
        // If a server stays away, the others make the key only after the deadline for dealing.
        let after_deadline =
            if workload.troubled_at_setup().is_empty() { Duration::ZERO } else { keys };
        let (keys_by_ms, open_ms) =
            (after(keys.mul_f64(0.8)), after(keys + after_deadline + encryption + lead));
        let propose = |workload: &Workload, organiser: &Organiser, out: Out, runtime| {
            let times = setup::times(&workload.round, keys_by_ms, open_ms);
            let proposed = organiser.assemble(&bodies, times)?;
            let approve = |node| organiser.approve(&bodies, node, &proposed, &options.nodes);
            (0..nodes).into_par_iter().try_for_each(approve)?;
            let secrets = Secrets { seed: organiser.seed, ..secrets.clone() };
            let mut it =
                Self::new(workload, options, out, proposed.subject, secrets, runtime, false)?;
            it.register = Some(proposed.register);
            // Written last, since onlookers wait for it.
            fs::write(it.out.manifest(), it.round.manifest().to_bytes())?;
            anyhow::Ok(it)
        };
        let mut rehearsal = propose(workload, &organiser, out, runtime)?;
        if let Some((workload, organiser)) = &other {
            let out = Out::fresh(&rehearsal.out.beside())?;
            rehearsal.beside = Some(propose(workload, organiser, out, self::runtime()?)?.into());
        }

        let also = rehearsal.beside.as_ref().map(|it| &it.events);
        cluster.install(workload, &options.nodes, &rehearsal.out.logs())?;
        cluster.strike(workload, &rehearsal.round, &rehearsal.events, also)?;
        cluster.switch_on()?;
        rehearsal.cluster = Some(cluster.into());
        rehearsal.get_ready(survey)?;
        if let Some((other, (_, survey))) = rehearsal.beside.as_mut().zip(beside) {
            other.cluster = rehearsal.cluster.clone();
            other.get_ready(survey)?;
        }
        Ok(rehearsal)
    }

    pub(crate) fn new(
        workload: &Workload,
        options: &Options,
        out: Out,
        round: Arc<Round>,
        Secrets { seed, authority, near_ports }: Secrets,
        runtime: Runtime,
        is_attached: bool,
    ) -> Result<Self> {
        // A connection through a proxy takes three descriptors here, and the nodes' links need some.
        let per_connection = if workload.has_cuts() && !is_attached { 3 } else { 1 };
        let per_connection = per_connection * (1 + usize::from(options.beside.is_some()));
        let connections =
            (parmix_system::make_room_for_files() * 3 / 4 / per_connection / round.server_count())
                .clamp(1, MOST_CONNECTIONS);
        let trusting = parmix_client::Options { authority, ..Default::default() };
        let members = parmix_client::Options { connections, ..trusting.clone() };
        let observer = parmix_client::Options { timeout: Duration::from_secs(3), ..trusting };
        if let Some(root) = &observer.authority {
            fs::write(out.authority(), root)?;
        }
        let near_urls = (round.manifest().nodes().zip(near_ports))
            .map(|(node, port)| with_port(&node.url, port))
            .collect::<Result<Vec<_>>>()?;
        Ok(Self {
            workload: workload.clone(),
            options: options.clone(),
            out,
            seed,
            clock: Clock::opening_at(round.manifest().times.open_ms),
            lines: Vec::new(),
            players: None,
            client: Client::new(round.clone(), near_urls.clone(), members)?,
            observer: Client::new(round.clone(), near_urls, observer)?,
            events: Arc::new(Events::new(round.id())),
            round,
            register: None,
            chair: None,
            beside: None,
            cluster: None,
            is_attached,
            runtime,
        })
    }

    pub(crate) fn author<'a>(&'a self, key: &'a PublicKey) -> Author<'a> {
        let (round, manifest) = (self.round.id(), self.round.manifest());
        Author { round, key, form: &manifest.form, seed: self.seed, members: manifest.members }
    }

    fn get_ready(&mut self, survey: &Survey) -> Result<()> {
        let key = self.runtime.block_on(self.key())?;
        let ready_by_ms = -(survey.lead(&self.workload.round).as_millis() as f64);
        let in_time = || {
            if self.clock.now_ms() < ready_by_ms { Ok(()) } else { Err(Late("all was encrypted")) }
        };
        let bar = progress::stage("Encrypting", survey.requests);
        self.lines = self.author(&key).write(&self.workload, survey, |count| {
            bar.inc(count as u64);
            Ok(in_time()?)
        })?;
        Ok(in_time()?)
    }

    /// The certified key, once every node has it that has neither lied nor failed.
    pub(crate) async fn key(&self) -> Result<PublicKey> {
        let nodes = self.round.manifest().node_count();
        let liars = BTreeSet::from_iter(self.workload.liars());
        let troubled = &liars | &BTreeSet::from_iter(self.workload.troubled_at_setup());
        // If every node failed, wait for them all to come back.
        let excused = if troubled.len() == nodes { liars } else { troubled };
        let (honest, open) = (nodes - excused.len(), self.clock.at(0));
        let bar = progress::stage("Making keys", honest);
        let watch = Watch::start(&self.observer, nodes, &Vec::from_iter(excused), None);
        let all_have_it = watch.until(open, |view| {
            let statuses = view.statuses.iter().flatten();
            let ready =
                statuses.filter(|status| status.caught_up && status.stage >= Stage::Ready).count();
            bar.set_position(ready as u64);
            ready == honest
        });
        let all_have_it = all_have_it.await;
        if let Some(crash) = self.cluster.iter().flat_map(|cluster| cluster.crashes()).next() {
            bail!(crash);
        }
        ensure!(all_have_it, Late("every node had the key"));
        let ready = watch.view.borrow().statuses.iter().flatten().next().map(|status| status.node);
        if let Some(node) = ready.filter(|_| !self.is_attached) {
            ensure!(self.has_each_bad_deal(node).await, Late("each bad deal was on the board"));
        }
        Ok(PublicKey::clone(self.client.key().await?))
    }

    /// Whether the servers that only cheat in their deal have dealt. After the deadline for dealing the key is made
    /// without them, and a lie that misses the board tests nothing.
    async fn has_each_bad_deal(&self, node: NodeId) -> bool {
        let mut awaited = BTreeSet::new();
        for lie in self.workload.lies().filter(|it| it.lie == "bad-deal") {
            awaited.insert(lie.server);
        }
        for lie in self.workload.lies().filter(|it| it.lie == "silent") {
            awaited.remove(&lie.server);
        }
        for fault in self.workload.timed_faults().filter(|it| it.after == Moment::Setup) {
            awaited.remove(&fault.server);
        }
        let mut state = State::new(self.round.clone());
        while !awaited.is_empty()
            && let Ok(page) = self.observer.blocks(node, state.height() + 1).await
            && !page.is_empty()
            && page.iter().all(|(block, _)| state.apply(block).is_ok())
        {
            for dealer in state.progress().keygen().dealt() {
                awaited.remove(&dealer.index());
            }
        }
        awaited.is_empty()
    }
}

/// Makes the folders of a cluster's nodes, which have joined one federation.
pub(crate) fn federate(
    workload: &Workload,
    out: &Out,
    seed: Seed,
    options: &Options,
    cores: &[CpuSet],
    runtime: &Runtime,
) -> Result<(Cluster, Bodies, Secrets)> {
    let mut cluster = runtime.block_on(async { Cluster::wire(workload, &out.nodes()) })?;
    cluster.cores = cores.to_vec();
    let near_ports = Vec::from_iter(cluster.sites.iter().map(|site| site.public_port));
    let round_trip = workload.round.node_round_trip();
    if !round_trip.is_zero() {
        runtime.block_on(async { cluster.set_apart(round_trip) })?;
    }
    let bodies =
        Bodies::federate(&out.nodes(), &cluster.sites, &workload.round, seed, &options.nodes)?;
    Ok((cluster, bodies, Secrets { seed, authority: authority(workload, seed)?, near_ports }))
}

fn with_port(url: &str, port: u16) -> Result<String> {
    let own = url.parse::<hyper::Uri>()?.port_u16().context("a node's address has no port")?;
    Ok(url.replacen(&format!(":{own}"), &format!(":{port}"), 1))
}

fn authority(workload: &Workload, seed: Seed) -> Result<Option<String>> {
    Ok(workload.round.has_browsers().then_some(seed.authority()?.root()))
}

/// A generous guess at the time for nodes to join, start, find each other and make the key.
fn key_generation_time(nodes: usize, roll_len: usize) -> Duration {
    let (nodes, cores) = (nodes as f64, cores() as f64);
    // Each node checks each deal, which takes longer the more servers it is for.
    let checking_deals = nodes * nodes * (0.03 + 0.002 * nodes) / cores;
    Duration::from_secs_f64(
        2.8 + 0.02 * nodes + checking_deals + nodes * roll_len as f64 / DISK_BYTES_PER_S,
    )
}

fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

pub(crate) fn runtime() -> Result<Runtime> {
    let threads = cores().min(CLIENT_THREADS.max(cores() / 3));
    Ok(runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?)
}

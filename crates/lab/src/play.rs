//! From open to the outcome: clients and faults run on their own threads, and this follows along.

use std::{
    collections::BTreeMap,
    fs,
    net::{SocketAddr, ToSocketAddrs},
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use parmix_api::{Mirror, Status, Usage};
use parmix_client::Fetched;
use parmix_protocol::{
    Stage, State,
    chain::{Block, NodeId},
    result::RoundResult,
};
use parmix_record::{Input, folder::RESULT};

use crate::{
    Rehearsal,
    auditor::{Audit, Auditor},
    browsers::Browsers,
    clients::{Answer, Clients, History},
    clock::shifted,
    cluster,
    cues::RunState,
    join,
    judge::Crowding,
    meter::Readings,
    progress,
    script::Line,
    spool::Spool,
    summary::{Applied, Breach, Costs, Generator, RoundOutcome},
    waits::{self, Waits},
    watch::{Ending, View, Watch},
    workload::{Fault, FaultLine, Harm, Moment, Part},
};

/// A node that is down for longer than this is not expected back.
const GONE_MS: u64 = 60_000;
const FAULT_POLL: Duration = Duration::from_millis(50);
const REFETCH_PAUSE: Duration = Duration::from_secs(1);
/// How often new threads of the ports, as of a node that has restarted, are moved to their core.
const PINNING_INTERVAL: Duration = Duration::from_millis(500);

/// What was seen while the nodes ran.
pub struct Played {
    /// The requests that players on other machines have reported.
    pub(crate) reported: Option<Spool<(Line, Answer)>>,
    /// The answers to the rehearsal's own lines.
    answers: Vec<Answer>,
    /// With browsers, how well this host kept up with playing them.
    pub(crate) generator: Option<Generator>,
    /// Empty unless the host was said to be crowded.
    pub(crate) crowding: Crowding,
    /// The connections and requests that floods sent.
    pub(crate) flooded: u64,
    pub(crate) ending: Option<Ending>,
    pub(crate) audit: Option<Audit>,
    pub(crate) sealed: Option<Instant>,
    pub(crate) answers_served: Option<Instant>,
    /// The sealed inputs of a round that has not ended, and its blocks.
    pub(crate) unfinished: Option<(Vec<Input>, Vec<Block>)>,
    pub(crate) costs: Costs,
    pub(crate) faults: Vec<Applied>,
    pub(crate) waited_for: Vec<String>,
    /// The last status of each honest node.
    pub(crate) statuses: Vec<Option<Status>>,
    pub(crate) crashes: Vec<String>,
    pub(crate) broken: Vec<Breach>,
    /// What was seen of a second round on the same nodes.
    pub(crate) beside: Option<Box<Self>>,
}

impl Played {
    pub(crate) fn outcome(&self) -> RoundOutcome {
        self.ending.map_or(RoundOutcome::Waiting, |ending| ending.outcome)
    }
}

impl Rehearsal {
    /// Plays the round, and gets its record. The nodes go on running.
    pub fn play(&self) -> Result<Played> {
        let pinning = self.cluster.as_ref().zip(self.options.port_core);
        if let Some((cluster, core)) = pinning {
            ensure!(cluster.pin_ports(core) > 0, "cannot hold the nodes' ports to core {core}");
        }
        let (played, beside) = thread::scope(|scope| {
            let (_playing, ended) = mpsc::channel::<()>();
            if let Some((cluster, core)) = pinning {
                scope.spawn(move || {
                    while ended.recv_timeout(PINNING_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                        cluster.pin_ports(core);
                    }
                });
            }
            let beside = self.beside.as_ref().map(|it| scope.spawn(|| it.follow()));
            let chair = scope.spawn(|| self.close_as_chair());
            let played = self.follow();
            (join(chair).and(played), beside.map(join).transpose())
        });
        if !self.is_last() {
            self.await_short_faults();
        }
        let began =
            self.cluster.as_ref().map(|it| it.end_faults()).transpose()?.unwrap_or_default();
        let flooded = self.cluster.as_ref().map_or(0, |cluster| cluster.flooded());
        let mut played = Played { faults: self.applied(&began), flooded, ..played? };
        if let Some((rehearsal, beside)) = self.beside.as_ref().zip(beside?) {
            played.beside = Some(Played { faults: rehearsal.applied(&began), ..beside }.into());
        }
        Ok(played)
    }

    /// Each fault and lie, and when it took effect. `began` says so for the faults, by their line.
    fn applied(&self, began: &BTreeMap<usize, Instant>) -> Vec<Applied> {
        let applied = |(number, line): (usize, &FaultLine)| {
            let began = match line {
                FaultLine::Dishonest(lie) => {
                    self.events.cues.time_of(lie.from.unwrap_or(Moment::Open), lie.server)
                }
                FaultLine::Timed(_) | FaultLine::Flood(_) | FaultLine::CutMembers(_) => {
                    began.get(&number).copied()
                }
            };
            let applied_ms = began.map(|at| self.clock.ms(at).round() as i64);
            Applied { fault: line.clone(), applied_ms }
        };
        self.workload.faults.iter().enumerate().map(applied).collect()
    }

    /// Every request that was sent, here or by a player, with its answer.
    pub(crate) fn sent(&self, played: &Played) -> impl Iterator<Item = (Line, Answer)> {
        let own = self.lines.iter().cloned().zip(played.answers.iter().copied());
        own.chain(played.reported.iter().flat_map(Spool::iter))
    }

    pub(crate) fn window_ms(&self) -> i64 {
        self.workload.round.window_ms() as i64
    }

    /// The manifest's cutoff, from open.
    pub(crate) fn cutoff_ms(&self) -> i64 {
        self.workload.round.cutoff_ms() as i64
    }

    fn follow(&self) -> Result<Played> {
        self.events.cues.give(Moment::Open, 0, self.clock.at(0));
        self.events.cues.give(Moment::Close, 0, self.clock.at(self.window_ms()));
        self.events.cues.give(Moment::Cutoff, 0, self.clock.at(self.cutoff_ms()));
        let runtime = self.runtime.handle();
        let _within = runtime.enter();
        let (open, cutoff) = (self.clock.at(0), self.clock.at(self.cutoff_ms()));
        let (settings, liars) = (&self.workload.round, self.workload.liars());
        let calm_until = settings.has_browsers().then_some(cutoff);
        let watch = Watch::start(&self.observer, settings.nodes(), &liars, calm_until);
        let start_auditor = || Auditor::start(&self.round, &self.out, self.options.nodes.threads);
        let auditor = (!self.options.no_auditor).then(start_auditor).transpose()?;
        let give_up = cutoff + self.workload.round.give_up();
        let in_window = self.lines.partition_point(|line| line.at_ms < self.cutoff_ms());
        let voting = progress::stage("Voting", in_window);
        // A weak handle, since late requests go on after this progress bar has been replaced by the next.
        let history = History::create(&self.out.history(), &self.lines, voting.downgrade())?;
        let (waits, is_decided) = (Waits::new(self.clock), AtomicBool::new(false));

        thread::scope(|scope| {
            if self.options.crowded {
                let is_done = || watch.view.borrow().sealed.is_some() || is_decided.load(Relaxed);
                let waits = &waits;
                scope.spawn(move || match &self.cluster {
                    Some(cluster) => waits.follow(|| cluster.process_ids(), is_done),
                    None => waits
                        .follow(waits::others_nodes(&self.round.manifest().to_bytes()), is_done),
                });
            }
            let clients = scope.spawn(|| match &self.players {
                Some(players) => {
                    let (reported, generator) = self.hear(players)?;
                    Ok((Some(reported), (Vec::new(), generator)))
                }
                None => Ok((None, self.play_clients(history, &waits)?)),
            });
            let [at_open, at_cutoff] = [open, cutoff].map(|moment| {
                thread::sleep(moment - Instant::now());
                self.usage(&watch)
            });
            drop(voting);
            let ending = runtime.block_on(self.await_ending(&watch, give_up));
            is_decided.store(true, Relaxed);
            let at_result = self.usage(&watch);
            let result = ending.filter(|ending| ending.outcome == RoundOutcome::Published);
            result.inspect(|ending| self.events.cues.give(Moment::Result, 0, ending.at));
            self.events.cues.reach(RunState::Decided);
            result.inspect(|ending| self.await_faults_after(ending.at));

            let (mut broken, mut unfinished) = (Vec::new(), None);
            let deadline = Instant::now() + self.workload.round.give_up();
            let audit = auditor.filter(|_| ending.is_some()).map(|it| it.finish(deadline));
            let audit = audit.and_then(|audit| audit.map_err(|breach| broken.push(breach)).ok());
            if audit.is_none() {
                cluster::remove(&self.out.record())?;
                match ending {
                    Some(ending) => {
                        broken.extend(runtime.block_on(self.fetch_record(ending.node, deadline))?)
                    }
                    None => unfinished = runtime.block_on(self.sealed_board(&watch)),
                }
            }
            let (reported, (answers, generator)) = join(clients)?;
            if self.options.wait_for_mirrors && ending.is_some() {
                runtime.block_on(self.await_mirrors(&watch));
                // The mirrors may have needed a remix, although the first record got out whole.
                let remixes = watch.view.borrow().remixes();
                if let Some(ending) = ending.filter(|_| remixes > self.remixes_in_record()) {
                    cluster::remove(&self.out.record())?;
                    broken.extend(runtime.block_on(self.fetch_record(ending.node, deadline))?);
                }
            }
            let readings = Readings([at_open, at_cutoff, at_result, self.usage(&watch)]);
            let view = watch.view.borrow();
            Ok(Played {
                reported,
                answers,
                generator,
                crowding: waits.stalls(),
                flooded: 0,
                ending,
                audit,
                sealed: view.sealed,
                answers_served: view.answers_served,
                unfinished,
                costs: readings.costs(self.round.server_count(), &view.statuses, view.early_cpu_s),
                faults: Vec::new(),
                waited_for: view.waited_for.clone(),
                statuses: view.statuses.clone(),
                crashes: self.cluster.iter().flat_map(|cluster| cluster.crashes()).collect(),
                broken,
                beside: None,
            })
        })
    }

    pub(crate) fn clients(&self) -> Clients<'_> {
        let settings = &self.workload.round;
        Clients {
            client: &self.client,
            runtime: self.runtime.handle(),
            clock: self.clock,
            last_cutoff_ms: (settings.cutoff_ms() + settings.auto_extend_ms()) as i64,
            keep_receipts: !self.options.no_receipts,
        }
    }

    /// Blocks until every request has ended.
    fn play_clients(
        &self,
        mut history: History<'_>,
        waits: &Waits,
    ) -> Result<(Vec<Answer>, Option<Generator>)> {
        if !self.workload.round.has_browsers() {
            return Ok((self.clients().play(history)?, None));
        }
        let browsers = self.browsers(&self.lines, waits)?;
        let generator =
            browsers.play(|number, answer, receipt| history.note(number, answer, receipt))?;
        Ok((history.finish()?, Some(generator)))
    }

    pub(crate) fn browsers<'a>(
        &'a self,
        lines: &'a [Line],
        waits: &'a Waits,
    ) -> Result<Browsers<'a>> {
        let (round, cluster) = (&*self.round, self.cluster.as_deref());
        let servers = match cluster {
            Some(cluster) => cluster.public_ports(),
            None => {
                round.manifest().servers.iter().map(|it| resolve(&it.url)).collect::<Result<_>>()?
            }
        };
        Ok(Browsers {
            round,
            settings: &self.workload.round,
            lines,
            part: Part::WHOLE,
            issuer: self.seed.issuer(),
            servers,
            cluster,
            waits,
            is_crowded: self.options.crowded,
            keep_receipts: !self.options.no_receipts,
            longest_wait_ms: self.workload.longest_wait_ms(),
            may_overload: self.options.port_core.is_some(),
        })
    }

    /// The kernel's figures where there are any, since a node's own are lost when it is killed.
    fn usage(&self, watch: &Watch) -> Vec<Usage> {
        let mut all = watch.view.borrow().usage();
        for (usage, seen) in all.iter_mut().zip(self.cluster.iter().flat_map(|it| it.usage())) {
            usage.cpu_s = seen.cpu.as_secs_f64();
            usage.peak_rss_bytes = seen.peak_rss_bytes;
        }
        all
    }

    async fn await_ending(&self, watch: &Watch, give_up: Instant) -> Option<Ending> {
        let bar = progress::stage("Mixing", 1);
        let has_ended = |view: &View| {
            view.furthest().into_iter().for_each(|status| show(status, &bar));
            view.ending.is_some()
        };
        watch.until(give_up, has_ended).await;
        watch.view.borrow().ending
    }

    /// Lets the faults that are timed from the result strike, and those that soon end run their course.
    fn await_faults_after(&self, result: Instant) {
        let Some(cluster) = &self.cluster else { return };
        for (number, line) in self.workload.faults.iter().enumerate() {
            let FaultLine::Timed(fault @ Fault { after: Moment::Result, .. }) = line else {
                continue;
            };
            thread::sleep(shifted(result, fault.at_ms) + FAULT_POLL - Instant::now());
            while fault.for_ms.is_some_and(|ms| ms <= GONE_MS) && !cluster.is_over(number) {
                thread::sleep(FAULT_POLL);
            }
        }
    }

    /// Lets the nodes come back that are to, since the next round of a series runs on them.
    fn await_short_faults(&self) {
        let Some(cluster) = &self.cluster else { return };
        for (number, line) in self.workload.faults.iter().enumerate() {
            let FaultLine::Timed(Fault {
                harm: Harm::Kill { .. }, for_ms: Some(..=GONE_MS), ..
            }) = line
            else {
                continue;
            };
            while !cluster.is_over(number) {
                thread::sleep(FAULT_POLL);
            }
        }
    }

    /// How many remixes the record that has been fetched tells of.
    fn remixes_in_record(&self) -> usize {
        let json = fs::read(self.out.record().join(RESULT)).unwrap_or_default();
        RoundResult::from_bytes(&json).map_or(0, |result| result.remixes.len())
    }

    /// Fetches the record, from the node that first had the result for as long as it serves it. If the faults can
    /// cost a blob, it tries until the `deadline`, since a remix takes minutes to begin.
    async fn fetch_record(&self, first: NodeId, deadline: Instant) -> Result<Option<Breach>> {
        loop {
            let breach = self.fetch_record_once(first).await?;
            if breach.is_none() || !self.workload.may_lose_a_blob() || Instant::now() > deadline {
                return Ok(breach);
            }
            tokio::time::sleep(REFETCH_PAUSE).await;
        }
    }

    async fn fetch_record_once(&self, first: NodeId) -> Result<Option<Breach>> {
        let bar = progress::stage("Fetching", 1);
        let show = |fetched: Fetched<'_>| {
            if let Fetched::Blobs { done, total } = fetched {
                bar.set_length(total);
                bar.set_position(done);
            }
        };
        let Err(error) = self.client.fetch_record(first, &self.out.record(), show).await else {
            return Ok(None);
        };
        if let parmix_client::Error::Record(error) = error {
            return Err(error.into());
        }
        cluster::remove(&self.out.record())?;
        Ok(Some(Breach::new(2, "no node serves the record", error.to_string())))
    }

    /// A round that has not ended has no record, but its receipts can still be checked against its
    /// board, if an honest node has that sealed.
    async fn sealed_board(&self, watch: &Watch) -> Option<(Vec<Input>, Vec<Block>)> {
        let sealed = |status: &&Status| status.stage >= Stage::Sealed;
        let statuses: Vec<_> =
            watch.view.borrow().statuses.iter().flatten().filter(sealed).cloned().collect();
        for Status { node, .. } in statuses {
            let (mut state, mut blocks) = (State::new(self.round.clone()), Vec::new());
            while let Ok(page) = self.observer.blocks(node, state.height() + 1).await
                && !page.is_empty()
                && page.iter().all(|(block, _)| state.apply(block).is_ok())
            {
                blocks.extend(page.into_iter().map(|(block, _)| block));
            }
            if state.progress().seal().is_some() {
                return Some((Input::all(&state).ok()?, blocks));
            }
        }
        None
    }

    async fn await_mirrors(&self, watch: &Watch) {
        let is_gone = |node: usize| {
            let mut own = self.workload.timed_faults().filter(|fault| fault.server == node);
            self.workload.liars().contains(&node)
                || own.any(|fault| {
                    !matches!(
                        fault.harm,
                        Harm::Slow { .. } | Harm::SlowDisk { .. } | Harm::Skew { .. }
                    ) && fault.for_ms.is_none_or(|ms| ms > GONE_MS)
                })
        };
        let expected: Vec<_> =
            (0..self.workload.round.nodes()).filter(|&node| !is_gone(node)).collect();
        let (bar, since) = (progress::stage("Mirroring", expected.len()), Instant::now());
        let all_done = |view: &View| {
            let is_done = |node: &&usize| {
                view.status_since(**node, since).is_some_and(|status| {
                    let is_latest = !status.remixing && status.remixes.len() == view.remixes();
                    is_latest && matches!(status.mirror, Mirror::Verified | Mirror::Refuted(_))
                })
            };
            let done = expected.iter().filter(is_done).count();
            bar.set_position(done as u64);
            done == expected.len()
                || self.cluster.iter().any(|cluster| !cluster.crashes().is_empty())
        };
        watch.until(Instant::now() + self.workload.round.give_up(), all_done).await;
    }
}

/// The address in a URL that the lab has made.
fn resolve(url: &str) -> Result<SocketAddr> {
    let addresses =
        url.parse::<hyper::Uri>()?.authority().map_or("", |it| it.as_str()).to_socket_addrs();
    // A node of the lab listens on IPv4.
    addresses
        .ok()
        .and_then(|mut all| all.find(SocketAddr::is_ipv4))
        .context(format!("cannot find {url}"))
}

fn show(status: &Status, bar: &ProgressBar) {
    let tasks = || status.batches.iter().flat_map(|batch| batch.tasks());
    bar.set_length(tasks().count().max(1) as u64);
    bar.set_position(tasks().filter(|task| task.accepted.is_some()).count() as u64);
    bar.set_message(
        status.waiting.as_ref().map(|waiting| waiting.message.clone()).unwrap_or_default(),
    );
}

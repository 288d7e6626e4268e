//! Members as browsers: each request is a visit to the ballot page, with an address and TLS connections of
//! its own.
//!
//! This file deals the visits out to processes, since one process cannot hold their connections. In each,
//! `worker` plays the members, `page`, `look_up`, `presence` and `ballot` do what the page does, `network` does what
//! the browser does for it, and `link` adds what the `route` does to its bytes.

mod abandoned;
mod ballot;
mod line;
mod link;
mod look_up;
mod network;
mod opening;
mod page;
mod presence;
mod route;
mod tickets;
pub mod worker;

use std::{
    io::Write,
    net::{Ipv4Addr, SocketAddr},
    process::{ChildStdin, Command},
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use parmix_client::{Issuer, named_by_codes};
use parmix_crypto::MemberId;
use parmix_protocol::Round;
use rayon::prelude::*;
use serde::Serialize;

use self::{
    abandoned::abandoned,
    network::MAX_OPENING,
    presence::present_from,
    worker::{Job, LINGER, Report, Visit},
};
use crate::{
    clients::Answer,
    cluster::{ClientCuts, Cluster, Process},
    judge::Crowding,
    programs,
    script::Line,
    summary::{Generator, Spread, mib, rounded},
    waits::{self, Waits},
    workload::{self, Part},
};

/// The browsers' addresses end before the flood's.
const ADDRESSES: u32 = 1 << 23;
/// The visits that one process begins in a second. It then uses under a tenth of a core in a healthy round,
/// which leaves room for the retries of an overloaded one.
const VISITS_PER_S: usize = 250;
/// The same on a crowded host. That shares its cores out by thread, and real browsers have one each.
const CROWDED_VISITS_PER_S: usize = 10;
/// How long the files of the processes must last if servers fall silent.
const SILENCE_MS: i64 = 15_000;
/// So many browsers can wait at ports that are overloaded.
const MAX_OVERLOADING: usize = 30_000;
/// One address can hold no more connections to one server.
const PORTS: usize = 1 << 16;
/// How often the workers are told of cuts.
const CUT_POLL: Duration = Duration::from_millis(10);
/// A run is void if more than one Cast in a hundred is later than this, or any is later than the second.
const MAX_LAG_P99_MS: f64 = 50.0;
const MAX_LAG_MS: f64 = 1000.0;

/// The browsers of one rehearsal.
pub struct Browsers<'a> {
    pub round: &'a Round,
    pub settings: &'a workload::Round,
    pub lines: &'a [Line],
    /// Which part of the workload the lines are.
    pub part: Part,
    /// Who gave the members their credentials.
    pub issuer: Issuer,
    /// Where the servers' public ports are, without the proxies that cuts need: a worker plays those itself.
    pub servers: Vec<SocketAddr>,
    pub cluster: Option<&'a Cluster>,
    pub waits: &'a Waits,
    pub is_crowded: bool,
    /// For how long at most faults can keep members waiting.
    pub longest_wait_ms: u64,
    /// Whether the ports are held back, so that members may wait with no fault at all.
    pub may_overload: bool,
    /// Whether the history holds the receipts themselves.
    pub keep_receipts: bool,
}

struct Worker {
    process: Process,
    input: ChildStdin,
}

impl Worker {
    fn tell(&mut self, message: &impl Serialize) -> Result<()> {
        Ok(self.input.write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
    }
}

impl Browsers<'_> {
    /// Blocks until every visit has ended. `note` gets the number of each line, its answer and its receipt. Returns
    /// how well this host kept up.
    pub fn play(
        &self,
        mut note: impl FnMut(usize, Answer, Option<String>) -> Result<()>,
    ) -> Result<Generator> {
        let (reported, reports) = mpsc::channel();
        let count = self.workers_needed();
        let extra = self.abandoned_visits();
        let start = |index| self.start_worker(index, count, &extra, reported.clone());
        let mut workers = (0..count).into_par_iter().map(start).collect::<Result<Vec<_>>>()?;

        workers.iter().for_each(|worker| self.waits.include(worker.process.id()));

        let (mut casts, mut starved, mut shortage) = (Vec::new(), vec![Vec::new(); count], None);
        let (mut cuts, mut next_poll) = (ClientCuts::default(), Instant::now());
        for _ in self.lines {
            let report = self.next_report(&reports, &mut workers, &mut cuts, &mut next_poll)?;
            let number = usize::try_from(report.number)?;
            // After the cutoff the mix takes every core, which says nothing about intake.
            if let Some(line) = self.lines.get(number)
                && line.at_ms < self.settings.cutoff_ms() as i64
            {
                casts.push((line.at_ms as f64, report.lag_ms));
            }
            shortage = shortage.or(report.shortage);
            let process = number % count;
            starved.get_mut(process).context("no such process")?.extend(report.starved);
            note(
                number,
                Answer {
                    lag_ms: report.lag_ms,
                    process: Some(self.part.among_all(process).try_into()?),
                    ..report.answer
                },
                report.receipt,
            )?;
        }

        let usage: Vec<_> = workers.iter().map(|worker| worker.process.usage()).collect();
        let shortage = shortage.map(|why| format!("a browser could not open a connection: {why}"));
        let (crowding, mut lags_ms) = (self.waits.all(), Vec::new());
        for (due_ms, lag_ms) in casts {
            // A wait is dated by the reading that finds it, which comes after its end.
            let seen_ms = due_ms + lag_ms + 2.0 * waits::INTERVAL_MS;
            lags_ms.push(lag_ms - crowding.waited_ms(due_ms, seen_ms));
        }
        Ok(Generator {
            processes: count,
            cpu_s: rounded(usage.iter().map(|usage| usage.cpu.as_secs_f64()).sum()),
            rss_mib: mib(usage.iter().map(|usage| usage.peak_rss_bytes).sum()),
            starved: Crowding::new(starved.concat()),
            starved_by_process: starved.into_iter().map(Crowding::new).collect(),
            void: shortage.or_else(|| too_late(Spread::of(lags_ms)?)),
        })
    }

    /// Waits for a report, and meanwhile tells the workers of cuts.
    fn next_report(
        &self,
        reports: &Receiver<serde_json::Result<Report>>,
        workers: &mut [Worker],
        told: &mut ClientCuts,
        next_poll: &mut Instant,
    ) -> Result<Report> {
        loop {
            if Instant::now() >= *next_poll {
                *next_poll = Instant::now() + CUT_POLL;
                let cuts = self.cluster.map(Cluster::client_cuts).unwrap_or_default();
                for worker in workers.iter_mut() {
                    if let Some(how) = worker.process.ending() {
                        bail!("a process of the browsers {how}");
                    }
                    if cuts != *told {
                        worker.tell(&cuts)?;
                    }
                }
                *told = cuts;
            }
            match reports.recv_timeout(CUT_POLL) {
                Err(RecvTimeoutError::Timeout) => {}
                report => return Ok(report??),
            }
        }
    }

    /// Enough for the busiest second, and for the files of all connections.
    fn workers_needed(&self) -> usize {
        let casts_ms = Vec::from_iter(self.lines.iter().map(|line| line.at_ms));
        let to_each =
            connections_to_a_server(&casts_ms, self.settings.think_ms(), self.longest_wait_ms);
        let overloading = if self.may_overload { casts_ms.len().min(MAX_OVERLOADING) } else { 0 };
        let most_to_each = if self.has_own_addresses() { usize::MAX } else { PORTS };
        let connections =
            (to_each + MAX_OPENING * overloading).min(most_to_each) * self.round.server_count();
        let for_files = connections.div_ceil(parmix_system::make_room_for_files());
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let visits_per_s = if self.is_crowded { CROWDED_VISITS_PER_S } else { VISITS_PER_S };
        most_within(&casts_ms, 1000).div_ceil(visits_per_s).clamp(1, cores).max(for_files)
    }

    /// Starts the process that plays every `count`th line, and `extra` visit, from `index`.
    fn start_worker(
        &self,
        index: usize,
        count: usize,
        extra: &[Visit],
        reported: mpsc::Sender<serde_json::Result<Report>>,
    ) -> Result<Worker> {
        let lines = self.lines.iter().enumerate().skip(index).step_by(count);
        let mut visits = Vec::from_iter(lines.map(|(number, line)| self.visit(number, line)));
        visits.extend(extra.iter().skip(index).step_by(count).cloned());
        visits.sort_by_key(|visit| visit.at_ms);
        let job = Job {
            manifest: self.round.manifest().to_bytes(),
            servers: self.servers.clone(),
            round_trip_ms: self.settings.round_trip_ms,
            loss_percent: self.settings.loss_percent,
            think_ms: self.settings.think_ms(),
            review_ms: None,
            later_vote: self.settings.later_vote,
            last_cutoff_ms: (self.settings.cutoff_ms() + self.settings.auto_extend_ms()) as i64,
            keep_receipts: self.keep_receipts,
            visits,
        };
        let mut command = Command::new(programs::lab()?);
        command.arg("browsers");
        let on_line = move |line: &str| drop(reported.send(serde_json::from_str(line)));
        let (process, input) =
            Process::start_with_input(command, on_line).context("cannot start the browsers")?;
        let mut worker = Worker { process, input };
        worker.tell(&job).context("cannot start the browsers")?;
        Ok(worker)
    }

    /// Only loopback has an address to spare for each browser.
    fn has_own_addresses(&self) -> bool {
        self.servers.iter().all(|server| server.is_ipv4() && server.ip().is_loopback())
    }

    fn visit(&self, number: usize, line: &Line) -> Visit {
        // The member that the bytes claim to be from, whatever else is wrong with them.
        let claimed = line.bytes.get(1..).and_then(<[u8]>::first_chunk).copied();
        Visit {
            number: number as u64,
            at_ms: line.at_ms,
            via: line.via,
            member: claimed.map_or(0, u32::from_le_bytes) % self.round.manifest().members.max(1),
            source: self.has_own_addresses().then(|| {
                let number = self.part.among_all(number);
                address(number, self.settings.shared_addresses, self.settings.shared_share)
            }),
            bytes: line.bytes.to_vec(),
            credential: line.valid.and_then(|valid| self.credential(valid.member)),
            is_abandoned: false,
        }
    }

    /// They are numbered after the lines.
    fn abandoned_visits(&self) -> Vec<Visit> {
        let valid = self.lines.iter().filter_map(|line| Some((line, line.valid?.member)));
        let (lines, visitors): (Vec<_>, Vec<_>) = valid.unzip();
        let extra = abandoned(&visitors, self.settings.members, self.settings.abandoned_share);
        let mut visits = Vec::new();
        for (number, (beside, member)) in (self.lines.len()..).zip(extra) {
            visits.extend(lines.get(beside).map(|line| Visit {
                member,
                bytes: Vec::new(),
                credential: self.credential(member),
                is_abandoned: true,
                ..self.visit(number, line)
            }));
        }
        visits
    }

    /// What follows the # of a member's link, if their page has a use for it.
    fn credential(&self, member: u32) -> Option<String> {
        present_from(self.round)?;
        let credential = self.issuer.credential(named_by_codes(self.round), MemberId(member));
        Some(credential.to_text().to_string())
    }
}

/// The most of these ascending times that lie within one span.
fn most_within(times_ms: &[i64], span_ms: i64) -> usize {
    let within = |(place, &from_ms): (usize, &i64)| {
        times_ms.partition_point(|&later_ms| later_ms < from_ms + span_ms) - place
    };
    times_ms.iter().enumerate().map(within).max().unwrap_or(0)
}

/// The most that the browsers hold at once. Each holds one while the server is silent, and those who wait through an
/// outage hold as many more as a browser will open.
fn connections_to_a_server(casts_ms: &[i64], think_ms: i64, longest_wait_ms: u64) -> usize {
    let visiting = most_within(casts_ms, think_ms + SILENCE_MS + LINGER.as_millis() as i64);
    let waiting = match longest_wait_ms as i64 {
        0 => 0,
        wait_ms => most_within(casts_ms, wait_ms + SILENCE_MS),
    };
    visiting + MAX_OPENING * waiting
}

/// The address of the `number`th browser. The first `shared` addresses are those of mobile networks or of a hall,
/// and a `share` of the browsers use them.
fn address(number: usize, shared: u32, share: f64) -> Ipv4Addr {
    const MILLION: usize = 1_000_000;
    let sharing =
        |among: usize| (among * (share * MILLION as f64).round() as usize).div_ceil(MILLION);
    let offset = match shared as usize {
        shared @ 1.. if sharing(number + 1) > sharing(number) => sharing(number) % shared,
        shared => shared + number,
    };
    Ipv4Addr::from_bits(crate::dial::FIRST_BROWSER.to_bits() + (offset % ADDRESSES as usize) as u32)
}

fn too_late(Spread { p99, max, .. }: Spread) -> Option<String> {
    (p99 > MAX_LAG_P99_MS || max > MAX_LAG_MS).then(|| {
        format!("the browsers pressed Cast {p99:.0} ms late (p99), and {max:.0} ms at most")
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn there_are_files_for_all_that_20000_browsers_open_while_they_wait_through_an_outage() {
        let casts_ms = Vec::from_iter((0..20_000).map(|number| 6 * number));
        assert!(connections_to_a_server(&casts_ms, 30_000, 120_000) > 20_000 * MAX_OPENING);
        assert!(connections_to_a_server(&casts_ms, 30_000, 0) < 20_000);
    }

    #[test]
    fn a_fifth_of_the_browsers_share_a_few_addresses_and_the_rest_have_their_own() {
        let users = |shared| {
            let mut users = HashMap::<_, usize>::new();
            for number in 0..1000 {
                *users.entry(address(number, shared, 0.2)).or_default() += 1;
            }
            let count = |wanted| users.values().filter(|&&users| users == wanted).count();
            (count(1), count(10))
        };
        assert_eq!((users(20), users(0)), ((800, 20), (1000, 0)));
        assert!((0..1000).all(|number| address(number, 1, 1.0) == crate::dial::FIRST_BROWSER));
    }
}

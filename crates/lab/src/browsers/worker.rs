//! `parmix-lab browsers`: one process, with one thread, that plays its share of the browsers.
//!
//! Its standard input brings a [`Job`], and then the cuts in force each time that one begins or
//! ends. It prints one [`Report`] for each visit. Each is a line of JSON.

use std::{
    cell::Cell,
    io::{self, BufWriter, Write},
    net::{Ipv4Addr, SocketAddr},
    rc::Rc,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use parmix_client::Credential;
use parmix_crypto::ServerId;
use parmix_protocol::Round;
use serde::{Deserialize, Serialize};
use tokio::{
    task::{LocalSet, spawn_local},
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::{
    ballot::{self, Verdict},
    look_up::{Occasion, look_up},
    network::{Internet, Network},
    opening::{arrive, fetch_key, fetch_manifest, look_after_each_rest, wait_out_the_crowd},
    page::{Page, Screen, Site},
    presence::{attend, first_presence, present_from},
    route::Conditions,
};
use crate::{
    clients::{Answer, Outcome, stop_ms},
    clock::Clock,
    dial,
};

/// How long a member looks at the review before pressing Cast.
const REVIEW_MS: i64 = 5000;
/// The same for one who is late. The page takes no tap in a screen's first second.
const LEAST_REVIEW_MS: i64 = 1000;
/// How long a member leaves the page open once it has an outcome, and with it any connections.
pub const LINGER: Duration = Duration::from_secs(10);

/// How often a process measures how long its tasks wait for their turn.
const PULSE: Duration = Duration::from_millis(10);
/// A request on a new connection takes about ten turns, so waits this long add a second to it.
const STARVED_MS: f64 = 100.0;

/// All that a worker needs.
#[derive(Serialize, Deserialize)]
pub struct Job {
    #[serde(with = "hex")]
    pub manifest: Vec<u8>,
    pub servers: Vec<SocketAddr>,
    pub round_trip_ms: f64,
    pub loss_percent: f64,
    pub think_ms: i64,
    /// How long a member looks at the review, if not as usual. A test needs time for a presence to be renewed.
    pub review_ms: Option<i64>,
    /// Whether the page was built for an earlier vote.
    #[serde(default)]
    pub later_vote: bool,
    /// The latest that the round may close by itself, from open.
    pub last_cutoff_ms: i64,
    pub keep_receipts: bool,
    /// In order of time.
    pub visits: Vec<Visit>,
}

/// One member's visit.
#[derive(Clone, Serialize, Deserialize)]
pub struct Visit {
    /// Its place among all the rehearsal's requests.
    pub number: u64,
    pub at_ms: i64,
    pub via: u16,
    pub member: u32,
    /// The browser's address, or none for the machine's own.
    pub source: Option<Ipv4Addr>,
    #[serde(with = "hex")]
    pub bytes: Vec<u8>,
    /// What follows the # of the link. Without it the page signs no presence.
    pub credential: Option<String>,
    /// Whether it vanishes where it would press Cast. It then gives no report.
    #[serde(default)]
    pub is_abandoned: bool,
}

/// What became of a visit.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub number: u64,
    pub answer: Answer,
    /// How late this process pressed Cast.
    pub lag_ms: f64,
    /// The spells since the last report in which this process left its sockets unread.
    pub starved: Vec<[f64; 2]>,
    pub receipt: Option<String>,
    /// Why this process could not open a connection, if that has ever happened.
    pub shortage: Option<String>,
}

/// What a page needs for its presence.
struct Attendee {
    credential: Option<Credential>,
    /// When the review's look-up took the first one along.
    told_at: Cell<Option<Instant>>,
}

struct Worker {
    site: Site,
    internet: Arc<Internet>,
    /// The job, without its visits.
    job: Job,
    reports: mpsc::Sender<Report>,
    starved: mpsc::Receiver<[f64; 2]>,
}

/// Plays the job on standard input, and then waits to be killed.
pub fn run() -> Result<()> {
    parmix_system::make_room_for_files();
    let mut job: Job = serde_json::from_str(&io::stdin().lines().next().context("no job")??)?;
    let visits = std::mem::take(&mut job.visits);
    let round_trip = Duration::try_from_secs_f64(job.round_trip_ms / 1000.0)?;
    let (loss, cuts) = (job.loss_percent / 100.0, Default::default());
    let (servers, conditions) =
        (job.servers.clone(), Arc::new(Conditions { round_trip, loss, cuts }));
    let round = Round::parse(&job.manifest)?;
    let (round_path, tls) = (dial::round_path(&round)?, dial::chromium_tls()?);
    let internet =
        Arc::new(Internet { servers, conditions, round_path, tls, shortage: None.into() });
    let clock = Clock::opening_at(round.manifest().times.open_ms);

    // Pipes can block, so they have threads of their own.
    let (reports, finished) = mpsc::channel();
    let conditions = internet.conditions.clone();
    thread::spawn(move || follow_cuts(&conditions));
    thread::spawn(move || print(&finished));

    // A series' page has only its template.
    let is_built_in = !job.later_vote && round.manifest().series.is_none();
    let site = Site { round, clock, is_built_in, certified: Default::default() };
    let (spells, starved) = mpsc::channel();
    let worker = Rc::new(Worker { site, internet, job, reports, starved });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // Connections and pages wait in different queues, so Cast can be on time while no socket is read.
    runtime.spawn(note_starvation(clock, spells));
    LocalSet::new().block_on(&runtime, async {
        for visit in visits {
            sleep_until(worker.site.after_open(visit.at_ms - worker.job.think_ms)).await;
            spawn_local(worker.clone().play(visit));
        }
        std::future::pending().await
    })
}

async fn note_starvation(clock: Clock, spells: mpsc::Sender<[f64; 2]>) {
    loop {
        let from_ms = clock.now_ms();
        sleep(PULSE).await;
        let until_ms = clock.now_ms();
        if until_ms - from_ms >= STARVED_MS {
            let _ = spells.send([from_ms, until_ms]);
        }
    }
}

fn follow_cuts(conditions: &Conditions) -> Result<()> {
    for line in io::stdin().lines() {
        *conditions.cuts.write() = serde_json::from_str(&line?)?;
    }
    Ok(())
}

/// Prints in bursts, so that a report does not cost two threads a wake-up each.
fn print(reports: &mpsc::Receiver<Report>) -> Result<()> {
    let mut output = BufWriter::with_capacity(1 << 16, io::stdout());
    while let Ok(first) = reports.recv() {
        thread::sleep(Duration::from_millis(100));
        for report in [first].into_iter().chain(reports.try_iter()) {
            serde_json::to_writer(&mut output, &report)?;
            output.write_all(b"\n")?;
        }
        output.flush()?;
    }
    Ok(())
}

impl Worker {
    async fn play(self: Rc<Self>, visit: Visit) {
        let Visit { number, at_ms, via, member, source, bytes, credential, is_abandoned } = visit;
        let credential = credential.and_then(|text| text.parse::<Credential>().ok());
        let attendee = Attendee { credential, told_at: Cell::new(None) };
        let (site, clock, bytes) = (&self.site, self.site.clock, Bytes::from(bytes));
        let network = Network::new(self.internet.clone(), number, source);
        let page = Page::open(site, network, member, ServerId(via));
        if is_abandoned {
            let mut sent_ms = 0.0;
            tokio::select! {
                _ = timeout_at(site.after_open(at_ms), self.prepare(&page, &attendee, at_ms, &mut sent_ms)) => {}
                _ = self.be_present(&page, &attendee) => {}
            }
            return;
        }
        let mut answer = Answer { sent_ms: at_ms as f64, ..Answer::default() };
        let mut lag_ms = 0.0;

        let note_lag = async {
            sleep_until(site.after_open(at_ms)).await;
            lag_ms = clock.now_ms() - at_ms as f64;
        };
        let gives_up = site.after_open(stop_ms(at_ms, self.job.last_cutoff_ms));
        let visit = async {
            let vote = async {
                self.prepare(&page, &attendee, at_ms, &mut answer.sent_ms).await;
                page.has_cast.set(true);
                ballot::send(&page, &bytes).await
            };
            let watch_for_extension = async {
                _ = page.has_round.subscribe().wait_for(|&has_round| has_round).await;
                page.watch_for_extension(async || look_up(&page, Occasion::Certainty).await).await
            };
            tokio::select! {
                biased;
                verdict = vote => Some(verdict),
                _ = self.be_present(&page, &attendee) => None,
                () = sleep_until(gives_up) => None,
                _ = watch_for_extension => None,
                _ = look_after_each_rest(&page) => None,
            }
        };
        let ((), verdict) = tokio::join!(note_lag, visit);

        answer.done_ms = clock.now_ms();
        answer.connections = Some(page.network.connections());
        let mut receipt = None;
        match verdict {
            Some(Verdict::Receipt(bytes)) => {
                answer.outcome = Outcome::Receipt;
                receipt = self.job.keep_receipts.then(|| STANDARD.encode(bytes));
            }
            Some(Verdict::Refused(reason)) => {
                (answer.outcome, answer.reason) = (Outcome::Refused, Some(reason));
            }
            None => {}
        }
        let shortage = self.internet.shortage.lock().clone();
        let starved = self.starved.try_iter().collect();
        let _ = self.reports.send(Report { number, answer, lag_ms, starved, receipt, shortage });
        sleep(LINGER).await;
    }

    /// From opening the link until the ballot can leave. It notes in `sent_ms` when the member pressed Cast.
    ///
    /// A page that finds a receipt, or hears that voting has closed, would stop. This one goes on, since the workload
    /// says that the bytes are sent.
    async fn prepare(&self, page: &Page<'_>, member: &Attendee, at_ms: i64, sent_ms: &mut f64) {
        let site = &self.site;
        let review_ms = self.job.review_ms.unwrap_or(REVIEW_MS).min(self.job.think_ms / 2);
        let [review_at, mut cast_at] = [at_ms - review_ms, at_ms].map(|ms| site.after_open(ms));
        let has_waited = wait_out_the_crowd(page).await;
        let (first, enclosed) = arrive(page).await;
        page.first.set(first);
        fetch_manifest(page).await;
        page.has_round.send_replace(true);
        let is_late = Instant::now() >= review_at;
        // The member waits for no look-up, and each gives way to the next.
        let look_up_until = async |occasion, screen, until| {
            if Instant::now() < until {
                _ = timeout_at(until, look_up(page, occasion)).await;
            }
            if Instant::now() < until {
                page.shown.send_replace(screen);
            }
            sleep_until(until).await;
        };
        let arrival = look_up_until(Occasion::Arrival(enclosed), Screen::Ballot, review_at);
        tokio::join!(fetch_key(page), arrival);
        // A member whom the servers have kept waiting still reviews. One who was told of the opening casts on time, if that is still ahead.
        if Instant::now() >= cast_at || (is_late && (has_waited || at_ms >= self.job.think_ms)) {
            let least = Duration::from_millis(LEAST_REVIEW_MS.min(review_ms) as u64);
            cast_at = cast_at.max(Instant::now() + least);
        }
        let here = member.credential.as_ref().and_then(|it| first_presence(page, it));
        member.told_at.set(here.is_some().then(Instant::now));
        look_up_until(Occasion::Review(here), Screen::Review, cast_at).await;
        *sent_ms = site.clock.now_ms();
    }

    async fn be_present(&self, page: &Page<'_>, member: &Attendee) -> ! {
        if let Some((credential, from)) =
            member.credential.as_ref().zip(present_from(&self.site.round))
            && page.shown.subscribe().wait_for(|&screen| screen >= from).await.is_ok()
        {
            attend(page, credential, member.told_at.get()).await
        }
        std::future::pending().await
    }
}

//! Clients on several machines. Each player sends its part of a workload, and reports every answer to the judge.
//!
//! A player with the library's client encrypts a few seconds ahead, and forgets a request once it has reported it. The
//! judge keeps the reports on disk.

use std::{
    io::{BufRead, BufReader, BufWriter, ErrorKind, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parmix_crypto::RoundId;
use serde::{Deserialize, Serialize};

use crate::{
    Rehearsal,
    browsers::Browsers,
    clients::{Answer, Written, stop_ms},
    join, jsonl,
    judge::Crowding,
    script::{Author, Line, Survey},
    spool::Spool,
    summary::{Generator, rounded},
    waits::Waits,
    workload::Part,
};

/// How many requests a player encrypts before they are due.
const LOOKAHEAD: usize = 100_000;
/// How many reports may wait for the judge to write them down.
const REPORT_QUEUE: usize = 10_000;
const CONNECT_PAUSE: Duration = Duration::from_millis(100);

/// The first line that a player sends.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Greeting {
    round: RoundId,
    requests: usize,
    part: Part,
}

/// Each later line.
#[derive(Serialize, Deserialize)]
enum Message {
    Report(Box<Report>),
    /// The last line of a player of browsers.
    Generator(Generator),
}

/// A request that has ended.
#[derive(Serialize, Deserialize)]
struct Report {
    line: Line,
    answer: Answer,
    /// These two fields of the answer have no place in its JSON.
    lag_ms: f64,
    process: Option<u16>,
    receipt: Option<String>,
}

type Reported = Spool<(Line, Answer)>;

/// The judge's connections to all the players of a round.
pub(crate) struct Players {
    streams: Vec<(Part, TcpStream)>,
    requests: usize,
}

impl Rehearsal {
    /// Sends one part of the requests, and reports them to the `judge`. Returns how many there were.
    pub(crate) fn send_part(&self, survey: &Survey, part: Part, judge: &str) -> Result<usize> {
        let key = self.runtime.block_on(self.key())?;
        let stream = until(self.clock.at(0), || TcpStream::connect(judge))
            .with_context(|| format!("no judge listened at {judge} before the opening"))?;
        let mut stream = BufWriter::new(stream);
        let greeting = Greeting { round: self.round.id(), requests: survey.requests, part };
        jsonl::push(&mut stream, &greeting)?;
        stream.flush()?;

        let (author, mut reported) = (self.author(&key), 0);
        let mut report = |line, answer: Answer, receipt| {
            reported += 1;
            let Answer { lag_ms, process, .. } = answer;
            let report = Message::Report(Report { line, answer, lag_ms, process, receipt }.into());
            jsonl::push(&mut stream, &report).context("cannot report to the judge")
        };
        if self.workload.round.has_browsers() {
            let generator = self.send_by_browsers(&author, survey, part, report)?;
            jsonl::push(&mut stream, &Message::Generator(generator))?;
        } else {
            let (made, lines) = mpsc::sync_channel::<Line>(LOOKAHEAD);
            thread::scope(|scope| {
                let encrypting = scope.spawn(move || {
                    author.write_part(&self.workload, survey, part, |line| Ok(made.send(line)?))
                });
                let lines = lines.into_iter().map(|line| (line.clone(), line));
                self.clients().send(lines, &mut report)?;
                join(encrypting)
            })?;
        }
        stream.flush()?;
        Ok(reported)
    }

    /// Browsers get all their ballots beforehand, since encrypting would make them late.
    fn send_by_browsers(
        &self,
        author: &Author<'_>,
        survey: &Survey,
        part: Part,
        mut report: impl FnMut(Line, Answer, Option<String>) -> Result<()>,
    ) -> Result<Generator> {
        let mut lines = Vec::new();
        author.write_part(&self.workload, survey, part, |line| {
            lines.push(line);
            Ok(())
        })?;
        let spare_s =
            (-self.clock.now_ms() / 1000.0) - survey.lead(&self.workload.round).as_secs_f64();
        ensure!(
            spare_s > 0.0,
            "this part was encrypted {:.0} s too late; prepare the round again, with a later --open-at",
            -spare_s
        );
        eprintln!("Encrypted {} requests, with {spare_s:.0} s to spare.", lines.len());

        let waits = Waits::new(self.clock);
        // Nothing here tells how much the servers can take.
        let browsers = Browsers { part, may_overload: true, ..self.browsers(&lines, &waits)? };
        browsers.play(|number, answer, receipt| {
            report(lines.get(number).context("no such line")?.clone(), answer, receipt)
        })
    }

    /// Waits at `address` until the players of all `count` parts have called, which must be before the opening.
    pub(crate) fn meet(&self, survey: &Survey, address: SocketAddr, count: u32) -> Result<Players> {
        let listener = TcpListener::bind(address).context(format!("cannot listen at {address}"))?;
        listener.set_nonblocking(true)?;
        let silence = self.clock.at(stop_ms(survey.last_ms, self.clients().last_cutoff_ms))
            + self.workload.round.give_up()
            - Instant::now();
        let greeting = |number| Greeting {
            round: self.round.id(),
            requests: survey.requests,
            part: Part { number, of: count },
        };
        let (mut awaited, mut streams) = (Vec::from_iter((0..count).map(greeting)), Vec::new());
        while let Some(first) = awaited.first() {
            let (stream, from) =
                until(self.clock.at(0), || listener.accept()).with_context(|| {
                    format!(
                        "no player of part {}/{count} called before the opening",
                        first.part.number
                    )
                })?;
            stream.set_read_timeout(Some(silence))?;
            // Read without a buffer, which could swallow the first reports.
            let said = Greeting::deserialize(&mut serde_json::Deserializer::from_reader(&stream))
                .with_context(|| format!("the caller from {from} is no player"))?;
            ensure!(
                awaited.contains(&said),
                "the player at {from} has another round or workload, or a part that is not awaited: {said:?}"
            );
            awaited.retain(|it| *it != said);
            streams.push((said.part, stream));
        }
        Ok(Players { streams, requests: survey.requests })
    }

    /// Writes the history as the players report it. It is an error unless each request is reported once.
    pub(crate) fn hear(&self, players: &Players) -> Result<(Reported, Option<Generator>)> {
        let mut history = jsonl::Writer::create(&self.out.history())?;
        let mut ids = Vec::new();
        let (spool, generators) = thread::scope(|scope| {
            let (heard, reports) = mpsc::sync_channel(REPORT_QUEUE);
            let mut readers = Vec::new();
            for (part, stream) in &players.streams {
                let heard = heard.clone();
                readers.push(scope.spawn(move || {
                    let mut generator = None;
                    // The end of the greeting's line comes first.
                    for text in BufReader::new(stream).lines().skip(1) {
                        match serde_json::from_str(&text?)? {
                            Message::Report(report) => heard.send(*report)?,
                            Message::Generator(told) => generator = Some((*part, told)),
                        }
                    }
                    Ok(generator)
                }));
            }
            drop(heard);
            let write_down = |Report { line, answer, lag_ms, process, receipt }| {
                history.push(&Written::new(&line, answer, receipt))?;
                ids.push(line.id);
                Ok((line, Answer { lag_ms, process, ..answer }))
            };
            let spool = Spool::write(self.out.reported(), reports.into_iter().map(write_down))?;
            let generators = readers.into_iter().map(join).collect::<Result<Vec<_>>>();
            anyhow::Ok((spool, generators.context("a player's reports broke off")?))
        })?;
        history.finish()?;
        let (reported, requests) = (ids.len(), players.requests);
        ids.sort_unstable();
        ids.dedup();
        ensure!(
            reported == requests && ids.len() == requests,
            "the players reported {} of {requests} requests, so the round cannot be judged; see why one stopped",
            ids.len()
        );
        let generators: Option<Vec<_>> = generators.into_iter().collect();
        ensure!(
            generators.is_some() == self.workload.round.has_browsers(),
            "a player did not say whether its browsers kept up, so the round cannot be judged"
        );
        Ok((spool, generators.map(together)))
    }
}

/// What it took all the players to play their browsers. One player that was too slow makes the run void.
fn together(generators: Vec<(Part, Generator)>) -> Generator {
    let (mut processes, mut cpu_s, mut rss_mib) = (0, 0.0, 0.0);
    let (mut starved_by_process, mut void) = (Vec::new(), None);
    for (part, generator) in generators {
        processes += generator.processes;
        cpu_s += generator.cpu_s;
        rss_mib += generator.rss_mib;
        for (own, starved) in generator.starved_by_process.into_iter().enumerate() {
            let process = part.among_all(own);
            starved_by_process
                .resize(starved_by_process.len().max(process + 1), Crowding::default());
            if let Some(spells) = starved_by_process.get_mut(process) {
                *spells = starved;
            }
        }
        void = void.or(generator.void.map(|why| format!("in part {}, {why}", part.number)));
    }
    let starved = Crowding::joined(&starved_by_process);
    let (cpu_s, rss_mib) = (rounded(cpu_s), rounded(rss_mib));
    Generator { processes, cpu_s, rss_mib, starved, starved_by_process, void }
}

/// Repeats `attempt` while nobody is at the other end, up to the `deadline`.
fn until<T>(deadline: Instant, attempt: impl Fn() -> std::io::Result<T>) -> std::io::Result<T> {
    loop {
        match attempt() {
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::ConnectionRefused)
                    && Instant::now() < deadline =>
            {
                thread::sleep(CONNECT_PAUSE)
            }
            other => return other,
        }
    }
}

//! Clients on several machines. Each player sends its part of a workload, and reports every answer to the judge.
//!
//! A player encrypts a few seconds ahead, and forgets a request once it has reported it. The judge keeps the reports
//! on disk.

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
    clients::{Answer, Written, stop_ms},
    join, jsonl,
    script::{Line, Survey},
    spool::Spool,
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

/// Each later line: a request that has ended.
#[derive(Serialize, Deserialize)]
struct Report {
    line: Line,
    answer: Answer,
    receipt: Option<String>,
}

/// The judge's connections to all the players of a round.
pub(crate) struct Players {
    streams: Vec<TcpStream>,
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

        let (made, lines) = mpsc::sync_channel::<Line>(LOOKAHEAD);
        let (author, mut reported) = (self.author(&key), 0);
        thread::scope(|scope| {
            let encrypting = scope.spawn(move || {
                author.write_part(&self.workload, survey, part, |line| Ok(made.send(line)?))
            });
            let lines = lines.into_iter().map(|line| (line.clone(), line));
            self.clients().send(lines, |line, answer, receipt| {
                reported += 1;
                let report = Report { line, answer, receipt };
                jsonl::push(&mut stream, &report).context("cannot report to the judge")
            })?;
            join(encrypting)
        })?;
        stream.flush()?;
        Ok(reported)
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
            streams.push(stream);
        }
        Ok(Players { streams, requests: survey.requests })
    }

    /// Writes the history as the players report it. It is an error unless each request is reported once.
    pub(crate) fn hear(&self, players: &Players) -> Result<Spool<(Line, Answer)>> {
        let mut history = jsonl::Writer::create(&self.out.history())?;
        let mut ids = Vec::new();
        let spool = thread::scope(|scope| {
            let (heard, reports) = mpsc::sync_channel(REPORT_QUEUE);
            let mut readers = Vec::new();
            for stream in &players.streams {
                let heard = heard.clone();
                readers.push(scope.spawn(move || {
                    // The end of the greeting's line comes first.
                    for text in BufReader::new(stream).lines().skip(1) {
                        heard.send(serde_json::from_str::<Report>(&text?)?)?;
                    }
                    Ok(())
                }));
            }
            drop(heard);
            let write_down = |Report { line, answer, receipt }| {
                history.push(&Written::new(&line, answer, receipt))?;
                ids.push(line.id);
                let lag_ms = answer.sent_ms - line.at_ms as f64;
                Ok((line, Answer { lag_ms, ..answer }))
            };
            let spool = Spool::write(self.out.reported(), reports.into_iter().map(write_down))?;
            readers.into_iter().try_for_each(join).context("a player's reports broke off")?;
            anyhow::Ok(spool)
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
        Ok(spool)
    }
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

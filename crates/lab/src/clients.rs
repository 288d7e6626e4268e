//! Plays every client: sends each request at its time, and writes down the answer.

use std::{path::Path, sync::mpsc, thread};

use anyhow::{Result, anyhow};
use base64::{Engine, engine::general_purpose::STANDARD};
use borsh::{BorshDeserialize, BorshSerialize};
use indicatif::WeakProgressBar;
use parmix_client::{Client, Outcome as Verdict};
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{Reason, Receipt};
use serde::{Deserialize, Serialize};
use tokio::{runtime::Handle, time::sleep_until};

use crate::{clock::Clock, jsonl, script::Line};

/// A client tries for as long as it is let. This is when a rehearsal stops one that began at `at_ms`.
pub fn stop_ms(at_ms: i64, last_cutoff_ms: i64) -> i64 {
    at_ms.max(last_cutoff_ms) + 60_000
}

/// How a request ended.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Receipt,
    Refused,
    #[default]
    Unknown,
}

/// What became of one request. Times are from open.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    pub sent_ms: f64,
    pub done_ms: f64,
    pub outcome: Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// How many TLS connections its browser began.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub connections: Option<u32>,
    /// How long after the request's `at_ms` this host got round to it.
    #[serde(skip)]
    pub lag_ms: f64,
    /// Which process of the browsers played it.
    #[serde(skip)]
    pub process: Option<u16>,
}

/// A line of `history.jsonl`.
#[derive(Serialize)]
pub struct Written {
    id: i64,
    #[serde(flatten)]
    answer: Answer,
    submission: Digest,
    #[serde(skip_serializing_if = "Option::is_none")]
    receipt: Option<String>,
}

impl Written {
    pub fn new(line: &Line, answer: Answer, receipt: Option<String>) -> Self {
        Self { id: line.id, answer, submission: line.digest, receipt }
    }
}

/// Writes `history.jsonl` as requests end, and keeps their answers.
pub struct History<'a> {
    file: jsonl::Writer,
    lines: &'a [Line],
    answers: Vec<Answer>,
    bar: WeakProgressBar,
}

impl<'a> History<'a> {
    pub fn create(path: &Path, lines: &'a [Line], bar: WeakProgressBar) -> Result<Self> {
        let answers = vec![Answer::default(); lines.len()];
        Ok(Self { file: jsonl::Writer::create(path)?, lines, answers, bar })
    }

    /// Notes how the line with this `number` ended. The `receipt` is in base64.
    pub fn note(&mut self, number: usize, answer: Answer, receipt: Option<String>) -> Result<()> {
        if let (Some(line), Some(kept)) = (self.lines.get(number), self.answers.get_mut(number)) {
            *kept = answer;
            self.file.push(&Written::new(line, answer, receipt))?;
        }
        self.bar.upgrade().inspect(|bar| bar.inc(1));
        Ok(())
    }

    /// The answers, in the order of the lines.
    pub fn finish(self) -> Result<Vec<Answer>> {
        self.file.finish()?;
        Ok(self.answers)
    }
}

/// The clients of a rehearsal that has no browsers: all are one client of the library.
pub struct Clients<'a> {
    pub client: &'a Client,
    pub runtime: &'a Handle,
    pub clock: Clock,
    /// The latest that the round may close by itself, from open.
    pub last_cutoff_ms: i64,
    /// Whether the history holds the receipts themselves.
    pub keep_receipts: bool,
}

impl Clients<'_> {
    /// Blocks until every request has ended, and returns their answers in the order of the lines.
    pub fn play(&self, mut history: History<'_>) -> Result<Vec<Answer>> {
        let lines = history.lines.iter().cloned().enumerate();
        self.send(lines, |number, answer, receipt| history.note(number, answer, receipt))?;
        history.finish()
    }

    /// Sends each line at its time, and blocks until `note` has had the label, answer and receipt of each.
    ///
    /// Each is timed from when it was due, so a slow cluster cannot hide the queue that it causes.
    pub fn send<Label: Send + 'static>(
        &self,
        lines: impl Iterator<Item = (Label, Line)>,
        mut note: impl FnMut(Label, Answer, Option<String>) -> Result<()> + Send,
    ) -> Result<()> {
        let (done, ended) = mpsc::channel::<(Label, Answer, Verdict)>();
        let text =
            |receipt: Receipt| self.keep_receipts.then(|| STANDARD.encode(receipt.to_bytes()));
        let write_down = move || {
            for (label, times, verdict) in ended {
                let (outcome, reason, receipt) = match verdict {
                    Verdict::Receipt(receipt) => (Outcome::Receipt, None, text(receipt)),
                    Verdict::Refused(reason) => (Outcome::Refused, Some(reason), None),
                    Verdict::Unknown(_) => (Outcome::Unknown, None, None),
                };
                note(label, Answer { outcome, reason, ..times }, receipt)?;
            }
            Ok(())
        };
        thread::scope(|scope| {
            let scribe = scope.spawn(write_down);
            for (label, Line { at_ms, bytes, via, .. }) in lines {
                thread::sleep(self.clock.at(at_ms) - std::time::Instant::now());
                let (client, clock, done) = (self.client.clone(), self.clock, done.clone());
                let stop = clock.at(stop_ms(at_ms, self.last_cutoff_ms)).into();
                self.runtime.spawn(async move {
                    let sent_ms = clock.now_ms();
                    let verdict = client.cast_until(bytes, ServerId(via), sleep_until(stop)).await;
                    let (done_ms, lag_ms) = (clock.now_ms(), sent_ms - at_ms as f64);
                    let times = Answer { sent_ms, done_ms, lag_ms, ..Answer::default() };
                    drop(done.send((label, times, verdict)));
                });
            }
            drop(done);
            scribe.join().map_err(|_| anyhow!("the history could not be written"))?
        })
    }
}

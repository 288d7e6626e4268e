//! Showing how far a download has come: bars on a terminal, and a line for each stage elsewhere.

use std::{collections::HashSet, convert::Infallible, sync::Arc, time::Duration};

use anyhow::Result;
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use parmix_client::{Fetched, NodeError, printable};
use parmix_protocol::{Round, Stage};
use parmix_server::process_cpu_ms;
use parmix_system::unix_ms;
use serde_json::json;

use super::{declare, status::stage_name, words::Words};
use crate::output::utc;

const EVENT_EVERY: Duration = Duration::from_millis(100);

pub struct ProgressDisplay {
    round: Arc<Round>,
    bars: MultiProgress,
    board: ProgressBar,
    blobs: ProgressBar,
    proofs: ProgressBar,
    /// The lines that were printed, so that none is repeated.
    said: Mutex<HashSet<String>>,
}

impl ProgressDisplay {
    pub fn new(round: Arc<Round>) -> Result<Self> {
        let bars = MultiProgress::new();
        let bar = |template| -> Result<_> {
            Ok(bars.add(ProgressBar::new(0).with_style(ProgressStyle::with_template(template)?)))
        };
        Ok(Self {
            board: bar("board  {msg}")?,
            blobs: bar("blobs  {wide_bar} {bytes} of {total_bytes}")?,
            proofs: bar("proofs {wide_bar} {pos} of {len}")?,
            said: Mutex::default(),
            bars,
            round,
        })
    }

    pub fn show(&self, news: Fetched<'_>) {
        let advance = |bar: &ProgressBar, done, total| {
            bar.set_length(total);
            bar.set_position(done);
        };
        match news {
            Fetched::Blocks { height, stage, inputs } => {
                let reveal_ms = self.round.manifest().times.reveal_ms;
                if reveal_ms > 0 && stage <= Stage::Embargoed {
                    self.say(format!(
                        "The result is under embargo, and is due {}.",
                        utc(reveal_ms)
                    ));
                }
                let stage = stage_name(stage);
                self.board.set_message(format!("block {height}, {inputs} inputs, {stage}"));
                if self.bars.is_hidden() {
                    self.say(format!("The board has reached: {stage}."));
                }
            }
            Fetched::Blobs { done, total } => advance(&self.blobs, done, total),
            Fetched::Proofs { done, total } => advance(&self.proofs, done, total),
            Fetched::Dropped { url, why: why @ (NodeError::Slow | NodeError::False(_)) } => {
                self.say(format!("{} {why}; asking other nodes.", printable(url)));
            }
            Fetched::Dropped { url, .. } => {
                self.say(format!("{} cannot be reached; asking other nodes.", printable(url)));
            }
            Fetched::Answers(result) => self.say(format!(
                "{}\nThe answers are verified. Following the comments.",
                Words(&self.round, result, &declare::items(&self.round, result), &[])
            )),
            Fetched::Refuted(flaw) => self.say(format!("The record is WRONG: {flaw}.")),
        }
    }

    /// Prints an event ten times a second, while any proof is unchecked.
    pub async fn print_events(&self) -> Infallible {
        loop {
            if Some(self.proofs.position()) != self.proofs.length() {
                self.print_event();
            }
            tokio::time::sleep(EVENT_EVERY).await;
        }
    }

    pub fn print_event(&self) {
        let [bytes, proofs] = [&self.blobs, &self.proofs].map(|it| (it.position(), it.length()));
        let event = json!({
            "at_ms": unix_ms(), "event": "audit", "cpu_ms": process_cpu_ms(),
            "bytes": bytes, "proofs": proofs,
        });
        self.bars.suspend(|| eprintln!("{event}"));
    }

    fn say(&self, line: String) {
        if self.said.lock().insert(line.clone()) {
            self.bars.suspend(|| eprintln!("{line}"));
        }
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        [&self.board, &self.blobs, &self.proofs]
            .into_iter()
            .for_each(ProgressBar::finish_and_clear);
    }
}

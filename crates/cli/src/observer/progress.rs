//! Showing how far a download has come: bars on a terminal, and a line for each stage elsewhere.

use std::{collections::HashSet, sync::Arc};

use anyhow::Result;
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use parmix_client::{Fetched, NodeError, printable};
use parmix_protocol::{Round, Stage};

use super::{declare, status::stage_name, words::Words};
use crate::output::utc;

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
                Words(&self.round, result, &declare::items(&self.round, result))
            )),
            Fetched::Refuted(flaw) => self.say(format!("The record is WRONG: {flaw}.")),
        }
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

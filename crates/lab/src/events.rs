//! What the nodes say that they see and do: the cues for faults, the shuffles, and the timeline.

use std::{
    collections::{HashMap, HashSet},
    path::Path,
    time::Instant,
};

use anyhow::Result;
use parking_lot::Mutex;
use parmix_api::{Event, Happened};
use parmix_crypto::{Digest, RoundId, ServerId};
use parmix_protocol::{OfferId, Stage, Task};
use serde::Serialize;

use crate::{clock::Clock, cues::Cues, jsonl, workload::Moment};

/// One round's events on all nodes, timed as they arrive.
pub struct Events {
    round: RoundId,
    /// The moments of the round that the events have marked.
    pub cues: Cues,
    heard: Mutex<Vec<(usize, Instant, Happened)>>,
}

/// A line of `timeline.jsonl`.
#[derive(Serialize)]
struct Span {
    server: usize,
    #[serde(flatten)]
    task: Task,
    checking: Option<ServerId>,
    started_ms: f64,
    finished_ms: Option<f64>,
}

/// A line of `logs/events.jsonl`.
#[derive(Serialize)]
struct Logged<'a> {
    ms: f64,
    node: usize,
    #[serde(flatten)]
    what: &'a Happened,
}

/// A node's report of a signed offer.
pub struct Sighting {
    pub id: OfferId,
    pub digest: Digest,
    /// Whether it reported the offer as accepted. Only honest nodes are believed about that.
    pub is_accepted: bool,
    /// Whether the node had the round's last block already, so that no record can hold the offer.
    pub is_after_ending: bool,
}

impl Events {
    pub fn new(round: RoundId) -> Self {
        Self { round, cues: Cues::default(), heard: Mutex::default() }
    }

    /// Takes a line of `node`'s output, if it is about this round.
    pub fn hear(&self, node: usize, line: &str) {
        let now = Instant::now();
        // A node that is killed may leave half a line.
        let event = serde_json::from_str::<Event>(line).ok().filter(|it| it.round == self.round);
        let Some(Event { what, .. }) = event else { return };
        match what {
            Happened::Started { task: Task::Shuffle { step, .. }, checking: None } => {
                self.cues.give(Moment::Step(step.0), node, now);
            }
            Happened::Offer {
                id: OfferId { task: Task::Shuffle { step, .. }, author }, ..
            } if author.index() != node => {
                self.cues.give(Moment::Offer(step.0), author.index(), now);
            }
            Happened::Stage { stage: Stage::Decrypting } => {
                self.cues.give(Moment::Decrypt, node, now);
                // A lone batch has no phase two, and a fault that waits for that must still strike.
                for step in 0..parmix_protocol::manifest::MAX_NODES as u16 {
                    self.cues.give(Moment::Step(step), node, now);
                }
            }
            Happened::Stage { stage: Stage::AnswersPublished } => {
                self.cues.give(Moment::Comments, node, now)
            }
            _ => {}
        }
        self.heard.lock().push((node, now, what));
    }

    /// Each time that a node reported an offer.
    pub fn offers(&self, liars: &[usize]) -> Vec<Sighting> {
        let mut has_ended = HashSet::new();
        let sighting = |(node, _, what): &(usize, Instant, Happened)| {
            let (id, digest, is_accepted) = match *what {
                Happened::Stage { stage: Stage::Published } => {
                    has_ended.insert(*node);
                    return None;
                }
                // A remix opens the board again.
                Happened::Stage { .. } => {
                    has_ended.remove(node);
                    return None;
                }
                Happened::Offer { id, digest } => (id, digest, false),
                Happened::Accepted { id, digest } => (id, digest, !liars.contains(node)),
                _ => return None,
            };
            Some(Sighting { id, digest, is_accepted, is_after_ending: has_ended.contains(node) })
        };
        self.heard.lock().iter().filter_map(sighting).collect()
    }

    /// A sentence for each time that a server, other than those `excused`, began a shuffle that it had seen
    /// accepted.
    pub fn redone(&self, excused: &[usize]) -> Vec<String> {
        let (mut known, mut redone) = (HashSet::new(), Vec::new());
        for (node, _, what) in self.heard.lock().iter().filter(|(node, ..)| !excused.contains(node))
        {
            match *what {
                Happened::Accepted { id, .. } => drop(known.insert((*node, id.task))),
                Happened::Started { task: task @ Task::Shuffle { .. }, checking: None }
                    if known.contains(&(*node, task)) =>
                {
                    redone.push(format!("server {node}, {task}"))
                }
                _ => {}
            }
        }
        redone
    }

    /// Writes each task that a server began, with when it began and ended, and the events themselves.
    pub fn write(&self, clock: Clock, timeline: &Path, log: &Path) -> Result<()> {
        let heard = self.heard.lock();
        let (mut spans, mut running) = (Vec::<Span>::new(), HashMap::new());
        for &(server, at, ref what) in heard.iter() {
            match *what {
                Happened::Started { task, checking } => {
                    running.insert((server, task, checking), spans.len());
                    spans.push(Span {
                        server,
                        task,
                        checking,
                        started_ms: clock.ms(at),
                        finished_ms: None,
                    });
                }
                Happened::Finished { task, checking } => {
                    let span =
                        running.remove(&(server, task, checking)).and_then(|i| spans.get_mut(i));
                    span.into_iter().for_each(|span| span.finished_ms = Some(clock.ms(at)));
                }
                _ => {}
            }
        }
        jsonl::write(timeline, spans)?;
        jsonl::write(
            log,
            heard.iter().map(|(node, at, what)| Logged { ms: clock.ms(*at), node: *node, what }),
        )
    }
}

//! `summary.json` and `shuffles.jsonl`. `docs/rehearsal.md` says what each figure means.

use std::{collections::BTreeMap, fmt, hint::black_box, time::Instant};

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use parmix_crypto::{BatchId, Digest, RoundId, ServerId, Step};
use serde::{Deserialize, Serialize};

pub use crate::judge::{Breach, RoundOutcome};
use crate::{judge::Crowding, workload::FaultLine};

/// What a rehearsal measured and found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    /// How the round ended.
    pub outcome: RoundOutcome,
    /// The round's id.
    pub round: RoundId,
    /// From the close until an honest node served the result, or said that the round was aborted.
    pub close_to_result_s: Option<f64>,
    /// With comments apart, from the close until an honest node served the tally of the answers.
    pub close_to_answers_s: Option<f64>,
    /// From the close until an auditor's process, following from outside, had verified the record.
    pub close_to_verified_s: Option<f64>,
    /// The same, from the final cutoff.
    pub cutoff_to_verified_s: Option<f64>,
    /// In a series, for each round so far: the same, from the chair's call.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub call_to_verified_s: Vec<Option<f64>>,
    /// That auditor's CPU time, from before the window.
    pub auditor_cpu_s: Option<f64>,
    /// The most memory that it held.
    pub auditor_rss_mib: Option<f64>,
    /// From the close until an honest node said that the inputs were sealed.
    pub close_to_seal_s: Option<f64>,
    /// From the end of the last outage until everyone who waited in it had an answer.
    pub outage_to_receipts_s: Option<f64>,
    /// What the nodes used.
    #[serde(flatten)]
    pub costs: Costs,
    /// With `server_cores`, the share of those cores that the servers used from the manifest's cutoff to the result.
    pub busy_share: Option<f64>,
    /// The wall time of verifying the record, if there is one.
    pub verify_s: Option<f64>,
    /// The CPU time of that.
    pub verify_cpu_s: Option<f64>,
    /// The size of the record.
    pub record_mib: Option<f64>,
    /// One point decompression on this machine: the unit in which machines can be compared.
    pub decompress_us: f64,
    /// How requests were answered.
    pub requests: Requests,
    /// From a request's `at_ms` to its checked receipt.
    pub receipt_ms: Option<Spread>,
    /// From a request's `at_ms` until the rehearsal sent it. If large, the rehearsal was too slow.
    pub send_lag_ms: Option<Spread>,
    /// With browsers, the mean number of TLS connections that one began.
    pub connections_per_member: Option<f64>,
    /// With browsers, how well this host kept up with playing them.
    pub generator: Option<Generator>,
    /// With `--crowded`, the spells in which some thread had no core.
    pub crowded: Option<Crowding>,
    /// The connections and requests that floods sent.
    pub flooded: u64,
    /// The final cutoff, from open.
    pub cutoff_ms: i64,
    /// The inputs of the sealed board.
    pub inputs: usize,
    /// Shuffles that honest servers offered and that were not accepted: work done twice.
    pub duplicated_shuffles: usize,
    /// How many times a track was mixed again, because a blob was lost.
    pub remixes: usize,
    /// Servers with signed evidence against them.
    pub blamed: Vec<usize>,
    /// Each line of `faults.jsonl`.
    pub faults: Vec<Applied>,
    /// Each thing that an honest node said it was waiting for, in order.
    pub waited_for: Vec<String>,
    /// How many honest nodes had verified their own copy of the record by the end.
    pub mirrors_verified: usize,
    /// Nodes that ended though nobody had killed them.
    pub crashes: Vec<String>,
    /// Promises that the history breaks. The rehearsal fails if there are any.
    pub broken: Vec<Breach>,
}

/// What it took to play the browsers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Generator {
    /// How many processes played them.
    pub processes: usize,
    /// Their CPU time together.
    pub cpu_s: f64,
    /// Their peaks of memory together.
    pub rss_mib: f64,
    /// The spells in which one of them left its sockets unread.
    #[serde(default)]
    pub starved: Crowding,
    /// The same for each of them.
    #[serde(default)]
    pub starved_by_process: Vec<Crowding>,
    /// Why the run's figures say nothing about the nodes, if that is so.
    pub void: Option<String>,
}

/// What the nodes used. Without a result, "to result" runs until the rehearsal gave up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Costs {
    /// All nodes, cutoff to result.
    pub server_cpu_s: f64,
    /// All nodes, open to cutoff.
    pub window_cpu_s: f64,
    /// The part of that in which early batches were being mixed.
    #[serde(default)]
    pub early_cpu_s: f64,
    /// All nodes, from the result until the rehearsal was done with them.
    pub after_result_cpu_s: f64,
    /// The largest server.
    pub peak_rss_mib: f64,
    /// The busiest server, cutoff to result.
    pub received_mib: f64,
    /// Each node's part.
    pub nodes: Vec<NodeCosts>,
}

impl Costs {
    /// The share of their `cores` that the servers used in the `seconds` from the cutoff to the result.
    pub fn busy_share(&self, cores: &[usize], seconds: f64) -> Option<f64> {
        let available_s = cores.iter().sum::<usize>() as f64 * seconds;
        let used_s: f64 = self.nodes.iter().take(cores.len()).map(|server| server.cpu_s).sum();
        (available_s > 0.0).then(|| rounded(used_s / available_s))
    }
}

/// What one node used.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeCosts {
    /// Cutoff to result.
    pub cpu_s: f64,
    /// Open to cutoff.
    pub window_cpu_s: f64,
    /// After the result.
    pub after_result_cpu_s: f64,
    /// Over all its runs.
    pub peak_rss_mib: f64,
    /// Cutoff to result.
    pub received_mib: f64,
    /// None for a liar, or if the node was last asked before it had the result.
    pub seal_to_result: Option<OwnAccount>,
}

/// What a node says that it used from seeing the seal until it could serve the result. No polling blurs
/// the ends, but a restart loses what came before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnAccount {
    /// User and system time.
    pub cpu_s: f64,
    /// From other nodes, by kind.
    pub received_mib: BTreeMap<String, f64>,
}

/// How many requests had each outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Requests {
    /// A checked receipt.
    pub receipt: usize,
    /// A checked refusal.
    pub refused: usize,
    /// Neither, until a minute after it was sent or after the last possible cutoff.
    pub unknown: usize,
    /// Whether so few nodes ever failed or lied that this cannot explain an unknown outcome.
    pub answers_owed: bool,
    /// Requests that got no answer, or whose member was left out, though the round was healthy for
    /// long enough to serve them.
    pub unserved: usize,
    /// Of those refused, the good ones that were due before the cutoff and did not get in by then.
    pub missed_cutoff: usize,
    /// Valid ballots that were sent before the cutoff, of members who have no input.
    pub left_out: usize,
    /// How long before the cutoff the earliest of those was sent.
    pub earliest_left_out_ms: Option<f64>,
    /// Valid ballots of members who have no input, that were due by the close. If no promise is broken,
    /// too many nodes were faulty, or they were held up.
    pub left_out_in_time: usize,
    /// Valid ballots of members who have no input, that promise 7 would have covered if this host had kept up.
    pub held_up: usize,
    /// How long before the close is early enough for promise 7. It has no margin, so this is 0.
    pub in_time_ms: f64,
}

/// A distribution.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    /// The median.
    pub p50: f64,
    /// The least value that 99 in 100 do not exceed.
    pub p99: f64,
    /// The largest.
    pub max: f64,
}

/// A fault, and when it struck.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Applied {
    /// The line of `faults.jsonl`.
    #[serde(flatten)]
    pub fault: FaultLine,
    /// From open; none if the round ended first.
    pub applied_ms: Option<i64>,
}

/// A line of `shuffles.jsonl`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shuffle {
    /// Who signed it.
    pub server: ServerId,
    /// Its track, with comments apart.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub track: Option<parmix_protocol::Track>,
    /// The batch.
    pub batch: BatchId,
    /// The step.
    pub step: Step,
    /// The digest of the offer, which names the output and the proof.
    pub digest: Digest,
    /// Whether the board accepted it.
    pub accepted: bool,
    /// Whether each node that saw it had the round's last block already.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub after_ending: bool,
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            inputs,
            requests:
                Requests {
                    receipt,
                    refused,
                    unknown,
                    unserved,
                    missed_cutoff,
                    left_out_in_time,
                    held_up,
                    ..
                },
            costs,
            ..
        } = self;
        let after = self.close_to_result_s.unwrap_or_default();
        match self.outcome {
            RoundOutcome::Published => {
                writeln!(f, "Published {inputs} outputs, {after:.1} s after the close.")?
            }
            RoundOutcome::Aborted => {
                writeln!(f, "Aborted with {inputs} inputs, {after:.1} s after the close.")?
            }
            RoundOutcome::Waiting => {
                writeln!(f, "Still {}.", self.waited_for.last().map_or("waiting", String::as_str))?;
            }
        }
        if let Some(after) = self.close_to_answers_s {
            writeln!(f, "The answers came first, {after:.1} s after the close.")?;
        }
        if let Some(seconds) = self.outage_to_receipts_s.filter(|&it| it != Spread::FOR_EVER) {
            writeln!(f, "Everyone who waited had an answer {seconds:.1} s after the last outage.")?;
        }
        if let Some(Some(seconds)) = self.call_to_verified_s.last() {
            let number = self.call_to_verified_s.len();
            writeln!(
                f,
                "Round {number} took {seconds:.1} s from the chair's call until it was verified."
            )?;
        }
        if let Some((close, cutoff)) = self.close_to_verified_s.zip(self.cutoff_to_verified_s) {
            writeln!(
                f,
                "An auditor had verified it {close:.1} s after the close, and {cutoff:.1} s after the cutoff."
            )?;
        }
        write!(f, "Requests: {receipt} receipts, {refused} refused, {unknown} unknown")?;
        if let Some(Spread { p50, p99, max }) = self.receipt_ms {
            let in_words = |ms| {
                if ms == Spread::FOR_EVER { "for ever".to_owned() } else { format!("{ms:.0} ms") }
            };
            let [p50, p99, max] = [p50, p99, max].map(in_words);
            write!(f, "; receipts took {p50} (p50), {p99} (p99), {max} (most)")?;
        }
        if let Some(connections) = self.connections_per_member {
            write!(f, "; {connections:.2} connections a member")?;
        }
        let Costs { window_cpu_s, server_cpu_s, peak_rss_mib, .. } = costs;
        writeln!(
            f,
            ".\nNodes: {window_cpu_s:.1} s of CPU in the window and {server_cpu_s:.1} s from the cutoff \
             on; the largest server held {peak_rss_mib:.0} MiB."
        )?;
        if let (Some(mib), Some(seconds)) = (self.record_mib, self.verify_s) {
            writeln!(f, "Record: {mib:.1} MiB, checked in {seconds:.1} s.")?;
        }
        if *missed_cutoff > 0 {
            writeln!(
                f,
                "Warning: {missed_cutoff} requests were sent in time, and missed the cutoff."
            )?;
        }
        if *left_out_in_time > 0 && self.broken.iter().all(|breach| breach.promise != 7) {
            writeln!(
                f,
                "PROMISE 7 WAS NOT KEPT: {left_out_in_time} ballots that were due by the close \
                 were not counted. Too many nodes failed, or this host sent them late."
            )?;
        }
        if *held_up > 0 {
            writeln!(f, "This host held up {held_up} ballots until they were too late.")?;
        }
        if self.remixes > 0 {
            writeln!(f, "Remixes, each for a lost blob: {}.", self.remixes)?;
        }
        if !self.blamed.is_empty() {
            writeln!(f, "Blamed: servers {:?}.", self.blamed)?;
        }
        self.broken.iter().try_for_each(|breach| writeln!(f, "FAILED: {breach}."))?;
        if let Some(why) = self.void() {
            writeln!(
                f,
                "VOID: {why}. The times and rates of this run say nothing about the nodes."
            )?;
        }
        if !self.broken.is_empty() {
            f.write_str("A promise was broken.")
        } else if self.void().is_some() {
            f.write_str("No answer was wrong, but the run is void.")
        } else if self.requests.went_unanswered() {
            write!(
                f,
                "FAILED: no answer was wrong, but {} requests got none or were left out, and the \
                 faults do not explain that. Are there too few cores for this rate?",
                unknown.max(unserved)
            )
        } else if *unknown > 0 {
            write!(
                f,
                "No answer was wrong. {unknown} requests got none, with so many nodes failing."
            )
        } else if *left_out_in_time > 0 {
            f.write_str("No answer was wrong, but not every ballot sent in time was counted.")
        } else {
            f.write_str("Every promise held.")
        }
    }
}

impl Summary {
    /// Why this host could not play the clients as the workload asks, if it could not.
    pub fn void(&self) -> Option<&str> {
        let is_held_up = self.requests.held_up > 0;
        let browsers = self.generator.as_ref().and_then(|generator| generator.void.as_deref());
        browsers.or(is_held_up.then_some("this host held up ballots that were due in time"))
    }
}

impl Requests {
    /// Whether clients were left without answers that they were owed.
    pub fn went_unanswered(&self) -> bool {
        self.unserved > 0 || (self.answers_owed && self.unknown > 0)
    }
}

impl Spread {
    /// A wait that never ended. JSON has no infinity, and a null could pass for a short wait.
    pub const FOR_EVER: f64 = 1e300;

    /// The spread of `values`, if there are any.
    pub fn of(mut values: Vec<f64>) -> Option<Self> {
        values.sort_unstable_by(f64::total_cmp);
        let at =
            |percent: usize| values.get((values.len() * percent).div_ceil(100).checked_sub(1)?);
        let at =
            |percent| at(percent).map(|&it| if it == Self::FOR_EVER { it } else { rounded(it) });
        Some(Self { p50: at(50)?, p99: at(99)?, max: at(100)? })
    }
}

/// To three decimals, which is more than any of these figures is good for.
pub fn rounded(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

/// Bytes in MiB.
pub fn mib(bytes: u64) -> f64 {
    rounded(bytes as f64 / f64::from(1 << 20))
}

/// The median of several timings of a dalek point decompression.
pub fn decompress_us() -> f64 {
    const POINTS: usize = 500;
    let multiples =
        std::iter::successors(Some(RISTRETTO_BASEPOINT_POINT), |point| Some(point + point));
    let points: Vec<_> = multiples.take(POINTS).map(|point| point.compress()).collect();
    let time = |_| {
        let began = Instant::now();
        for point in &points {
            black_box(black_box(point).decompress());
        }
        began.elapsed().as_secs_f64() * 1e6 / POINTS as f64
    };
    Spread::of((0..15).map(time).collect()).map_or(0.0, |spread| spread.p50)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busy_share_is_of_the_servers_own_cores_and_leaves_witnesses_out() {
        let node = |cpu_s| NodeCosts {
            cpu_s,
            window_cpu_s: 50.0,
            after_result_cpu_s: 50.0,
            peak_rss_mib: 0.0,
            received_mib: 0.0,
            seal_to_result: None,
        };
        let costs = Costs { nodes: [20.0, 4.0, 9.0].map(node).into(), ..Costs::default() };
        assert_eq!(
            (costs.busy_share(&[3, 1], 10.0), costs.busy_share(&[], 10.0)),
            (Some(0.6), None)
        );
    }

    #[test]
    fn percentiles_are_by_nearest_rank() {
        let spread = Spread::of((1..=200).rev().map(f64::from).collect());
        assert_eq!(spread, Some(Spread { p50: 100.0, p99: 198.0, max: 200.0 }));
        assert_eq!(Spread::of(vec![7.0]), Some(Spread { p50: 7.0, p99: 7.0, max: 7.0 }));
        assert_eq!(Spread::of(Vec::new()), None);
    }
}

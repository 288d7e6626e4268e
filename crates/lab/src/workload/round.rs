//! `round.json`.

use std::time::Duration;

use anyhow::{Result, ensure};
use parmix_protocol::{
    ballot::{self, Comments},
    electors::Electors,
    manifest::{DEFAULT_CLOSING_MS, witnesses_fit},
    proxies::Proxies,
    weighting::Weighting,
};
use serde::{Deserialize, Serialize};

/// The settings of the round that a workload drives.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Round {
    /// The size of the roll.
    pub members: u32,
    /// Seconds from open to close.
    pub window_s: f64,
    /// Seconds from the close to the cutoff.
    #[serde(default = "default_closing_s")]
    pub closing_s: f64,
    /// How long before the close the early seal comes; 0 for none. By default, what `parmix propose` would choose.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub early_seal_s: Option<f64>,
    /// Mix servers, M.
    pub servers: u16,
    /// Dishonest servers tolerated, T.
    pub tolerate: u16,
    /// The longest comment.
    #[serde(default)]
    pub comment_bytes: u16,
    /// Whether comments are mixed apart from the answers.
    #[serde(default)]
    pub comments: Comments,
    /// None, in a round of messages alone.
    #[serde(default)]
    pub questions: Vec<Question>,
    /// The members are numbered through these, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub constituencies: Vec<Constituency>,
    /// Whether the common questions' results are given for each constituency.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub by_constituency: bool,
    /// The constituencies' weights and colleges, as a manifest has them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub weighting: Option<Weighting>,
    /// Who may vote, if not all members may, as a manifest has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub electors: Option<Electors>,
    /// The same for the proxies.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proxies: Option<Proxies>,
    /// The manifest's close is so many seconds after the window, and a chair brings it forward.
    #[serde(default)]
    pub chair_spares_s: u32,
    /// Board-only nodes. By default, as many as bring the board to 3T+2, or as the witness rule allows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub witnesses: Option<u16>,
    /// By default the system chooses.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub batches: Option<u16>,
    /// How many inputs an attacker is assumed to know.
    #[serde(default)]
    pub assumed_known: u32,
    /// With fewer inputs the round aborts.
    #[serde(default = "default_min_inputs")]
    pub min_inputs: u32,
    /// Whether servers must confirm the mix before it is decrypted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub strict_secrecy: bool,
    /// The most by which servers may extend the cutoff by themselves.
    #[serde(default)]
    pub auto_extend_s: f64,
    /// The embargo, from the cutoff.
    #[serde(default)]
    pub reveal_s: f64,
    /// How long after the cutoff the rehearsal waits for an outcome.
    #[serde(default = "default_give_up_s")]
    pub give_up_s: f64,
    /// Who sends the requests.
    #[serde(default)]
    pub clients: Clients,
    /// Between a browser and each server.
    #[serde(default = "default_round_trip_ms")]
    pub round_trip_ms: f64,
    /// Of the packets between browsers and servers, each way.
    #[serde(default)]
    pub loss_percent: f64,
    /// Some of the browsers share this many addresses. With 0, each has its own.
    #[serde(default = "default_shared_addresses")]
    pub shared_addresses: u32,
    /// The share of the browsers that use those addresses: 1 in a hall.
    #[serde(default = "default_shared_share")]
    pub shared_share: f64,
    /// Of the browsers that reach the review, those that vanish there without a word. They send no request of the workload.
    #[serde(default)]
    pub abandoned_share: f64,
    /// Whether the browsers' page was built for an earlier vote, and so lacks this one's manifest and key.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub later_vote: bool,
    /// With browsers, each server has nginx in front of it, with this many workers. With 0 it has none.
    #[serde(default)]
    pub front_workers: u8,
    /// How long before its `at_ms` a browser opens the link.
    #[serde(default = "default_think_s")]
    pub think_s: f64,
    /// The workload is played so many times, as a series on one register.
    #[serde(default = "default_repeat")]
    pub repeat: u32,
    /// Between nodes, and to the auditor.
    #[serde(default)]
    pub node_round_trip_ms: f64,
    /// How many cores each server has to itself. All else runs on the rest. If empty, all share every core.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub server_cores: Vec<usize>,
    /// What people read. Without it, questions and nodes are only numbered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wording: Option<Wording>,
}

/// Who sends a workload's requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Clients {
    /// One client of the library, over plain HTTP.
    #[default]
    Library,
    /// A browser for each request, over TLS.
    Browsers,
}

/// The texts of a round that people will look at.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wording {
    /// What the round is called.
    pub title: String,
    /// The names of the servers, and then of the witnesses.
    pub nodes: Vec<String>,
    /// The round's questions as a manifest has them.
    pub questions: Vec<ballot::Question>,
    /// The same for each constituency.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub constituencies: Vec<LocalWording>,
}

/// The texts of one constituency.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocalWording {
    /// What it is called.
    pub name: String,
    /// Its own questions, as a manifest has them.
    pub questions: Vec<ballot::Question>,
}

fn fits(worded: &[ballot::Question], asked: &[Question]) -> bool {
    let worded = worded.iter().map(|it| (it.options.len(), it.kind.max()));
    worded.eq(asked.iter().map(|it| (it.options.into(), it.max.into())))
}

/// A part of the roll.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Constituency {
    /// How many of the members it has.
    pub members: u32,
    /// How many of its inputs an attacker is assumed to know.
    #[serde(default)]
    pub assumed_known: u32,
    /// With fewer inputs it is pooled with others, and its own questions are aborted.
    #[serde(default = "default_min_inputs")]
    pub min_inputs: u32,
    /// Its own questions.
    #[serde(default)]
    pub questions: Vec<Question>,
}

/// A question on the ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// How many options there are.
    pub options: u16,
    /// How many of them a member may choose.
    pub max: u16,
    /// Whether choices are in order of preference, rather than ascending.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ranked: bool,
}

fn default_min_inputs() -> u32 {
    1
}

fn default_give_up_s() -> f64 {
    7200.0
}

pub(crate) fn default_closing_s() -> f64 {
    DEFAULT_CLOSING_MS as f64 / 1000.0
}

fn default_repeat() -> u32 {
    1
}

pub(crate) fn default_shared_share() -> f64 {
    0.2
}

pub(crate) fn default_round_trip_ms() -> f64 {
    50.0
}

pub(crate) fn default_shared_addresses() -> u32 {
    20
}

pub(crate) fn default_think_s() -> f64 {
    30.0
}

impl Round {
    /// Servers and witnesses together.
    pub fn nodes(&self) -> usize {
        let servers = usize::from(self.servers);
        let wanted = (3 * usize::from(self.tolerate) + 2).saturating_sub(servers);
        let by_default =
            || (0..=wanted).rfind(|&witnesses| self.allows(witnesses)).unwrap_or(wanted);
        servers + self.witnesses.map_or_else(by_default, usize::from)
    }

    /// The number of a member's constituency. The last also has whoever comes after them all.
    pub fn constituency_of(&self, member: u32) -> usize {
        let mut end = 0;
        for (number, constituency) in self.constituencies.iter().enumerate() {
            end += constituency.members;
            if member < end {
                return number;
            }
        }
        self.constituencies.len().saturating_sub(1)
    }

    /// Who holds a member's proxy.
    pub fn holder_of(&self, member: u32) -> Option<u32> {
        Some(self.proxies.as_ref()?.holder_of(parmix_crypto::MemberId(member))?.0)
    }

    /// What a node is called.
    pub fn node_name(&self, node: usize) -> String {
        let role = if node < self.servers.into() { "Region" } else { "Witness" };
        let worded = self.wording.as_ref().and_then(|it| it.nodes.get(node).cloned());
        worded.unwrap_or_else(|| format!("{role} {node}"))
    }

    /// Whether `parmix` accepts this round's number of witnesses.
    pub fn keeps_witness_rule(&self) -> bool {
        self.allows(self.nodes() - usize::from(self.servers))
    }

    fn allows(&self, witnesses: usize) -> bool {
        self.strict_secrecy || witnesses_fit(self.servers.into(), witnesses, self.tolerate)
    }

    /// How many shuffles each batch goes through.
    pub fn steps(&self) -> usize {
        2 * (usize::from(self.tolerate) + 1)
    }

    /// Milliseconds from open to close.
    pub fn window_ms(&self) -> u64 {
        (self.window_s * 1000.0).round() as u64
    }

    /// Milliseconds from the close to the cutoff.
    pub fn closing_ms(&self) -> u64 {
        (self.closing_s * 1000.0).round() as u64
    }

    /// Milliseconds from open to the manifest's cutoff.
    pub fn cutoff_ms(&self) -> u64 {
        self.window_ms() + self.closing_ms()
    }

    /// Milliseconds from the chair's close to the manifest's.
    pub fn spared_ms(&self) -> u64 {
        1000 * u64::from(self.chair_spares_s)
    }

    /// The most by which servers may extend the cutoff by themselves, in milliseconds.
    pub fn auto_extend_ms(&self) -> u64 {
        (self.auto_extend_s * 1000.0).round() as u64
    }

    /// The embargo in milliseconds, from the cutoff.
    pub fn reveal_ms(&self) -> u64 {
        (self.reveal_s * 1000.0).round() as u64
    }

    /// Whether browsers send the requests, and so whether the nodes serve TLS.
    pub fn has_browsers(&self) -> bool {
        self.clients == Clients::Browsers
    }

    /// Whether nginx ends the servers' TLS.
    pub fn has_fronts(&self) -> bool {
        self.has_browsers() && self.front_workers > 0
    }

    /// Between nodes, and to the auditor.
    pub fn node_round_trip(&self) -> Duration {
        Duration::from_secs_f64(self.node_round_trip_ms / 1000.0)
    }

    /// How long before its `at_ms` a client needs the nodes.
    pub fn think_ms(&self) -> i64 {
        if self.has_browsers() { (self.think_s * 1000.0).round() as i64 } else { 0 }
    }

    /// How long after the manifest's cutoff the rehearsal waits for an outcome.
    pub fn give_up(&self) -> Duration {
        Duration::from_secs_f64(self.auto_extend_s.max(self.reveal_s) + self.give_up_s)
    }

    pub(super) fn check(&self) -> Result<()> {
        const YEAR_S: f64 = 365.0 * 86_400.0;
        ensure!(self.servers > 0, "a round needs at least one server");
        ensure!((0.001..YEAR_S).contains(&self.window_s), "window_s must be above 0, under a year");
        ensure!((0.001..=3600.0).contains(&self.closing_s), "closing_s must be above 0, to 3600");
        ensure!((1..=1000).contains(&self.repeat), "repeat must be from 1 to 1000");
        ensure!(
            self.early_seal_s.is_none_or(|lead_s| (0.0..self.window_s).contains(&lead_s)),
            "early_seal_s must be from 0 to less than window_s"
        );
        ensure!((0.0..=90.0).contains(&self.loss_percent), "loss_percent must be from 0 to 90");
        ensure!((0.0..=1.0).contains(&self.shared_share), "shared_share must be from 0 to 1");
        ensure!(
            (0.0..=0.9).contains(&self.abandoned_share),
            "abandoned_share must be from 0 to 0.9"
        );
        ensure!((0.0..YEAR_S).contains(&self.give_up_s), "give_up_s must be from 0 to a year");
        ensure!(
            (0.0..=7200.0).contains(&self.auto_extend_s),
            "auto_extend_s must be from 0 to 7200"
        );
        ensure!((0.0..=7_776_000.0).contains(&self.reveal_s), "reveal_s must be from 0 to 90 days");
        ensure!((0.0..YEAR_S).contains(&self.think_s), "think_s must be from 0 to a year");
        ensure!((0.0..60e3).contains(&self.round_trip_ms), "round_trip_ms must be under a minute");
        ensure!(
            (0.0..60e3).contains(&self.node_round_trip_ms),
            "node_round_trip_ms must be under a minute"
        );
        ensure!(
            [0, self.servers.into()].contains(&self.server_cores.len())
                && !self.server_cores.contains(&0),
            "server_cores must give each server one core or more"
        );
        ensure!(
            !self.has_browsers()
                || (self.electors.is_none() && self.proxies.is_none() && self.chair_spares_s == 0),
            "browsers play no electors, proxies or chair_spares_s"
        );
        ensure!(
            self.chair_spares_s == 0 || (self.repeat == 1 && self.reveal_s == 0.0),
            "chair_spares_s goes with neither repeat nor reveal_s"
        );
        let divided: u64 = self.constituencies.iter().map(|it| u64::from(it.members)).sum();
        ensure!(
            divided <= u64::from(self.members),
            "the constituencies have {divided} members, and the roll has {}",
            self.members
        );
        if let Some(Wording { nodes, questions, constituencies, .. }) = &self.wording {
            ensure!(nodes.len() == self.nodes(), "the wording must name every node");
            ensure!(fits(questions, &self.questions), "the wording must fit the questions");
            for (worded, asked) in constituencies.iter().zip(&self.constituencies) {
                let name = &worded.name;
                ensure!(
                    fits(&worded.questions, &asked.questions),
                    "the wording must fit {name}'s questions"
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round(more: &str) -> Round {
        serde_json::from_str(&format!(r#"{{"members": 5, "window_s": 60, {more}}}"#)).unwrap()
    }

    #[test]
    fn witnesses_bring_the_board_to_three_t_plus_two_unless_named() {
        assert_eq!(round(r#""servers": 9, "tolerate": 3"#).nodes(), 11);
        assert_eq!(round(r#""servers": 18, "tolerate": 3"#).nodes(), 18);
        assert_eq!(round(r#""servers": 9, "tolerate": 3, "witnesses": 0"#).nodes(), 9);
    }

    #[test]
    fn by_default_there_are_no_more_witnesses_than_the_rule_allows() {
        assert_eq!(round(r#""servers": 7, "tolerate": 3"#).nodes(), 9);
        assert_eq!(round(r#""servers": 7, "tolerate": 3, "strict_secrecy": true"#).nodes(), 11);
        assert!(!round(r#""servers": 7, "tolerate": 3, "witnesses": 3"#).keeps_witness_rule());
    }

    #[test]
    fn unknown_fields_are_ignored_and_absent_ones_have_defaults() {
        let round = round(r#""servers": 4, "tolerate": 1, "note": "later formats may add this""#);
        assert_eq!((round.assumed_known, round.min_inputs, round.give_up_s), (0, 1, 7200.0));
    }
}

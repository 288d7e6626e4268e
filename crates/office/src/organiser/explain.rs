//! A manifest in words.

use std::{fmt, sync::Arc};

use anyhow::Result;
use jiff::tz::TimeZone;
use parmix_budget::memory::Budget;
use parmix_client::printable;
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Round,
    ballot::Comments,
    ballot::Kind,
    chain::overlap_for,
    federation::Document,
    manifest::{DEFAULT_MIN_CELL, IssuerInfo, Issuing, witnesses_fit},
    outcome::{Decides, Method},
    register::{Register, Series, Sort},
};
use serde::Serialize;

use super::{
    crowds::{self, SMALL_CROWD},
    rule_book,
    wording::{self, Wording},
};
use crate::{
    output::{count, local_and_utc, node_name, utc},
    plan::{LEAST_PERIODS, usual_closing_ms},
    terms::Terms,
};

/// A result may be about no fewer than one member in this many, or there is a warning.
const SMALL_SHARE: u32 = 100;
/// The memory that the operator's guide asks for.
const SMALL_SERVER_MIB: u64 = 1024;

#[derive(Serialize)]
pub struct Explanation {
    #[serde(skip)]
    of: Arc<Round>,
    #[serde(skip)]
    rules: Option<Arc<Series>>,
    #[serde(skip)]
    zone: TimeZone,
    #[serde(skip_serializing_if = "Option::is_none")]
    round: Option<RoundId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    series: Option<Digest>,
    quorum: usize,
    /// Colluding servers that cannot link a ballot to its member without the help of witnesses.
    secret_against: usize,
    /// The witnesses whose help those servers would need, if any witnesses can help.
    unless_witnesses: Option<usize>,
    /// Dishonest nodes that cannot fork the board.
    unforkable_by: usize,
    /// Nodes of any kind that may be down.
    survives_down: usize,
    pub warnings: Vec<String>,
}

/// The round itself, or one that has all that a series' rounds have in common.
pub fn typical_round(document: &Document) -> Result<Arc<Round>> {
    match document {
        Document::Round(round) => Ok(round.clone()),
        Document::Series(series) => Ok(Round::new(series.file().smallest_round())?.into()),
        Document::Register(_) => anyhow::bail!("a register has no round of its own"),
    }
}

pub fn about_register(register: &Register) -> String {
    format!(
        "\nThe register\n  Its id is {}.\n  The nodes keep its roll until {}. The same codes can serve further rounds \
         until then, each of which the bodies must approve.\n",
        register.id(),
        utc(register.file().ends_ms)
    )
}

impl Explanation {
    pub fn of(document: &Document) -> Result<Self> {
        let rules =
            if let Document::Series(series) = document { Some(series.clone()) } else { None };
        Ok(Self::new(typical_round(document)?, rules))
    }

    /// The same, with each time also as it is in this zone.
    pub fn in_zone(self, zone: TimeZone) -> Self {
        Self { zone, ..self }
    }

    fn time(&self, ms: u64) -> String {
        local_and_utc(ms, &self.zone)
    }

    fn new(of: Arc<Round>, rules: Option<Arc<Series>>) -> Self {
        let (nodes, quorum) = (of.manifest().node_count(), of.committee().quorum());
        let tolerate = usize::from(of.manifest().tolerate);
        let (overlap, witnesses) = (overlap_for(nodes), of.manifest().witnesses.len());
        let servers_needed = of.threshold().max(of.confirmations_needed());
        let mut explanation = Self {
            of: of.clone(),
            round: rules.is_none().then(|| of.id()),
            series: rules.as_deref().map(Series::id),
            rules,
            zone: TimeZone::UTC,
            quorum,
            secret_against: tolerate,
            unless_witnesses: Some(overlap - tolerate)
                .filter(|&needed| needed <= witnesses && !of.manifest().strict_secrecy),
            unforkable_by: overlap - 1,
            survives_down: (nodes - quorum).min(of.server_count() - servers_needed),
            warnings: vec![],
        };
        explanation.warnings = [
            explanation.weaknesses(),
            crowds::warnings(&of),
            rule_book::warnings(&of),
            wording::warnings(of.manifest()),
        ]
        .concat();
        explanation
    }

    fn weaknesses(&self) -> Vec<String> {
        let (manifest, tolerate) = (self.of.manifest(), self.secret_against);
        let Terms { ballot, page, .. } = Terms::of(manifest);
        let crowd = manifest.min_inputs - manifest.assumed_known;
        let plain =
            self.of.nodes().zip(manifest.nodes()).filter(|it| !it.1.url.starts_with("https:"));
        let plain: Vec<_> = plain.map(|(node, _)| node).collect();
        let form = &manifest.form;
        let (servers, best_board) = (self.of.server_count(), 3 * tolerate + 2);
        let witnesses_would_help = !manifest.strict_secrecy
            && witnesses_fit(servers, best_board.saturating_sub(servers), manifest.tolerate);
        let least_allowance_ms = LEAST_PERIODS.saturating_mul(manifest.times.closing_ms());
        let (times, has_chair) =
            (manifest.times, manifest.chair.is_some() || manifest.series.is_some());
        let usual_ms = usual_closing_ms(times.close_ms.saturating_sub(times.open_ms), has_chair);
        let checks = [
            (
                !has_chair && (1..usual_ms / 2).contains(&times.closing_ms()),
                format!(
                    "The closing period is only {} s, so a member whose network fails at the close can lose a {ballot} \
                     that was sent in time. Give close and not cutoff, and set closing_period to \"{}s\".",
                    times.closing_ms() / 1000,
                    usual_ms / 1000
                ),
            ),
            (
                tolerate == 0,
                format!("Any one server can read every member's {ballot}. Tolerate 1 or more."),
            ),
            (
                self.survives_down < tolerate,
                format!(
                    "{} silent servers can hold up the round. More {} would mend that.",
                    self.survives_down + 1,
                    if witnesses_would_help { "witnesses" } else { "servers" },
                ),
            ),
            (
                self.unless_witnesses == Some(1),
                format!(
                    "{tolerate} dishonest servers and one witness can fork the board and read a \
                     {ballot}. Add a node, or set strict_secrecy."
                ),
            ),
            (
                form.comments == Comments::Together
                    && form.comment_bytes > 0
                    && form.has_questions(),
                "A comment that gives its author away will expose their vote, and a buyer can ask for \
                 a code word. Set comments = \"apart\"."
                    .into(),
            ),
            (
                manifest.assumed_known == 0,
                "The round assumes that no member could side with an attacker. That suits only a trial.".into(),
            ),
            (
                crowd < SMALL_CROWD,
                format!(
                    "An attacker who keeps others out can leave a member in a crowd of {crowd}. \
                     That hides very little."
                ),
            ),
            (
                crowd >= SMALL_CROWD && crowd < manifest.entitled() / SMALL_SHARE,
                format!(
                    "The lowest turnout is tiny for a roll of {}: an attacker who keeps others out can leave a \
                     member among {crowd} of them. Check that it is not set too low.",
                    manifest.entitled()
                ),
            ),
            (
                manifest.min_inputs > manifest.entitled(),
                "More must take part than are on the roll, so the round is sure to abort.".into(),
            ),
            (
                Budget::new(Some(SMALL_SERVER_MIB)).expected_peak(&self.of) > SMALL_SERVER_MIB << 20,
                format!(
                    "Servers need more than {SMALL_SERVER_MIB} MiB of memory. If some have no more, leave \
                     batches out, or raise lowest_turnout if you can."
                ),
            ),
            (
                manifest.min_cell < DEFAULT_MIN_CELL && manifest.batches > 1,
                "min_cell is low, so small batches may narrow down who sent what. Leave it out."
                    .into(),
            ),
            (
                manifest.times.auto_extend_ms == 0,
                format!(
                    "The cutoff does not move by itself. If the servers are down or overloaded just before it, \
                     a {ballot} that was sent in time can be lost, unless a majority of the operators extends it \
                     by hand before the seal. To prevent that, allow auto_extend, and a latest_cutoff with room for it."
                ),
            ),
            (
                (1..least_allowance_ms).contains(&manifest.times.auto_extend_ms),
                format!(
                    "The cutoff moves by itself too little to ride out an outage, so a {ballot} that was sent in \
                     time can be lost. Give auto_extend and latest_cutoff room for {} s or more.",
                    least_allowance_ms / 1000
                ),
            ),
            (
                !plain.is_empty(),
                format!(
                    "{} of the nodes have no HTTPS, so a {page} on HTTPS cannot reach them, \
                     and the network sees who takes part.",
                    plain.len()
                ),
            ),
        ];
        checks.into_iter().filter_map(|(applies, warning)| applies.then_some(warning)).collect()
    }

    fn write_times_and_wording(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (manifest, times) = (self.of.manifest(), self.of.manifest().times);
        writeln!(f, "  Opens           {}", self.time(times.open_ms))?;
        if let Some(chair) = manifest.chair {
            writeln!(
                f,
                "  Open until      {} at least, the time that members are told\n  \
                 The chair       whose key begins {:.16}, can close it from then on, with {} s of notice\n  \
                 Close           {}, if the chair does not",
                self.time(chair.from_ms),
                chair.key,
                chair.notice_ms as f64 / 1000.0,
                self.time(times.close_ms)
            )?;
        } else if times.closing_ms() > 0 {
            writeln!(
                f,
                "  Close           {}, the time that members are told",
                self.time(times.close_ms)
            )?;
        }
        writeln!(f, "  Cutoff          {}", self.time(times.cutoff_ms))?;
        let tolerance_s = times.tolerance_ms as f64 / 1000.0;
        writeln!(
            f,
            "  Tolerance       what reaches a server up to {tolerance_s} s after the cutoff may still count"
        )?;
        let (latest, majority) = (self.time(times.latest_cutoff_ms), self.of.majority());
        if times.latest_cutoff_ms > times.cutoff_ms {
            writeln!(f, "  At the latest   {latest}, if {majority} servers agree to extend it")?;
        }
        if times.auto_extend_ms > 0 {
            let top = self.time(times.cutoff_ms + times.auto_extend_ms);
            writeln!(f, "  By themselves   servers extend it, as far as {top}, after an outage")?;
            writeln!(
                f,
                "                  or overload around the close. A flood, or a group of members, can bring that about."
            )?;
        }
        if times.reveal_ms > 0 {
            writeln!(
                f,
                "  Embargo         nothing is decrypted before {}",
                self.time(times.reveal_ms)
            )?;
        }
        write!(f, "\nWhat members read\n{}", Wording(manifest))
    }

    fn write_rules(&self, f: &mut fmt::Formatter<'_>, series: &Series) -> fmt::Result {
        let (rules, manifest) = (series.file(), self.of.manifest());
        let (times, seconds) = (manifest.times, |ms: u64| ms as f64 / 1000.0);
        writeln!(
            f,
            "\nWhat the chair may do\n  The chair, whose key begins {:.16}, may call up to {}, WITH ANY WORDING AND WITH \
             NO FURTHER APPROVAL. The chair chooses only the wording, the options and the times, and one of the rules below or none.",
            rules.chair,
            count(rules.most_rounds, "vote")
        )?;
        for Sort { kind, rule } in &rules.sorts {
            let Some(rule) = rule else { continue };
            let how = match (kind, rule.method) {
                (Kind::One, _) => "one choice",
                (Kind::UpTo { .. }, _) => "several choices",
                (Kind::Ranked { .. }, None) => "a ranking, counted by Meek's method",
                (Kind::Ranked { .. }, Some(Method::Scottish)) => {
                    "a ranking, counted by the Scottish rules"
                }
            };
            let quorum =
                rule.least_turnout.map(|it| format!(", with a quorum of {it}")).unwrap_or_default();
            match rule.decides {
                Decides::Motion(_) => {
                    let majorities = printable(&rule.carried_by(manifest.form.colleges()));
                    writeln!(f, "  A motion        carried by {majorities}{quorum}")?
                }
                Decides::Seats(_) => writeln!(f, "  An election     by {how}{quorum}")?,
            }
        }
        for &[from_ms, to_ms] in &rules.hours {
            writeln!(f, "  Hours           {} to {}", self.time(from_ms), self.time(to_ms))?;
        }
        writeln!(
            f,
            "  Each vote       is open for {} s at least, and an early close takes {} s of notice\n  \
             Cutoff          {} s after its close; servers extend it by up to {} s after an outage\n  \
             Least crowd     a vote with fewer than {} ballots is never opened",
            seconds(rules.least_window_ms),
            seconds(rules.notice_ms),
            seconds(times.closing_ms()),
            seconds(times.auto_extend_ms),
            manifest.min_inputs,
        )?;
        if rules.announce_ms > 0 {
            writeln!(
                f,
                "  Announcement    EACH VOTE OPENS ONLY {} s AFTER ITS CALL.",
                seconds(rules.announce_ms)
            )?;
        }
        if !rules.needs_a_crowd() {
            writeln!(
                f,
                "                  The least crowd forces that: it does not exceed two fifths of the roll by enough to hide \
                 a member, so a chair could hold a vote among friends and one victim. A lowest_turnout of 55% or more, \
                 with one count for all, needs none."
            )?;
        }
        if manifest.form.comment_bytes > 0 {
            writeln!(
                f,
                "  Comments        up to {} bytes beside each ballot, and public for good",
                manifest.form.comment_bytes
            )?;
        }
        if let Some(help) = &manifest.help {
            writeln!(f, "  Help            {}", printable(help))?;
        }
        writeln!(
            f,
            "  The end         {} servers together can end the series, with `parmix end-series`",
            self.of.majority()
        )
    }

    fn write_secrecy(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (servers, threshold) = (self.of.server_count(), self.of.threshold());
        let (tolerate, witnesses) = (self.secret_against, self.of.manifest().witnesses.len());
        let ballot = Terms::of(self.of.manifest()).ballot;
        write!(
            f,
            "  Secrecy: any {threshold} of the {servers} servers together can read every {ballot}. "
        )?;
        match (self.unless_witnesses, self.of.confirmations_needed()) {
            (Some(needed), _) => writeln!(
                f,
                "{tolerate} servers can read a {ballot} of their choice if {needed} of the {witnesses} \
                 witnesses join them, by forking the board. Fewer cannot."
            ),
            (None, 0) => writeln!(f, "Fewer cannot read any, whatever any witnesses do."),
            (None, needed) => writeln!(
                f,
                "Fewer cannot read any, even with every witness and a forked board: nothing is \
                 decrypted until {needed} servers confirm the same mix."
            ),
        }
    }

    fn write_tolerance(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (manifest, nodes) = (self.of.manifest(), self.of.manifest().node_count());
        let Self { unforkable_by, survives_down, quorum, .. } = self;
        let Terms { ballot, cast, page, .. } = Terms::of(manifest);
        self.write_secrecy(f)?;
        writeln!(
            f,
            "  Receipts: a block needs {quorum} of the {nodes} nodes. Receipts hold if up to \
             {unforkable_by} of them lie, witnesses included.\n  \
             Outages: the round goes on with up to {} down. With more it may \
             wait, and resumes when they return.\n  \
             Start: intake cannot open until {} servers have made the key. The others get their \
             shares whenever they start.\n  \
             Turnout: an attacker is assumed to know {}. With fewer than {} {cast}, the round \
             aborts undecrypted. Late members do not count towards that.\n  \
             Abort: {} servers together can end the round, until the last shuffle.\n  \
             Trusted: a member's device and the host of the {page} can read and change that \
             member's {ballot}. The checker's host can read a {ballot} that is tested. No node may host \
             either page.\n  \
             Not covered: {} can use the credentials of members who abstain, and a member \
             can prove what they sent.",
            count(survives_down, "node"),
            self.of.fewest_dealers(),
            count(manifest.assumed_known, ballot),
            manifest.min_inputs,
            self.of.majority(),
            if self.of.issuer_count() == 1 { "the issuer" } else { "the two issuers together" },
        )
    }
}

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let manifest = self.of.manifest();
        let (what, id) = self.series.map_or(("Round", self.of.id().0), |id| ("Series", id));
        writeln!(f, "{}\n{what} {id}\n", printable(&manifest.title))?;
        let Issuing { issuers, late_members, reissues, paper } = &manifest.issuing;
        writeln!(f, "  Members         {}, and up to {late_members} added late", manifest.members)?;
        rule_book::write_voters(f, manifest)?;
        let revocations = manifest.most_revocations();
        for IssuerInfo { name, key } in issuers {
            let name = printable(name);
            writeln!(
                f,
                "  Issuer          {name}, key {key:.16}, with up to {reissues} reissues and {revocations} revocations"
            )?;
        }
        if *paper > 0 {
            let total = u64::from(*paper) * issuers.len() as u64;
            writeln!(
                f,
                "  Paper           each issuer may void up to {paper} codes, for {total} paper ballots in all"
            )?;
            writeln!(
                f,
                "                  Their totals and voter numbers are public, so a few of them are not secret."
            )?;
        }
        writeln!(f, "  Approve by      {}", self.time(manifest.times.deal_by_ms))?;
        match &self.rules {
            Some(series) => self.write_rules(f, series)?,
            None => self.write_times_and_wording(f)?,
        }
        crowds::write_constituencies(f, manifest)?;
        rule_book::write_weighting(f, &self.of)?;
        writeln!(f, "\nThe nodes")?;
        for (id, node) in self.of.nodes().zip(manifest.nodes()) {
            let role = if node.box_key.is_some() { "server " } else { "witness" };
            let (name, url) = (node_name(&self.of, id), printable(&node.url));
            writeln!(f, "  {role}  key {:.16}  {name}  {url}", node.key)?;
        }
        writeln!(f, "\nWhat it tolerates")?;
        self.write_tolerance(f)?;
        if !self.warnings.is_empty() {
            writeln!(f, "\nWarnings")?;
        }
        self.warnings.iter().try_for_each(|warning| writeln!(f, "  {warning}"))
    }
}

//! Among whom members are hidden: a round's constituencies in words, and warnings about small crowds.

use std::fmt;

use parmix_client::printable;
use parmix_protocol::{
    Round,
    ballot::Question,
    constituency::{Constituency, Turnout},
    manifest::Manifest,
    partition,
};

use crate::output::some_of;

/// With fewer unknown inputs than this, a tally says much about each of them.
pub const SMALL_CROWD: u32 = 100;

/// A table of the constituencies, and what becomes of one that falls short.
pub fn write_constituencies(f: &mut fmt::Formatter<'_>, manifest: &Manifest) -> fmt::Result {
    let form = &manifest.form;
    if form.constituencies.is_empty() {
        return Ok(());
    }
    writeln!(f, "\nThe {} constituencies", form.constituencies.len())?;
    writeln!(f, "   members   late  short under  least crowd  own questions")?;
    for (constituency, members) in
        form.constituencies.iter().zip(manifest.entitled_by_constituency())
    {
        let Constituency { name, late_members, min_inputs, questions, .. } = constituency;
        let (crowd, questions, name) = (crowd(constituency), questions.len(), printable(name));
        writeln!(
            f,
            "  {members:>8} {late_members:>6} {min_inputs:>12} {crowd:>12} {questions:>14}  {name}"
        )?;
    }
    if form.by_constituency {
        writeln!(
            f,
            "  The common questions are counted in each, so a member is hidden only within it. One that is short\n  \
             of ballots is counted together with the largest others: if it has any ballot, until they hold over two\n  \
             fifths of all. So if even one is short, the largest constituencies lose their own results for these questions."
        )?;
    } else if form.weighting.is_none() {
        writeln!(f, "  The common questions are counted for all members together.")?;
    }
    if form.has_local_questions() {
        writeln!(
            f,
            "  If one is short of ballots, its own questions are never opened, and decide nothing."
        )?;
    }
    let cheapest =
        form.constituencies.iter().filter(|it| form.by_constituency || !it.questions.is_empty());
    if let Some(Constituency { name, min_inputs, .. }) = cheapest.min_by_key(|it| it.min_inputs) {
        writeln!(
            f,
            "  What is counted within a constituency is not secret from an attacker with two fifths of the round's ballots.\n  \
             Whoever casts {} in {}, and keeps all but one of its other members from voting, reads that one.",
            min_inputs.saturating_sub(1),
            printable(name)
        )?;
    }
    writeln!(f, "  Ballots of late members count, but do not keep it from being short.")
}

pub fn warnings(round: &Round) -> Vec<String> {
    let manifest = round.manifest();
    let form = &manifest.form;
    let (mut small, mut at_risk, mut quorums) = (Vec::new(), Vec::new(), Vec::new());
    for question in &form.questions {
        if has_quorum_below(question, manifest.entitled(), manifest.min_inputs) {
            quorums.push(format!("\"{}\"", printable(&question.title)));
        }
    }
    for ((id, constituency), members) in
        round.constituencies().iter().zip(&manifest.entitled_by_constituency())
    {
        let Constituency { name, min_inputs, questions, .. } = constituency;
        let name = printable(name);
        if (!form.by_constituency && questions.is_empty()) || form.is_open(id) || *members == 0 {
            continue;
        }
        // A round is counted from half of its lowest turnout, so twice its share is that turnout.
        let needed = percent(*min_inputs, *members);
        if needed > (2.0 * percent(manifest.min_inputs, manifest.entitled())).min(100.0) {
            at_risk.push(format!("{name} ({needed:.0}%)"));
        }
        if crowd(constituency) < SMALL_CROWD {
            small.push(format!("{name} ({})", crowd(constituency)));
        }
        if questions.iter().any(|question| has_quorum_below(question, *members, *min_inputs)) {
            quorums.push(format!("a question of {name}"));
        }
    }

    let mut warnings = Vec::new();
    if !small.is_empty() {
        warnings.push(format!(
            "A member may be hidden in a crowd of under {SMALL_CROWD} in {}. If a small crowd agrees, everyone \
             knows how each of them voted. Merge small constituencies if you can.",
            some_of(&small)
        ));
    }
    if !at_risk.is_empty() {
        warnings.push(format!(
            "These need a higher turnout than the lowest that is expected, and may well be short: {}.",
            some_of(&at_risk)
        ));
    }
    if let Some(share) = (1..=100).rev().find(|&share| no_pool_suffices_at(round, share)) {
        warnings.push(format!(
            "The whole round aborts even if {share}% take part in every constituency, since they would fall so far \
             short. Lower fewest_ballots, or merge small constituencies."
        ));
    }
    if !quorums.is_empty() {
        warnings.push(format!(
            "The quorum can be met while too few have voted for the ballots to be opened, in {}. If so few may \
             vote, lower lowest_turnout.",
            some_of(&quorums)
        ));
    }
    warnings
}

/// Whether the round aborts at this turnout, in percent, although that is well above its own `min_inputs`.
fn no_pool_suffices_at(round: &Round, share: u32) -> bool {
    let mut turnout = Vec::new();
    let mut entitled = round.manifest().entitled_by_constituency();
    entitled.resize(round.constituencies().count(), round.manifest().entitled());
    for members in entitled {
        let inputs = (f64::from(members) * f64::from(share) / 100.0).round() as u32;
        turnout.push(Turnout { inputs, ..Turnout::default() });
    }
    let in_all: u32 = turnout.iter().map(|it| it.inputs).sum();
    in_all / 2 >= round.manifest().min_inputs
        && round.manifest().form.weighting.is_none()
        && partition::pool(round.constituencies(), &turnout).is_none()
}

fn percent(part: u32, whole: u32) -> f64 {
    100.0 * f64::from(part) / f64::from(whole.max(1))
}

/// How many strangers a member is among at the least.
fn crowd(constituency: &Constituency) -> u32 {
    constituency.min_inputs - constituency.assumed_known
}

fn has_quorum_below(question: &Question, members: u32, min_inputs: u32) -> bool {
    let quorum = question.rule.as_ref().and_then(|rule| rule.least_turnout);
    quorum.is_some_and(|quorum| quorum.needed(members.into()) < u64::from(min_inputs))
}

//! Each question with its counts and its outcome, as `parmix result` prints them and the report shows them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use parmix_crypto::MemberId;
use parmix_protocol::{
    Progress, Round, Track,
    anonymity::Figures,
    ballot::{Choice, Form, Question},
    constituency::ConstituencyId,
    outcome::{Declaration, Finding, Majority, Reserved, Returns, Rule},
    result::{Outcome, RoundResult},
    tally::Tally,
    weighting::Weighting,
};
use parmix_stv::Count;
use serde::Serialize;

use super::{
    added::{Added, Counted, Counts},
    majorities::{self, Reckoning, percent_to},
};
use crate::output::count;

/// One question, common or local.
#[derive(Serialize)]
pub struct Item<'a> {
    pub constituency: Option<ConstituencyId>,
    #[serde(rename = "question")]
    pub number: usize,
    #[serde(skip)]
    pub question: &'a Question,
    /// The round's form, if it is a common question.
    #[serde(skip)]
    pub form: Option<&'a Form>,
    pub electorate: u64,
    /// The options that withdrew. Totals that were counted by hand give them no seat either.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub withdrawn: Vec<u16>,
    /// Those of its electorate who were marked as voting on paper. Without a record, that is known only if the question
    /// is for the whole roll.
    pub on_paper: Option<u64>,
    /// What the record proves. A local question that was aborted has nothing.
    pub online: Option<Decided>,
    /// The same ballots, each as often as its weight, if some have several votes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub by_weight: Option<Counts>,
    /// For each of a motion's majorities that goes by shares, each college's votes in favour and its base.
    #[serde(skip)]
    colleges: Vec<Vec<(u64, u64)>>,
    pub added: BTreeMap<Counted, Counts>,
    /// The online ballots together with the added ones, if there are any.
    pub total: Option<Decided>,
    /// The lot of the online count. It serves the sum too, so that no total given by hand can steer it.
    #[serde(skip)]
    lot: Vec<u16>,
}

/// Some ballots, and what the question's rule makes of them.
#[derive(Serialize)]
pub struct Decided {
    #[serde(flatten)]
    pub counts: Counts,
    #[serde(flatten)]
    pub finding: Option<Finding>,
    /// As in a [`Declaration`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub majorities: Vec<Majority>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub weighted: Vec<u64>,
    /// For seats that are filled by single transferable vote, unless that count failed.
    pub transfers: Option<Count>,
    /// Why that count failed.
    #[serde(skip)]
    failure: Option<String>,
}

/// An outcome for people: a few words, and then the numbers behind them.
#[derive(Serialize, utoipa::ToSchema)]
pub struct Sentence {
    pub headline: String,
    pub reason: String,
}

/// Every question of a published round: the common ones, and then each constituency's.
pub fn items<'a>(round: &'a Round, result: &RoundResult) -> Vec<Item<'a>> {
    let Outcome::Published { .. } = result.outcome else { return Vec::new() };
    let form = &round.manifest().form;
    let on_paper = result.changes.as_ref().map_or(0, |changes| changes.on_paper);

    let (mut items, returns) = (Vec::new(), result.returns(form));
    for (constituency, electorate) in result.electorates(round.manifest()) {
        let tally = result.outcome.tally_of(constituency);
        // A correction inherits every mark, even of a member whom its electorate leaves out.
        let is_for_all = constituency.is_none() && round.electors().is_none();
        for (number, question) in form.questions_of(constituency).iter().enumerate() {
            let mut item = Item {
                constituency,
                number,
                question,
                form: constituency.is_none().then_some(form),
                electorate: electorate.into(),
                withdrawn: result.withdrawn(constituency, number).into(),
                on_paper: (is_for_all || on_paper == 0).then_some(on_paper.into()),
                online: None,
                by_weight: None,
                colleges: Vec::new(),
                added: BTreeMap::new(),
                total: None,
                lot: parmix_stv::lot_of(result, constituency, number).unwrap_or_default(),
            };
            let counts = tally.and_then(|tally| counts_of(tally, number));
            item.online = counts.map(|counts| item.decide(counts));
            let is_own =
                |it: &&Declaration| (it.constituency, it.question) == (constituency, number);
            let weighed =
                result.declarations.iter().find(is_own).filter(|_| item.weighting().is_some());
            if let Some((online, declared)) = item.online.as_mut().zip(weighed.cloned()) {
                (online.finding, online.majorities, online.weighted) =
                    (Some(declared.finding), declared.majorities, declared.weighted);
            }
            item.weigh(&returns);
            items.push(item);
        }
    }
    items
}

/// The same from a record, with totals that were counted by hand.
pub fn items_with<'a>(
    progress: &'a Progress,
    result: &RoundResult,
    added: &[Added],
) -> Result<Vec<Item<'a>>> {
    let round = progress.round();
    let mut items = items(round, result);
    for item in items.iter_mut().filter(|item| item.on_paper.is_none()) {
        item.on_paper = Some(progress.on_paper_among(item.constituency).into());
    }
    for (place, totals) in (1..).zip(added) {
        attach(round, &mut items, totals)
            .with_context(|| format!("table {place} of the totals cannot be added"))?;
    }
    for item in &mut items {
        item.add_up().with_context(|| {
            format!("the totals for {:?} cannot be right", &*item.question.title)
        })?;
    }
    Ok(items)
}

/// The same as [`items`] for a reader who has no record, and has asked the servers who is `marked` for paper.
pub fn items_among<'a>(
    round: &'a Round,
    result: &RoundResult,
    marked: &[MemberId],
) -> Vec<Item<'a>> {
    let mut items = items(round, result);
    for item in &mut items {
        let is_asked = |&&member: &&MemberId| {
            !round.leaves_out(member)
                && item.constituency.is_none_or(|id| round.constituencies().of(member) == Some(id))
        };
        item.on_paper = Some(marked.iter().filter(is_asked).count() as u64);
    }
    items
}

fn attach(round: &Round, items: &mut [Item<'_>], totals: &Added) -> Result<()> {
    let constituency = totals.constituency.as_deref();
    let constituency = constituency.map(|name| constituency_called(round, name)).transpose()?;
    let number = totals.question.find(&round.manifest().form, constituency)?;
    let is_it = |item: &&mut Item| (item.constituency, item.number) == (constituency, number);
    let item = items.iter_mut().find(is_it).context("there is no such question in the result")?;
    ensure!(
        item.online.is_some(),
        "that question was aborted, since too few voted online in its constituency. Take the table out"
    );
    ensure!(
        item.weighting().is_none(),
        "that question is counted by weight or by college, and totals by hand say nothing of those. Take the table out"
    );
    let earlier = item.added.insert(totals.from, totals.counts(item.question)?);
    ensure!(earlier.is_none(), "that question has totals from there already; give their sum");
    Ok(())
}

pub fn constituency_called(round: &Round, name: &str) -> Result<ConstituencyId> {
    let all = (0..).zip(&round.manifest().form.constituencies);
    let mut called = all.filter(|(_, constituency)| crate::names::same(&constituency.name, name));
    let (id, _) = called.next().with_context(|| {
        format!("no constituency is called {name:?}; give its title, as `parmix explain` shows it")
    })?;
    ensure!(called.next().is_none(), "several constituencies are called {name:?}");
    Ok(ConstituencyId(id))
}

pub(super) fn track_name(round: &Round, track: Track, constituencies: &[ConstituencyId]) -> String {
    let kind = match track {
        Track::Ballots => "Ballots",
        Track::Answers => "Answers",
        Track::Local => "Local answers",
        Track::Comments => "Comments",
    };
    let is_everyone = constituencies.len() == round.manifest().form.constituencies.len();
    if constituencies.is_empty() || is_everyone {
        kind.to_owned()
    } else {
        format!("{kind} of {}", names(round, constituencies))
    }
}

/// "North", or for a pool "North + Isles".
pub fn names(round: &Round, ids: &[ConstituencyId]) -> String {
    let listed = ids.iter().filter_map(|id| round.manifest().form.constituencies.get(id.index()));
    Vec::from_iter(listed.map(|constituency| &*constituency.name)).join(" + ")
}

/// The same for a common track, with how its ballots count.
pub fn weighted_names(round: &Round, ids: &[ConstituencyId]) -> String {
    let notes = how_they_count(round, ids);
    names(round, ids) + &if notes.is_empty() { notes } else { format!(" ({notes})") }
}

/// What sets the ballots of these constituencies apart, which are of one bloc.
pub fn how_they_count(round: &Round, ids: &[ConstituencyId]) -> String {
    let form = &round.manifest().form;
    let mut notes = Vec::new();
    if let Some(bloc) = ids.first().and_then(|&id| form.weighting.as_ref()?.bloc_of(id)) {
        notes.extend((bloc.weight != 1).then(|| format!("{} votes a ballot", bloc.weight)));
        notes.extend(bloc.open.then(|| "voting openly".to_owned()));
        if let Some(college) = bloc.college.and_then(|at| form.colleges().get(usize::from(at))) {
            notes.extend(
                (*college.name != names(round, ids)).then(|| format!("in {}", &*college.name)),
            );
        }
    }
    notes.join(", ")
}

pub fn counts_of(tally: &Tally, question: usize) -> Option<Counts> {
    let counted = tally.questions.get(question)?.clone();
    Some(Counts { ballots: tally.ballots, spoiled: tally.spoiled, tally: counted })
}

/// A half is rounded up, as on the pages.
pub fn percent(part: u64, whole: u64) -> String {
    percent_to(part, whole, 1)
}

/// Among how many the least hidden sender is.
pub fn least_crowd(figures: &Figures) -> u64 {
    let crowd = |bits: f64| whole_people(bits.exp2());
    crowd(figures.worst_sender_entropy_bits).min(crowd(figures.ideal_entropy_bits))
}

/// A crowd is never overstated. It is rounded down, as on the pages, but for the error of taking a logarithm and undoing it.
pub fn whole_people(crowd: f64) -> u64 {
    (crowd + 1e-3) as u64
}

/// What must stand beside a round's outcomes: that they include totals which no proof covers, or that a meeting's lack any.
pub fn caveat(round: &Round, items: &[Item<'_>]) -> Option<&'static str> {
    let lacks_room = |item: &Item<'_>| {
        item.online.is_some()
            && item.weighting().is_none()
            && !item.added.contains_key(&Counted::Meeting)
    };
    let lacks_room = round.manifest().early_close().is_some() && items.iter().any(lacks_room);
    let has = |from| items.iter().any(|item| item.added.contains_key(&from));
    Some(match (has(Counted::Paper), has(Counted::Meeting), lacks_room) {
        (false, false, false) => return None,
        (false, false, true) => {
            "This is the result of the online ballots alone. No totals from the room are in it."
        }
        (true, false, true) => {
            "This includes paper totals that were counted by hand, which the record does NOT prove. No totals from the room are in it."
        }
        (_, true, true) => {
            "This includes totals that were counted by hand, which the record does NOT prove. No totals from the room are in some of its questions."
        }
        (_, _, false) => {
            "This includes totals that were counted by hand. The record does NOT prove those."
        }
    })
}

/// What whoever adds totals must be told if one [`exposes_paper`](Item::exposes_paper).
pub const PAPER_EXPOSED: &str = "So few voted on paper that these totals are NOT secret: the record has those members' voter numbers.";

/// Fewer paper ballots than this hardly hide each other.
const FEWEST_SECRET_ON_PAPER: u64 = 10;

/// Why an aborted local question has no counts.
pub const ABORTED: &str = "Too few voted in this constituency to keep their answers secret, so this \
                           question was never decrypted.";

impl Item<'_> {
    fn weighting(&self) -> Option<&Weighting> {
        self.form?.weighting.as_ref()
    }

    /// Whether its counts are of ballots that do not all count alike.
    pub fn is_weighted(&self) -> bool {
        self.weighting().is_some_and(|it| it.has_weights() || it.has_shares())
    }

    /// Works out the figures that its weighting puts between its ballots and its outcome, from each bloc's `returns`.
    fn weigh(&mut self, returns: &[Returns]) {
        let Some(weighting) = self.form.and_then(|form| form.weighting.as_ref()) else { return };
        if weighting.has_weights() {
            let tally = Returns::by_weight(self.number, self.question, weighting, returns);
            let mut sum = Counts { ballots: 0, spoiled: 0, tally };
            for (bloc, Returns { tally, .. }) in weighting.blocs.iter().zip(returns) {
                sum.ballots += u64::from(bloc.weight) * tally.ballots;
                sum.spoiled += u64::from(bloc.weight) * tally.spoiled;
            }
            self.by_weight = Some(sum);
        }
        for motion in self.question.rule.iter().flat_map(Rule::majorities) {
            let by_college = || Returns::by_college(self.number, motion, weighting, returns);
            self.colleges.push(motion.is_by_shares(weighting).then(by_college).unwrap_or_default());
        }
    }

    /// The numbers behind each of its majorities, if it is a motion that was `decided`.
    pub fn reckonings(&self, decided: &Decided) -> Vec<Reckoning> {
        let Some(Finding::Carried(decisive) | Finding::Lost(decisive)) = decided.finding else {
            return Vec::new();
        };
        let all = if decided.majorities.is_empty() { &[decisive][..] } else { &decided.majorities };
        let (motions, mut reckonings) =
            (self.question.rule.iter().flat_map(Rule::majorities), Vec::new());
        for (at, (motion, &majority)) in motions.zip(all).enumerate() {
            let colleges = self.colleges.get(at).map_or(&[][..], Vec::as_slice);
            reckonings.push(Reckoning::of(motion, majority, self.weighting(), colleges));
        }
        reckonings
    }

    /// Its options' titles, with a word on each that has withdrawn.
    pub fn option_titles(&self) -> Vec<String> {
        let title = |(at, option): (u16, &Choice)| {
            format!(
                "{}{}",
                &*option.title,
                if self.withdrawn.contains(&at) { " (withdrew)" } else { "" }
            )
        };
        (0..).zip(&self.question.options).map(title).collect()
    }

    /// The sum of the totals that were counted by hand, if it has any.
    pub fn by_hand(&self) -> Option<Counts> {
        self.added.values().cloned().reduce(|mut sum, counts| {
            sum.add(&counts);
            sum
        })
    }

    /// Whether so few ballots are on paper that their totals show how the marked members voted.
    pub fn exposes_paper(&self) -> bool {
        let paper = self.added.get(&Counted::Paper).map_or(0, Counts::turnout);
        (1..FEWEST_SECRET_ON_PAPER).contains(&paper)
    }

    fn decide(&self, counts: Counts) -> Decided {
        let finding = Finding::of(
            self.question,
            &counts.tally,
            &self.withdrawn,
            counts.ballots,
            counts.turnout(),
            self.electorate,
        );
        let (mut transfers, mut failure) = (None, None);
        if finding == Some(Finding::Transferable) {
            let count = parmix_stv::count(
                self.number,
                self.question,
                &counts.tally,
                &self.withdrawn,
                self.lot.clone(),
            );
            failure = count.as_ref().err().map(ToString::to_string);
            transfers = count.ok();
        }
        let transfers = transfers.map(|count| Count { constituency: self.constituency, ..count });
        let majorities = finding.as_ref().map_or(Vec::new(), |it| {
            it.several_majorities(self.question, &counts.tally, counts.ballots, self.electorate)
        });
        Decided { counts, finding, majorities, weighted: Vec::new(), transfers, failure }
    }

    /// Checks the added totals against the record, and declares the outcome of the sum.
    fn add_up(&mut self) -> Result<()> {
        let Some(online) = self.online.as_ref().filter(|_| !self.added.is_empty()) else {
            return Ok(());
        };
        let turnout = |from| self.added.get(&from).map_or(0, Counts::turnout);
        let (paper, marks) = (turnout(Counted::Paper), self.on_paper.unwrap_or(0));
        ensure!(
            paper <= marks,
            "there are {paper} paper ballots, and {} marked for paper",
            count(marks, "member")
        );
        let meeting = turnout(Counted::Meeting);
        let left = self.electorate.saturating_sub(online.counts.turnout() + paper);
        ensure!(
            meeting <= left,
            "the meeting cast {meeting} ballots, and {} had not voted",
            count(left, "member")
        );

        let mut sum = online.counts.clone();
        self.added.values().for_each(|counts| sum.add(counts));
        self.total = Some(self.decide(sum));
        Ok(())
    }

    /// The count that the declaration rests on.
    pub fn last(&self) -> Option<&Decided> {
        self.total.as_ref().or(self.online.as_ref())
    }

    /// Whether members were given paper for this question, and their totals are missing.
    pub fn awaits_paper(&self) -> bool {
        self.on_paper != Some(0)
            && self.online.is_some()
            && !self.added.contains_key(&Counted::Paper)
    }

    /// What is declared, if the question has a rule.
    pub fn outcome(&self) -> Option<Sentence> {
        let Some(last) = self.last() else {
            return Some(Sentence { headline: "No outcome".into(), reason: ABORTED.into() });
        };
        let mut sentence = self.sentence(last)?;
        if self.awaits_paper() {
            sentence.headline += ", without the paper ballots";
        }
        Some(sentence)
    }

    /// What the record alone gives, if [the outcome](Self::outcome) includes totals that were counted by hand.
    pub fn online_outcome(&self) -> Option<Sentence> {
        self.sentence(self.total.as_ref().and(self.online.as_ref())?)
    }

    fn sentence(&self, decided: &Decided) -> Option<Sentence> {
        let list = |options: &[u16]| {
            let options =
                options.iter().filter_map(|&it| self.question.options.get(usize::from(it)));
            Vec::from_iter(options.map(|option| &*option.title)).join("; ")
        };
        let elected = |options: &[u16]| match options {
            [] => "Nobody is elected".to_owned(),
            _ => format!("Elected: {}", list(options)),
        };
        let numbers = || majorities::in_words(&self.reckonings(decided));
        let (headline, mut reason) = match decided.finding.as_ref()? {
            Finding::Inquorate { needed } => {
                let turnout = decided.counts.turnout();
                (
                    "No decision".into(),
                    format!("It needed {needed} to take part, and {turnout} did."),
                )
            }
            Finding::Carried(_) => ("Carried".into(), numbers()),
            Finding::Lost(_) => ("Lost".into(), numbers()),
            Finding::Elected { elected: winners, tied } => {
                let open = self.question.seats().unwrap_or(0).saturating_sub(winners.len());
                let seats = count(open, "seat");
                let ties = super::ties::separate(
                    self.question,
                    if decided.weighted.is_empty() {
                        &decided.counts.tally.counts
                    } else {
                        &decided.weighted
                    },
                    winners,
                    tied,
                );
                let ties = ties.iter().map(|tie| {
                    format!("Tied for {}: {}", count(tie.seats, "seat"), list(&tie.options))
                });
                let ties = Vec::from_iter(ties).join(". ");
                let reserves = self.question.rule.iter().any(|rule| !rule.reserved.is_empty());
                let rule = if reserves { format!("{TIE} {RESERVED}") } else { TIE.into() };
                match (winners.is_empty(), tied.is_empty()) {
                    (_, true) if open == 0 => (elected(winners), String::new()),
                    (_, true) => (
                        elected(winners),
                        format!(
                            "Nobody else who still stands had a vote, which leaves {seats} unfilled."
                        ),
                    ),
                    (true, false) => (ties, rule),
                    (false, false) => (format!("{}. {ties}", elected(winners)), rule),
                }
            }
            Finding::Transferable => match &decided.transfers {
                None => {
                    let why = decided.failure.as_deref().unwrap_or_default();
                    (
                        "Not counted".into(),
                        format!("Give its BLT file to another program. Here, {why}."),
                    )
                }
                Some(count) => (
                    elected(&count.winners),
                    count.ties_in_words(self.question).unwrap_or_default(),
                ),
            },
        };
        if !decided.weighted.is_empty() {
            let each = self.question.options.iter().zip(&decided.weighted);
            let each =
                Vec::from_iter(each.map(|(option, votes)| format!("{} {votes}", &*option.title)));
            reason = format!("Votes by weight: {}. {reason}", each.join("; ")).trim_end().into();
        }
        for Reserved { category, seats, options } in
            self.question.rule.iter().flat_map(|it| &it.reserved)
        {
            let reserved = format!(
                "Reserved for {} ({}): {}.",
                &**category,
                list(options),
                count(*seats, "seat")
            );
            reason = format!("{reason} {reserved}").trim_start().into();
        }
        if !self.withdrawn.is_empty() {
            reason = format!("{reason} Withdrew: {}.", list(&self.withdrawn)).trim_start().into();
        }
        Some(Sentence { headline, reason })
    }
}

const TIE: &str = "The organisation's own rules must settle the tie.";
const RESERVED: &str = "Each category must still get its reserved seats.";

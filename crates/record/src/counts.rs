//! A result's counts as CSV.

use std::collections::BTreeMap;

use parmix_protocol::{
    Track,
    ballot::Form,
    constituency::ConstituencyId,
    outcome::Returns,
    result::{Outcome, RoundResult, TrackReport},
    tally::{QuestionTally, Tally},
    weighting::{Bloc, Weighting},
};

use crate::cells::{BYTE_ORDER_MARK, title_cell};

/// The votes that were counted by hand, by the constituency of a local question and by the question's position.
pub type ByHand = BTreeMap<(Option<ConstituencyId>, usize), QuestionTally>;

/// A line for each option, and one without an option for each question's blank answers. `count` is of online ballots, and
/// for a ranked question of first preferences. An aborted round has only the headings.
///
/// Further columns follow only in a vote that needs them:
///
/// | if it has | columns |
/// |---|---|
/// | constituencies | `scope` is `all`, `region` for a region's part of a common question, or `local`. `constituencies` names the region. A local question that was aborted has one line, which says so. |
/// | weights or colleges | `entitled`, `weight`, `college` and its `share`, and `votes_by_weight`. A bloc in which nobody voted has its lines too. |
/// | totals `by_hand` | `by_hand`, and their `total` with `count` |
/// | a withdrawal | `withdrew` |
///
/// It begins with the [`BYTE_ORDER_MARK`], unless it is all ASCII.
pub fn counts_csv(form: &Form, result: &RoundResult, by_hand: &ByHand) -> String {
    let has_withdrawal = result.declarations.iter().any(|it| !it.withdrawn.is_empty());
    let mut sheet = Sheet { form, result, by_hand, has_withdrawal, csv: String::new() };
    sheet.write_headings();
    if let Outcome::Published { tally, by_track, .. } = &result.outcome {
        sheet.write_parts(tally, by_track);
    }
    if sheet.csv.is_ascii() { sheet.csv } else { BYTE_ORDER_MARK.to_owned() + &sheet.csv }
}

struct Sheet<'a> {
    form: &'a Form,
    result: &'a RoundResult,
    by_hand: &'a ByHand,
    has_withdrawal: bool,
    csv: String,
}

/// Whose answers some lines count.
#[derive(Clone, Copy)]
enum Scope<'a> {
    All,
    Region(&'a [ConstituencyId]),
    Local(ConstituencyId),
}

/// One line's numbers. The option is `None` for the blank answers.
struct Line {
    question: usize,
    option: Option<usize>,
    count: Option<u64>,
    by_weight: Option<u64>,
}

impl Sheet<'_> {
    fn write_headings(&mut self) {
        self.csv += "question,title,option,text,count";
        for (is_needed, headings) in [
            (!self.form.constituencies.is_empty(), ",scope,constituencies"),
            (self.form.weighting.is_some(), ",entitled,weight,college,share,votes_by_weight"),
            (!self.by_hand.is_empty(), ",by_hand,total"),
            (self.has_withdrawal, ",withdrew"),
        ] {
            self.csv += if is_needed { headings } else { "" };
        }
        self.csv += "\r\n";
    }

    fn write_parts(&mut self, tally: &Tally, by_track: &[TrackReport]) {
        let form = self.form;
        self.write_part(Scope::All, Some(tally));
        let common = Vec::from_iter(by_track.iter().filter(|it| it.track.is_common()));
        for track in common.iter().filter(|_| form.is_divided()) {
            self.write_part(Scope::Region(&track.constituencies), track.tally());
        }
        // Such a bloc has no track, but its weight is in a majority of the roll.
        for Bloc { constituencies, .. } in form.weighting.iter().flat_map(|it| &it.blocs) {
            if !common
                .iter()
                .flat_map(|it| it.constituencies.first())
                .any(|id| constituencies.contains(id))
            {
                self.write_part(Scope::Region(constituencies), Some(&Tally::new(form)));
            }
        }
        for track in by_track.iter().filter(|it| it.track == Track::Local) {
            if let Some(&id) = track.constituencies.first() {
                self.write_part(Scope::Local(id), track.tally());
            }
        }
    }

    /// There is no `tally` of questions that were aborted.
    fn write_part(&mut self, scope: Scope<'_>, tally: Option<&Tally>) {
        let (form, place) = (self.form, self.place_cells(scope));
        let returns =
            if matches!(scope, Scope::All) { self.result.returns(form) } else { Vec::new() };
        for (question, asked) in form.questions_of(scope.local()).iter().enumerate() {
            let Some(counted) = tally.and_then(|tally| tally.questions.get(question)) else {
                self.write_line(
                    scope,
                    &place,
                    &Line { question, option: None, count: None, by_weight: None },
                );
                continue;
            };
            let summed = form.weighting.as_ref().filter(|_| matches!(scope, Scope::All));
            let summed = summed.map(|it| Returns::by_weight(question, asked, it, &returns));
            let weight = self.bloc_of(scope).map_or(1, |(_, bloc)| u64::from(bloc.weight));
            for option in (0..asked.options.len()).map(Some).chain([None]) {
                let count = count_in(counted, option);
                let by_weight = summed.as_ref().map_or(weight * count, |it| count_in(it, option));
                self.write_line(
                    scope,
                    &place,
                    &Line { question, option, count: Some(count), by_weight: Some(by_weight) },
                );
            }
        }
    }

    /// The cells that are the same on all lines of a scope, each after its comma.
    fn place_cells(&self, scope: Scope<'_>) -> String {
        let all = &self.form.constituencies;
        let (name, ids) = match &scope {
            Scope::All => ("all", &[][..]),
            Scope::Region(ids) => ("region", *ids),
            Scope::Local(id) => ("local", std::slice::from_ref(id)),
        };
        let mut cells = String::new();
        if !all.is_empty() {
            let names =
                Vec::from_iter(ids.iter().filter_map(|id| Some(&*all.get(id.index())?.name)));
            let names = if ids.is_empty() { String::new() } else { title_cell(&names.join(" + ")) };
            cells += &format!(",{name},{names}");
        }
        if self.form.weighting.is_some() {
            let reports = (0..).map(ConstituencyId).zip(&self.result.constituencies);
            let own = reports.filter(|(id, _)| ids.is_empty() || ids.binary_search(id).is_ok());
            let entitled: u32 = own.map(|(_, report)| report.electorate).sum();
            let bloc = self.bloc_of(scope);
            let college = bloc.and_then(|(it, bloc)| it.colleges.get(usize::from(bloc.college?)));
            // A spreadsheet would take "1/3" for a date.
            let share = college
                .and_then(|it| it.share)
                .map(|it| format!("{} in {}", it.numerator, it.denominator));
            cells += &format!(
                ",{entitled},{},{},{}",
                or_empty(bloc.map(|(_, bloc)| bloc.weight)),
                or_empty(college.map(|it| title_cell(&it.name))),
                or_empty(share)
            );
        }
        cells
    }

    fn write_line(&mut self, scope: Scope<'_>, place: &str, line: &Line) {
        let &Line { question, option, count, by_weight } = line;
        let Some(asked) = self.form.questions_of(scope.local()).get(question) else { return };
        let text = match (option.and_then(|at| asked.options.get(at)), count) {
            (Some(option), _) => &*option.title,
            (None, Some(_)) => "(blank)",
            (None, None) => "(aborted: too few ballots)",
        };
        self.csv += &format!(
            "{},{},{},{},{}{place}",
            question + 1,
            title_cell(&asked.title),
            or_empty(option.map(|at| at + 1)),
            title_cell(text),
            or_empty(count)
        );
        if self.form.weighting.is_some() {
            self.csv += &format!(",{}", or_empty(by_weight));
        }
        if !self.by_hand.is_empty() {
            // Totals by hand say nothing of regions.
            let count = count.filter(|_| !matches!(scope, Scope::Region(_)));
            let more =
                self.by_hand.get(&(scope.local(), question)).map_or(0, |it| count_in(it, option));
            self.csv += &format!(
                ",{},{}",
                or_empty(count.map(|_| more)),
                or_empty(count.map(|it| it + more))
            );
        }
        if self.has_withdrawal {
            let withdrawn = self.result.withdrawn(scope.local(), question);
            let has_withdrawn = withdrawn.iter().any(|&it| Some(usize::from(it)) == option);
            self.csv += if has_withdrawn { ",yes" } else { "," };
        }
        self.csv += "\r\n";
    }

    fn bloc_of(&self, scope: Scope<'_>) -> Option<(&Weighting, &Bloc)> {
        let (Scope::Region(ids), Some(weighting)) = (scope, &self.form.weighting) else {
            return None;
        };
        Some((weighting, weighting.bloc_of(*ids.first()?)?))
    }
}

impl Scope<'_> {
    fn local(self) -> Option<ConstituencyId> {
        if let Self::Local(id) = self { Some(id) } else { None }
    }
}

fn count_in(counted: &QuestionTally, option: Option<usize>) -> u64 {
    option.map_or(counted.blank, |at| counted.counts.get(at).copied().unwrap_or(0))
}

fn or_empty(cell: Option<impl ToString>) -> String {
    cell.map(|it| it.to_string()).unwrap_or_default()
}

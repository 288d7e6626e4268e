//! Which group has too few ballots for a round to be opened, in words.

use parmix_client::printable;
use parmix_protocol::{
    Round,
    result::{AbortReason, Outcome, RoundResult},
    shortfall::{Group, Shortfall},
};

use super::declare::names;
use crate::output::count;

/// So many groups are named. A vote may have a thousand.
const MOST_NAMED: usize = 8;

/// What a close would do now, if it would void the vote or a constituency's own questions.
pub fn warning(round: &Round, shortfalls: &[Shortfall]) -> Option<String> {
    let whole = in_words(round, shortfalls).map(|lacks| {
        format!(
            "If the vote closes now, it is aborted and every ballot is void: too few have voted to keep them secret. {lacks}."
        )
    });
    whole.or_else(|| local_warning(round, shortfalls))
}

/// The same for the constituencies' own questions alone.
pub fn local_warning(round: &Round, shortfalls: &[Shortfall]) -> Option<String> {
    let local = Vec::from_iter(shortfalls.iter().copied().filter(is_local));
    // The list may be cut short, so it does not show how many there are.
    let lacks = sentences(round, &local, |_| "others".into())?;
    Some(format!(
        "If the vote closes now, a constituency with too few ballots to keep them secret gets no outcome for its own \
         questions. {lacks}."
    ))
}

fn is_local(shortfall: &Shortfall) -> bool {
    matches!(shortfall.group, Group::Local(_))
}

/// Why a round has no outcome, if it was aborted. The words have no full stop.
pub fn why_aborted(
    round: &Round,
    result: &RoundResult,
    shortfalls: &[Shortfall],
) -> Option<String> {
    let Outcome::Aborted { reason, .. } = result.outcome else { return None };
    Some(match in_words(round, shortfalls).filter(|_| reason == AbortReason::TooFewInputs) {
        Some(lacks) => format!("too few had voted to keep their ballots secret. {lacks}"),
        None => reason.to_string(),
    })
}

/// A sentence for each shortfall that aborts the round, the last without its full stop.
pub fn in_words(round: &Round, shortfalls: &[Shortfall]) -> Option<String> {
    let whole = Vec::from_iter(shortfalls.iter().copied().filter(|it| !is_local(it)));
    sentences(round, &whole, |more| count(more, "more group"))
}

/// `rest` words so many further groups, which are not named.
fn sentences(round: &Round, shortfalls: &[Shortfall], rest: fn(usize) -> String) -> Option<String> {
    let named = shortfalls.iter().take(MOST_NAMED);
    let mut sentences = Vec::from_iter(named.map(|shortfall| sentence(round, shortfall)));
    if shortfalls.len() > MOST_NAMED {
        sentences.push(format!("It is the same in {}", rest(shortfalls.len() - MOST_NAMED)));
    }
    if shortfalls.iter().any(|it| it.group != Group::Pool && it.counted < it.inputs) {
        let manifest = round.manifest();
        let new_codes = if manifest.electors.is_some() { " or with new codes" } else { "" };
        let proxies = if manifest.proxies.is_some() { " or by proxy" } else { "" };
        sentences
            .push(format!("Ballots of late members{new_codes}{proxies} do not count towards that"));
    }
    (!sentences.is_empty()).then(|| sentences.join(". "))
}

fn sentence(round: &Round, &Shortfall { group, inputs, counted, needed }: &Shortfall) -> String {
    let who = match group {
        Group::Everybody => "The vote".to_owned(),
        Group::Bloc(position) => {
            let weighting = round.manifest().form.weighting.as_ref();
            let bloc = weighting.and_then(|it| it.blocs.get(usize::from(position)));
            printable(&bloc.map(|bloc| names(round, &bloc.constituencies)).unwrap_or_default())
        }
        Group::Local(id) => printable(&names(round, &[id])),
        Group::Pool => {
            return format!(
                "The constituencies with few ballots need a crowd of {needed} to hide in, and all together give {counted}"
            );
        }
    };
    let has = if counted == inputs {
        counted.to_string()
    } else {
        format!("{counted} among its {inputs}")
    };
    format!("{who} needs {}, and has {has}", count(needed, "ballot"))
}

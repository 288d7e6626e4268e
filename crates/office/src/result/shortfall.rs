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

/// What a close would do now, if it would void the vote.
pub fn warning(round: &Round, shortfalls: &[Shortfall]) -> Option<String> {
    let lacks = in_words(round, shortfalls)?;
    Some(format!(
        "If the vote closes now, it is aborted and every ballot is void: too few have voted to keep them secret. {lacks}."
    ))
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

/// A sentence for each shortfall, the last without its full stop.
pub fn in_words(round: &Round, shortfalls: &[Shortfall]) -> Option<String> {
    let named = shortfalls.iter().take(MOST_NAMED);
    let mut sentences = Vec::from_iter(named.map(|shortfall| sentence(round, shortfall)));
    if shortfalls.len() > MOST_NAMED {
        sentences.push(format!(
            "It is the same in {}",
            count(shortfalls.len() - MOST_NAMED, "more group")
        ));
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

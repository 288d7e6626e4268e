//! `parmix extend`: a server's consent to a later cutoff, and how certain the extension is.

use std::{collections::BTreeSet, process::ExitCode, time::Duration};

use anyhow::{Context, Result, bail};
use jiff::Timestamp;
use parmix_client::{Client, Options};
use parmix_crypto::ServerId;
use parmix_office::fate;
use parmix_protocol::{BadExtension, Consent, ExtensionState, Round, Signed, Stage, chain::NodeId};
use parmix_server::folder::Folder;
use serde::Serialize;
use serde_json::json;

use super::place::{MAY_BE_OLD, NodeRound};
use crate::{
    exit::Exit,
    output::{Output, node_names, utc},
    time,
};

/// The command is run during outages, and must not wait long for nodes that are down.
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    round: NodeRound,
    /// The new cutoff, with its zone: "2030-03-08 22:00[Europe/Oslo]". Every operator must give the same
    /// moment. Consent cannot be taken back
    #[arg(long, value_name = "TIME")]
    until: String,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Outlook {
    Incomplete,
    Uncertain,
    Certain,
    TooLate,
    /// The cutoff in force is later than this, by a majority's consent or by a chair's call.
    Overtaken,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    // A round retires itself when it ends, and its operator must still be told that it is too late.
    let folder = args.round.find_for_statement()?;
    super::place::announce(&folder);
    let (round, me, key) = folder.signer()?;
    let server = round.as_server(me).context("only a server can extend, not a witness")?;
    let times = round.manifest().times;
    let consent = Consent { cutoff_ms: times.not_waiting(time::absolute(&args.until)?) };
    if let Err(why @ (BadExtension::NotLater | BadExtension::PastLimit)) = consent.check(&round) {
        let (first, last) = (utc(times.cutoff_ms), utc(times.latest_cutoff_ms));
        bail!("{why}: it must be after {first}, and no later than {last}");
    }
    let signed = Signed::new(round.id(), server, &key, consent);
    // A full disk may be the very outage, and the other nodes can take the consent all the same.
    let kept = match folder.keep_consent(&signed) {
        Ok(()) => "This server's own node will pass its consent on whenever it runs.",
        Err(error) => {
            eprintln!("Warning: {:#}.", anyhow::Error::from(error));
            "This consent is NOT on this server's disk: run this again if the nodes restart."
        }
    };

    let client =
        Client::new(round.clone(), vec![], Options { timeout: TIMEOUT, ..Options::default() })?;
    // A withdrawn round is never sealed, so its nodes would hold any extension.
    let ((consents, states), is_alive, is_superseded) = tokio::join!(
        client.extend(signed),
        fate::refuse_if_dead(&round),
        fate::is_superseded(&round)
    );
    is_alive.context("no cutoff has moved")?;
    let signers: BTreeSet<ServerId> = consents.iter().map(|consent| consent.server).collect();
    let mut outlook = outlook(&round, signers.len(), &states);
    if is_superseded && outlook != Outlook::TooLate {
        bail!(
            "no cutoff has moved: round {:.12} cannot go on, since the roll has passed to a later register",
            round.id()
        );
    }
    // Nodes answer alike for this time and for any later one, and also once the round is aborted.
    let status = match outlook {
        Outlook::Certain | Outlook::Overtaken => client.overview().await.ok(),
        // A time before the planned cutoff only binds a chair, so nodes do not say that theirs is later.
        Outlook::Incomplete if consent.cutoff_ms <= times.cutoff_ms => client.overview().await.ok(),
        _ => None,
    };
    let later_ms =
        status.as_ref().map(|it| it.cutoff_ms).filter(|&held_ms| held_ms > consent.cutoff_ms);
    if status.is_some_and(|status| status.stage == Stage::Aborted) {
        outlook = Outlook::TooLate;
    } else if later_ms.is_some() {
        outlook = Outlook::Overtaken;
    }
    if outlook == Outlook::TooLate && !args.round.is_named() && args.round.node.is_behind().await? {
        eprintln!("No cutoff has moved: {MAY_BE_OLD}.");
        return Ok(Exit::Unavailable.into());
    }
    let holders = count(&states, &[ExtensionState::Held, ExtensionState::OnBoard]);
    let json = json!({
        "cutoff_ms": consent.cutoff_ms, "outlook": outlook, "signers": signers,
        "needed": round.majority(), "answered": states.len(), "holders": holders,
    });
    let (until, nodes) = (utc(consent.cutoff_ms), round.manifest().node_count());
    let (words, exit) = match outlook {
        Outlook::Certain => {
            let now_ms = Timestamp::now().as_millisecond().unsigned_abs();
            let advice = what_to_announce(consent.cutoff_ms - times.closing_ms(), now_ms);
            let others = kept_shut(&args.round.node.folder(), &round, consent.cutoff_ms);
            (
                format!("The cutoff is now {until}. That is certain.\n{advice}{others}"),
                ExitCode::SUCCESS,
            )
        }
        Outlook::TooLate => {
            ("It is too late: the board takes no more submissions.".to_owned(), Exit::Wrong.into())
        }
        Outlook::Overtaken => {
            let later = later_ms.map_or("`parmix status` shows it".into(), exact);
            let words = if later_ms.unwrap_or(consent.cutoff_ms) <= times.cutoff_ms {
                format!(
                    "{until} is NOT the cutoff: this vote has a later one ({later}). To give members more time, \
                     name a time after that.\nIf a majority agrees to yours, the chair can set no earlier cutoff."
                )
            } else if later_ms.is_some_and(|ms| times.is_waiting(ms)) {
                format!(
                    "{until} is NOT the cutoff: the servers already wait until {later}, for ballots that were held up.\n\
                     To give members more time, name a time well after that."
                )
            } else {
                format!(
                    "{until} is NOT the cutoff: a majority has agreed to a later one ({later}).\n\
                     Run this with that time, to learn whether it is certain."
                )
            };
            (words, Exit::Unavailable.into())
        }
        Outlook::Incomplete => {
            let words = format!(
                "{} of the {} servers needed have agreed to {until}: {}.\n\
                 The cutoff has NOT moved yet. Ask other operators to run this with the same time.\n\
                 {} of {nodes} nodes answered. {kept}",
                signers.len(),
                round.majority(),
                node_names(&round, signers.iter().copied()),
                states.len(),
            );
            (words, Exit::Unavailable.into())
        }
        Outlook::Uncertain => {
            let words = format!(
                "A majority has agreed to {until}, but that is NOT certain yet: the seal may still win.\n\
                 {holders} of {nodes} nodes hold the extension and have not voted to seal. It wins if {} of \
                 them are honest.\nRun this again when more nodes are up.",
                blocking_nodes(&round),
            );
            (words, Exit::Unavailable.into())
        }
    };
    args.output.print(json, words)?;
    Ok(exit)
}

/// The close is a closing period before the cutoff, so a cutoff that is near has its close in the past.
fn what_to_announce(close_ms: u64, now_ms: u64) -> String {
    let close = utc(close_ms);
    if now_ms < close_ms {
        return format!("Tell the members to vote by {close}.");
    }
    format!(
        "Its close, {close}, has passed. To give members more time, agree on a later cutoff at once."
    )
}

/// A line for each later round that must now wait for `extended`. Servers give it that time back, up to its latest cutoff.
fn kept_shut(node: &Folder, extended: &Round, cutoff_ms: u64) -> String {
    let (own, mut lines) = (extended.manifest(), String::new());
    for folder in node.rounds().unwrap_or_default().iter().filter(|it| !it.is_retired()) {
        let Ok(round) = folder.manifest() else { continue };
        let (id, times) = (round.id(), round.manifest().times);
        if round.manifest().register == own.register
            && times.open_ms > own.times.open_ms
            && let Some(wanted_ms) = times.cutoff_if_opened_at(cutoff_ms, times.cutoff_ms)
        {
            let cutoff = utc(wanted_ms);
            lines += &format!(
                "\nRound {id:.12} CANNOT OPEN until then. The servers will move its cutoff as it waits, up to {cutoff}."
            );
        }
    }
    lines
}

/// A time as `--until` takes it. The cutoffs that servers choose by themselves are no whole seconds.
fn exact(ms: u64) -> String {
    let time = i64::try_from(ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.map_or_else(|| utc(ms), |time| time.strftime("%F %T%.f+00:00").to_string())
}

/// How many nodes can block a seal: without their votes, no quorum is left for one.
fn blocking_nodes(round: &Round) -> usize {
    round.manifest().node_count() - round.committee().quorum() + 1
}

fn count(states: &[(NodeId, ExtensionState)], wanted: &[ExtensionState]) -> usize {
    states.iter().filter(|(_, state)| wanted.contains(state)).count()
}

/// What follows from the nodes' answers. Any T servers may lie, and witnesses beside them.
fn outlook(round: &Round, signers: usize, states: &[(NodeId, ExtensionState)]) -> Outlook {
    use ExtensionState::{Held, OnBoard, TooLate};
    let mut of_servers = states.to_vec();
    of_servers.retain(|&(node, _)| round.as_server(node).is_some());
    let liars = round.threshold() - 1;
    // More liars than this could fork the board, and then not even a block is certain.
    let overlap = 2 * round.committee().quorum() - round.manifest().node_count();
    let lying_nodes = liars.max(overlap - 1);
    let is_held = count(&of_servers, &[OnBoard, Held]) >= blocking_nodes(round) + liars
        || count(states, &[OnBoard, Held]) >= blocking_nodes(round) + lying_nodes;
    if is_held || count(&of_servers, &[OnBoard]) > liars {
        if signers >= round.majority() { Outlook::Certain } else { Outlook::Overtaken }
    } else if count(&of_servers, &[TooLate]) > liars {
        Outlook::TooLate
    } else if signers < round.majority() {
        Outlook::Incomplete
    } else {
        Outlook::Uncertain
    }
}

#[cfg(test)]
mod tests {
    use ExtensionState::*;
    use parmix_conformance::{Parties, Plan};

    use super::*;

    #[test]
    fn an_extension_is_called_certain_only_if_it_is_so_whichever_three_nodes_lie() {
        let round = Parties::new(Plan::nine(1)).round;
        let outlook = |signers, answers: &[(ExtensionState, usize)]| {
            let states = answers.iter().flat_map(|&(state, count)| vec![state; count]);
            outlook(&round, signers, &Vec::from_iter(round.nodes().zip(states)))
        };
        assert_eq!(outlook(4, &[(Incomplete, 8), (OnBoard, 3)]), Outlook::Incomplete);
        assert_eq!(outlook(5, &[(Held, 6), (HeldAfterSealVote, 5)]), Outlook::Uncertain);
        assert_eq!(outlook(5, &[(Held, 7), (TooLate, 3)]), Outlook::Certain);
        assert_eq!(outlook(5, &[(OnBoard, 4)]), Outlook::Certain);
        assert_eq!(outlook(5, &[(OnBoard, 3), (TooLate, 4)]), Outlook::TooLate);
    }

    #[test]
    fn members_are_not_told_to_vote_by_a_close_that_has_passed() {
        let close_ms = 1_800_000_020_000;
        assert!(what_to_announce(close_ms, close_ms - 1).contains("to vote by"));
        let late = what_to_announce(close_ms, close_ms);
        assert!(late.contains("has passed") && !late.contains("to vote by"), "{late}");
    }

    #[test]
    fn a_later_cutoff_is_shown_so_that_an_operator_can_give_the_very_same() {
        for ms in [1_800_000_020_000, 1_800_000_020_001, 1_800_001_799_999] {
            assert_eq!(time::absolute(&exact(ms)).unwrap(), ms);
        }
    }

    #[test]
    fn a_witness_that_lies_beside_three_servers_decides_nothing() {
        let round = Parties::new(Plan::nine(1)).round;
        let outlook = |signers, nodes: &[u16], state| {
            outlook(
                &round,
                signers,
                &Vec::from_iter(nodes.iter().map(|&node| (NodeId(node), state))),
            )
        };
        assert_eq!(outlook(1, &[0, 1, 2, 9], OnBoard), Outlook::Incomplete);
        assert_eq!(outlook(5, &[0, 1, 2, 9], OnBoard), Outlook::Uncertain);
        assert_eq!(outlook(5, &[0, 1, 2, 9], TooLate), Outlook::Uncertain);
        assert_eq!(outlook(5, &[0, 1, 2, 3, 4, 5, 9], Held), Outlook::Uncertain);
        assert_eq!(outlook(5, &[0, 1, 2, 3, 4, 5, 9, 10], Held), Outlook::Certain);
        assert_eq!(outlook(1, &[0, 1, 2, 3], OnBoard), Outlook::Overtaken);
    }
}

//! `parmix propose`: makes the roll, the register and the round or series, shows them, and sends them to every node.
//!
//! A second run builds the manifest again, from the same keys and the same moment. If that gives the same bytes,
//! nothing has changed, and the same proposal is sent again. If not, the new round is a correction, which follows the old.

use std::{path::Path, pin::pin, process::ExitCode};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use parmix_api::RoundState;
use parmix_client::{FederationClient, printable};
use parmix_crypto::{Digest, RoundId};
use parmix_pages::Basis;
use parmix_protocol::{
    IssuerId,
    federation::{Document, Kind, SignedTerms},
    register::Standing,
};
use parmix_server::durable::write_secret;
use serde_json::json;

use super::{
    chair_folder,
    draft::{self, Draft, Unsent},
    explain,
    office::{OfVote, Office},
    pages,
};
use crate::{
    board::{Board, Said, refuse_if_held},
    exit::Exit,
    files::{self, RECORD, RESULT, TOTALS},
    issuer::{
        letters,
        list::List,
        map::{self, Map},
        old_secret,
        roll::{self, HANDOVER_FILE, ROLL_FILE, SUMMARY_FILE},
    },
    output::{Output, confirm, count, node_name, node_names, utc},
    plan::{self, Plan},
    source::block_on,
};

#[derive(clap::Args)]
pub struct Args {
    /// A round from another folder that this one corrects. Its letters, if it has any, stop working
    #[arg(long, value_name = "ID")]
    replaces: Option<Digest>,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let folder = &crate::terminal::here();
    let plan = Plan::read(folder)?;
    let _lock = folder.lock()?;
    // A changed list makes another map. If that is not proposed after all, the desks go on with the register's.
    let (path, fits) = (Path::new(map::PEOPLE_FILE), || {
        folder.register().is_ok_and(|it| Map::open(folder, &it).is_ok())
    });
    let in_use = fits().then(|| files::read(path)).transpose()?;
    let outcome = propose(plan, args);
    if let Some(bytes) = in_use.filter(|_| !fits()) {
        write_secret(path, &bytes).with_context(|| files::cannot_write(path))?;
    }
    outcome
}

fn propose(plan: Plan, &Args { replaces, output }: &Args) -> Result<ExitCode> {
    let folder = &plan.folder.clone();
    let office = Office::open(&plan)?;
    ensure!(
        plan.register.is_none() || draft::home_register(&plan)?.is_some(),
        "register in {} must name the folder of an earlier vote, from which this version has proposed",
        plan::FILE
    );
    let has_letters = plan.register.is_some() || roll::has_given_letters(folder)?;
    ensure!(
        has_letters || !old_secret::has_confirmed_a_change(folder)?,
        "parmix 0.3.0 has changed the roll from this folder, and a correction would undo that. Go on with that \
         version. Or have the bodies abort the round, put those changes in the list, and begin a new vote with \
         `parmix new FOLDER`"
    );
    let list = (!has_letters).then(|| List::of_issuer(&plan, IssuerId(0))).transpose()?;
    if let Some(list) = &list
        && !roll::make_as_first(&plan, list)?
    {
        let words = format!(
            "Next: give {HANDOVER_FILE} and {} to the second issuer, privately. It runs `parmix issuer second`.\n\
             Save its {ROLL_FILE} and {SUMMARY_FILE} here, and run `parmix propose` again, with the same options.",
            plan::FILE
        );
        return output.done(json!({"handover": HANDOVER_FILE}), words);
    }
    if has_letters && plan.register.is_none() && roll::list_has_changed(&plan)? {
        eprintln!(
            "Nothing was sent. The members' list has changed, but this round's letters are made, so its \
             roll has not. Undo the change, and use `parmix issuer revoke` or `parmix issuer add`."
        );
        return Ok(Exit::Unavailable.into());
    }

    let vote = office.vote(draft::own_issuer(&plan), replaces)?;
    let draft = match Draft::own()? {
        Some(own) if stands(&own, &plan, &office, &vote)? => {
            let (title, id) = (printable(&own.manifest().title), own.document.id());
            let what = if plan.series.is_some() { "Series" } else { "Round" };
            let words = format!("{title}\n{what} {id}\n\nIt is unchanged since you proposed it.");
            output.print(json!({"unchanged": id}), words)?;
            own
        }
        _ => {
            let unsent = Unsent::new(&plan, &office, &vote, has_letters)?;
            let to_withdraw = check_earlier(&office, &vote, &unsent.draft)?;
            for name in [RECORD, RESULT, TOTALS] {
                ensure!(
                    !files::exists(Path::new(name))?,
                    "{name} is from before this round, and `parmix finish` would take it for this round's. Move it out \
             of this folder, or begin with `parmix new FOLDER`"
                );
            }
            let has_papers = may_have_papers(&office, &vote)?;
            if !ask(&plan, list.as_ref(), &unsent, vote.last(), has_papers, output)? {
                eprintln!("\nNothing was sent. Run `parmix propose` again when all is right.");
                return Ok(Exit::Unavailable.into());
            }
            for (board, id) in to_withdraw {
                board.withdraw(id, &office.key()?)?;
            }
            // The office comes first, so that whatever is in this folder can be sent.
            unsent.notes.iter().try_for_each(|note| office.note(note))?;
            unsent.draft.write()?;
            unsent.draft
        }
    };
    if let Document::Series(series) = &draft.document {
        chair_folder::equip(folder, &draft.register, series)?;
    }
    block_on(send(&plan, &office, &draft, output))
}

/// Whether the folder's own proposal is still the one to send.
fn stands(own: &Draft, plan: &Plan, office: &Office, vote: &[OfVote]) -> Result<bool> {
    use Standing::{Aborted, Ended, Void, Withdrawn};
    let id = own.document.id();
    if vote.last().is_none_or(|last| last.id != id) || !own.is_unchanged(plan, office)? {
        return Ok(false);
    }
    let standing = Board::of(&own.register)?.standing(id)?;
    Ok(!matches!(standing, Said::Agreed(Some(Aborted | Ended | Void | Withdrawn))))
}

/// Fails if the vote cannot be proposed again. Returns the proposals that must be withdrawn first: a board withdraws a
/// round that its correction follows, but knows nothing of a correction on another register, or of a series'.
fn check_earlier(office: &Office, vote: &[OfVote], new: &Draft) -> Result<Vec<(Board, Digest)>> {
    let mut to_withdraw = Vec::new();
    for &OfVote { id, ref on } in vote {
        let board = Board::of(&office.register(on.register)?)?;
        let is_round = office.proposed(id)?.terms.kind == Kind::Round;
        let is_same_register = on.register == new.register.id();
        if is_same_register && is_round && new.manifest().follows.is_some() {
            refuse_if_held(id, board.standing(id)?.agreed().flatten())?;
            continue;
        }
        // If the board is silent now, the withdrawal travels with the new proposal, and `parmix approve` posts it.
        let standing = board.standing(id)?.agreed().flatten();
        refuse_if_held(id, standing)?;
        ensure!(
            is_round || standing != Some(Standing::Approved),
            "the bodies have approved series {id:.12}; ask them to end it with `parmix end-series`, and run this again"
        );
        // This folder may be a copy from before the letters.
        ensure!(
            is_same_register || board.has_changes()? != Said::Agreed(true),
            "register {:.12} has its letters, and its roll has been changed since. A new one would undo that, so undo \
             your change to the list or to {}, and use `parmix issuer add` or `parmix issuer revoke`",
            on.register,
            plan::FILE
        );
        if matches!(standing, Some(Standing::Proposed | Standing::Approved)) {
            to_withdraw.push((board, id));
        }
    }
    Ok(to_withdraw)
}

/// A mark voids a code in its own round only. Whoever holds a paper ballot of an earlier round could vote twice.
fn may_have_papers(office: &Office, vote: &[OfVote]) -> Result<bool> {
    for OfVote { id, on } in vote {
        let board = Board::of(&office.register(on.register)?)?;
        let has_marks = async {
            let client = board.0.round(RoundId(*id)).await?;
            Ok(client.round().manifest().issuing.paper > 0
                && client
                    .overview()
                    .await
                    .ok()
                    .is_none_or(|it| it.roll_changes.iter().any(|&made| made > 0)))
        };
        let has_begun =
            !matches!(board.standing(*id)?.agreed().flatten(), None | Some(Standing::Proposed));
        if has_begun && block_on(has_marks).unwrap_or(false) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Shows a new proposal, and returns whether the organiser says yes.
fn ask(
    plan: &Plan,
    list: Option<&List>,
    Unsent { draft, notes: terms }: &Unsent,
    last: Option<&OfVote>,
    has_papers: bool,
    output: Output,
) -> Result<bool> {
    let translations = pages::read_translations(plan, &basis(draft))?;
    let mut notes = pages::warnings(&translations, draft.manifest());
    if let Some(list) = list {
        notes += &letters::preview(plan, list)?;
    }
    notes += &explain::about_register(&draft.register);

    let round = explain::typical_round(&draft.document)?;
    let keys = terms.last().into_iter().flat_map(|own| &own.terms.keys.of_nodes);
    let keyless = round.nodes().zip(keys).filter(|(_, key)| key.is_none());
    let keyless = node_names(&round, keyless.map(|(node, _)| node));
    if !keyless.is_empty() {
        notes += &format!(
            "\nWARNING: no one-time key was to be had of {keyless}, who would count as down. If you can, \
             say no, have their nodes started, and run this again.\n"
        );
    }
    if let Some(OfVote { id, on }) = last {
        let what = draft.document.kind().noun();
        notes += &format!("\nThis replaces {what} {id:.12}. Every body must approve again.\n");
        notes += if on.register == draft.register.id() {
            "Any letters stay valid, and so does every change to the roll. Any paper ballots that were handed out become void.\n"
        } else {
            "It takes a new register. If any copy of this folder has made letters, they stop working: say no.\n"
        };
    }
    explain::show(&draft.document, output, &notes)?;
    // A list that has lost or gained rows may show it only by their number.
    let members = count(draft.manifest().members, "member");
    confirm(&match list {
        _ if has_papers => "THE DESKS MAY HAVE HANDED OUT PAPER BALLOTS. Those members' codes work again in the new round, so they \
             must be marked again and get new papers.\nWill no earlier paper be counted, is all this right, and shall it go to the bodies?".into(),
        Some(_) => format!(
            "Does your register have exactly {members}, is all this right, and shall it go to the bodies?"
        ),
        None => "Is all this right, and shall it go to the bodies?".into(),
    })
}

/// What the pages are built from.
pub fn basis(Draft { register, document }: &Draft) -> Basis {
    match document {
        Document::Round(round) => Basis::of_round(Some(register), round),
        Document::Series(series) => Basis::of_series(Some(register), series),
        Document::Register(_) => unreachable!("a draft is a round or a series"),
    }
}

async fn send(plan: &Plan, office: &Office, draft: &Draft, output: Output) -> Result<ExitCode> {
    let Draft { register, document } = draft;
    let (id, key, round) = (document.id(), office.key()?, explain::typical_round(document)?);
    let (client, roll) =
        (FederationClient::new(&office.federation)?, draft::open_roll(plan, register)?);
    let sign = |id| anyhow::Ok(SignedTerms::new(office.proposed(id)?.terms, &key));
    let founding = (sign(register.id().0)?, register.file().to_bytes());
    let proposal = (sign(id)?, document.to_bytes());

    let mut answers = pin!(client.propose(&founding, &roll, &proposal, &key));
    let (mut holders, mut approvals) = (0, 0);
    while let Some((node, answer)) = answers.next().await {
        holders += usize::from(matches!(answer, Ok(RoundState::Proposed | RoundState::Approved)));
        approvals += usize::from(matches!(answer, Ok(RoundState::Approved)));
        let said = match &answer {
            Ok(RoundState::Fetching) => "has yet to get the roll".into(),
            Ok(RoundState::Proposed) => "has it, and waits for its operator".into(),
            Ok(RoundState::Approved) => "has approved it".into(),
            Ok(RoundState::Retired | RoundState::Removed) => "has retired or removed it".into(),
            Err(error) => error.to_string(),
        };
        let line = json!({"node": node, "state": answer.as_ref().ok(), "said": said});
        output.print(line, format!("  {} {said}", node_name(&round, node)))?;
    }
    // An honest node passes it on to the rest.
    let is_spread = holders >= register.threshold();
    let mut next = if plan.register.is_some() {
        "Next: tell the members, whose letters work for this too.".to_owned()
    } else {
        "Next: `parmix invite`.".to_owned()
    };
    if plan.series.is_some() {
        next += &format!(" Give the folder {} to the chair, privately.", chair_folder::FOLDER);
    }
    let what = document.kind().noun();
    let words = if approvals == round.manifest().node_count() {
        format!("Every body has approved.\n{next}")
    } else if is_spread {
        format!(
            "Proposed {what} {id}. Nodes that were not reached get it from the others.\n\
             Announce that id, and ask every body to run `parmix approve` by {}.\n\
             It starts once {} servers and {} nodes in all have approved. To see who has, run this again.\n\
             {}",
            utc(round.manifest().times.deal_by_ms),
            register.approvals_needed(),
            register.committee().quorum(),
            next.replacen('.', ", once they have.", 1),
        )
    } else {
        format!("Only {holders} nodes hold the proposal. Mend what they say, and run this again.")
    };
    output.print(json!({what: id, "register": register.id(), "holders": holders}), words)?;
    Ok(if is_spread { ExitCode::SUCCESS } else { Exit::Unavailable.into() })
}

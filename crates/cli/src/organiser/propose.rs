//! `parmix propose`.

use std::process::ExitCode;

use anyhow::{Context, Result};
use parmix_client::printable;
use parmix_crypto::Digest;
use parmix_office::{
    Refusal,
    issuer::roll::{HANDOVER_FILE, ROLL_FILE, SUMMARY_FILE},
    organiser::{
        chair_folder,
        explain::typical_round,
        propose::{self, NodeAnswer, Prepared, Ready, Request, Review, Sent},
    },
    plan,
};
use parmix_protocol::federation::Kind;
use serde_json::json;

use crate::{
    exit::Exit,
    output::{Output, confirm, utc},
    terminal::here,
};

#[derive(clap::Args)]
pub struct Args {
    /// A round from another folder that this one corrects. Its letters, if it has any, stop working
    #[arg(long, value_name = "ID")]
    replaces: Option<Digest>,
    // Off, since every body must then approve again and new pages must be hosted. A board that its nodes call lost is
    // left without it. See journal/changing-bodies-in-the-office.md.
    /// Found a new register with the same bodies, since this one does not start or has stopped for good. Codes stay valid
    #[arg(long)]
    new_register: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(&Args { replaces, new_register, output }: &Args) -> Result<ExitCode> {
    match prepare(Request { replaces, new_register, tell_of_lost: None })? {
        Prepared::AwaitsSecondIssuer => {
            let words = format!(
                "Next: give {HANDOVER_FILE} and {} to the second issuer, privately. It runs `parmix issuer second`.\n\
                 Save its {ROLL_FILE} and {SUMMARY_FILE} here, and run `parmix propose` again, with the same options.",
                plan::FILE
            );
            output.done(json!({"handover": HANDOVER_FILE}), words)
        }
        Prepared::ListChanged => {
            eprintln!(
                "Nothing was sent. The members' list has changed, but this round's letters are made, so its \
                 roll has not. Undo the change, and use `parmix issuer revoke` or `parmix issuer add`."
            );
            Ok(Exit::Unavailable.into())
        }
        Prepared::Unchanged(ready) => {
            let (document, id) = (ready.document(), ready.document().id());
            let title =
                printable(&document.manifest().context("a proposal has no manifest")?.title);
            let what = if document.kind() == Kind::Series { "Series" } else { "Round" };
            let words = format!("{title}\n{what} {id}\n\nIt is unchanged since you proposed it.");
            output.print(json!({"unchanged": id}), words)?;
            send(&ready, output)
        }
        Prepared::New(proposal) => {
            output.print(&proposal.review.explanation, &proposal.review.words)?;
            if !confirm(question(&proposal.review))? {
                eprintln!("\nNothing was sent. Run `parmix propose` again when all is right.");
                return Ok(Exit::Unavailable.into());
            }
            send(&proposal.accept()?, output)
        }
    }
}

fn prepare(request: Request) -> Result<Prepared> {
    let prepared = propose::prepare(&here(), &request);
    let Some(Refusal::KeysTaken { by }) = prepared.as_ref().err().and_then(Refusal::of) else {
        return prepared;
    };
    let tell_of_lost = Some(confirm(&format!(
        "Proposals that reached no node have taken the nodes' one-time keys. The nodes offer new ones once they \
         hear of one.\nShall they be told of proposal {by:.12}? Nobody can approve it unless you propose it again."
    ))?);
    propose::prepare(&here(), &Request { tell_of_lost, ..request })
}

fn question(review: &Review) -> &'static str {
    if review.has_papers {
        "THE DESKS MAY HAVE HANDED OUT PAPER BALLOTS. Those members' codes work again in the new round, so they \
         must be marked again and get new papers.\nWill no earlier paper be counted, is all this right, and shall it go to the bodies?"
    } else {
        "Is all this right, and shall it go to the bodies?"
    }
}

fn send(ready: &Ready, output: Output) -> Result<ExitCode> {
    let show = |NodeAnswer { node, name, state, said }: &NodeAnswer| {
        // If the output is closed, the last line fails too, and reports it.
        _ = output
            .print(json!({"node": node, "state": state, "said": said}), format!("  {name} {said}"));
    };
    let Sent { holders, is_spread, is_approved_by_all } = ready.send(show)?;
    let (register, document, id) = (ready.register(), ready.document(), ready.document().id());
    let mut next = if !ready.needs_pages() {
        "Next: tell the members, whose letters work for this too.".to_owned()
    } else {
        "Next: `parmix invite`.".to_owned()
    };
    if chair_folder::is_needed_by(document) {
        next += &format!(" Give the folder {} to the chair, privately.", chair_folder::FOLDER);
    }
    let what = document.kind().noun();
    let words = if is_approved_by_all {
        format!("Every body has approved.\n{next}")
    } else if is_spread {
        format!(
            "Proposed {what} {id}. Nodes that were not reached get it from the others.\n\
             Announce that id, and ask every body to run `parmix approve` by {}.\n\
             It starts once {} servers and {} nodes in all have approved. To see who has, run this again.\n\
             {}",
            utc(typical_round(document)?.manifest().times.deal_by_ms),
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

//! `parmix propose`: makes the roll and the manifest, shows them, and sends them to every node.
//!
//! A second run builds the manifest again, from the same keys and the same moment. If that gives the same bytes,
//! nothing has changed, and the same proposal is sent again. If not, the new one replaces the old, unless that has
//! letters.

use std::{path::Path, pin::pin, process::ExitCode, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use parmix_api::{RoundState, Status};
use parmix_client::{Client, FederationClient, NodeError, Options, printable};
use parmix_crypto::{RoundId, sign::VerifyingKey};
use parmix_protocol::{
    IssuerId, Roll, Round,
    federation::{SignedTerms, Terms},
    store::RollStore,
};
use parmix_server::unix_ms;
use serde_json::json;

use super::{
    explain,
    federation::{Office, Proposed, Reception, too_late_to_correct},
    pages,
};
use crate::{
    exit::Exit,
    files::{self, MANIFEST, RECORD, RESULT, TOTALS},
    issuer::{
        letters,
        list::List,
        roll::{self, HANDOVER_FILE, ROLL_FILE, SUMMARY_FILE},
    },
    output::{Output, confirm, count, node_name, node_names, utc},
    plan::{self, Ingredients, Plan},
    source::block_on,
};

/// The HTTP status with which a node refuses to store a proposal.
const REFUSED: u16 = 422;

#[derive(clap::Args)]
pub struct Args {
    /// A round from another folder that this one corrects. It must have no letters
    #[arg(long, value_name = "ID")]
    replaces: Option<RoundId>,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let &Args { replaces, output, .. } = args;
    let plan = Plan::read()?;
    let _lock = files::lock_folder()?;
    let office = Office::open(&plan.federation)?;
    ensure!(
        replaces.is_none_or(|old| office.proposed(old).is_ok()),
        "--replaces names no round that was proposed from here. If the federation's folder is from a backup, first \
         run `parmix propose` in that round's folder"
    );
    let letters_are_made = roll::has_given_letters()?;
    let earlier = files::exists(Path::new(MANIFEST))?.then(files::own_round).transpose()?;
    if let (Some(round), Some(old)) = (&earlier, replaces) {
        refuse_unless_replaced(&office, round.id(), old)?;
    }
    let list = (!letters_are_made).then(|| List::of_issuer(&plan, IssuerId(0))).transpose()?;
    if let (Some(list), None) = (&list, &plan.second_issuer) {
        roll::make_as_first(&plan, list)?;
    }

    let round = match earlier {
        // The nodes drop a replaced round, so only a new proposal can bring its vote back.
        Some(round)
            if is_unchanged(&plan, &office, &round)?
                && (letters_are_made || is_in_force(&plan, &office, round.id())?) =>
        {
            if letters_are_made && roll::list_has_changed(&plan)? {
                eprintln!(
                    "Nothing was sent. The members' list has changed, but this round's letters are made, so its \
                     roll has not. Undo the change, and use `parmix issuer revoke` or `parmix issuer add`."
                );
                return Ok(Exit::Unavailable.into());
            }
            let (title, id) = (printable(&round.manifest().title), round.id());
            let words = format!("{title}\nRound {id}\n\nIt is unchanged since you proposed it.");
            output.print(json!({"unchanged": id}), words)?;
            round
        }
        Some(round) if letters_are_made => {
            ensure!(
                round.manifest().version >= 4,
                "parmix 0.3.0 proposed this round, so only that version can send it again; nothing was sent"
            );
            bail!(
                "{} has changed; undo that, since {}",
                plan::FILE,
                too_late_to_correct(round.id())
            )
        }
        earlier => {
            let list = list.context(
                "this folder has had its round; begin the next with `parmix new FOLDER`",
            )?;
            let replaces = to_replace(&office, earlier.as_ref().map(Round::id), replaces)?;
            if let Some(old) = replaces {
                office.refuse_to_correct_letters(old)?;
            }
            // This folder and the federation's may both be from before the letters.
            if let Some(round) = earlier {
                let id = round.id();
                ensure!(!is_used(round)?, "{}", too_late_to_correct(id));
            }
            if let Some(exit) = make_roll_with_second(&plan, &list, &office, replaces, output)? {
                return Ok(exit);
            }
            let Some(round) = ask_about_new_round(&plan, &list, &office, replaces, args)? else {
                eprintln!("\nNothing was sent. Run `parmix propose` again when all is right.");
                return Ok(Exit::Unavailable.into());
            };
            round
        }
    };
    block_on(send(&office, &round, output))
}

/// Whether T+1 servers show a ballot or a change to the roll, either of which takes letters. Silence shows nothing.
pub fn is_used(round: Round) -> Result<bool> {
    block_on(async {
        let client = Client::new(Arc::new(round), vec![], Options::default())?;
        let is_used =
            |status: Status| status.inputs > 0 || status.roll_changes.iter().any(|&it| it > 0);
        let answers = client.statuses().await.into_iter().map(|status| status.ok().map(is_used));
        Ok(client.attested(answers) == Some(true))
    })
}

/// A proposal names only one round to replace, and a folder that has proposed must name its own.
fn refuse_unless_replaced(office: &Office, own: RoundId, old: RoundId) -> Result<()> {
    ensure!(
        office.replaced_by(own)?.contains(&old),
        "this folder has proposed round {own:.12}, which does not replace round {old:.12}. To correct this \
         folder's own round, leave --replaces out. To be rid of the other, ask every body to remove it with \
         `parmix retire --round {old:.12} --remove`, or to abort it if it has letters"
    );
    Ok(())
}

/// Whether a round without letters has neither a correction, nor other members on its list by now.
fn is_in_force(plan: &Plan, office: &Office, round: RoundId) -> Result<bool> {
    Ok(office.latest_of(round)? == round && !roll::list_has_changed(plan)?)
}

/// The round that a new proposal replaces: the last correction of this folder's `own`, or else of the one `named`.
fn to_replace(
    office: &Office,
    own: Option<RoundId>,
    named: Option<RoundId>,
) -> Result<Option<RoundId>> {
    // Deleting manifest.json must not leave its round running beside this one.
    let issuer = first_issuer().ok();
    let own = own.or(issuer.map(|issuer| office.last_with(issuer)).transpose()?.flatten());
    if let (Some(own), Some(old)) = (own, named)
        && own != old
    {
        refuse_unless_replaced(office, own, old)?;
    }
    let old = own.or(named);
    old.map(|old| office.latest_of(old)).transpose()
}

/// Returns how to exit, if the proposal must wait for the second issuer.
///
/// Only the second knows whether it has made letters for the round that this one `replaces`. So a correction goes
/// through its folder, which refuses if it has, and otherwise never will.
fn make_roll_with_second(
    plan: &Plan,
    list: &List,
    office: &Office,
    replaces: Option<RoundId>,
    output: Output,
) -> Result<Option<ExitCode>> {
    let mut old_second = None;
    if let Some(old) = replaces {
        old_second = office.proposed(old)?.second_issuer.map(|key| (old, key));
    }
    if plan.second_issuer.is_some() && !roll::make_as_first(plan, list)? {
        let words = format!(
            "Next: give {HANDOVER_FILE} and {} to the second issuer, privately. It runs `parmix issuer second`.\n\
             Save its {ROLL_FILE} and {SUMMARY_FILE} here, and run `parmix propose` again.",
            plan::FILE
        );
        output.print(json!({"handover": HANDOVER_FILE}), words)?;
        return Ok(Some(ExitCode::SUCCESS));
    }
    if let Some((old, key)) = old_second {
        ensure!(
            roll::summary()?.issuers.get(1).is_some_and(|second| second.key == key),
            "the second issuer of round {old:.12} may have made its letters, so a correction needs its roll, from the \
             folder that it used then. Without that, have the bodies abort or decline that round, and begin a new vote \
             with `parmix new FOLDER`"
        );
    }
    Ok(None)
}

fn first_issuer() -> Result<VerifyingKey> {
    Ok(roll::summary()?.issuers.first().context("the roll has no issuer")?.key)
}

fn this_folder() -> Result<String> {
    Ok(Path::new(".").canonicalize()?.to_string_lossy().into_owned())
}

/// Whether the plan and the roll in this folder still give `round`.
pub fn is_unchanged(plan: &Plan, office: &Office, round: &Round) -> Result<bool> {
    let proposed = office.proposed(round.id())?;
    // The manifest takes its issuers from the roll's summary, which may be older than the plan.
    let named = [&plan.issuer].into_iter().chain(&plan.second_issuer);
    let has_issuers = named.eq(round.manifest().issuing.issuers.iter().map(|issuer| &issuer.name));
    // A plan whose cutoff lies before the proposal cannot be the one that was proposed.
    Ok(has_issuers
        && plan.times(proposed.at_ms).is_ok()
        && build(plan, office, &proposed)?.id() == round.id())
}

fn build(plan: &Plan, office: &Office, proposed: &Proposed) -> Result<Round> {
    let manifest = plan.manifest(&Ingredients {
        federation: &office.federation,
        keys: &proposed.keys,
        roll: &roll::summary()?,
        roll_digest: files::open_roll(Path::new(ROLL_FILE))?.name().0,
        now_ms: proposed.at_ms,
    });
    let round =
        Round::new(manifest.with_context(plan::cannot_use)?).with_context(plan::cannot_use)?;
    round.check_witnesses().with_context(plan::cannot_use)?;
    Ok(round)
}

/// Shows a new manifest, and keeps it if the organiser says yes.
fn ask_about_new_round(
    plan: &Plan,
    list: &List,
    office: &Office,
    replaces: Option<RoundId>,
    args: &Args,
) -> Result<Option<Round>> {
    let issuer = first_issuer()?;
    office.refuse_other_letters(issuer, None)?;
    for name in [RECORD, RESULT, TOTALS] {
        ensure!(
            !files::exists(Path::new(name))?,
            "{name} is from before this round, and `parmix finish` would take it for this round's. Move it out \
             of this folder, or begin with `parmix new FOLDER`"
        );
    }
    let at_ms = unix_ms();
    let until_ms = plan.times(at_ms).with_context(plan::cannot_use)?.latest_cutoff_ms;
    let mut proposed = Proposed {
        keys: office.choose_keys(until_ms)?,
        at_ms,
        replaces,
        issuer,
        second_issuer: roll::summary()?.issuers.get(1).map(|second| second.key),
        has_letters: false,
        folder: this_folder()?,
        terms: None,
        reception: Reception::Unknown,
    };
    let round = build(plan, office, &proposed)?;
    // Mistakes in these would otherwise show only after every body has approved.
    Roll::new(&round, files::open_roll(Path::new(ROLL_FILE))?)?;
    let document =
        parmix_protocol::federation::Document::Round(build(plan, office, &proposed)?.into());
    let terms = Terms::of(&office.federation, proposed.keys.clone(), &document, None);
    proposed.terms = Some(terms);
    plan.hosts(round.manifest())?;
    let mut notes = pages::warnings(
        &pages::read_translations(plan, &parmix_pages::Basis::of_round(None, &round))?,
        round.manifest(),
    );
    notes += &letters::preview(plan, list)?;

    let keyless = round.nodes().zip(&proposed.keys.of_nodes).filter(|(_, key)| key.is_none());
    let keyless = node_names(&round, keyless.map(|(node, _)| node));
    if !keyless.is_empty() {
        notes += &format!(
            "\nWARNING: no one-time key was to be had of {keyless}, who would count as down. If you can, \
             say no, have their nodes started, and run this again.\n"
        );
    }
    if let Some(old) = replaces {
        notes += &format!(
            "\nThis replaces round {old:.12}. Every body must approve again. If any copy of\nthis folder has made its letters, say no.\n"
        );
    }
    explain::show(&round, args.output, &notes)?;
    // A list that has lost or gained rows may show it only by their number.
    let members = count(round.manifest().members, "member");
    if !confirm(&format!(
        "Does your register have exactly {members}, is all this right, and shall it go to the bodies?"
    ))? {
        return Ok(None);
    }
    // The office comes first, so that a manifest in this folder can always be sent.
    office.note_proposed(round.id(), &proposed)?;
    office.leave_copies(round.id())?;
    files::replace(Path::new(MANIFEST), &round.manifest().to_bytes())?;
    Ok(Some(round))
}

async fn send(office: &Office, round: &Round, output: Output) -> Result<ExitCode> {
    let (id, federation, key) = (round.id(), &office.federation, office.key()?);
    let terms = office.proposed(id)?.terms.context("an older version proposed this round")?;
    let roll = Roll::new(round, files::open_roll(Path::new(ROLL_FILE))?)?;
    let proposal = SignedTerms::new(terms, &key);
    proposal.check(federation)?;

    let (client, manifest) = (FederationClient::new(federation)?, round.manifest().to_bytes());
    // Nodes find the rounds to drop by following the corrections back, so they must have heard of each one.
    for old in office.replaced_by(id)? {
        if let Proposed { reception: Reception::Unknown, terms: Some(terms), .. } =
            office.proposed(old)?
        {
            client.mention(&SignedTerms::new(terms, &key), &key).await;
        }
    }
    let mut answers = pin!(client.propose(&proposal, &manifest, Some(&roll), &key));
    let (mut holders, mut approvals, mut refusals) = (0, 0, 0);
    while let Some((node, answer)) = answers.next().await {
        holders += usize::from(matches!(answer, Ok(RoundState::Proposed | RoundState::Approved)));
        approvals += usize::from(matches!(answer, Ok(RoundState::Approved)));
        refusals += usize::from(matches!(answer, Err(NodeError::Declined { status: REFUSED, .. })));
        let said = match &answer {
            Ok(RoundState::Fetching) => "has yet to get the roll".into(),
            Ok(RoundState::Proposed) => "has it, and waits for its operator".into(),
            Ok(RoundState::Approved) => "has approved it".into(),
            Ok(RoundState::Retired | RoundState::Removed) => "has retired or removed it".into(),
            Err(error) => error.to_string(),
        };
        let line = json!({"node": node, "state": answer.as_ref().ok(), "said": said});
        output.print(line, format!("  {} {said}", node_name(round, node)))?;
    }
    // Without so many, less the liars among them, there is no quorum.
    let can_never_start =
        refusals + round.committee().quorum() >= round.manifest().node_count() + round.threshold();
    let reception = if can_never_start || (holders == 0 && refusals >= round.threshold()) {
        Reception::Refused
    } else if holders >= round.threshold() {
        // An honest node passes it on to the rest.
        Reception::Spread
    } else {
        Reception::Unknown
    };
    let is_spread = reception == Reception::Spread;
    office.note_reception(id, reception)?;
    let words = if approvals == round.manifest().node_count() {
        "Every body has approved.\nNext: `parmix invite`.".to_owned()
    } else if is_spread {
        format!(
            "Proposed round {id}. Nodes that were not reached get it from the others.\n\
             Announce that id, and ask every body to run `parmix approve` by {}.\n\
             It starts once {} servers and {} nodes in all have approved. To see who has, run this again.\n\
             Next: `parmix invite`, once they have.",
            utc(round.manifest().times.deal_by_ms),
            round.fewest_dealers(),
            round.committee().quorum(),
        )
    } else {
        format!("Only {holders} nodes hold the proposal. Mend what they say, and run this again.")
    };
    output.print(json!({"round": id, "holders": holders}), words)?;
    Ok(if is_spread { ExitCode::SUCCESS } else { Exit::Unavailable.into() })
}

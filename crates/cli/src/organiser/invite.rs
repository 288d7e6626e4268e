//! `parmix invite`: the pages and the letters of an approved round.
//!
//! Both follow from the folder's files alone, so a second run writes the same pages and the same codes.

use std::{
    path::PathBuf,
    process::ExitCode,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parmix_api::Status;
use parmix_client::{Client, Options};
use parmix_protocol::{IssuerId, Round, Stage};
use parmix_server::unix_ms;
use serde_json::json;

use super::{
    federation::{Office, Proposed},
    finish, pages, propose,
};
use crate::{
    exit::Exit,
    files,
    issuer::{
        credentials::Credentials, earlier, history::Event, letters, map::Map, old_boards, restore,
        roll,
    },
    output::{Output, confirm, count, some_of, utc},
    plan::{self, Plan},
    source::block_on,
    terms::Terms,
};

/// The servers make the key within moments of the last approval.
const KEY_PATIENCE: Duration = Duration::from_secs(15);
const KEY_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    // Gets the letters to the printer before the bodies have approved. Off, since the round may
    // never start, and a page without the key needs three connections in place of two. Use it when
    // the post cannot wait. The time gained was not measured. See
    // journal/the-page-on-the-network.md.
    /// Do not wait for the bodies. The round may never start, and until you run this again without the
    /// option, the pages lack its key and cost each member one more connection
    #[arg(long)]
    unapproved: bool,
    /// In a correction: a copy of your folder that has changed the roll of the replaced round
    #[arg(long, value_name = "FOLDER")]
    changes_from: Vec<PathBuf>,
    // Goes on when the replaced round's boards are gone. Off, since a lost revocation then goes
    // unnoticed. Use it only after checking the changes by hand. There is no gain to measure. See
    // journal/bug-64-correction-undoes-changes.md.
    /// In a correction: go on though the replaced round's changes to the roll cannot all be checked. Make them
    /// again yourself
    #[arg(long)]
    without_changes: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let &Args { unapproved, output, .. } = args;
    let plan = Plan::read()?;
    let _lock = files::lock_folder()?;
    let round = Arc::new(files::own_round()?);
    let has_given_letters = roll::has_given_letters()?;
    // Letters may have been made before the approval, and the old round may have taken changes since.
    let mut earlier_changes = earlier::read_again(false)?;
    earlier_changes.extend(earlier::read_copies(round.id(), &args.changes_from)?);
    let (mut map, hosts) = (Map::open(&round)?, plan.hosts(round.manifest())?);
    let is_organiser = map.id == IssuerId(0);
    let is_first_time = is_organiser && !has_given_letters;
    if is_first_time {
        ensure!(
            propose::is_unchanged(&plan, &Office::open(&plan.federation)?, &round)?,
            "{} or the members have changed since you proposed the round; run `parmix propose`",
            plan::FILE
        );
    }

    if is_organiser && !roll::letters_are_forgotten()? && !is_still_wanted(&plan, &round)? {
        eprintln!("\nNothing was written.");
        return Ok(Exit::Unavailable.into());
    }
    if !map.has_letters() && roll::letters_are_forgotten()? {
        // The map may be a backup from before the letters. The federation's folder knows of the organiser's.
        ensure!(
            is_organiser && Office::open(&plan.federation)?.proposed(round.id())?.has_letters,
            "this folder has noted no letters for this round, and their secret is gone. If issuer.secret is from a \
             backup, they may be sound: check whether they were made with this manifest.json. If they were for \
             another round, they do not work; begin again in a new folder"
        );
        map.note_letters()?;
    }
    // Letters may have been made while the replaced round still took changes, so this holds for them too.
    map.take_over(earlier_changes);
    map.save()?;
    block_on(earlier::refuse_owed(&map, &round, &plan))?;

    // The receipt for the key differs from node to node. Keeping the first keeps the pages' hashes.
    let mut key_receipt = pages::key_receipt_in_use(&round);
    if key_receipt.is_empty() && !unapproved {
        eprintln!("Asking the nodes whether the round has started...");
        let Some(receipt) = block_on(fetch_key_receipt(&round))? else {
            let status = block_on(fetch_status(&round, Duration::ZERO));
            if status.is_ok_and(|status| status.stage == Stage::Aborted) {
                return Ok(aborted());
            }
            eprintln!("{}", waiting(&round));
            return Ok(Exit::Unavailable.into());
        };
        key_receipt = receipt;
    }
    // Letters that exist can be written again while the nodes are out of reach.
    let patience = if has_given_letters { Duration::ZERO } else { KEY_PATIENCE };
    let status = if unapproved { None } else { Some(block_on(fetch_status(&round, patience))) };
    let status =
        if has_given_letters { status.and_then(Result::ok) } else { status.transpose()? };
    let stage = status.as_ref().map(|status| status.stage);
    if stage == Some(Stage::Aborted) {
        return Ok(aborted());
    }
    let is_closed = stage >= Some(Stage::Sealed);
    let cutoff_ms = status.map_or(round.manifest().times.cutoff_ms, |status| status.cutoff_ms);
    if !is_closed && !map.history().is_matched(round.id()) {
        map = match_old_boards(map, &round, &plan, args)?;
    }
    if stage.is_some() {
        block_on(restore::lost_changes(&round, &mut map, KEY_PATIENCE))?;
    } else if !unapproved && !map.confirmed().is_empty() {
        eprintln!("{}", restore::UNANSWERED);
    }

    let rivals = if stage.is_some() { finish::opened_rivals(&round)? } else { Vec::new() };

    let (mut words, mut listing) = (String::new(), None);
    if is_organiser {
        let built = pages::write(&plan, &round, &hosts, key_receipt)?;
        words += &format!("{built}\n");
        listing = Some(built);
    }

    if roll::letters_are_forgotten()? {
        words += "The letters were made, and their secret is destroyed. To replace one, run `parmix issuer reissue`.";
    } else if is_closed {
        words += "The round has closed, so no letters were written.\nNext: `parmix finish`.";
    } else {
        let credentials = Credentials::checked(&plan, &round, &map)?;
        if is_first_time {
            Office::open(&plan.federation)?.note_letters(round.id())?;
        }
        let left_out = credentials.write_letters(&plan, &round, &mut map, cutoff_ms, &hosts)?;
        words += &about_letters(&plan, &round, is_organiser, &left_out);
    }
    for (rival, _) in rivals.iter().filter(|(_, stage)| *stage == Stage::Intake) {
        eprintln!(
            "WARNING: round {rival:.12} of this vote still takes ballots, so members can vote in both. Have the \
             bodies abort one of the two now, or the vote will have two results."
        );
    }
    output.done(json!({"round": round.id(), "pages": listing}), words)
}

/// Fails unless the round has every change on the boards of those that it replaces, whoever has noted it.
fn match_old_boards(mut map: Map, round: &Arc<Round>, plan: &Plan, args: &Args) -> Result<Map> {
    let office = (map.id == IssuerId(0)).then(|| Office::open(&plan.federation)).transpose()?;
    let proposed = office.and_then(|office| office.proposed(round.id()).ok());
    // Without the federation's folder, only the nodes can tell for certain.
    let is_correction = proposed.map(|proposed| proposed.replaces.is_some());
    if is_correction != Some(false) {
        let is_correction = is_correction.is_some() || map.history().knows_other_than(round.id());
        if args.unapproved {
            ensure!(
                !is_correction || args.without_changes,
                "this round replaces another, whose roll can change until the bodies have approved this one. Wait \
                 for them. Or give --without-changes too, and send no letter until `parmix invite` has passed \
                 without either option"
            );
            eprintln!(
                "If this round replaces another, run `parmix invite` again before you send any letter."
            );
            return Ok(map);
        }
        drop(map);
        take_over_unnoted(round, plan, args)?;
        map = Map::open(round)?;
        block_on(earlier::refuse_owed(&map, round, plan))?;
    }
    map.take_over([Event::Matched(round.id())]);
    map.save().map(|()| map)
}

fn take_over_unnoted(round: &Arc<Round>, plan: &Plan, args: &Args) -> Result<()> {
    let unnoted = block_on(old_boards::unnoted(round, plan, KEY_PATIENCE)).context(
        "the nodes must show the changes to a replaced round's roll; try again when more of them run this round, \
         or else give --without-changes",
    );
    if unnoted.as_ref().is_ok_and(|it| it.has_strange_changes) {
        eprintln!(
            "WARNING: members were revoked or given paper in a round that this one replaces, and this folder \
             cannot tell who. Each can vote with a new letter until that change is made again, as must any \
             addition be. See to that, with any other issuer, before you send the letters."
        );
    }
    let trouble = match unnoted {
        Ok(unnoted) => unnoted.take_over()?,
        Err(error) if args.without_changes => Some(error.root_cause().to_string()),
        Err(error) => return Err(error),
    };
    match trouble {
        Some(trouble) if args.without_changes => eprintln!("Warning: {trouble}"),
        Some(trouble) => bail!(trouble),
        None => {}
    }
    Ok(())
}

/// No letter of a round works once the bodies have approved its replacement. They may never do so, and only the
/// organiser can know that.
fn is_still_wanted(plan: &Plan, round: &Round) -> Result<bool> {
    let office = Office::open(&plan.federation)?;
    let latest = office.latest_of(round.id())?;
    if latest == round.id() {
        return Ok(true);
    }
    let Proposed { folder, has_letters, .. } = office.proposed(latest)?;
    let replaced =
        format!("round {latest:.12}, which was proposed from {folder}, replaces this one");
    ensure!(!has_letters, "{replaced}, and has its own letters");
    confirm(&format!(
        "WARNING: {replaced}. Once the bodies approve that, none of this round's letters works.\n\
         Have the bodies turned that round down for good?"
    ))
}

async fn fetch_key_receipt(round: &Arc<Round>) -> Result<Option<Vec<u8>>> {
    let client = Client::new(round.clone(), vec![], Options::default())?;
    let end = Instant::now() + KEY_PATIENCE;
    while let Ok(answer) = tokio::time::timeout_at(end.into(), client.certified_key()).await {
        match answer {
            Ok((_, receipt)) => return Ok(Some(receipt.to_bytes())),
            Err(_) if Instant::now() >= end => break,
            Err(_) => tokio::time::sleep(KEY_PAUSE).await,
        }
    }
    Ok(None)
}

async fn fetch_status(round: &Arc<Round>, patience: Duration) -> Result<Status> {
    let client = Client::new(round.clone(), vec![], Options::default())?;
    let end = Instant::now() + patience;
    loop {
        match client.overview().await {
            Err(_) if Instant::now() < end => tokio::time::sleep(KEY_PAUSE).await,
            status => return Ok(status?),
        }
    }
}

fn aborted() -> ExitCode {
    eprintln!("The round was aborted, so nothing was written. Send no letters.");
    Exit::Aborted.into()
}

fn waiting(round: &Round) -> String {
    let deal_by_ms = round.manifest().times.deal_by_ms;
    let who = if unix_ms() < deal_by_ms {
        format!("It waits for every server until {}, and then for enough of them", utc(deal_by_ms))
    } else {
        "It waits for enough bodies to approve it".to_owned()
    };
    format!(
        "The round has not started, so nothing was written. {who}.\n\
         `parmix propose` shows who has approved. Run `parmix invite` again later."
    )
}

fn about_letters(plan: &Plan, round: &Round, is_organiser: bool, left_out: &[String]) -> String {
    let (dir, merge_file) = (letters::FOLDER, letters::MERGE_FILE);
    let (members, vote) = (round.manifest().members, Terms::of(round.manifest()).vote);
    let mut words = format!(
        "Wrote the codes of {} to {dir}/{merge_file}, for a mail merge. Whoever has them can {vote}.\n",
        count(members as usize - left_out.len(), "member")
    );
    if plan.printed_letters {
        words += &format!("The same are in {dir}/*.html, as letters to print from a browser.\n");
    }
    if !left_out.is_empty() {
        words += &format!(
            "These get no letter, since you have revoked, moved, reissued or marked them: {}. Send a member who was \
             moved or reissued the code that `parmix issuer` gave.\n",
            some_of(left_out)
        );
    }
    if round.issuer_count() == 2 {
        if is_organiser {
            words += "Give manifest.json to the second issuer, who runs `parmix invite` too.\n";
        }
        words +=
            "Send no letter until both issuers have run this, and share no printer or mailer.\n";
    }
    words
        + "Next: try one link on a phone, send the letters, and destroy them here with `parmix forget`.\n\
           After the cutoff: `parmix finish`."
}

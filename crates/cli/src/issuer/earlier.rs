//! Taking over the changes to the roll from the round that a correction replaces.

use std::{
    ffi::OsStr,
    fs, io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use parmix_client::{Client, Options, Slot, printable};
use parmix_crypto::{MemberId, RoundId, sign::VerifyingKey};
use parmix_protocol::Round;

use super::{
    history::{Balance, Change, Event, History, Owed},
    map::{self, Map},
    restore,
};
use crate::{
    files::{self, MANIFEST},
    output::{count, some_of},
    plan::Plan,
    source::block_on,
};

const LOOK_UPS_AT_ONCE: usize = 16;
/// In a replaced round's folder, a file of this name and a correction's id holds the path of that one's folder.
const ADDRESS: &str = "corrected-by-";

#[derive(clap::Args)]
#[group(id = "earlier")]
pub struct Args {
    /// In a correction: where your folder of the replaced round is now, and each copy of it that has made changes
    #[arg(long, value_name = "FOLDER")]
    pub changes_from: Vec<PathBuf>,
    // Lets a correction go ahead without the earlier folder. Off, since a lost revocation or mark
    // then goes unnoticed. Use it only if that folder is gone for good. There is no gain to
    // measure. See journal/bug-64-correction-undoes-changes.md.
    /// Go on though such a folder is lost, or was another issuer's. Make its changes to the roll again yourself
    #[arg(long)]
    pub without_changes: bool,
}

/// What to do when the changes of `round` cannot be read.
fn advice(round: RoundId) -> String {
    format!(
        "this replaces round {round:.12}, whose revocations, paper marks and additions must not be lost. Name \
         your folder of that round with --changes-from FOLDER, or give --without-changes if there is none"
    )
}

/// A round that is being replaced, with the key that this issuer had in it.
pub struct Source {
    pub round: RoundId,
    pub key: VerifyingKey,
    /// Where this issuer's folder of it was, if that is known.
    pub folder: Option<PathBuf>,
}

/// The events in the folders of a `chain` of corrected rounds, the newest first, and where they came from. `own` is
/// this folder's key. The newest round's folder must be found, since it has all that the older ones had by then.
pub fn read(chain: &[Source], own: VerifyingKey, args: &Args) -> Result<Vec<Event>> {
    let Some(newest) = chain.first() else { return Ok(Vec::new()) };
    let named = args.changes_from.iter().map(|folder| read_folder(chain, folder));
    let mut found = named.collect::<Result<Vec<_>>>().with_context(|| advice(newest.round))?;
    let mut folders = Vec::from_iter(chain.iter().filter_map(|source| source.folder.as_deref()));
    folders.dedup();
    let here = Path::new(".").canonicalize()?;
    // A folder that has gone, or is another round's by now, is missed below if it is needed.
    found
        .extend(folders.into_iter().filter(|&it| it != here).flat_map(|it| read_folder(chain, it)));
    found.sort_by_key(|&(at, _)| at);

    let was_copied = own_history()?.sources().iter().any(|&(round, ..)| round == newest.round);
    let is_known = newest.key == own || was_copied || found.first().is_some_and(|&(at, _)| at == 0);
    ensure!(is_known || args.without_changes, advice(newest.round));
    let events = Vec::from_iter(found.into_iter().flat_map(|(_, events)| events));
    if !args.without_changes {
        refuse_unknown_changes(chain, &events)?;
    }
    Ok(events)
}

/// Notes the `events` that [`read`] gave, and copies the rolls of their folders. Only the old rolls put a name to a
/// change on an old board, and those folders may be gone by then. They also tell who abstained, so a draft gets none.
pub fn keep(events: Vec<Event>) -> Result<()> {
    for event in &events {
        if let Event::Copied { folder, key, .. } = event
            && let folder = Path::new(OsStr::from_bytes(folder))
            && map::history_in(folder).is_ok_and(|(found, _)| found.0 == *key)
        {
            map::copy_rolls(folder)?;
        }
    }
    map::note_events(events)
}

/// A copy of a folder notes its changes only there, and a backup lacks the latest. While an old board is still
/// running, its count shows that.
fn refuse_unknown_changes(chain: &[Source], events: &[Event]) -> Result<()> {
    let mut history = own_history()?;
    events.iter().for_each(|event| _ = history.insert(event.clone()));
    let folders = history.sources().into_iter().map(|(_, folder, _)| folder).chain([".".into()]);
    let mut rounds = Vec::from_iter(folders.flat_map(|it| files::read_round(&it.join(MANIFEST))));
    for source in chain {
        let Some(at) = rounds.iter().position(|round| round.id() == source.round) else { continue };
        let round = Arc::new(rounds.swap_remove(at));
        let issuers = &round.manifest().issuing.issuers;
        let Some(own) = issuers.iter().position(|it| it.key == source.key) else { continue };
        let (made, unanswered) = history.sent_to(source.round);
        let (on_board, noted) = block_on(async {
            let client = Client::new(round, vec![], Options::default())?;
            let statuses = client.statuses().await.into_iter();
            let counts = statuses.map(|status| status.ok()?.roll_changes.get(own).copied());
            let on_board = client.attested(counts).unwrap_or(0) as usize;
            if on_board <= made {
                return Ok((on_board, made));
            }
            let shown =
                stream::iter(unanswered).map(|(slot, change)| is_shown(&client, own, slot, change));
            let shown: Vec<_> = shown.buffered(LOOK_UPS_AT_ONCE).collect().await;
            Ok((on_board, made + shown.into_iter().filter(|&it| it).count()))
        })?;
        ensure!(
            on_board <= noted,
            "the board of round {:.12} has {on_board} revocations, paper marks and additions of yours, and only \
             {noted} are noted here. Name each copy of its folder that has made some with --changes-from FOLDER. \
             If a copy is lost, list them there with `parmix issuer look-up --list`, give --without-changes, and \
             make them again yourself",
            source.round
        );
    }
    Ok(())
}

/// Whether the board may have a change that got no answer. One that never arrived would make up for another copy's in
/// the count.
async fn is_shown(client: &Client, issuer: usize, slot: MemberId, change: &Change) -> bool {
    let halves = match client.look_up(slot).await {
        Ok(Slot::Unused { halves, .. }) => halves,
        // A used slot no longer shows whether one of two issuers had revoked it. Stopping is the safe guess.
        Ok(Slot::Used(_)) => return matches!(change, Change::Add { .. }),
        Err(_) => return false,
    };
    halves.get(issuer).is_some_and(|half| match change {
        Change::Add { .. } => half.version > 0,
        Change::Revoke { .. } => half.revoked,
        Change::Paper => half.paper,
        Change::Drop | Change::DropPaper => false,
    })
}

/// The events in a folder, and the position of its round in the `chain`.
fn read_folder(chain: &[Source], folder: &Path) -> Result<(usize, Vec<Event>)> {
    let (key, history) = map::history_in(folder)?;
    let source = chain.iter().enumerate().find(|(_, source)| source.key == key);
    let (at, &Source { round, .. }) =
        source.with_context(|| format!("{} holds another round's secret", folder.display()))?;
    let folder = folder.canonicalize()?.as_os_str().as_bytes().to_vec();
    Ok((at, [vec![Event::Copied { round, folder, key: key.0 }], history.into_events()].concat()))
}

/// The old round goes on until the bodies have approved the new one, so its folder may have more changes by now.
/// This must not be called with a [`Map`] open. With `can_do_without`, a folder that cannot be read stops nothing.
pub fn read_again(can_do_without: bool) -> Result<Vec<Event>> {
    let mut events = Vec::new();
    for (round, folder, key) in own_history()?.sources() {
        let is_gone = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
        match map::history_in(&folder) {
            Ok((found, history)) if found.0 == key => events.extend(history.into_events()),
            Err(error) if !error.downcast_ref().is_some_and(is_gone) => {
                let error = error.context(format!(
                    "cannot read the changes of round {round:.12} in {}; mend that folder, or check its changes \
                     yourself and move it away",
                    folder.display()
                ));
                if !can_do_without {
                    return Err(error);
                }
                // The running round must not depend on a folder that is no longer in use.
                eprintln!("Warning: {error:#}. Going on without any new ones.");
            }
            _ if can_do_without => {}
            _ => eprintln!(
                "Warning: round {round:.12} is no longer in {}. Any change that was made there after this \
                 correction was proposed is not known here.",
                folder.display()
            ),
        }
    }
    events.extend(read_corrections()?);
    Ok(events)
}

/// Tells the replaced rounds' folders where `round` keeps its changes. They are owed there if it is aborted.
pub fn leave_address(round: RoundId, map: &Map) {
    let Ok(here) = Path::new(".").canonicalize() else { return };
    for (_, folder, _) in map.history().sources() {
        let (file, address) =
            (folder.join(format!("{ADDRESS}{round}")), here.as_os_str().as_bytes());
        if folder != here
            && folder.join(map::FILE).exists()
            && !fs::read(&file).is_ok_and(|known| known == address)
            && let Err(error) = files::replace(&file, address)
        {
            eprintln!(
                "Warning: {error:#}. If this round is aborted, that folder will not know of its changes."
            );
        }
    }
}

/// The changes that were made in the corrections of this folder's round.
fn read_corrections() -> Result<Vec<Event>> {
    let mut events = Vec::new();
    for entry in fs::read_dir(".")? {
        let name = entry?.file_name();
        let round = name.to_str().and_then(|name| name.strip_prefix(ADDRESS)?.parse().ok());
        let Some(round) = round else { continue };
        let address = fs::read(&name)?;
        match map::history_in(Path::new(OsStr::from_bytes(&address))) {
            Ok((_, history)) => events.extend(history.into_changes_in(round)),
            Err(error) => eprintln!(
                "Warning: {error:#}. Check yourself that each change to the roll of the correction {round:.12} \
                 was made here too, and delete {}.",
                name.display()
            ),
        }
    }
    Ok(events)
}

/// The events in copies of this folder, or of a folder that it has taken events from.
pub fn read_copies(round: RoundId, copies: &[PathBuf]) -> Result<Vec<Event>> {
    let (key, history) = map::history_in(Path::new("."))?;
    let mut chain = vec![Source { round, key, folder: None }];
    for (round, _, key) in history.sources() {
        chain.push(Source { round, key: VerifyingKey(key), folder: None });
    }
    let mut events = Vec::new();
    for folder in copies {
        events.extend(read_folder(&chain, folder)?.1);
    }
    Ok(events)
}

fn own_history() -> Result<History> {
    Ok(map::history_in(Path::new("."))?.1)
}

/// What `propose` says of the changes that `round` would lack, with `events` from another folder.
pub fn warning(round: &Round, plan: &Plan, events: &[Event]) -> Result<String> {
    let mut map = Map::open(round)?;
    map.take_over(events.to_vec());
    let Balance { owed, left, .. } = map.balance(round, plan);
    let mut words = String::new();
    if !left.is_empty() {
        let ids = Vec::from_iter(left.iter().map(|id| printable(&String::from_utf8_lossy(id))));
        words += &format!(
            "\nThese ids were revoked, and are not in this list: {}. Check that none of those people is in it \
             under another id.\n",
            ids.join(", ")
        );
    }
    if !owed.is_empty() {
        words += &format!("\nWARNING: {}\n", describe(&owed));
    }
    Ok(words)
}

/// Fails while the round lacks a change of the rounds that it replaces.
pub async fn refuse_owed(map: &Map, round: &Arc<Round>, plan: &Plan) -> Result<()> {
    let Balance { owed, made_again, .. } = map.balance(round, plan);
    ensure!(owed.is_empty(), describe(&owed));
    if round.issuer_count() == 1 || map.has_letters() {
        return Ok(());
    }
    // The other issuer may be new to the vote, and then only the board shows whether it has done its half.
    let (client, mut halved) =
        (Client::new(round.clone(), vec![], Options::default())?, Vec::new());
    for change in made_again {
        let who = map.order.pseudonym(&change.id);
        let slot = map.late(&who).last().copied().or_else(|| map.people.slot(round, &who));
        let Some(slot) = slot else { continue };
        let found =
            restore::look_up(&client, slot, map.confirmed_in(slot), restore::Check::Done).await?;
        let Slot::Unused { halves, .. } = found else { continue };
        let is_filled = slot.0 < round.manifest().members || halves.iter().all(|it| it.version > 0);
        let is_whole = match change.change {
            Change::Revoke { .. } => !is_filled || halves.iter().all(|half| half.revoked),
            Change::Add { .. } | Change::Paper | Change::Drop | Change::DropPaper => is_filled,
        };
        halved.extend((!is_whole).then_some(change));
    }
    ensure!(
        halved.is_empty(),
        "the other issuer has yet to do its half of these, and until then {}",
        describe(&halved)
    );
    Ok(())
}

/// What to say if a replaced round has had changes since this one's letters were made.
pub fn owed_after_letters(map: &Map, round: &Round, plan: &Plan) -> Option<String> {
    let owed = if map.has_letters() { map.balance(round, plan).owed } else { Vec::new() };
    (!owed.is_empty()).then(|| {
        format!(
            "this round lacks changes that were made to another round of this vote after the letters: {}. Make each again, \
             or give it up with `parmix issuer drop ID`.",
            some_of(&Vec::from_iter(owed.iter().map(ToString::to_string)))
        )
    })
}

fn describe(owed: &[Owed]) -> String {
    let mut words = format!(
        "this round lacks {} that you made to the roll of a round that it replaces:\n",
        count(owed.len(), "change")
    );
    for change in owed {
        words += &format!("  {change}\n");
    }
    words
        + "It gets no letters until each is made again with `parmix issuer` once the round has started, is in \
           the members' list, or is given up with `parmix issuer drop ID`."
}

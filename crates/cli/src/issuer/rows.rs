//! The issuer's commands that work on the desk's store: its rows, and its other copies.

use std::{fmt::Write, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Result, ensure};
use parmix_client::printable;
use parmix_office::{
    Refusal,
    issuer::{
        amend::Amendment,
        copies::{self, Merged},
        desk::{Counter, Named, Visit},
        import::{Difference, Import, LOST_WRITES, Listing, MOST_LISTED, PassedOver, Settled},
        post,
    },
    log::Authors,
    output::count,
};
use serde_json::json;

use crate::{
    exit::Exit,
    output::{Output, confirm},
    terminal::{here, user},
};

/// So many lines of each kind are shown. `--json` has more.
const SHOWN: usize = 40;
const CONFLICTS: &str = "CONFLICTS. No code goes to these members until `parmix issuer amend` or `import --list` says which is right";

#[derive(clap::Args)]
pub struct StoreArgs {
    /// How long to keep trying
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    patience: u16,
    #[command(flatten)]
    pub output: Output,
}

#[derive(clap::Args)]
pub struct ImportArgs {
    /// A list with the rows of some members, which also settles their conflicts [default: the members' list]
    #[arg(long, value_name = "FILE")]
    list: Option<PathBuf>,
    #[command(flatten)]
    store: StoreArgs,
}

#[derive(clap::Args)]
pub struct AmendArgs {
    /// The member's id
    id: String,
    /// A heading and its new value, such as email=ann@example.org. Give it once for each cell
    #[arg(long, value_name = "HEADING=VALUE", required = true, value_parser = heading_and_value)]
    set: Vec<(String, String)>,
    #[command(flatten)]
    store: StoreArgs,
}

#[derive(clap::Args)]
pub struct MergeArgs {
    /// The other copy of this folder. It is only read
    folder: PathBuf,
    #[command(flatten)]
    store: StoreArgs,
}

fn heading_and_value(text: &str) -> Result<(String, String), &'static str> {
    let (heading, value) =
        text.split_once('=').ok_or("write the heading, an equals sign and the value")?;
    Ok((heading.into(), value.into()))
}

impl StoreArgs {
    pub fn visit(&self) -> Visit {
        Visit::of(Named::Nobody, Duration::from_secs(self.patience.into()))
    }

    fn counter(&self) -> Result<Counter> {
        Counter::for_no_round(&here(), &self.visit())
    }
}

/// Adds a heading and the first few of its `len` lines, unless it has none.
fn section(words: &mut String, heading: &str, len: usize, lines: impl Iterator<Item = String>) {
    if len > 0 {
        let _ = writeln!(words, "{heading} ({len}):");
        lines.take(SHOWN).for_each(|line| _ = writeln!(words, "  {}", printable(&line)));
    }
    if len > SHOWN {
        let most = if len > MOST_LISTED { format!(" up to {MOST_LISTED}") } else { String::new() };
        let _ = writeln!(words, "  and {} more, which --json lists{most}", len - SHOWN);
    }
}

fn listing<T>(words: &mut String, heading: &str, found: &Listing<T>, line: impl Fn(&T) -> String) {
    section(words, heading, found.total, found.first.iter().map(line));
}

fn passed_over(PassedOver { id, why }: &PassedOver) -> String {
    format!("{id}: {why}")
}

/// What to add, on lines of its own, while this copy lacks writes.
fn losses(counter: &Counter) -> Result<String> {
    let (lost, mut words) = (counter.lost_addresses()?, "\n".to_owned());
    let heading = "LOST ADDRESSES. No code goes to these members until an import brings that address, or `parmix issuer amend` gives one";
    let line = |(id, channel): &(Option<String>, _)| {
        format!("{}: {channel}", id.as_deref().unwrap_or("a late member with no row here"))
    };
    section(&mut words, heading, lost.len(), lost.iter().map(line));
    if counter.store()?.has_lost_writes()? {
        let _ = writeln!(words, "No code is sent to anybody, since {LOST_WRITES}.");
    }
    Ok(words.trim_end().into())
}

pub async fn import(ImportArgs { list, store }: ImportArgs) -> Result<ExitCode> {
    let counter = store.counter()?;
    counter.catch_up().await?;
    let (import, mut words) = (Import::of(&counter, list.as_deref()).await?, String::new());
    let changed = |Difference { id, heading, on_file, given }: &_| {
        format!("{id} {heading}: {on_file:?} becomes {given:?}")
    };
    let kept = |Difference { id, heading, on_file, given }: &_| {
        format!("{id} {heading}: {on_file:?} stays, and the list has {given:?}")
    };
    let settled = |Settled { id, heading, stands, dropped }: &_| {
        format!("{id} {heading}: {stands:?} stands, and {dropped:?} is dropped")
    };
    let conflict = |Difference { id, heading, on_file, given }: &_| {
        format!("{id} {heading}: {on_file:?} is on file, and {given:?} is against it")
    };
    section(&mut words, "New headings", import.headings.len(), import.headings.iter().cloned());
    listing(&mut words, "Changed", &import.changed, changed);
    listing(&mut words, "In conflict until now", &import.settled, settled);
    listing(&mut words, CONFLICTS, &import.conflicts, conflict);
    let heading = "Filed, so that they can be sent their codes";
    listing(&mut words, heading, &import.filed, String::clone);
    let heading =
        "Kept as the desk has them; `parmix issuer amend`, `import --list` or `move` changes one";
    listing(&mut words, heading, &import.kept, kept);
    listing(&mut words, "Passed over", &import.passed_over, passed_over);
    let heading = "In the list, with no vote; `parmix issuer add` gives one";
    listing(&mut words, heading, &import.without_vote, String::clone);
    let heading = "Not in the list, and keeping their vote; `parmix issuer revoke` takes it";
    listing(&mut words, heading, &import.missing, String::clone);
    if import.has_changes() {
        if import.follows_loss {
            words += "This copy has taken over without the desk's latest changes. Nothing shows whose addresses those \
                      replaced, so say yes only if your list has them, or you have made them again with `parmix issuer amend`.\n";
        }
        eprint!("{words}");
        ensure!(confirm("Send their codes to these rows from now on?")?, "nothing was imported");
        words = "The list is imported. `parmix mail` sends their codes to those whose mailbox has changed.".into();
        if import.conflicts.total > 0 {
            words += "\nThe members with CONFLICTS get none until you have settled those.";
        }
    } else {
        words += "No row has changed.";
    }
    import.apply(&counter).await?;
    words += &losses(&counter)?;
    store.output.done(&import, words)
}

pub async fn amend(AmendArgs { id, set, store }: AmendArgs) -> Result<ExitCode> {
    let cells = set.iter().map(|(heading, value)| (heading.as_str(), value.as_str())).collect();
    Amendment { id: &id, cells, authors: Authors::alone(&user()), ticket: None }
        .apply(&store.counter()?)
        .await?;
    let id = printable(&id);
    let words = format!(
        "{id} has the new row, and keeps their code. If a letter went astray, reissue it too."
    );
    store.output.done(json!({"id": id, "state": "mended"}), words)
}

pub async fn merge(MergeArgs { folder, store }: MergeArgs) -> Result<ExitCode> {
    let mut counter = store.counter()?;
    let mut merged = copies::merge(&mut counter, &here().within(&folder))?;
    let (finished, mut words) = (merged.finish(&counter).await, String::new());
    let conflict = |Difference { id, heading, on_file, given }: &_| {
        format!("{id} {heading}: {on_file:?} here, and {given:?} there")
    };
    let Merged { taken, conflicts, lookalikes, .. } = &merged;
    section(&mut words, "Taken from the other copy", taken.len(), taken.iter().cloned());
    section(&mut words, CONFLICTS, conflicts.len(), conflicts.iter().map(conflict));
    section(
        &mut words,
        "These may have TWO VOTES",
        lookalikes.len(),
        lookalikes.iter().map(passed_over),
    );
    if !merged.letters_left.is_empty() {
        let _ = writeln!(
            words,
            "The other copy has letters in {}. Unless those were posted, send their members' codes again from here.",
            printable(&merged.letters_left.join(", "))
        );
    }
    if merged.requests_left > 0 {
        let requests = count(merged.requests_left, "request");
        let _ = writeln!(
            words,
            "The other copy has not finished {requests}. Make any that is still needed again, here."
        );
    }
    words += match (merged.is_stale, &finished) {
        (true, _) => {
            "It is merged, but this copy still lacks later changes. Merge the same one again if it has worked meanwhile, or else the copy that has."
        }
        (_, Err(_)) => "It is merged.",
        (_, Ok(())) => {
            "It is merged, and this copy is in charge. Run `parmix forget --everything` in the other."
        }
    };
    store.output.print(&merged, words)?;
    finished?;
    let needs_a_person =
        merged.is_stale || !merged.conflicts.is_empty() || !merged.lookalikes.is_empty();
    Ok(if needs_a_person { Exit::Wrong.into() } else { ExitCode::SUCCESS })
}

pub async fn take_over(store: StoreArgs) -> Result<ExitCode> {
    let counter = store.counter()?;
    match counter.require_in_charge().await {
        Err(error) if Refusal::of(&error) == Some(&Refusal::StaleCopy) => eprintln!(
            "Another copy of this desk has made changes that this one lacks. Its changes to the roll stand. But its changed \
             addresses are lost, and so are its late members' rows. Those members get no code until you give them again.\n\
             If you have that copy, run `parmix issuer merge` with its folder instead."
        ),
        Err(error) => return Err(error),
        Ok(()) => eprintln!(
            "This copy has every change. Taking over only shuts out any other that has them too."
        ),
    }
    ensure!(confirm("Put this copy in charge?")?, "nothing was changed");
    counter.take_over().await?;
    post::follow_all(&here()).await?;
    let words = format!("This copy is in charge.{}", losses(&counter)?);
    store.output.done(json!({"state": "in-charge", "lost": counter.lost_addresses()?}), words)
}

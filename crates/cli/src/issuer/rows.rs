//! The issuer's commands that work on the desk's store: its rows, and its other copies.

use std::{fmt::Write, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Result, ensure};
use parmix_client::printable;
use parmix_office::{
    Refusal,
    issuer::{
        copies,
        desk::{Counter, Named, Visit},
        import::{Amendment, Difference, Import, PassedOver, Settled},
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

/// So many lines of each kind are shown. `--json` has them all.
const SHOWN: usize = 40;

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
    /// A list with the rows of some members [default: the members' list]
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

/// Adds a heading and the first few of its lines, unless it has none.
fn section(words: &mut String, heading: &str, lines: impl ExactSizeIterator<Item = String>) {
    let len = lines.len();
    if len > 0 {
        let _ = writeln!(words, "{heading} ({len}):");
        lines.take(SHOWN).for_each(|line| _ = writeln!(words, "  {}", printable(&line)));
    }
    if len > SHOWN {
        let _ = writeln!(words, "  and {} more, which --json lists", len - SHOWN);
    }
}

fn passed_over(PassedOver { id, why }: &PassedOver) -> String {
    format!("{id}: {why}")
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
    section(&mut words, "New headings", import.headings.iter().cloned());
    section(&mut words, "Changed", import.changed.iter().map(changed));
    section(&mut words, "In conflict until now", import.settled.iter().map(settled));
    section(
        &mut words,
        "Filed as the list has them, so that they can be sent their codes",
        import.filed.iter().cloned(),
    );
    section(
        &mut words,
        "Kept as the desk has them; `parmix issuer amend` or `move` changes one",
        import.kept.iter().map(kept),
    );
    section(
        &mut words,
        "Passed over; `parmix issuer amend` changes a member's row",
        import.passed_over.iter().map(passed_over),
    );
    section(
        &mut words,
        "In the list, with no vote; `parmix issuer add` gives one",
        import.without_vote.iter().cloned(),
    );
    section(
        &mut words,
        "Not in the list, and keeping their vote; `parmix issuer revoke` takes it",
        import.missing.iter().cloned(),
    );
    if import.has_changes() {
        eprint!("{words}");
        ensure!(confirm("Send their codes to these rows from now on?")?, "nothing was imported");
        words = "The list is imported. `parmix mail` sends their codes to those whose mailbox has changed.".into();
    } else {
        words += "No row has changed.";
    }
    import.apply(&counter).await?;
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
    section(&mut words, "Taken from the other copy", merged.taken.iter().cloned());
    section(
        &mut words,
        "CONFLICTS. No code goes to these members until `parmix issuer amend` or `import` says which is right",
        merged.conflicts.iter().map(conflict),
    );
    section(&mut words, "These may have TWO VOTES", merged.lookalikes.iter().map(passed_over));
    if merged.requests_left > 0 {
        let requests = count(merged.requests_left, "request");
        let _ = writeln!(
            words,
            "The other copy has not finished {requests}. Make any that is still needed again, here."
        );
    }
    words += match (merged.is_stale, &finished) {
        (true, _) => "It is merged. A third copy has later changes, so merge that too.",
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
             addresses are lost, so a code could go to an old one, and so are its late members' rows.\n\
             If you have that copy, run `parmix issuer merge` with its folder instead."
        ),
        Err(error) => return Err(error),
        Ok(()) => eprintln!(
            "This copy has every change. Taking over only shuts out any other that has them too."
        ),
    }
    ensure!(confirm("Put this copy in charge?")?, "nothing was changed");
    counter.take_over().await?;
    let words = "This copy is in charge. Before it sends any code, `parmix issuer import` your newest list of members.";
    store.output.done(json!({"state": "in-charge"}), words)
}

//! `parmix comments`: which comments a node's page and search show.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::Result;
use parmix_crypto::{Digest, RoundId};
use parmix_record::Record;
use parmix_server::folder::{Moderation, RoundState};
use serde_json::json;

use super::place::NodeRound;
use crate::{
    output::Output,
    source,
    table::{Key, Table},
    terms::Terms,
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    round: NodeRound,
    // Lets the public read and search the comments on this node's page. Off, since the operator
    // answers for what they say. Turn it on once someone has read them. See
    // journal/hiding-comments.md.
    /// Show comments, except those that are hidden
    #[arg(long, conflicts_with = "withhold")]
    show: bool,
    /// Show none, as at first
    #[arg(long)]
    withhold: bool,
    /// The comments to hide, in place of any earlier list: the output of `parmix result --comments`,
    /// with its heading and only their rows left
    #[arg(long, value_name = "FILE", requires = "record")]
    hide: Option<PathBuf>,
    /// The round's record, to make sure that each row is a comment in it
    #[arg(long, value_name = "DIR", requires = "hide")]
    record: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let folder = args.round.find(&[RoundState::Approved, RoundState::Retired])?;
    let round = folder.id();
    let mut moderation = folder.moderation()?;
    if let Some((list, record)) = args.hide.as_ref().zip(args.record.as_ref()) {
        moderation.hidden = read_list(list, record, round)?;
    }
    moderation.show = args.show || (moderation.show && !args.withhold);
    folder.set_moderation(&moderation)?;

    let Moderation { show, hidden } = moderation;
    let comment = Terms::of(folder.manifest()?.manifest()).comment;
    let words = format!(
        "This node {} Texts on its list to hide: {}.\n\
         Anyone can still read every {comment} in the record, which this node serves too.",
        if show {
            format!("shows {comment}s.")
        } else {
            format!("shows no {comment}s until you give --show.")
        },
        hidden.len(),
    );
    args.output.done(json!({"show": show, "hidden": hidden.len()}), words)
}

/// A row that matches no comment is refused: the comment that was meant would stay in view.
fn read_list(path: &Path, record: &Path, round: RoundId) -> Result<BTreeSet<Digest>> {
    let key = Key {
        heading: "comment",
        advice: "keep the first line of `parmix result --comments`",
        is_prose: true,
    };
    let table = Table::read(&crate::terminal::here(), path, key)?;
    let column = table.column(key.heading)?;
    let rows = table.rows().enumerate();
    let mut unmatched =
        BTreeMap::from_iter(rows.map(|(at, row)| (Moderation::fingerprint(row.cell(column)), at)));
    let hidden = unmatched.keys().copied().collect();

    let record = Record::open(record)?;
    source::expect(record.round(), Some(round))?;
    for outputs in record.outputs() {
        for ballot in outputs?.into_iter().filter_map(|output| output.ballot) {
            unmatched.remove(&Moderation::fingerprint(&ballot.comment));
        }
    }
    let rows = BTreeSet::from_iter(unmatched.into_values());
    let problem =
        |row| format!("{}: no comment in the record has exactly this text", table.place(row));
    table.refuse(&Vec::from_iter(rows.into_iter().map(problem))).map(|()| hidden)
}

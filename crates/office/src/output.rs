//! Printing a command's output, in words or as JSON.

use std::{
    fmt::Display,
    io::{self, BufWriter, Write},
    process::ExitCode,
};

use anyhow::Result;
use jiff::Timestamp;
use parmix_client::printable;
use parmix_protocol::{Round, chain::NodeId};
use serde::Serialize;

#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print JSON, one line for each answer
    #[arg(long)]
    pub json: bool,
}

impl Output {
    pub fn print(self, json: impl Serialize, words: impl Display) -> Result<()> {
        let mut out = BufWriter::new(io::stdout().lock());
        if self.json {
            // A result's rankings are too many to hold as text.
            serde_json::to_writer(&mut out, &json).map_err(io::Error::from)?;
        } else {
            out.write_all(words.to_string().trim_end().as_bytes())?;
        }
        writeln!(out)?;
        Ok(out.flush()?)
    }

    /// Prints a command's final output, and returns success.
    pub fn done(self, json: impl Serialize, words: impl Display) -> Result<ExitCode> {
        self.print(json, words).map(|()| ExitCode::SUCCESS)
    }
}

/// Asks a question on the terminal. Only "yes" is a yes.
pub fn confirm(question: &str) -> Result<bool> {
    eprint!("\n{question} Type yes: ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(answer.trim().eq_ignore_ascii_case("yes"))
}

/// "1 node" or "2 nodes".
pub fn count(number: impl Display, noun: &str) -> String {
    let number = number.to_string();
    format!("{number} {noun}{}", if number == "1" { "" } else { "s" })
}

/// The first few of `names`, and how many more there are.
pub fn some_of(names: &[String]) -> String {
    const SHOWN: usize = 8;
    match names.split_at_checked(SHOWN) {
        Some((first, rest)) if !rest.is_empty() => {
            format!("{} and {} more", first.join(", "), rest.len())
        }
        _ => names.join(", "),
    }
}

pub fn utc(ms: u64) -> String {
    let time = i64::try_from(ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.map_or("the far future".into(), |time| time.strftime("%a %F %T UTC").to_string())
}

pub fn node_name(round: &Round, node: impl Into<NodeId>) -> String {
    let node = node.into();
    format!("{} (node {node})", round.node(node).map_or("?".into(), |it| printable(&it.name)))
}

pub fn node_names(round: &Round, nodes: impl IntoIterator<Item = impl Into<NodeId>>) -> String {
    nodes.into_iter().map(|node| node_name(round, node)).collect::<Vec<_>>().join(", ")
}

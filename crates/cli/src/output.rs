//! Printing a command's output, in words or as JSON.

use std::{
    fmt::Display,
    io::{self, BufWriter, Write},
    process::ExitCode,
};

use anyhow::Result;
pub use parmix_office::output::{count, node_name, node_names, some_of, utc};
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

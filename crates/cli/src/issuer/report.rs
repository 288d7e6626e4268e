//! What an issuer's command says of each member: what was done, or why it was not.

use std::{fs::File, io, os::fd::AsFd, process::ExitCode};

use anyhow::{Context, Result};
use parmix_client::printable;
use parmix_protocol::Stub;
use serde_json::{Value, json};

use super::{desk::Desk, setback::Setback};
use crate::{exit::Exit, output::Output};

pub const NOT_NOTED: &str = "the lines above are true, but could not be noted as done";

/// What became of one member, for a script and for a person.
pub type Report = Result<(Value, String), Setback>;

pub fn add_stub(json: &mut Value, stub: Stub) {
    if let Some(fields) = json.as_object_mut() {
        fields.extend([
            ("desk".into(), json!(stub.desk_name())),
            ("stub".into(), json!(stub.number)),
        ]);
    }
}

/// Shows the reports, and only then saves the notes that call the command's work done.
pub fn conclude(desk: &mut Desk, output: Output, reports: Vec<Report>) -> Result<ExitCode> {
    let exit = show(desk, output, reports)?;
    // If the output goes to a file, that holds the only copy of the new codes.
    let shown = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if shown.metadata()?.is_file() {
        shown.sync_all().context("cannot write the output; run this again")?;
    }
    desk.save().context(NOT_NOTED)?;
    Ok(exit)
}

pub fn show(desk: &Desk, output: Output, reports: Vec<Report>) -> Result<ExitCode> {
    let mut exit = None;
    for (row, report) in reports.into_iter().enumerate() {
        let id = printable(desk.list.given_id(row));
        let (mut json, words) = report.unwrap_or_else(|setback| {
            let why = setback.in_words(desk.terms());
            let (state, verdict, code) = match setback {
                Setback::DoneBefore(slot) => {
                    return (json!({"state": "issued-before", "voter_number": slot}), why);
                }
                Setback::AddedBefore(slot) => {
                    return (json!({"state": "added-before", "voter_number": slot}), why);
                }
                Setback::MadeEarlier(slot, _) => {
                    return (json!({"state": "made-earlier", "voter_number": slot}), why);
                }
                Setback::Unknown(_) | Setback::Unfinished(_) => {
                    ("unknown", "is UNCERTAIN", Exit::Unavailable)
                }
                Setback::Early => ("unknown", "is NOT added yet", Exit::Unavailable),
                Setback::Unwritten => ("unwritten", "has NO letter yet", Exit::Unavailable),
                _ => ("refused", "FAILED", exit.unwrap_or(Exit::Wrong)),
            };
            exit = Some(code);
            let mut json = json!({"state": state, "why": why});
            if let Setback::OnPaper(Some(stub)) = setback {
                add_stub(&mut json, stub);
            }
            (json, format!("{verdict}: {why}"))
        });
        json.as_object_mut().map(|fields| fields.insert("id".into(), json!(id)));
        output.print(json, format!("{id} {words}"))?;
    }
    Ok(exit.map_or(ExitCode::SUCCESS, ExitCode::from))
}

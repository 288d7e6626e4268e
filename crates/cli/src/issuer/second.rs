//! `parmix issuer second`.

use std::process::ExitCode;

use anyhow::Result;
use parmix_client::printable;
use parmix_office::{
    files::MANIFEST,
    issuer::roll::{ROLL_FILE, SUMMARY_FILE, make_as_second},
    plan::Plan,
};
use serde_json::json;

use crate::{output::Output, terminal::here};

pub fn run(output: Output) -> Result<ExitCode> {
    let plan = Plan::read(&here())?;
    let members = make_as_second(&plan)?;
    let words = format!(
        "Both lists hold the same {} members. Keep the files that end in .secret to yourself.\n\
         Your letters will lead to {}. Check that neither issuer controls that page.\n\
         Next: give {ROLL_FILE} and {SUMMARY_FILE} to the first issuer. When it gives you register.json and \
         {MANIFEST}, save them here, and run `parmix invite`.",
        members,
        printable(&plan.ballot_page),
    );
    output.done(json!({"members": members}), words)
}

//! `parmix issuer hand-over`.

use std::process::ExitCode;

use anyhow::Result;
use parmix_office::organiser::line::sign_as_issuer;
use serde_json::json;

use crate::{
    exit::Exit,
    output::{Output, confirm},
    terminal::here,
};

pub fn run(output: Output) -> Result<ExitCode> {
    let signed = sign_as_issuer(&here(), |offer| {
        eprint!("{}", offer.words()?);
        confirm(&format!(
            "Is {:.12} the register that was announced, and is this the folder in which your help desk works?",
            offer.successor.id()
        ))
    })?;
    let Some(missing) = signed else {
        eprintln!("\nNothing was signed. Run this again when you have decided.");
        return Ok(Exit::Unavailable.into());
    };
    let words = format!(
        "Signed, and {missing}.\nYour help desk works again once the new register has started."
    );
    output.done(json!({"successor": here().latest_register()?.id()}), words)
}

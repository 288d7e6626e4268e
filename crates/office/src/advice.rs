//! The next step after each of the library's refusals, for someone with a shell.

use crate::Refusal;

/// An error with its causes, and with the next step if one of them is a refusal.
pub fn in_full(error: &anyhow::Error) -> String {
    let words = format!("{error:#}");
    let Some(refusal) = Refusal::of(error) else { return words };
    words.replacen(&refusal.to_string(), &format!("{refusal}{}", next_step(refusal)), 1)
}

/// It goes on where the refusal's own words end.
fn next_step(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::Busy => "; let it end first",
        Refusal::NotProposed { .. } => "; go to the round's folder, or run `parmix propose` first",
    }
}

//! The desk needs a member's id as it is on file. It names that id, so that no clerk denies a member who gave another spelling.

use parmix_client::printable;

use super::desk::{Counter, Setback};
use crate::{Refusal, names::normalised};

/// Adds to a `refusal` about an id that nobody has, if it is another spelling of a member's.
pub async fn with_hint(counter: &Counter, id: &str, refusal: Refusal) -> anyhow::Error {
    let error = anyhow::Error::new(refusal);
    let found = counter.standing(normalised(id).as_bytes()).await;
    let Err(Setback::Refused(parmix_desk::Refusal::OtherSpelling(other))) = found else {
        return error;
    };
    let other = printable(&String::from_utf8_lossy(&other));
    error.context(format!("if you mean the member {other}, use that id"))
}

//! The next step after the library's refusals, for someone in the console.

use parmix_office::Refusal;

/// An error with its causes, and with the next step if one of them is a refusal.
pub fn in_full(error: &anyhow::Error) -> String {
    match Refusal::of(error).and_then(next_step) {
        Some(step) => format!("{error:#}. {step}"),
        None => format!("{error:#}"),
    }
}

fn next_step(refusal: &Refusal) -> Option<&'static str> {
    use Refusal::*;
    Some(match refusal {
        Busy => "Let it end first. If Approval or Codes shows a question, answer that.",
        NotProposed { .. } | NoChair => "Go to Approval, and propose it first.",
        ChangedSinceProposal => {
            "Undo that under Details or Members, or propose it again under Approval."
        }
        HasOpened { .. } => "To go on with it as it is, undo your changes under Details.",
        OtherRegister => "Go to Approval, and propose it again.",
        FateUnknown { .. } => "Try again when more of them are up.",
        WasHeld { .. } | LettersOfNoRegister { .. } => "Go to Votes, and begin a new one.",
        NeedsSuccessor { .. } => "Go to Votes, and begin a later vote with the same codes.",
        FixedByLetters { .. } => "Undo that change, or begin a new vote with new codes.",
        RollHasChanged { .. } => "Undo your change, and use the help desk.",
        SeriesInForce { .. } => "Ask them to end it, and propose again.",
        NoRoom { .. } => "Give it less time, or call it afterwards.",
        VoteUnderWay { .. } => "Close it first.",
        NothingToForget | NoLetters => "Go to Pages, and make the codes first.",
        StaleCopy => {
            "Whoever runs this machine must run `parmix issuer merge` or `take-over` in this vote's folder."
        }
        ListChanged => {
            "Whoever runs this machine must run `parmix issuer import` in this vote's folder."
        }
        TooEarly { .. } => "Try again then.",
        _ => return None,
    })
}

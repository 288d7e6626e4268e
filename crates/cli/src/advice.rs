//! The next step after each of the library's refusals, for someone with a shell.

use parmix_office::Refusal;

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
        Refusal::NoPlan => "; go to the round's folder, or make one with `parmix new FOLDER`",
        Refusal::FateUnknown { .. } => "; run this again when more of them are up",
        Refusal::Withdrawn { .. } => {
            ". Work in the folder that proposed the correction, or save its manifest.json and register.json here"
        }
        Refusal::HasOpened { .. } => {
            ", with `parmix abort`. The letters and every change to the roll then stay valid"
        }
        Refusal::WasHeld { .. } => {
            ". For another vote with the same letters, the organiser runs `parmix new FOLDER --after THIS_VOTE`"
        }
        Refusal::BadFederation { .. }
        | Refusal::KeysTaken { .. }
        | Refusal::SamePerson
        | Refusal::Settled
        | Refusal::WouldAbort { .. }
        | Refusal::Sent
        | Refusal::NotOnFile
        | Refusal::HalfMoved { .. }
        | Refusal::Withheld { .. }
        | Refusal::OnPaper { .. }
        | Refusal::RevokedHere { .. }
        | Refusal::NoVote { .. }
        | Refusal::CodeForgotten { .. }
        | Refusal::MailDeferred { .. } => "",
        Refusal::StaleCopy => {
            ". Work in that copy, or run `parmix issuer merge` here with its folder. If it is lost, run `parmix issuer \
             take-over`"
        }
        Refusal::ListChanged => ". Run `parmix issuer import`, which shows the differences",
        Refusal::NoFederation => "; if there is none yet, `parmix federation` makes it",

        Refusal::FixedByLetters { .. } => {
            ". Undo that change to round.toml. It would take a new vote with new letters, from `parmix new \
             FOLDER`"
        }
        Refusal::LettersOfNoRegister { .. } => ". Begin a new vote with `parmix new FOLDER`",
        Refusal::NeedsSuccessor { .. } => {
            ". Write the vote again in a folder from `parmix new FOLDER --after THIS_VOTE`, and propose it there"
        }
        Refusal::ChangedByVersion3 => " with `parmix new FOLDER`",
        Refusal::LeftOver { .. } => {
            ", and `parmix finish` would take it for this round's. Move it out of this folder, or begin with \
             `parmix new FOLDER`"
        }
        Refusal::SeriesInForce { .. } => {
            "; ask them to end it with `parmix end-series`, and run this again"
        }
        Refusal::RollHasChanged { .. } => {
            ", so undo your change to the list or to round.toml, and use `parmix issuer add` or `parmix issuer \
             revoke`"
        }
        Refusal::OtherRegister => {
            "; run `parmix propose`, or get both files from the organiser. If parmix 0.3.0 made its letters, go \
             on with that version"
        }
        Refusal::Replaced { .. } => {
            ". Work in the folder that proposed it. If that correction was a mistake, run `parmix propose` here, \
             which replaces it in turn"
        }
        Refusal::ChangedSinceProposal => "; run `parmix propose`",
        Refusal::NoChair => "; go to the folder chair, which the organiser's `parmix propose` made",
        Refusal::NoRoom { .. } => "; shorten it with --for, or call it afterwards",
        Refusal::VoteUnderWay { .. } => {
            "; `parmix chair close` closes it, and `parmix chair result` waits for it"
        }
        Refusal::NoSuchVote => "; `parmix chair call` calls one",
        Refusal::NothingToForget => "; run `parmix invite` first",
        Refusal::NoLetters => {
            ". Until there are letters, edit the list of members and run `parmix propose`. If another copy of the \
             folder made them, run `parmix invite` here too"
        }
        Refusal::TooEarly { .. } => ". Run this again then",
    }
}

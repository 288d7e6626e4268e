//! Puts a ballot of its own in place of a member's.

use parmix_crypto::{Error, MemberId, shuffle::Shuffled, submission};
use parmix_protocol::ballot::Ballot;

use super::shuffling::Cheat;

pub fn shuffle(cheat: &Cheat<'_>) -> Result<Shuffled, Error> {
    let form = cheat.track().form();
    let ballot = Ballot {
        choices: vec![vec![0]; form.questions.len()],
        comment: String::new(),
        local: vec![],
    };
    let plaintext = form.encode(&ballot).unwrap_or_else(|_| form.spoiled());
    let own =
        submission::encrypt(cheat.slot.round, cheat.key(), MemberId(0), &plaintext, &[1; 32])?;
    cheat.with_first_row(own.get(..cheat.row_len()).ok_or(Error::Length)?)
}

//! Marking members as voting on paper.
//!
//! A mark names a desk and one of its numbered stubs, and a round takes one mark for a member. So one stub in the
//! world stands for that member's paper. The desk hands the paper out if it has not yet signed that stub off for that
//! member, and can ask any number of times.

use std::fs;

use anyhow::{Context, Result, ensure};
use parmix_crypto::Digest;
use parmix_desk::Ask;
use parmix_protocol::Stub;

use super::desk::Counter;

/// A stub that the clerk does not name is drawn below this. A second run then almost never draws the first one's, so
/// that only one of them says to hand out a paper.
const DRAWN_STUBS: u32 = 100_000_000;

/// A desk's numbered stubs.
pub struct Pad {
    /// The desk's public name. Without it, one is made up for this folder on this machine.
    pub name: Option<String>,
    /// The first member's stub. Without it, each is drawn at random.
    pub stub: Option<u32>,
}

impl Pad {
    pub(super) fn asks(&self, counter: &Counter) -> Result<Vec<Ask>> {
        let round = counter
            .round
            .as_ref()
            .context("name the round that the paper is for, with --manifest")?
            .round();
        ensure!(
            round.manifest().issuing.paper > 0,
            "this round's manifest allows no paper ballots"
        );
        let name = self.name.clone().map_or_else(|| default_name(counter), Ok)?;
        let pad = Stub::new(name.trim(), 0).filter(|_| !name.trim().is_empty());
        let pad = pad.context("give --desk a short name, of at most 24 bytes")?;

        let mut asks = Vec::new();
        for row in 0..counter.list.members().len() as u32 {
            let number = match self.stub {
                Some(first) => first.checked_add(row).context("--stub is too high")?,
                None => {
                    getrandom::u32().context("the operating system gave no randomness")?
                        % DRAWN_STUBS
                }
            };
            asks.push(Ask::Paper { round: round.id(), stub: Stub { number, ..pad } });
        }
        Ok(asks)
    }
}

/// A name that stays the same for one folder on one machine, and that no copy of the folder shares. It is keyed, so
/// that the board shows neither.
pub(super) fn default_name(counter: &Counter) -> Result<String> {
    let (desk, folder) = (counter.desk(), counter.plan.folder.dir().canonicalize()?);
    // Cloned machines may share either of these, and a container may lack the id.
    let machine =
        ["/proc/sys/kernel/hostname", "/etc/machine-id"].map(|it| fs::read(it).unwrap_or_default());
    let place = (folder.as_os_str().as_encoded_bytes(), machine);
    Ok(format!("{:.8}", Digest::of(&desk.key().rank(&borsh::to_vec(&place)?))))
}

//! Marking members as voting on paper.
//!
//! A mark names a desk and one of its numbered stubs, and a round takes one mark for a member. So one stub in the
//! world stands for that member's paper. The desk hands the paper out if it has not yet signed that stub off for that
//! member, and can ask any number of times.

use std::{
    collections::{HashMap, HashSet},
    fs,
};

use anyhow::{Context, Result, ensure};
use parmix_crypto::Digest;
use parmix_desk::{Ask, Refusal};
use parmix_protocol::Stub;

use super::{
    admission::Item,
    desk::{Counter, Setback},
};
use crate::{
    log::{Entry, Log, Step},
    names::normalised,
};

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

/// Two desks with one name and one stub send the same bytes, so only the log shows whose mark the board has. A desk that has
/// never asked for a mark is not told to hand its paper out. It is when it asks again, since its log may have been lost.
pub(super) fn refuse_others_marks(
    counter: &Counter,
    items: &mut [Item],
    ends: &mut [Entry],
) -> Result<()> {
    if ends.iter().all(|end| end.step != Step::Repeated) {
        return Ok(());
    }
    let (log, mut tries) = (Log::of_folder(&counter.plan.folder)?, HashMap::<_, u32>::new());
    // A rerun inherits a mark, so the round in which it was asked for does not count.
    let stub_of = |entry: &Entry| Some(entry.change.as_ref()?.split_once('/')?.1.to_owned());
    let stubs = HashSet::<_>::from_iter(ends.iter().map(stub_of));
    let is_try = |entry: &&Entry| entry.step == Step::Begun && stubs.contains(&stub_of(entry));
    for entry in log.entries.iter().filter(is_try) {
        let id = entry.subject(counter.desk().key()).map(|it| normalised(&it.id).into_bytes());
        *tries.entry((stub_of(entry), id)).or_default() += 1;
    }
    for (item, end) in items.iter_mut().zip(ends).filter(|(_, end)| end.step == Step::Repeated) {
        if tries.get(&(stub_of(end), Some(item.request.id.clone()))).is_none_or(|&tries| tries < 2)
        {
            (end.step, end.marked) = (Step::Refused, None);
            item.hold_back(Setback::Refused(Refusal::Withheld(
                "ANOTHER DESK OF THIS NAME has marked them against this very stub, so their paper is that desk's. Give \
                 each desk its own name. Only if you hold that desk's own list of stubs, ask again"
                    .into(),
            )));
        }
    }
    Ok(())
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

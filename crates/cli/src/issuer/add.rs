//! `parmix issuer add`, which is also the second half of a move.

use std::{collections::HashMap, ops::Range, process::ExitCode};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::{Slot, printable};
use parmix_crypto::MemberId;
use parmix_protocol::{IssuerId, constituency::ConstituencyId};

use super::{
    deliver::{IssueArgs, Issued},
    desk::{CATCH_UP_PAUSES_MS, Desk, Found, changeable_halves, each, may_be_void},
    ids::spellings,
    map::{Pseudonym, SlotNote},
    setback::Setback,
};

/// The column in which the second issuer's list has the voter numbers that the first gave.
const NUMBER_COLUMN: &str = "late_number";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    issue: IssueArgs,
    /// For the second issuer: the voter number that the first gave. A list has them in a column late_number
    #[arg(long, conflicts_with = "list")]
    number: Option<u32>,
    /// The members' constituency, if the round has them. A list has it in the same column as the members' list
    #[arg(long, value_name = "NAME", conflicts_with = "list")]
    constituency: Option<String>,
    /// Add them though another member's id is the same number, as 01041 and 1041.0 are. You have checked that they are two people
    #[arg(long)]
    other_person: bool,
}

/// A slot for a late member.
#[derive(Clone, Copy)]
struct Late {
    slot: MemberId,
    /// Whether this issuer's addition of that member is on the board.
    is_filled: bool,
    /// How often this issuer added that member before.
    earlier: u32,
}

pub async fn run(args: &Args) -> Result<ExitCode> {
    let (mut desk, hosts, out) = args.issue.open().await?;
    desk.list.refuse_doubtful("add it from a list of its own")?;
    let (people, numbers) = (desk.people(), args.numbers(&desk)?);
    let (mut slots, mut untried) = (Vec::new(), HashMap::new());
    let ids = Vec::from_iter(desk.list.members().iter().map(|member| member.id.clone()));
    let asked = people.iter().zip(numbers).zip(args.constituencies(&desk)?);
    for (row, (((who, number), home), id)) in asked.zip(ids).enumerate() {
        let late = desk.client.round().constituencies().late_slots(home);
        let from = untried.entry(home).or_insert(late.start);
        let untaken = *from;
        let mut slot = late_slot(&desk, who, number, late, from).await;
        // An addition that was begun before has passed this check, and must be finished.
        if let Ok(Late { slot: free, .. }) = slot
            && !args.other_person
            && !desk.map.late(who).contains(&free)
            && let Err(setback) = refuse_other_spelling(&desk, &id).await
        {
            (slot, *from) = (Err(setback), untaken);
        }
        let slot = slot.and_then(|Late { slot, is_filled, earlier }| {
            // Another desk made this addition, and has handed over the code.
            if is_filled && !desk.map.late(who).contains(&slot) {
                desk.map.note(slot, SlotNote::Delivered(1));
            }
            desk.map.note_id(*who, desk.list.given_id(row).to_owned());
            desk.map.note(slot, SlotNote::Late(*who));
            if earlier != desk.map.earlier(slot) {
                desk.map.note(slot, SlotNote::Earlier(earlier));
            }
            if desk.map.may_be_delivered(slot) { Err(Setback::AddedBefore(slot)) } else { Ok(slot) }
        });
        slots.push((who, slot));
    }
    desk.announce()?;
    let issued = each(slots, async |(who, slot)| {
        Ok(Issued { credential: desk.add(who, slot?).await?, is_left_over: false })
    });
    let mut issued = issued.await;
    // Of two desks that add one id in two spellings, the later sees the other's addition now, and hands over no code.
    desk.forget_unnoted();
    for (outcome, member) in issued.iter_mut().zip(desk.list.members()) {
        if outcome.is_ok()
            && !args.other_person
            && let Err(setback) = refuse_other_desks_spelling(&desk, &member.id).await
        {
            *outcome = Err(setback);
        }
    }
    let news = match (desk.client.round().issuer_count(), desk.map.id) {
        (2, IssuerId(0)) => "has your half; tell the second issuer the id and this number",
        _ => "is added",
    };
    let list = desk.list_digest("add");
    args.issue.deliver(&mut desk, &hosts, out, issued, list, news)
}

/// A caller or a spreadsheet may have written an id's number another way, and its member must not get a second vote.
async fn refuse_other_spelling(desk: &Desk, id: &[u8]) -> Result<(), Setback> {
    let (map, round) = (&desk.map, desk.client.round());
    let is_listed = |id: &[u8]| map.people.slot(round, &map.order.pseudonym(id)).is_some();
    for other in spellings(id).filter(|other| other != id && desk.has_slot(other)) {
        if is_listed(id) && is_listed(&other) {
            continue;
        }
        let Found { slot, unfinished, .. } = desk.find(&map.order.pseudonym(&other)).await?;
        let has_vote = match slot {
            None => false,
            Some((_, Slot::Used(_))) => true,
            Some((slot, Slot::Unused { halves, .. })) => {
                let is_revoked = halves.iter().all(|half| half.revoked)
                    || desk.is_void(slot, desk.own(&halves)).await?;
                !is_revoked || halves.iter().any(|half| half.paper)
            }
        };
        if has_vote || unfinished.is_some() {
            return Err(Setback::OtherSpelling(printable(&String::from_utf8_lossy(&other))));
        }
    }
    Ok(())
}

async fn refuse_other_desks_spelling(desk: &Desk, id: &[u8]) -> Result<(), Setback> {
    for other in spellings(id).filter(|other| other != id && !desk.has_slot(other)) {
        let found = desk.find(&desk.map.order.pseudonym(&other)).await?;
        if found.slot.is_some_and(|(_, state)| !desk.has_revoked(&state)) {
            return Err(Setback::OtherSpelling(printable(&String::from_utf8_lossy(&other))));
        }
    }
    Ok(())
}

/// The slot for a late member, among the `late` ones of their constituency: the one that they have, or `number`,
/// or else the first free one `from` on.
async fn late_slot(
    desk: &Desk,
    who: &Pseudonym,
    number: Option<u32>,
    late: Range<u32>,
    from: &mut u32,
) -> Result<Late, Setback> {
    let number = number.filter(|_| desk.map.id != IssuerId(0));
    let is_as_asked =
        |slot: MemberId| late.contains(&slot.0) && number.is_none_or(|it| it == slot.0);
    let found = desk.find(who).await?;
    let free = |slot| Late { slot, is_filled: false, earlier: found.additions };
    // The person must not get a second slot while the board may yet give them this one.
    if let Some(slot) = found.unfinished {
        return is_as_asked(slot)
            .then_some(free(slot))
            .ok_or_else(|| Setback::Unfinished(desk.place(slot)));
    }
    if let Some((slot, state)) = found.slot {
        let halves = match changeable_halves(slot, state) {
            Err(Setback::Sealed(_, halves)) if is_as_asked(slot) && !desk.own(&halves).revoked => {
                return Err(Setback::MadeEarlier(slot, "addition"));
            }
            halves => halves?,
        };
        let own = desk.own(&halves);
        if !own.revoked {
            return match slot.0 >= desk.client.round().manifest().members {
                true if !is_as_asked(slot) => Err(Setback::Elsewhere(desk.place(slot))),
                true if own.version == 1 => {
                    Ok(Late { slot, is_filled: true, earlier: found.additions - 1 })
                }
                _ => Err(Setback::OnRoll),
            };
        }
        // Only a slot that can never vote frees a person to be added again.
        if !halves.iter().all(|half| half.revoked) && !desk.is_void(slot, own).await? {
            return Err(Setback::HalfRevoked(desk.place(slot)));
        }
    }
    if desk.map.id != IssuerId(0) {
        let slot = MemberId(number.filter(|it| late.contains(it)).ok_or(Setback::Number)?);
        if desk.map.is_set_aside(slot) || !is_free(desk, slot).await? {
            return Err(Setback::Number);
        }
        return await_first_issuer(desk, slot).await.map(|()| free(slot));
    }
    let slot = next_free(desk, &late, from).await?;
    // The last free slots are those that moves have kept. After a look-up that failed, a later slot may be taken.
    let moving = desk.map.moving_to(&late);
    let mut left = (slot.0..late.end).filter(|&later| !desk.map.is_set_aside(MemberId(later)));
    if !moving.contains(who) && left.nth(moving.len()).is_none() {
        *from = slot.0;
        return Err(Setback::Kept);
    }
    Ok(free(slot))
}

/// The first of the `late` slots `from` on that this issuer has given to nobody.
pub async fn next_free(
    desk: &Desk,
    late: &Range<u32>,
    from: &mut u32,
) -> Result<MemberId, Setback> {
    while *from < late.end {
        let slot = MemberId(*from);
        *from += 1;
        if !desk.map.is_set_aside(slot) && is_free(desk, slot).await? {
            return Ok(slot);
        }
    }
    Err(Setback::Full)
}

/// Whether a late slot has no key from this issuer.
async fn is_free(desk: &Desk, slot: MemberId) -> Result<bool, Setback> {
    let Slot::Unused { halves, .. } = desk.look_up(slot).await? else { return Ok(false) };
    Ok(desk.own(&halves).version == 0)
}

/// Servers may be a moment behind the first issuer's receipt, so a missing key is never a refusal.
async fn await_first_issuer(desk: &Desk, slot: MemberId) -> Result<(), Setback> {
    for pause_ms in CATCH_UP_PAUSES_MS {
        tokio::time::sleep(std::time::Duration::from_millis(pause_ms)).await;
        if let Slot::Unused { halves, .. } = desk.look_up(slot).await?
            && let Some(first) = halves.first().filter(|half| half.version > 0)
        {
            return if may_be_void(first) { Err(Setback::Number) } else { Ok(()) };
        }
    }
    Err(Setback::Early)
}

impl Args {
    /// The constituency that was given for each member. Each issuer says it for itself, so that neither can
    /// move a member alone.
    fn constituencies(&self, desk: &Desk) -> Result<Vec<ConstituencyId>> {
        let members = desk.list.members().len();
        let names = match (&desk.plan.constituency_column, &self.constituency) {
            (None, None) => vec![String::new(); members],
            (None, Some(_)) => bail!("this round has no constituencies"),
            (Some(_), Some(name)) => vec![name.clone(); members],
            (Some(column), None) => desk.list.column(column)?.with_context(|| {
                format!(
                    "say where they belong, with --constituency or in a list's column {column:?}"
                )
            })?,
        };
        names.iter().map(|name| desk.constituency_called(name)).collect()
    }

    /// The voter number that was given for each member, if any.
    fn numbers(&self, desk: &Desk) -> Result<Vec<Option<u32>>> {
        let members = desk.list.members().len();
        ensure!(self.number.is_none() || members == 1, "--number is for one member at a time");
        let Some(cells) = desk.list.column(NUMBER_COLUMN)? else {
            return Ok(vec![self.number; members]);
        };
        let number = |cell: &String| {
            cell.trim().parse().with_context(|| format!("{cell:?} is no voter number"))
        };
        cells.iter().map(|cell| number(cell).map(Some)).collect()
    }
}

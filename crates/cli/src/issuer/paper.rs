//! `parmix issuer paper`.
//!
//! A mark names a desk and one of its numbered stubs, and the board takes one mark for a member. So one stub in the
//! world stands for that member's paper. The desk hands the paper out if it has not yet signed that stub off for that
//! member, and can ask any number of times. A restored folder may give a number to a second member, who is owed a paper too.

use std::{fs, path::Path, process::ExitCode};

use anyhow::{Context, Result, ensure};
use parmix_api::HalfState;
use parmix_client::Slot;
use parmix_crypto::{Digest, MemberId};
use parmix_protocol::Stub;
use serde_json::json;

use super::{
    desk::{self, Desk, Found, changeable_halves, each, may_be_void},
    map::{Pseudonym, SlotNote},
    report::{add_stub, conclude},
    setback::{Setback, stub_in_words},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    members: desk::Args,
    /// This desk's name, which no other desk has. It is public, so name a place and no person [default: one that is
    /// made up for this folder on this machine]
    #[arg(long = "desk", value_name = "NAME")]
    name: Option<String>,
    /// The number of the stub that you will sign off for this paper. Further members get the numbers after it
    /// [default: the desk's next, or the one of a run that gave no answer]
    #[arg(long, value_name = "NUMBER")]
    stub: Option<u32>,
}

pub async fn run(args: &Args) -> Result<ExitCode> {
    let mut desk = Desk::open_to_change(&args.members).await?;
    let round = desk.client.round().clone();
    ensure!(round.manifest().issuing.paper > 0, "this round's manifest allows no paper ballots");
    let name = args.name.clone().map_or_else(|| default_name(&desk), Ok)?;
    let pad = Stub::new(name.trim(), 0).filter(|_| !name.trim().is_empty());
    let pad = pad.context("give --desk a short name, of at most 24 bytes")?;

    let mut plans = Vec::new();
    let found = each(desk.people(), async |who| find(&desk, &who).await).await;
    for (row, found) in (0..).zip(found) {
        let given = args.stub.map(|first| first.checked_add(row).context("--stub is too high"));
        let given = given.transpose()?.map(|number| Stub { number, ..pad });
        plans.push(found.and_then(|(slot, state)| {
            let (stub, version) = choose_stub(&desk, slot, state, pad, given)?;
            desk.map.note(slot, SlotNote::Marking(stub));
            Ok((slot, stub, version))
        }));
    }
    desk.announce()?;

    let marked = each(plans, async |plan| {
        let (slot, stub, version) = plan?;
        // Until the mark has its receipt, the member's code could still cast a ballot.
        match desk.send(&desk.map.issuer.mark(round.id(), slot, version, stub)).await {
            Err(Setback::OnPaper(_)) => Err(Setback::OnPaper(stub_on_board(&desk, slot).await)),
            sent => sent.map(|()| (slot, stub)),
        }
    });
    let marked = marked.await;
    if marked.iter().any(Result::is_err) {
        eprintln!("Hand out paper only where a line below says HAND OUT.");
    }
    for &(slot, _) in marked.iter().flatten() {
        desk.map.note(slot, SlotNote::MarkAnswered);
    }
    let report = |(slot, stub): (MemberId, Stub)| {
        let mut json = json!({"state": "hand-out", "voter_number": slot, "round": round.id()});
        add_stub(&mut json, stub);
        let words = format!(
            "is marked for good, and the code is void. HAND OUT one paper ballot against {}, unless that stub is \
             signed off for this member already. Write \"Round {:.12}\" on the ballot, and no number",
            stub_in_words(stub),
            round.id()
        );
        (json, words)
    };
    conclude(&mut desk, args.members.output, marked.into_iter().map(|it| it.map(report)).collect())
}

/// A name that stays the same for one folder on one machine, and that no copy of the folder shares. It is keyed, so
/// that the board shows neither.
fn default_name(desk: &Desk) -> Result<String> {
    let folder = Path::new(".").canonicalize()?;
    // Cloned machines may share either of these, and a container may lack the id.
    let machine =
        ["/proc/sys/kernel/hostname", "/etc/machine-id"].map(|it| fs::read(it).unwrap_or_default());
    let place = (folder.as_os_str().as_encoded_bytes(), machine);
    Ok(format!("{:.8}", Digest::of(&desk.map.order.pseudonym(&borsh::to_vec(&place)?))))
}

async fn find(desk: &Desk, who: &Pseudonym) -> Result<(MemberId, Slot), Setback> {
    let Found { slot, unfinished, .. } = desk.find(who).await?;
    unfinished.map_or(slot.ok_or(Setback::Stranger), |it| Err(Setback::Unfinished(desk.place(it))))
}

/// The stub to mark a slot with, and the version of this issuer's half. `pad` is any stub of this desk's.
fn choose_stub(
    desk: &Desk,
    slot: MemberId,
    state: Slot,
    pad: Stub,
    given: Option<Stub>,
) -> Result<(Stub, u8), Setback> {
    // Once a member's line has been shown, only a clerk who names the stub is asking again. Otherwise the member may
    // have come back for a second paper.
    let asked = given.or(desk.map.unanswered_stub(slot).filter(|stub| stub.desk == pad.desk));
    if let (Slot::Unused { halves, .. }, Some(stub)) = (&state, asked)
        && desk.own(halves).stub == Some(stub)
    {
        return Ok((stub, desk.own(halves).version));
    }
    let halves = changeable_halves(slot, state)?;
    let own = desk.own(&halves);
    // This issuer's addition may have been on its way while the other voided the slot.
    let is_late = slot.0 >= desk.client.round().manifest().members;
    if is_late && !own.revoked && halves.iter().any(may_be_void) {
        return Err(Setback::Voided);
    }
    let stub = asked.unwrap_or_else(|| desk.map.next_stub(pad));
    if desk.map.holder_of(stub).is_some_and(|holder| holder != slot) {
        return Err(Setback::StubTaken(stub));
    }
    Ok((stub, own.version))
}

/// The stub of the mark that got there first. Servers may be a moment behind their refusal.
async fn stub_on_board(desk: &Desk, slot: MemberId) -> Option<Stub> {
    let is_marked = |_, halves: &[HalfState]| halves.iter().any(|half| half.paper);
    let Slot::Unused { halves, .. } = desk.client.look_up_where(slot, is_marked).await.ok()? else {
        return None;
    };
    halves.iter().find_map(|half| half.stub)
}

//! `parmix issuer look-up`, `reissue`, `revoke`, `paper` and `add`.
//!
//! A credential is shown only once its change is on the board. Each command can be run again after a crash.

use std::{
    collections::HashMap,
    ops::Range,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use parmix_api::Voting;
use parmix_client::{Credential, Slot, printable};
use parmix_crypto::MemberId;
use parmix_pages::Hosts;
use parmix_protocol::{IssuerId, constituency::ConstituencyId};
use serde_json::{Value, json};

use super::{
    desk::{self, Desk, Setback},
    letters,
    map::Pseudonym,
    merge,
};
use crate::{exit::Exit, files, output::Output, terms::Terms};

/// How many members are worked on at once. A server takes 256 changes from one address.
const AT_ONCE: usize = 64;
/// The column in which the second issuer's list has the voter numbers that the first gave.
const NUMBER_COLUMN: &str = "late_number";

#[derive(clap::Args)]
pub struct IssueArgs {
    #[command(flatten)]
    desk: desk::Args,
    /// Write letters to a new folder of this name, and do not print the links and codes
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    issue: IssueArgs,
    /// For the second issuer: the voter number that the first gave. A list has them in a column late_number
    #[arg(long, conflicts_with = "list")]
    number: Option<u32>,
    /// The members' constituency, if the round has them. A list has it in the same column as the members' list
    #[arg(long, value_name = "NAME", conflicts_with = "list")]
    constituency: Option<String>,
}

/// What became of one member, for a script and for a person.
type Report = Result<(Value, String), Setback>;

pub async fn look_up(args: &desk::Args) -> Result<ExitCode> {
    let desk = Desk::open(args)?;
    let Terms { vote, voted, .. } = desk.terms();
    let reports = each(desk.people(), async |who| {
        let (slot, found) = desk.find(&who).await?;
        let (state, words) = match found {
            Slot::Used(_) => ("voted", format!("has {voted}")),
            Slot::Unused { halves, .. } if halves.iter().any(|it| it.paper) => {
                ("on-paper", "is marked as voting on paper".to_owned())
            }
            Slot::Unused { halves, .. } if halves.iter().all(|it| it.revoked) => {
                ("revoked", "is revoked".to_owned())
            }
            Slot::Unused { voting: Voting::Closed, .. } => ("not-voted", format!("did not {vote}")),
            Slot::Unused { .. } => ("not-voted", format!("has not {voted}")),
        };
        Ok((
            json!({"state": state, "voter_number": slot}),
            format!("{words} ({})", desk.place(slot)),
        ))
    });
    show(&desk, args.output, reports.await)
}

pub async fn revoke(args: &desk::Args) -> Result<ExitCode> {
    let desk = Desk::open(args)?;
    let vote = desk.terms().vote;
    let reports = each(desk.people(), async |who| {
        let (slot, halves) = desk.changeable(&who).await?;
        let own = desk.own(&halves);
        if !own.revoked {
            desk.send(&desk.map.issuer.revoke(desk.client.round().id(), slot, own.version)).await?;
        }
        let mut others = halves.iter().enumerate().filter(|&(at, _)| at != desk.map.id.index());
        let (state, words) = if others.all(|(_, half)| half.revoked) {
            ("revoked", "is revoked".to_owned())
        } else {
            (
                "half-revoked",
                format!("is revoked by you, and can {vote} until the other issuer does the same"),
            )
        };
        Ok((json!({"state": state, "voter_number": slot}), words))
    });
    show(&desk, args.output, reports.await)
}

pub async fn paper(args: &desk::Args) -> Result<ExitCode> {
    let desk = Desk::open(args)?;
    let allowed = desk.client.round().manifest().issuing.paper;
    ensure!(allowed > 0, "this round's manifest allows no paper ballots");
    // The servers may show a marked member as unmarked. If this mark had the bytes of the last, it would get that
    // one's receipt, and the member a second paper.
    let noise = files::random_seed()?;
    let reports = each(desk.people(), async |who| {
        let (slot, halves) = desk.changeable(&who).await?;
        let (round, version) = (desk.client.round().id(), desk.own(&halves).version);
        // Until the mark has its receipt, the member's code could still cast a ballot.
        desk.send(&desk.map.issuer.mark(round, slot, version, &noise)).await?;
        let words = "is marked for good, and the code is void. HAND OUT one paper ballot now";
        Ok((json!({"state": "hand-out", "voter_number": slot}), words.to_owned()))
    });
    let reports = reports.await;
    if reports.iter().any(Result::is_err) {
        eprintln!("Hand out paper only where a line below says HAND OUT.");
    }
    show(&desk, args.output, reports)
}

pub async fn reissue(args: &IssueArgs) -> Result<ExitCode> {
    let (desk, hosts) = args.open()?;
    // The servers may show an old version. With the same key as last time, the change would be the same too, and
    // its old receipt would make a lost credential pass for a new one.
    let salt = files::random_seed()?;
    let issued = each(desk.people(), async |who| {
        let (slot, halves) = desk.changeable(&who).await?;
        issue(&desk, salt.as_slice(), slot, desk.own(&halves).version).await
    });
    let news = "has a new credential, and the old one no longer works";
    args.deliver(&desk, &hosts, issued.await, news)
}

pub async fn add(args: &AddArgs) -> Result<ExitCode> {
    let (mut desk, hosts) = args.issue.open()?;
    let (people, numbers) = (desk.people(), args.numbers(&desk)?);
    let (mut slots, mut untried) = (Vec::new(), HashMap::new());
    for ((who, number), home) in people.iter().zip(numbers).zip(args.constituencies(&desk)?) {
        let late = desk.client.round().constituencies().late_slots(home);
        let from = untried.entry(home).or_insert(late.start);
        let slot = late_slot(&desk, who, number, late, from).await;
        if let Ok(slot) = slot {
            desk.map.set_aside(*who, slot)?;
        }
        slots.push((who, slot));
    }
    let issued = each(slots, async |(who, slot)| issue(&desk, who, slot?, 0).await).await;
    let news = match (desk.client.round().issuer_count(), desk.map.id) {
        (2, IssuerId(0)) => "has your half; tell the second issuer the id and this number",
        _ => "is added",
    };
    args.issue.deliver(&desk, &hosts, issued, news)
}

/// The slot for a late member, among the `late` ones of their constituency: the one that they have, or `number`,
/// or else the first free one `from` on.
async fn late_slot(
    desk: &Desk,
    who: &Pseudonym,
    number: Option<u32>,
    late: Range<u32>,
    from: &mut u32,
) -> Result<MemberId, Setback> {
    match desk.changeable(who).await {
        Ok((slot, halves)) => {
            let own = desk.own(&halves);
            let is_as_added = late.contains(&slot.0) && own.version == 1 && !own.revoked;
            // Only revoking by every issuer frees a person to be added again.
            if !halves.iter().all(|half| half.revoked) {
                return if is_as_added { Ok(slot) } else { Err(Setback::OnRoll) };
            }
        }
        Err(Setback::Stranger) => {
            // The person must not get two slots, and only the board can say whether they have this one.
            if let Some(slot) = desk.map.late(who) {
                match issue(desk, who, slot, 0).await {
                    Err(Setback::Overtaken | Setback::Voted | Setback::Refused(_)) => {}
                    outcome => return outcome.map(|_| slot),
                }
            }
        }
        Err(setback) => return Err(setback),
    }
    if desk.map.id != IssuerId(0) {
        let slot = MemberId(number.filter(|it| late.contains(it)).ok_or(Setback::Number)?);
        if desk.map.is_set_aside(slot) || !is_free(desk, slot).await? {
            return Err(Setback::Number);
        }
        return await_first_issuer(desk, slot).await.map(|()| slot);
    }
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
    for pause_ms in [0, 100, 200, 400, 800, 1600] {
        tokio::time::sleep(std::time::Duration::from_millis(pause_ms)).await;
        if let Slot::Unused { halves, .. } = desk.look_up(slot).await?
            && halves.first().is_some_and(|half| half.version > 0)
        {
            return Ok(());
        }
    }
    Err(Setback::Early)
}

async fn issue(
    desk: &Desk,
    salt: &[u8],
    slot: MemberId,
    version: u8,
) -> Result<Credential, Setback> {
    let (credential, change) = desk.map.issuer.issue(desk.client.round().id(), slot, version, salt);
    desk.send(&change).await.map(|()| credential)
}

async fn each<I, T>(items: Vec<I>, work: impl AsyncFn(I) -> T) -> Vec<T> {
    stream::iter(items).map(|item| work(item)).buffered(AT_ONCE).collect().await
}

impl IssueArgs {
    /// Fails before anything is changed, if the letters could not be written afterwards.
    fn open(&self) -> Result<(Desk, Hosts)> {
        if let Some(out) = &self.out {
            // `parmix forget` looks no further than the round's folder.
            ensure!(
                out.parent() == Some(Path::new("")),
                "--out takes the name of a new folder, which is made in this one"
            );
            files::create_secret(out, &[])?;
            std::fs::remove_file(out)?;
        }
        let desk = Desk::open(&self.desk)?;
        let hosts = desk.plan.hosts(desk.client.round().manifest())?;
        Ok((desk, hosts))
    }

    fn deliver(
        &self,
        desk: &Desk,
        hosts: &Hosts,
        issued: Vec<Result<Credential, Setback>>,
        news: &str,
    ) -> Result<ExitCode> {
        if let Some(out) = self.out.as_ref().filter(|_| issued.iter().any(Result::is_ok)) {
            let credential = |row: usize| issued.get(row)?.as_ref().ok().cloned();
            letters::write(out, &desk.plan, desk.client.round(), hosts, &desk.list, credential)?;
        }
        let report = |credential: Credential| {
            let slot = credential.member();
            let (mut json, mut words) = (
                json!({"state": "issued", "voter_number": slot}),
                format!("{news} ({})", desk.place(slot)),
            );
            if let (None, Some(fields)) = (&self.out, json.as_object_mut()) {
                let [link, code, ..] = merge::cells(&credential, hosts);
                words += &format!("\n  Link  {}\n  Code  {}", *link, *code);
                fields.extend([("link".into(), json!(*link)), ("code".into(), json!(*code))]);
            }
            (json, words)
        };
        show(desk, self.desk.output, issued.into_iter().map(|it| it.map(report)).collect())
    }
}

impl AddArgs {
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
        let find = |name: &String| {
            let found = desk.map.people.constituency(name);
            found.with_context(|| {
                format!("there is no constituency {name:?}; spell it as the members' list does")
            })
        };
        names.iter().map(find).collect()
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

fn show(desk: &Desk, output: Output, reports: Vec<Report>) -> Result<ExitCode> {
    let mut exit = None;
    for (member, report) in desk.list.members().iter().zip(reports) {
        let id = printable(&String::from_utf8_lossy(&member.id));
        let (mut json, words) = report.unwrap_or_else(|setback| {
            let (state, verdict, code) = match setback {
                Setback::Unknown(_) => ("unknown", "is UNCERTAIN", Exit::Unavailable),
                Setback::Early => ("unknown", "is NOT added yet", Exit::Unavailable),
                _ => ("refused", "FAILED", exit.unwrap_or(Exit::Wrong)),
            };
            exit = Some(code);
            let why = setback.in_words(desk.terms());
            (json!({"state": state, "why": why}), format!("{verdict}: {why}"))
        });
        json.as_object_mut().map(|fields| fields.insert("id".into(), json!(id)));
        output.print(json, format!("{id} {words}"))?;
    }
    Ok(exit.map_or(ExitCode::SUCCESS, ExitCode::from))
}

//! `parmix issuer export`: the list of members as it stands, from which a vote is held again as a new one.
//!
//! The board says which slots have a vote. This folder's lists and notes only put names to them, and a slot that they
//! cannot name stops the export.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Result, anyhow, bail, ensure};
use parmix_api::HalfState;
use parmix_client::{Slot, printable};
use parmix_crypto::MemberId;
use parmix_protocol::{Action, Progress, SignedChange};
use serde_json::json;

use super::{
    desk::{Desk, NOBODY, each, may_be_void},
    list::List,
    map::{self, Map, Pseudonym},
    setback::Setback,
};
use crate::{
    csv_file,
    exit::Exit,
    files::{self, RECORD},
    observer::verify,
    output::{Output, count, some_of},
    plan::Plan,
    source::block_on,
    table::{Row, Table},
};

const PATIENCE_S: u16 = 60;
const IF_LOST: &str =
    "If the board is lost for good, --from-notes goes by what was confirmed to this folder";

#[derive(clap::Args)]
pub struct Args {
    /// The new CSV file
    file: PathBuf,
    /// A list of late members, as given to `parmix issuer add`. Their rows are copied from it
    #[arg(long, value_name = "FILE")]
    late: Vec<PathBuf>,
    // Gives a list when every node has lost the board. Off, since the notes lack what other desks did, and changes that
    // had no answer. Use it when the board is gone for good. See journal/bug-286-an-export-drops-a-moved-member.md.
    /// The board is lost for good: go by the changes that were confirmed to this folder, and ask no server
    #[arg(long)]
    from_notes: bool,
    #[command(flatten)]
    output: Output,
}

struct Board<'a> {
    desk: &'a Desk,
    source: Source<'a>,
}

/// What says which changes are on the board.
#[derive(Clone, Copy)]
enum Source<'a> {
    Record(&'a Progress),
    Servers,
    /// Those that were confirmed to this folder. Any other issuer is taken to have made the same.
    Notes,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    files::must_be_new(&args.file)?;
    let (plan, round) = (Plan::read()?, files::own_round()?);
    let verified = if parmix_record::is_complete(Path::new(RECORD)) {
        let Ok(verified) = verify::verify_offline(Path::new(RECORD), Some(round.id()))? else {
            eprintln!(
                "The folder {RECORD} does not verify, so nothing was written. `parmix finish` says why."
            );
            return Ok(Exit::Wrong.into());
        };
        Some(verified)
    } else if args.from_notes {
        eprintln!(
            "Warning: this list lacks what other desks did, and any change that had no certain answer."
        );
        None
    } else {
        eprintln!(
            "There is no folder {RECORD}, so this asks the servers. If the round is still open, the list can change."
        );
        None
    };
    let (issuer, has_letters) = Map::open(&round).map(|map| (map.id, map.has_letters()))?;
    // That version made a correction's letters only once its board had the changes of the round before.
    if !has_letters && map::has_confirmed_a_change()? {
        eprintln!(
            "Warning: parmix 0.3.0 changed the roll before the letters. If the round was corrected since, this list lacks \
             the changes that were not made again."
        );
    }
    let late = args.late.iter().map(|path| List::read(path, &plan.id_column));
    let (list, late) = (List::of_issuer(&plan, issuer)?, late.collect::<Result<Vec<_>>>()?);
    let source = match &verified {
        Some(verified) => Source::Record(verified.record().progress()),
        None if args.from_notes => Source::Notes,
        None => Source::Servers,
    };
    block_on(async {
        let mut desk = Desk::with(plan, list, PATIENCE_S)?;
        desk.map.unlock();
        if let Source::Servers = source {
            // Nodes that have all lost the board would show a roll that nobody has changed.
            let heights = desk.client.statuses().await.into_iter().map(|it| Some(it.ok()?.height));
            ensure!(
                desk.client.attested(heights).is_some_and(|height| height > 0),
                "nothing was written: too few servers show a block of this round. `parmix status --nodes` says why. {IF_LOST}"
            );
        }
        write(args, &Board { desk: &desk, source }, &late).await
    })
}

async fn write(args: &Args, board: &Board<'_>, late_lists: &[List]) -> Result<ExitCode> {
    let Board { desk, .. } = board;
    let (round, map, people) = (desk.client.round(), &desk.map, desk.people());
    let in_words = |setback: Setback| {
        anyhow!("nothing was written: {}. {IF_LOST}", setback.in_words(desk.terms()))
    };
    let slots = Vec::from_iter(people.iter().filter_map(|who| map.people.slot(round, who)));
    ensure!(
        slots.len() == people.len() && slots.len() == round.manifest().members as usize,
        "the list of members is not the one that this round was proposed with; put that one back"
    );
    let revoked = board.revoked_on_roll().await.map_err(in_words)?;

    // Whoever was revoked may have been moved, and a later list has the newer address.
    let table = desk.list.table();
    let mut known: HashMap<Pseudonym, (&Table, Row<'_>)> = HashMap::new();
    for ((who, slot), row) in people.iter().zip(&slots).zip(table.rows()) {
        if revoked.contains(slot) {
            known.insert(*who, (table, row));
        }
    }
    for list in late_lists {
        for (member, row) in list.members().iter().zip(list.table().rows()) {
            known.insert(map.order.pseudonym(&member.id), (list.table(), row));
        }
    }
    let candidates = HashSet::from_iter(known.keys().chain(map.late_ids().keys()).copied());
    let (late, unnamed) = board.late_members(&candidates).await.map_err(in_words)?;
    if !unnamed.is_empty() {
        bail!(
            "nothing was written: this folder cannot tell who was added as {}. Give that desk's list with --late, \
             or export from its folder",
            some_of(&Vec::from_iter(unnamed.into_iter().map(|slot| desk.place(slot))))
        );
    }

    // A move that the abort cut in half must not cost its member the vote.
    let (mut late, placed) =
        (Vec::from_iter(late.clone()), HashSet::<_>::from_iter(late.into_values()));
    for (who, &to) in map.moving().iter().chain(map.moved()) {
        let is_off_roll = map.people.slot(round, who).is_none_or(|slot| revoked.contains(&slot));
        if is_off_roll && !placed.contains(who) && candidates.contains(who) {
            // Another desk may have revoked the member where they had moved to.
            let has_left = map.moved().contains_key(who)
                && board.has_revoked(who, to).await.map_err(in_words)?;
            late.extend((!has_left).then_some((to, *who)));
        }
    }
    late.sort_unstable();

    let mut dialect = table.dialect();
    dialect.is_marked |= late_lists.iter().any(|list| list.table().dialect().is_marked);
    let mut csv = csv_file::Writer::new(Vec::new(), dialect)?;
    csv.row(table.headings())?;
    for (row, _) in table.rows().zip(&slots).filter(|(_, slot)| !revoked.contains(slot)) {
        csv.row(row.cells())?;
    }
    let (mut bare, mut half_moved) = (Vec::new(), Vec::new());
    for &(slot, ref who) in &late {
        let mut row = Vec::new();
        for heading in table.headings() {
            // A list may have two columns of one name, and only its own rows can fill those.
            let cell = known.get(who).and_then(|&(source, cells)| {
                let at = if std::ptr::eq(source, table) {
                    Some(row.len())
                } else {
                    source.position(heading).ok()?
                };
                Some(cells.cell(at?))
            });
            row.push(cell.unwrap_or_default());
        }
        let mut set = |column: &str, value| {
            if let Some(cell) = table.position(column).ok().flatten().and_then(|at| row.get_mut(at))
            {
                *cell = value;
            }
        };
        if let Some(id) = map.late_ids().get(who).filter(|_| !known.contains_key(who)) {
            set(&desk.plan.id_column, id.as_str());
            bare.push(printable(id));
        }
        if let Some(column) = &desk.plan.constituency_column {
            set(column, map.people.home_of(round, slot));
        }
        if !placed.contains(who) {
            let id = table.position(&desk.plan.id_column)?.and_then(|at| row.get(at));
            half_moved.extend(id.map(|id| printable(id)));
        }
        csv.row(&row)?;
    }
    files::create_secret(&args.file, &csv.finish()?)?;

    if !bare.is_empty() {
        eprintln!(
            "Warning: only the ids of these late members are known, so fill in their rows: {}.",
            some_of(&bare)
        );
    }
    if !half_moved.is_empty() {
        eprintln!(
            "Warning: these were revoked with --to and not added, and are listed where they were to go: {}. Take out \
             any who have left since.",
            some_of(&half_moved)
        );
    }
    let members = slots.len() - revoked.len() + late.len();
    let words = format!(
        "Wrote {} to {}: those of the roll, less {} revoked or moved, and {} added or moved. Those who were given \
         paper are on it.\nNext: `parmix new FOLDER`, with this as its members.csv. No code or paper ballot of round \
         {:.12} counts there.",
        count(members, "member"),
        args.file.display(),
        revoked.len(),
        late.len(),
        round.id()
    );
    args.output
        .done(json!({"members": members, "revoked": revoked.len(), "added": late.len()}), words)
}

impl Board<'_> {
    /// A slot's halves, unless the servers show its ballot instead.
    async fn halves(&self, slot: MemberId) -> Result<Option<Vec<HalfState>>, Setback> {
        Ok(Some(match self.source {
            Source::Record(record) => {
                record.credentials().halves(slot).map(HalfState::from).collect()
            }
            Source::Servers => match self.desk.look_up(slot).await? {
                Slot::Used(_) => return Ok(None),
                Slot::Unused { halves, .. } => halves,
            },
            Source::Notes => {
                let mut own = HalfState::default();
                for SignedChange { body, .. } in self.desk.map.confirmed_in(slot) {
                    own.version =
                        own.version.max(body.version + u8::from(body.action.key().is_some()));
                    own.revoked |= body.action == Action::Revoke;
                }
                vec![own; self.desk.client.round().issuer_count()]
            }
        }))
    }

    /// Whether this issuer has added this person to a late slot, and revoked it.
    async fn has_revoked(&self, who: &Pseudonym, slot: MemberId) -> Result<bool, Setback> {
        let is_revoked = self.halves(slot).await?.is_some_and(|it| self.desk.own(&it).revoked);
        Ok(is_revoked
            && self.holds(&self.desk.addition(who, slot, self.desk.map.earlier(slot)).1).await?)
    }

    /// Whether a slot's member is entitled to vote, or has voted.
    async fn has_vote(&self, slot: MemberId) -> Result<bool, Setback> {
        let Some(halves) = self.halves(slot).await? else { return Ok(true) };
        let (round, own) = (self.desk.client.round(), self.desk.own(&halves));
        let is_late = slot.0 >= round.manifest().members;
        if halves.iter().all(|half| half.revoked)
            || (is_late && halves.iter().any(|it| it.version == 0))
        {
            return Ok(false);
        }
        let voiding = || self.desk.map.issuer.issue(round.id(), slot, own.version - 1, NOBODY).1;
        Ok(!(is_late && may_be_void(&own) && self.holds(&voiding()).await?))
    }

    /// Whether the board has this very change. Its half must be past the change's version, so that asking makes none.
    async fn holds(&self, change: &SignedChange) -> Result<bool, Setback> {
        match self.source {
            Source::Record(record) => Ok(record.credentials().place_of(change).is_some()),
            Source::Servers => match self.desk.send(change).await {
                Err(unknown @ Setback::Unknown(_)) => Err(unknown),
                sent => Ok(sent.is_ok()),
            },
            Source::Notes => Ok(self.desk.map.confirmed_in(change.body.member).contains(change)),
        }
    }

    async fn revoked_on_roll(&self) -> Result<HashSet<MemberId>, Setback> {
        let members = self.desk.client.round().manifest().members;
        // A revocation takes every issuer, and asking the servers about a whole roll takes hours.
        let doubtful: Vec<_> =
            if matches!(self.source, Source::Servers) && self.desk.has_noted_all().await {
                let noted = self.desk.map.confirmed().iter().map(|it| it.body);
                noted
                    .filter(|it| it.action == Action::Revoke && it.member.0 < members)
                    .map(|it| it.member)
                    .collect()
            } else {
                (0..members).map(MemberId).collect()
            };
        self.slots_where(doubtful, false).await.map(HashSet::from_iter)
    }

    /// Who has each late slot with a vote, and the slots that none of the `candidates` has.
    async fn late_members(
        &self,
        candidates: &HashSet<Pseudonym>,
    ) -> Result<(BTreeMap<MemberId, Pseudonym>, Vec<MemberId>), Setback> {
        let (map, manifest) = (&self.desk.map, self.desk.client.round().manifest());
        let late =
            (manifest.members..manifest.members + manifest.issuing.late_members).map(MemberId);
        let (mut named, mut left) = (BTreeMap::new(), candidates.clone());
        let is_theirs = async |who: &Pseudonym, slot| {
            self.holds(&self.desk.addition(who, slot, map.earlier(slot)).1).await
        };
        let noted = each(self.slots_where(late.clone().collect(), true).await?, async |slot| {
            let Some(who) = map.set_aside_for(slot).filter(|who| candidates.contains(*who)) else {
                return Ok((slot, None));
            };
            is_theirs(who, slot).await.map(|is_so| (slot, is_so.then_some(*who)))
        });
        let mut strange = Vec::new();
        for outcome in noted.await {
            match outcome? {
                (slot, Some(who)) => _ = (left.remove(&who), named.insert(slot, who)),
                (slot, None) => strange.push(slot),
            }
        }
        // Another desk filled these. An addition follows from its member and their earlier ones, so each can be tried.
        let (mut people, mut revoked) = (Vec::from_iter(left), Vec::new());
        if !strange.is_empty() {
            let found = each(late.collect(), async |slot| {
                let halves = self.halves(slot).await?;
                Ok(halves.is_some_and(|it| self.desk.own(&it).revoked).then_some(slot))
            });
            revoked =
                found.await.into_iter().filter_map(Result::transpose).collect::<Result<_, _>>()?;
        }
        for earlier in 0..=revoked.len() as u32 {
            for slot in std::mem::take(&mut strange) {
                match self.holder_of(slot, earlier, &people).await? {
                    Some(who) => _ = (people.retain(|it| *it != who), named.insert(slot, who)),
                    None => strange.push(slot),
                }
            }
            if strange.is_empty() || people.is_empty() {
                break;
            }
            let mut added_again = Vec::new();
            for &slot in &revoked {
                added_again.extend(self.holder_of(slot, earlier, &people).await?);
            }
            people = added_again;
        }
        Ok((named, strange))
    }

    /// Which of these `people` got a filled slot after so many `earlier` additions of theirs.
    async fn holder_of(
        &self,
        slot: MemberId,
        earlier: u32,
        people: &[Pseudonym],
    ) -> Result<Option<Pseudonym>, Setback> {
        let tried = each(people.to_vec(), async |who| {
            self.holds(&self.desk.addition(&who, slot, earlier).1)
                .await
                .map(|is_so| is_so.then_some(who))
        });
        Ok(tried.await.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten().next())
    }

    async fn slots_where(
        &self,
        slots: Vec<MemberId>,
        has_vote: bool,
    ) -> Result<Vec<MemberId>, Setback> {
        let found = each(slots, async |slot| {
            self.has_vote(slot).await.map(|it| (it == has_vote).then_some(slot))
        });
        found.await.into_iter().filter_map(Result::transpose).collect()
    }
}

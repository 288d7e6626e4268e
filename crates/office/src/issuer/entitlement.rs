//! From a vote's lists of electors and of proxies to slots. A member who is moved gets another slot, so a proposal
//! goes by the board's changes to the roll, and only a preview by the desk's own copy of them.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use parmix_crypto::MemberId;
use parmix_desk::{Desk, Refusal, Turnout};
use parmix_protocol::{SignedChange, electors::Slots};
use rayon::prelude::*;

use super::{attendance::Attendance, ledger, list::List, map::Map, members, roll};
use crate::{
    Folder,
    names::normalised,
    output::some_of,
    plan::{Lists, Plan},
    table::{Problems, Stated},
};

/// The heading above the holders' ids, in a list of proxies.
const HOLDER_COLUMN: &str = "holder";

/// The desk that gave a vote's members their codes.
struct Roll<'a> {
    /// The vote's folder, which has its lists.
    folder: &'a Folder,
    id_column: String,
    map: Map,
    changes: Attendance,
    /// The slots that one issuer has moved a member from, and the other has yet to.
    half_moved: BTreeSet<MemberId>,
    warnings: Vec<String>,
}

/// The lists as far as the desk's own files know the roll. It asks no node.
pub fn preview(plan: &Plan) -> Result<Lists> {
    lists(plan, || Ok(Vec::new()))
}

/// `on_board` gives the changes to the roll that the vote's register has. It is asked only if the plan has a list.
pub fn lists(plan: &Plan, on_board: impl FnOnce() -> Result<Vec<SignedChange>>) -> Result<Lists> {
    let (of_electors, of_proxies) = (plan.list_of_electors()?, plan.list_of_proxies()?);
    if of_electors.is_none() && of_proxies.is_none() {
        return Ok(Lists::default());
    }
    let mut roll = Roll::of(plan, on_board)?;
    let electors = of_electors.map(|(path, count)| roll.electors(path, count)).transpose()?;
    let proxies =
        of_proxies.map(|(path, count, most)| roll.proxies(path, count, most, electors.as_ref()));
    let proxies = proxies.transpose()?.unwrap_or_default();
    let givers = Slots::from_iter(proxies.iter().map(|&[member, _]| MemberId(member)));
    let mut parts = Vec::new();
    for [on_roll, late] in roll.desk().slots_by_constituency() {
        let (of_roll, late) = match &electors {
            Some(slots) => (slots.count_in(on_roll.clone()), slots.count_in(late)),
            None => (on_roll.len() as u32, 0),
        };
        parts.push((of_roll + late, of_roll - givers.count_in(on_roll)));
    }
    Ok(Lists { electors, proxies, parts, warnings: roll.warnings })
}

impl<'a> Roll<'a> {
    fn of(plan: &'a Plan, on_board: impl FnOnce() -> Result<Vec<SignedChange>>) -> Result<Self> {
        let home = Folder::silent(plan.home());
        // Until then a mended list gives the members other slots.
        ensure!(
            roll::has_given_letters(&home)?,
            "an electorate and proxies are of members who have their codes. Make those first, in {}",
            home.dir().display()
        );
        let register = home.register()?;
        let map = Map::open(&home, &register)
            .context("only the help desk's secrets can find members on the roll")?;
        // The desk is read first, so that all of its changes that the board has are known for such. It makes the others
        // again, since only an earlier register took them.
        let (of_desk, mut all) = (ledger::changes(&home)?, on_board()?);
        let name =
            |change: &SignedChange| (change.body.issuer, change.body.stamp.map(|it| it.request));
        let listed = HashSet::<_>::from_iter(all.iter().map(name));
        all.extend(of_desk.into_iter().filter(|change| !listed.contains(&name(change))));
        let changes = Attendance::after(&register, &all);
        Ok(Self {
            folder: &plan.folder,
            id_column: Plan::read(&home)?.id_column,
            map,
            half_moved: changes.half_moved(&all),
            changes,
            warnings: Vec::new(),
        })
    }

    fn desk(&self) -> &Desk {
        &self.map.0
    }

    fn read(&self, path: &Path, stated: &Stated<'_>) -> Result<List> {
        let source = members::source(self.folder, path, None);
        let list = List::read(self.folder, source, &self.id_column, Some(&self.map))?;
        let hints = list.doubts(|id| self.map.has(id));
        stated.confirm(list.members().len(), &list.table().name(), hints)?;
        Ok(list)
    }

    /// A member's slot, and whether they are revoked. That is no fault, since it may have happened after the proposal.
    fn slot(&self, id: &[u8]) -> Result<(MemberId, bool), String> {
        let given = String::from_utf8_lossy(id);
        match self.changes.of(self.desk(), id) {
            Ok((slot, _)) if self.half_moved.contains(&slot) => Err(format!(
                "only one issuer has moved {given:?} so far, and they would lose their place in this list once the other \
                 does. Have the other move them first"
            )),
            Ok((slot, turnout)) => Ok((slot, turnout == Turnout::Revoked)),
            Err(Refusal::OtherSpelling(other)) => Err(format!(
                "no member has the id {given:?}, but one has {:?}",
                String::from_utf8_lossy(&other)
            )),
            Err(Refusal::Stranger) => Err(format!(
                "no member has the id {given:?}; mend it, or have the help desk add them first"
            )),
            Err(_) => Err(parmix_desk::DamagedMap.to_string()),
        }
    }

    /// `so` says what follows for the members in these `rows`.
    fn warn_of_revoked(&mut self, list: &List, whom: &str, rows: &[usize], so: &str) {
        if !rows.is_empty() {
            let ids = some_of(&Vec::from_iter(
                rows.iter().map(|&row| format!("{:?}", list.given_id(row))),
            ));
            let file = list.table().name();
            self.warnings.push(format!("In {file}, the help desk has revoked {whom}{ids}. {so}"));
        }
    }

    fn electors(&mut self, path: &Path, count: usize) -> Result<Slots> {
        let list = self.read(path, &Stated { count, by: "member_count", of: "members" })?;
        let found: Vec<_> = list.members().par_iter().map(|member| self.slot(&member.id)).collect();
        let unknown =
            found.iter().enumerate().filter_map(|(row, it)| Some((row, it.clone().err()?)));
        Problems::from_iter(unknown.map(|(row, why)| list.table().problem(row, why)))
            .refuse(list.table().name())?;
        let revoked =
            (0..).zip(&found).filter(|(_, it)| matches!(it, Ok((_, true)))).map(|(row, _)| row);
        self.warn_of_revoked(&list, "", &Vec::from_iter(revoked), "They cannot vote.");
        Ok(found.into_iter().flatten().map(|(slot, _)| slot).collect())
    }

    fn proxies(
        &mut self,
        path: &Path,
        count: usize,
        most: u32,
        electors: Option<&Slots>,
    ) -> Result<Vec<[u32; 2]>> {
        let list = self.read(path, &Stated { count, by: "proxy_count", of: "proxies" })?;
        let (table, mut problems) = (list.table(), Problems::default());
        let column = table.column(HOLDER_COLUMN)?;
        let (mut held, mut revoked, mut stranded) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (at, (member, row)) in list.members().iter().zip(table.rows()).enumerate() {
            let holder = self.slot(normalised(row.cell(column)).as_bytes());
            let holder = holder.map_err(|why| format!("as its {HOLDER_COLUMN}, {why}"));
            match self.slot(&member.id).and_then(|member| Ok((member, holder?))) {
                Ok(((member, _), _)) if electors.is_some_and(|slots| !slots.contains(member)) => {
                    problems.add(|| {
                        table.problem(
                            at,
                            "this member is not in the vote's electorate, so has no vote to give"
                                .into(),
                        )
                    });
                }
                Ok(((member, _), (holder, _))) if member == holder => {
                    problems.add(|| {
                        table.problem(at, "this member is named as their own holder".into())
                    });
                }
                Ok(((member, is_revoked), (holder, is_holder_revoked))) => {
                    revoked.extend(is_revoked.then_some(at));
                    stranded.extend((is_holder_revoked && !is_revoked).then_some(at));
                    held.insert(member.0, (holder.0, at));
                }
                Err(why) => problems.add(|| table.problem(at, why)),
            }
        }
        let (mut in_rows, mut counts) =
            (Vec::from_iter(held.values()), BTreeMap::<u32, u32>::new());
        in_rows.sort_by_key(|&&(_, at)| at);
        for &(holder, at) in in_rows {
            let count = counts.entry(holder).or_default();
            *count += 1;
            if held.contains_key(&holder) {
                problems.add(|| {
                    table.problem(
                        at,
                        "its holder is listed as giving their own proxy; name one who will vote"
                            .into(),
                    )
                });
            } else if *count > most {
                problems.add(|| table.problem(at, format!("its holder has {most} in the rows above, which is all that most_proxies allows")));
            }
        }
        problems.refuse(table.name())?;
        self.warn_of_revoked(&list, "", &revoked, "Nobody can vote for them.");
        self.warn_of_revoked(
            &list,
            "the holder for ",
            &stranded,
            "They must name another, or vote themselves.",
        );
        Ok(held.into_iter().map(|(member, (holder, _))| [member, holder]).collect())
    }
}

//! Reading `amendments.json`, in which releases 0.4.0 and 0.5.0 kept late members' rows and changed cells.
//!
//! Their members' list stayed live, and the later of a list's cell and an amendment held. These are their rules.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use serde::Deserialize;

use crate::{
    Folder,
    issuer::{
        alike::is_respelt,
        record::{Edit, Record, is_name, words_of},
    },
    names::{normalised, same, skeleton},
    table::is_blank,
};

pub const FILE: &str = "amendments.json";
/// What is left of the file once the store has its contents. Release 0.5.0 then refuses to send to the list's addresses.
pub const TOMBSTONE: &str = "{\"version\": 3, \"members\": {}}\n";

#[derive(Default, Deserialize)]
pub struct Amendment {
    /// By their normalised headings.
    cells: BTreeMap<String, Amended>,
    /// What each addition gave. A move gave no cells.
    rows: Vec<Added>,
    /// Whether the id has passed to another person, and the list may still have the row of the last.
    #[serde(default)]
    has_passed: bool,
}

#[derive(Deserialize)]
struct Amended {
    cell: String,
    /// What the list had then. If it has something else now, it was mended later.
    listed: String,
    #[serde(default)]
    former: BTreeSet<String>,
    /// Only 0.4.0 has this: what the last addition by command gave.
    #[serde(default)]
    added: Option<String>,
}

#[derive(Deserialize)]
struct Added {
    cells: BTreeMap<String, String>,
}

/// By the members' normalised ids.
pub fn read(folder: &Folder) -> Result<BTreeMap<String, Amendment>> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum AnyVersion {
        Numbered { version: u32, members: BTreeMap<String, Amendment> },
        First(BTreeMap<String, BTreeMap<String, Amended>>),
    }

    if !folder.has(FILE)? {
        return Ok(BTreeMap::new());
    }
    let of_first_version = |cells: BTreeMap<String, Amended>| {
        let added =
            cells.iter().filter_map(|(heading, own)| Some((heading.clone(), own.added.clone()?)));
        Amendment { rows: vec![Added { cells: added.collect() }], cells, has_passed: false }
    };
    match serde_json::from_slice(&folder.read(FILE)?) {
        Ok(AnyVersion::Numbered { version: 2, members }) => Ok(members),
        Ok(AnyVersion::Numbered { version: 3, .. }) => Ok(BTreeMap::new()),
        Ok(AnyVersion::Numbered { .. }) => bail!("a later parmix wrote {FILE}; use that one"),
        Ok(AnyVersion::First(all)) => {
            Ok(all.into_iter().map(|(id, cells)| (id, of_first_version(cells))).collect())
        }
        Err(_) => bail!("{} is damaged; put back its newest backup", folder.path(FILE).display()),
    }
}

impl Amendment {
    /// Whether an addition has filed the member, so that they need no row in the list.
    pub fn is_of_addition(&self) -> bool {
        self.rows.iter().any(|row| !row.cells.is_empty())
    }

    /// The headings under which it has a cell that none of `headings` stands for.
    pub fn other_headings<'a>(
        &'a self,
        headings: &'a [String],
    ) -> impl Iterator<Item = &'a String> {
        let is_known =
            |own: &str| headings.iter().any(|heading| skeleton(heading) == skeleton(own));
        let unlisted =
            self.cells.iter().filter(|(_, own)| is_blank(&own.listed) && !is_blank(&own.cell));
        unlisted.map(|(heading, _)| heading).filter(move |heading| !is_known(heading))
    }

    /// The member's record, if the list has the `listed` cells for them. It may end before the last heading.
    pub fn record(&self, headings: &[String], listed: Option<&[&str]>, edit: Edit) -> Record {
        let is_anothers = listed.is_some_and(|cells| self.is_anothers(headings, cells));
        let (mut cells, mut changed, mut overruled) = (Vec::new(), Vec::new(), Vec::new());
        for (column, heading) in headings.iter().enumerate() {
            let in_list = listed.and_then(|cells| cells.get(column)).map(|cell| cell.trim());
            let amended = self.amended(headings, heading, in_list.filter(|_| !is_anothers));
            let cell = match (amended, in_list) {
                (None, _) if is_anothers => "",
                (Some((_, own)), Some(cell)) if is_anothers || own.is_later_than(cell) => &own.cell,
                (Some((_, own)), None) => &own.cell,
                (_, cell) => cell.unwrap_or_default(),
            };
            cells.push(cell.to_owned());
            changed.extend((amended.is_some() || is_anothers).then_some(column));
            let Some((heading, own)) = amended else { continue };
            // The last holder's name must count as another person's, and not as an earlier name of this one.
            if is_name(heading) && !self.rows.is_empty() && (self.has_passed || is_anothers) {
                continue;
            }
            let given = self.rows.iter().filter_map(|row| row.cells.get(heading));
            let known =
                own.former.iter().chain(given).chain([&own.listed]).filter(|cell| !is_blank(cell));
            let replaced = known
                .map(String::as_str)
                .chain([&*own.cell])
                .chain(in_list.filter(|_| !is_anothers));
            overruled.extend(
                replaced.filter(|other| *other != cell).map(|other| (column, other.to_owned())),
            );
        }
        overruled.sort();
        overruled.dedup();
        let listed = match listed {
            Some(listed) => Record::of(listed.iter().copied()),
            None if self.is_of_addition() => Record::of(cells.iter().map(String::as_str)),
            None => Record::default(),
        };
        let changed = (changed.into_iter(), edit);
        Record::of_earlier_release(cells, &listed, changed, (overruled, Vec::new()))
    }

    /// A column's amendment, with the heading that the column had then. A heading that the list no longer has may have
    /// become this one: it is spelt alike, or the cell that was replaced stands under it.
    fn amended(
        &self,
        headings: &[String],
        heading: &str,
        listed: Option<&str>,
    ) -> Option<(&String, &Amended)> {
        let is_lost = |own: &str| !headings.iter().any(|heading| normalised(heading) == own);
        let lost = || self.cells.iter().filter(|(own, _)| is_lost(own));
        let listed = listed.filter(|cell| !is_blank(cell));
        self.cells
            .get_key_value(&normalised(heading))
            .or_else(|| lost().find(|(own, _)| skeleton(own) == skeleton(heading)))
            .or_else(|| {
                lost().find(|(_, own)| listed.is_some_and(|cell| is_respelt(cell, &own.listed)))
            })
    }

    /// Whether the list's row is still that of whoever had the id before, or gives a late member's id to a stranger.
    fn is_anothers(&self, headings: &[String], listed: &[&str]) -> bool {
        let mut names = headings.iter().zip(listed).filter(|(heading, _)| is_name(heading));
        if self.has_passed {
            let own = |heading| self.amended(&[], heading, None).map_or("", |(_, own)| &own.cell);
            return names.any(|(heading, cell)| !same(cell, own(heading)));
        }
        if !self.is_of_addition() {
            return false;
        }
        let (gaps, filled): (Vec<_>, Vec<_>) = names.partition(|(_, cell)| is_blank(cell));
        let is_given = |heading: &str| {
            self.rows.iter().filter_map(|row| row.cells.get(heading)).any(|cell| !cell.is_empty())
        };
        let unlisted = self.cells.iter().filter(|(_, own)| is_blank(&own.listed));
        // The console filed a newcomer's cells one by one, and not as a row.
        let has_own_cells = unlisted
            .clone()
            .any(|(heading, own)| !(is_name(heading) || is_given(heading) || is_blank(&own.cell)));
        // A name that a clerk has only filled in, where the list still has none, contradicts nothing.
        let is_filled_in = |heading: &str| {
            !(has_own_cells || is_given(heading)) && gaps.iter().any(|(gap, _)| same(gap, heading))
        };
        let unlisted = unlisted.filter(|(heading, _)| is_name(heading) && !is_filled_in(heading));
        let own = BTreeSet::from_iter(unlisted.flat_map(|(_, own)| words_of(&own.cell)));
        let theirs = BTreeSet::from_iter(filled.iter().flat_map(|(_, cell)| words_of(cell)));
        !own.is_subset(&theirs) && !theirs.is_subset(&own)
    }
}

impl Amended {
    /// To empty a cell in the list was to mend it, and to respell one that was replaced was not.
    fn is_later_than(&self, in_list: &str) -> bool {
        in_list == self.listed
            || (is_blank(in_list) && is_blank(&self.listed))
            || (self.cell != self.listed && is_respelt(in_list, &self.listed))
    }
}

//! Finding a member by anything in their row.
//!
//! Every row is held twice: as it is, and folded to bare letters and digits. A search scans the folded text on all
//! cores. That needs no index, and finds any part of a word. A search for a misspelt name scans for its [pieces](Misspelt).

use std::{
    collections::{BTreeMap, HashSet},
    hash::{BuildHasher, RandomState},
};

use anyhow::{Result, ensure};
use icu_normalizer::DecomposingNormalizerBorrowed;
use memchr::memmem::Finder;
use parmix_protocol::IssuerId;
use rayon::prelude::*;
use serde::Serialize;

use super::misspelt::Misspelt;
use crate::{
    Folder,
    issuer::{
        list::{Chunks, List},
        map::Map,
        members::{self, Members},
        roll,
        store::Store,
    },
    names::normalised,
    plan::Plan,
};

/// A directory takes twice its list's text and 32 bytes a row, so these keep it to about 2.5 GiB.
const MAX_LIST_BYTES: u64 = 1 << 30;
const MAX_MEMBERS: usize = 12_000_000;
const TOO_LARGE: &str = "the help desk can search a list of at most 1 GiB and 12 million members. For this one, \
                         whoever runs this machine must use `parmix issuer` and `parmix mail --again`";
const BLOCK_ROWS: usize = 4096;
const MAX_QUERY_BYTES: usize = 256;
/// No cell can hold it.
const CELL_BREAK: char = '\0';

/// After so many changed rows, loading all anew is quicker than reading those for each search.
const MAX_CHANGED_ROWS: usize = 20_000;

/// The rows on file, as they were when this was loaded. Each search reads those that have changed since.
pub struct Directory {
    /// The store's. Until there are letters there is none, and the rows are the list's.
    version: Option<u64>,
    headings: Vec<String>,
    id_column: usize,
    blocks: Vec<Block>,
    /// The hash of each normalised id, sorted.
    ids: Vec<(u64, Place)>,
    hasher: RandomState,
}

/// A block, and a row in it.
type Place = (u32, u32);

#[derive(Default)]
struct Block {
    text: String,
    /// Each cell stands between two [`CELL_BREAK`]s.
    folded: String,
    /// Where each row ends in the two.
    ends: Vec<(usize, usize)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct Found {
    pub id: String,
    /// One for each of the [headings](Directory::headings).
    pub cells: Vec<String>,
    /// Whether the row has only words that are spelt much like those that were asked for.
    pub is_similar: bool,
}

/// How well a row matches, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    WholeCell,
    /// So many of the words do not stand straight after the one before.
    Words(usize),
    /// So many letters differ.
    Similar(usize),
}

struct Query {
    cell: Finder<'static>,
    /// Each word joined to the next.
    pairs: Vec<Finder<'static>>,
    /// Longest first.
    words: Vec<Finder<'static>>,
}

impl Directory {
    pub fn load(folder: &Folder) -> Result<Self> {
        let plan = Plan::read(folder)?;
        if let Some(store) = store_of(&plan)? {
            return Self::of(&store, store.columns().id, Some(store.version()?));
        }
        ensure!(members::rough_bytes(&plan, IssuerId(0))? <= MAX_LIST_BYTES, TOO_LARGE);
        let members = Members::for_new_roll(&plan, IssuerId(0))?;
        Self::of(&members, members.head().column(&plan.id_column)?, None)
    }

    fn of(members: &impl Chunks, id_column: usize, version: Option<u64>) -> Result<Self> {
        ensure!(members.row_count() <= MAX_MEMBERS, TOO_LARGE);
        let mut directory = Self {
            headings: members.head().headings().to_vec(),
            version,
            id_column,
            blocks: Vec::new(),
            ids: Vec::with_capacity(members.row_count()),
            hasher: RandomState::new(),
        };
        let mut bytes = 0;
        members.for_each_chunk("Loading the members", |chunk| {
            // Workbooks hold more text than their files' sizes say.
            bytes += chunk.table().text_len() as u64;
            ensure!(bytes <= MAX_LIST_BYTES, TOO_LARGE);
            directory.add(chunk);
            Ok(())
        })?;
        directory.ids.par_sort_unstable();
        Ok(directory)
    }

    fn add(&mut self, chunk: &List) {
        for (at, member) in chunk.members().iter().enumerate() {
            let place = ((self.blocks.len() + at / BLOCK_ROWS) as u32, (at % BLOCK_ROWS) as u32);
            self.ids.push((self.hasher.hash_one(&member.id[..]), place));
        }
        let rows = Vec::from_iter(chunk.table().rows());
        self.blocks.par_extend(
            rows.par_chunks(BLOCK_ROWS).map(|rows| Block::of(rows.iter().map(|row| row.cells()))),
        );
    }

    pub fn headings(&self) -> &[String] {
        &self.headings
    }

    /// Whether it should be loaded again.
    pub fn is_outdated(&self, folder: &Folder) -> Result<bool> {
        let (Some(store), Some(version)) = (store_of(&Plan::read(folder)?)?, self.version) else {
            return Ok(true);
        };
        Ok(store.head().headings() != self.headings
            || store.version()? < version
            || store.changed_since(version)?.row_count() > MAX_CHANGED_ROWS)
    }

    /// The rows that have changed since it was loaded, by normalised id.
    fn changed(&self, folder: &Folder) -> Result<BTreeMap<String, Found>> {
        let Some((store, version)) = store_of(&Plan::read(folder)?)?.zip(self.version) else {
            return Ok(BTreeMap::new());
        };
        let changed = store.changed_since(version)?;
        let found =
            changed.table().rows().map(|row| self.found(row.cells().take(self.headings.len())));
        Ok(found.map(|found| (normalised(&found.id), found)).collect())
    }

    /// The row that is on file for this very id.
    pub fn member(&self, folder: &Folder, id: &str) -> Result<Option<Found>> {
        Ok(self.on_file(&normalised(id), &self.changed(folder)?))
    }

    /// Up to `most` members whose rows have all the `words`, whatever their accents, case or punctuation. The member
    /// with that id comes first, and then the closest matches.
    pub fn search(&self, folder: &Folder, words: &str, most: usize) -> Result<Vec<Found>> {
        let query = Query::new(words);
        self.best(folder, words, most, |block| {
            block.hits(query.words.iter().take(1), |(_, folded)| query.fit(folded))
        })
    }

    /// The same for rows that have each of the `words` but for a slip or two, such as Catherine Thompson for Katherine
    /// Thomson. It takes longer.
    pub fn search_similar(&self, folder: &Folder, words: &str, most: usize) -> Result<Vec<Found>> {
        let misspelt = Misspelt::new(folded_words(words));
        let slips = |(text, _): (&str, &str)| misspelt.slips_in(&folded_words(text));
        let found = self.best(folder, words, most, |block| {
            block.hits(misspelt.pieces().iter(), |row| slips(row).map(Fit::Similar))
        })?;
        Ok(found.into_iter().map(|found| Found { is_similar: true, ..found }).collect())
    }

    fn best(
        &self,
        folder: &Folder,
        words: &str,
        most: usize,
        hits_in: impl Fn(&Block) -> Vec<(Fit, usize)> + Sync,
    ) -> Result<Vec<Found>> {
        ensure!(
            words.len() <= MAX_QUERY_BYTES,
            "search for fewer words, such as a name and a town"
        );
        let (changed, id) = (self.changed(folder)?, normalised(words));
        let outdated = HashSet::<_>::from_iter(changed.keys().filter_map(|id| self.place_of(id)));
        let amended =
            Block::of(changed.values().map(|found| found.cells.iter().map(String::as_str)));

        let blocks = self.blocks.par_iter().chain([&amended]).enumerate();
        let best_of = |(number, block): (usize, &Block)| {
            let mut hits = hits_in(block);
            hits.sort_unstable();
            let hits = hits.into_iter().map(|(fit, row)| (fit, (number as u32, row as u32)));
            Vec::from_iter(hits.filter(|(_, place)| !outdated.contains(place)).take(most))
        };
        let mut hits: Vec<_> = blocks.flat_map_iter(best_of).collect();
        hits.sort_unstable();

        let exact = self.on_file(&id, &changed);
        let others = hits.into_iter().map(|(_, (block, row))| {
            self.found(self.blocks.get(block as usize).unwrap_or(&amended).cells(row as usize))
        });
        Ok(exact
            .clone()
            .into_iter()
            .chain(others.filter(|found| Some(found) != exact.as_ref()))
            .take(most)
            .collect())
    }

    fn on_file(&self, id: &str, changed: &BTreeMap<String, Found>) -> Option<Found> {
        changed.get(id).cloned().or_else(|| {
            let (block, row) = self.place_of(id)?;
            Some(self.found(self.blocks.get(block as usize)?.cells(row as usize)))
        })
    }

    fn place_of(&self, id: &str) -> Option<Place> {
        let hash = self.hasher.hash_one(id.as_bytes());
        let alike = self
            .ids
            .iter()
            .skip(self.ids.partition_point(|entry| entry.0 < hash))
            .take_while(|entry| entry.0 == hash);
        alike.map(|entry| entry.1).find(|&(block, row)| {
            let cell = self
                .blocks
                .get(block as usize)
                .and_then(|block| block.cells(row as usize).nth(self.id_column));
            cell.is_some_and(|cell| normalised(cell) == id)
        })
    }

    fn found<'a>(&self, cells: impl Iterator<Item = &'a str>) -> Found {
        let cells = Vec::from_iter(cells.map(|cell| cell.trim().to_owned()));
        Found {
            id: cells.get(self.id_column).cloned().unwrap_or_default(),
            cells,
            is_similar: false,
        }
    }
}

fn store_of(plan: &Plan) -> Result<Option<Store>> {
    let folder = &plan.folder;
    let open = || Store::open(plan, &Map::open(folder, &folder.register()?)?);
    roll::has_given_letters(folder)?.then(open).transpose()
}

impl Block {
    fn of<'a>(rows: impl Iterator<Item = impl Iterator<Item = &'a str>>) -> Self {
        let mut block = Self::default();
        for cells in rows {
            block.folded.push(CELL_BREAK);
            for cell in cells {
                block.text.push_str(cell);
                block.text.push(CELL_BREAK);
                fold(cell, &mut block.folded);
                block.folded.push(CELL_BREAK);
            }
            block.ends.push((block.text.len(), block.folded.len()));
        }
        block.text.shrink_to_fit();
        block.folded.shrink_to_fit();
        block
    }

    /// A row's text, and the same folded.
    fn row(&self, at: usize) -> (&str, &str) {
        let end_of = |row: Option<usize>| {
            row.and_then(|row| self.ends.get(row)).copied().unwrap_or_default()
        };
        let (start, end) = (end_of(at.checked_sub(1)), end_of(Some(at)));
        (
            self.text.get(start.0..end.0).unwrap_or_default(),
            self.folded.get(start.1..end.1).unwrap_or_default(),
        )
    }

    fn cells(&self, row: usize) -> impl Iterator<Item = &str> {
        self.row(row).0.split_terminator(CELL_BREAK)
    }

    /// The rows that have one of the `needles`, and that `fit`.
    fn hits<'a>(
        &self,
        needles: impl Iterator<Item = &'a Finder<'static>>,
        fit: impl Fn((&str, &str)) -> Option<Fit>,
    ) -> Vec<(Fit, usize)> {
        let mut rows = Vec::new();
        for needle in needles {
            let mut from = 0;
            while let Some(offset) =
                self.folded.as_bytes().get(from..).and_then(|rest| needle.find(rest))
            {
                let row = self.ends.partition_point(|end| end.1 <= from + offset);
                rows.push(row);
                from = self.ends.get(row).map_or(self.folded.len(), |end| end.1);
            }
        }
        rows.sort_unstable();
        rows.dedup();
        rows.into_iter().filter_map(|row| Some((fit(self.row(row))?, row))).collect()
    }
}

impl Query {
    fn new(words: &str) -> Self {
        let finder = |text: &String| Finder::new(text).into_owned();
        let mut words = folded_words(words);
        let (phrase, pairs) =
            (words.concat(), words.windows(2).map(|pair| finder(&pair.concat())).collect());
        words.sort_by(|one, other| (other.len(), other).cmp(&(one.len(), one)));
        words.dedup();
        Self {
            cell: finder(&format!("{CELL_BREAK}{phrase}{CELL_BREAK}")),
            pairs,
            words: words.iter().map(finder).collect(),
        }
    }

    fn fit(&self, folded: &str) -> Option<Fit> {
        let has = |part: &Finder<'_>| part.find(folded.as_bytes()).is_some();
        if !self.words.iter().all(has) {
            return None;
        }
        let gaps = self.pairs.iter().filter(|pair| !has(pair)).count();
        Some(if gaps == 0 && has(&self.cell) { Fit::WholeCell } else { Fit::Words(gaps) })
    }
}

fn folded_words(text: &str) -> Vec<String> {
    let folded = |word: &str| {
        let mut folded = String::new();
        fold(word, &mut folded);
        folded
    };
    let words = text.split(|it: char| it.is_whitespace() || it == ',' || it == CELL_BREAK);
    words.map(folded).filter(|word| !word.is_empty()).collect()
}

/// Adds a text's letters and digits to `out`, in lower case and without accents. Unlike a
/// [skeleton](crate::names::skeleton), it folds a part of a word as it folds the whole.
fn fold(text: &str, out: &mut String) {
    if text.is_ascii() {
        return out.extend(
            text.chars().filter(char::is_ascii_alphanumeric).map(|it| it.to_ascii_lowercase()),
        );
    }
    for letter in DecomposingNormalizerBorrowed::new_nfkd()
        .normalize_iter(text.chars())
        .flat_map(char::to_lowercase)
    {
        // Unicode does not take these apart.
        match letter {
            'ø' => out.push('o'),
            'ł' => out.push('l'),
            'đ' | 'ð' => out.push('d'),
            'ħ' => out.push('h'),
            'ı' => out.push('i'),
            'ς' => out.push('σ'),
            'æ' => out.push_str("ae"),
            'œ' => out.push_str("oe"),
            'ß' => out.push_str("ss"),
            'þ' => out.push_str("th"),
            'ʼ' | 'ʻ' => {}
            _ => out.extend(letter.is_alphanumeric().then_some(letter)),
        }
    }
}

#[test]
fn a_list_past_the_limit_is_refused_before_it_is_read() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::silent(dir.path());
    std::fs::write(folder.path(crate::plan::FILE), crate::plan::TEMPLATE).unwrap();
    let list = std::fs::File::create(folder.path(crate::plan::MEMBERS_FILE)).unwrap();
    list.set_len(MAX_LIST_BYTES + 1).unwrap();
    assert_eq!(Directory::load(&folder).err().unwrap().to_string(), TOO_LARGE);
}

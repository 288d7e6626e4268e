//! The list from which a roll is made. It may be far larger than the memory, so it stays in its files, and is read
//! a chunk at a time for each purpose.

#[cfg(test)]
pub(super) mod tests;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use parmix_crypto::Digest;
use parmix_protocol::{IssuerId, constituency::ConstituencyId};

use super::{
    census::Census,
    list::{self, Chunks, List, Twins},
    map::Map,
    repeats::Repeats,
    strays::Pattern,
};
use crate::{
    Folder,
    names::normalised,
    plan::{self, MEMBERS_FILE, Plan},
    table::{Problem, Problems, Source, Stated, Table, WORKBOOK_EXTENSIONS},
};

/// A slot's number has 32 bits.
const MAX_MEMBERS: usize = u32::MAX as usize;
/// Workbooks stay unpacked between readings, up to so many bytes in all.
const KEPT_BYTES: usize = 256 << 20;

/// A checked list: every row is a member, with an id of its own and a constituency.
pub struct Members {
    folder: Folder,
    id_heading: String,
    files: Mutex<Vec<File>>,
    /// The headings, the files and the dialect of the whole list. It has no rows.
    head: Table,
    count: usize,
    census: Census,
    parts: Vec<(String, u32)>,
}

struct File {
    source: Source,
    /// The fingerprint of each chunk at the first reading. A file that changed later could send a code to the wrong
    /// person.
    chunks: Vec<Digest>,
    pattern: Option<Pattern>,
}

impl Members {
    /// Reads and checks the list that `round.toml` names. If rows are at fault, the error is [`Problems`].
    pub fn of_issuer(plan: &Plan, issuer: IssuerId) -> Result<Self> {
        Self::checked(plan, issuer, Map::of_folder(&plan.folder).as_ref())
    }

    /// The same, with no regard to any roll that the folder has.
    pub fn for_new_roll(plan: &Plan, issuer: IssuerId) -> Result<Self> {
        Self::checked(plan, issuer, None)
    }

    /// Whoever is on the `roll` is a member, however their row looks. Without one, the plan must say how many there are.
    pub(super) fn checked(plan: &Plan, issuer: IssuerId, roll: Option<&Map>) -> Result<Self> {
        let is_on_roll = |id: &[u8]| roll.is_some_and(|roll| roll.has(id));
        let stated = roll.is_none().then(|| plan.stated_members()).transpose()?;
        let (mut members, mut problems) = Self::survey(plan, sources(plan, issuer, roll)?)?;
        let (mut repeats, mut hints) = (Repeats::new(plan.folder.dir()), Problems::default());
        members.read("Checking the list", |table, pattern, place| {
            let (list, own) = List::judged(table, &plan.id_column, pattern, roll, place.in_file)?;
            problems.append(members.of_file(place.file, own));
            hints.append(members.of_file(place.file, list.doubts(is_on_roll)));
            problems.append(members.of_file(place.file, members.census.homeless(&list)?));
            repeats.add(list.sound_ids(), place.in_list)
        })?;
        problems.append(repeats.problems(|rows| {
            let alike = members.pick(rows)?;
            let counted = Twins::Counted { address_columns: plan.address_columns.as_deref() };
            let certain = list::compare(&alike, counted, is_on_roll);
            let doubted = list::compare(&alike, Twins::Doubted, is_on_roll).shown.into_iter();
            hints.append(doubted.filter(|hint| !certain.shown.contains(hint)).collect());
            Ok(certain)
        })?);
        problems.append(members.census.misspellings());
        problems.append(
            members
                .census
                .errors(|name| roll.is_some_and(|roll| roll.constituency(name).is_some())),
        );
        let name = members.head.name();
        match stated {
            Some(count) if problems.is_empty() => {
                Stated { count, by: "member_count", of: "members" }.confirm(
                    members.count,
                    &name,
                    hints.clone(),
                )?;
                hints.warn(&plan.folder, &name);
            }
            // Until the faulty rows are mended, their number says nothing.
            Some(count) if count == members.count => problems.refuse(name)?,
            _ => {
                problems.append(hints);
                problems.refuse(name)?;
            }
        }
        members.parts = members.census.parts();
        Ok(members)
    }

    /// The first reading, for what the rows have in common. It stops as soon as the list is past a limit.
    fn survey(plan: &Plan, sources: Vec<Source>) -> Result<(Self, Problems)> {
        let folder = &plan.folder;
        let names = Vec::from_iter(sources.iter().map(|source| source.name().to_owned()));
        let bytes = sources.iter().map(Source::rough_bytes).sum::<Result<u64>>()?.max(1);
        let mut members = Self {
            folder: folder.clone(),
            id_heading: plan.id_column.clone(),
            files: Mutex::default(),
            head: Table::of_files(names),
            count: 0,
            census: Census::new(plan.constituency_column.clone()),
            parts: Vec::new(),
        };
        let (mut files, mut problems, mut done) = (Vec::new(), Problems::default(), 0);
        for (number, mut source) in sources.into_iter().enumerate() {
            let (mut chunks, mut pattern, before) = (Vec::new(), Pattern::default(), members.count);
            let (key, file) = (list::key(&plan.id_column), members.head.file_name(number));
            let scanned = source.scan(key, |table| {
                members.head.admit(&table)?;
                members.count += table.rows().len();
                refuse_too_many(members.count)?;
                pattern.observe(&table, list::id_column(&table, &plan.id_column)?);
                members.census.observe(&table, file.as_deref())?;
                chunks.push(table.fingerprint());
                done += table.text_len() as u64;
                folder.advance("Reading the list", done.min(bytes - 1), bytes);
                Ok(())
            })?;
            scanned.notes.iter().for_each(|note| folder.say(note));
            let has_rows = members.count > before || !scanned.problems.is_empty();
            ensure!(has_rows, "{} lists no members", source.name().display());
            problems.append(members.of_file(number, scanned.problems));
            let pattern = source.is_file().then_some(pattern);
            files.push(File { source, chunks, pattern });
            let mut room = KEPT_BYTES;
            files.iter_mut().for_each(|file| file.source.keep_within(&mut room));
        }
        folder.advance("Reading the list", bytes, bytes);
        Ok((Self { files: files.into(), ..members }, problems))
    }

    fn read(
        &self,
        task: &str,
        mut visit: impl FnMut(Table, Option<&Pattern>, Place) -> Result<()>,
    ) -> Result<()> {
        let mut files = self.files.lock();
        let (mut in_list, mut room) = (0, KEPT_BYTES);
        for (file, File { source, chunks, pattern }) in files.iter_mut().enumerate() {
            let changed = format!(
                "{} was changed while it was being read; run this again",
                source.name().display()
            );
            let (mut chunks, mut in_file) = (chunks.iter(), 0);
            source.scan(list::key(&self.id_heading), |table| {
                ensure!(chunks.next() == Some(&table.fingerprint()), changed.clone());
                let rows = table.rows().len();
                visit(table, pattern.as_ref(), Place { file, in_file, in_list })?;
                (in_file, in_list) = (in_file + rows, in_list + rows);
                self.folder.advance(task, in_list as u64, self.count as u64);
                Ok(())
            })?;
            ensure!(chunks.next().is_none(), changed);
            source.keep_within(&mut room);
        }
        Ok(())
    }

    /// The rows at these positions, which ascend.
    fn pick(&self, rows: &[u32]) -> Result<List> {
        let (mut picked, mut rows) =
            (self.head.without_rows(), rows.iter().map(|&row| row as usize).peekable());
        self.read("Comparing ids that look alike", |table, _, place| {
            let table = self.head.adopt(table, place.file)?;
            while let Some(row) = rows.peek().and_then(|row| table.row(row - place.in_list)) {
                picked.push(row);
                rows.next();
            }
            Ok(())
        })?;
        List::chunk(picked, &self.id_heading, 0)
    }

    fn of_file(&self, number: usize, mut problems: Problems) -> Problems {
        for Problem { file, .. } in &mut problems.shown {
            *file = self.head.file_name(number);
        }
        problems
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    pub fn count(&self) -> u32 {
        self.count as u32
    }

    /// Each constituency's name and size, in the order of the roll. Without a column, all are in one with no name.
    pub fn parts(&self) -> &[(String, u32)] {
        &self.parts
    }

    /// The constituency of each row of a chunk.
    pub fn homes(&self, chunk: &List) -> Result<Vec<ConstituencyId>> {
        self.census.homes(chunk.table(), &self.parts)
    }
}

impl Chunks for Members {
    fn head(&self) -> &Table {
        &self.head
    }

    fn row_count(&self) -> usize {
        self.count
    }

    fn for_each_chunk(&self, task: &str, mut visit: impl FnMut(&List) -> Result<()>) -> Result<()> {
        self.read(task, |table, _, place| {
            visit(&List::chunk(
                self.head.adopt(table, place.file)?,
                &self.id_heading,
                place.in_list,
            )?)
        })
    }
}

/// Where a chunk begins.
#[derive(Clone, Copy)]
struct Place {
    file: usize,
    in_file: usize,
    in_list: usize,
}

/// Gives `visit` the list's rows unchecked, for as long as it returns true.
pub(crate) fn scan(
    plan: &Plan,
    issuer: IssuerId,
    mut visit: impl FnMut(&List) -> Result<bool>,
) -> Result<()> {
    #[derive(Debug, thiserror::Error)]
    #[error("no more rows are wanted")]
    struct Enough;

    let sources = sources(plan, issuer, Map::of_folder(&plan.folder).as_ref())?;
    let mut head = Table::of_files(sources.iter().map(|it| it.name().to_owned()).collect());
    for (file, mut source) in sources.into_iter().enumerate() {
        let scanned = source.scan(list::key(&plan.id_column), |table| {
            head.admit(&table)?;
            ensure!(visit(&List::chunk(head.adopt(table, file)?, &plan.id_column, 0)?)?, Enough);
            Ok(())
        });
        match scanned {
            Err(error) if error.is::<Enough>() => break,
            // A row of the wrong width may be a wanted member's.
            scanned => scanned?.problems.refuse(source.name().display().to_string())?,
        }
    }
    Ok(())
}

/// About how large the list's files are. It reads none of them.
pub fn rough_bytes(plan: &Plan, issuer: IssuerId) -> Result<u64> {
    sources(plan, issuer, None)?.iter().map(Source::rough_bytes).sum()
}

/// The list's files, which may not be there. A list that is named by its size has none.
pub(crate) fn paths(plan: &Plan, issuer: IssuerId) -> Result<Vec<PathBuf>> {
    let files = sources(plan, issuer, None)?.into_iter().filter(Source::is_file);
    Ok(files.map(|source| source.name().to_owned()).collect())
}

/// Whether this is one of the list's files.
pub(super) fn is_their_list(plan: &Plan, issuer: IssuerId, path: &Path) -> bool {
    let Ok(path) = plan.folder.path(path).canonicalize() else { return false };
    let sources = sources(plan, issuer, None).unwrap_or_default();
    sources.iter().any(|source| source.name().canonicalize().is_ok_and(|it| it == path))
}

/// A file of members. Only for one of the list's own files is the `roll` given, and its ids are then read as that has them.
pub(super) fn source(folder: &Folder, name: &Path, roll: Option<&Map>) -> Source {
    let source = Source::file(&folder.path(name));
    let Some(Map(desk)) = roll else { return source };
    let (people, key) = (desk.people().clone(), desk.key().clone());
    source.of_roll(move |id| matches!(people.slot(&key, normalised(id).as_bytes()), Ok(Some(_))))
}

/// The first issuer wrote `round.toml`, so that has no say in the second's list.
fn sources(plan: &Plan, issuer: IssuerId, roll: Option<&Map>) -> Result<Vec<Source>> {
    refuse_too_many(plan.member_count.unwrap_or(0))?;
    let file = |name: &PathBuf| source(&plan.folder, name, roll);
    Ok(match plan.members.as_ref().filter(|_| issuer == IssuerId(0)) {
        None => vec![file(&usual_file(&plan.folder)?)],
        Some(plan::Members::List(name)) => vec![file(name)],
        Some(plan::Members::Lists(names)) => {
            names.first().context("members names no file")?;
            names.iter().map(file).collect()
        }
        Some(&plan::Members::Numbered(count)) => {
            refuse_too_many(count as usize)?;
            vec![Source::numbered(count)]
        }
    })
}

fn refuse_too_many(members: usize) -> Result<()> {
    ensure!(
        members < MAX_MEMBERS,
        "a roll must have fewer than {MAX_MEMBERS} members; hold several votes"
    );
    Ok(())
}

/// `members.csv`, or the workbook of that name.
fn usual_file(folder: &Folder) -> Result<PathBuf> {
    let usual = Path::new(MEMBERS_FILE);
    if !folder.has(usual)? {
        // The first kinds are those that can be read, so a workbook that was saved again as one of them wins.
        for kinds in WORKBOOK_EXTENSIONS {
            let mut workbooks = kinds
                .iter()
                .map(|it| usual.with_extension(it))
                .filter(|it| folder.path(it).exists());
            match (workbooks.next(), workbooks.next()) {
                (Some(only), None) => return Ok(only),
                (Some(one), Some(other)) => {
                    bail!("name {} or {} as members in round.toml", one.display(), other.display())
                }
                _ => {}
            }
        }
    }
    Ok(usual.to_owned())
}

//! A folder of letters: the mail-merge file, and its merge into HTML, with a page and a QR code for each member.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use fast_qr::{ECL, QRBuilder};
use minijinja::{Environment, UndefinedBehavior, Value, context};
use parmix_client::{Credential, printable};
use parmix_pages::Hosts;
use parmix_system::durable::{UNFINISHED, free_bytes, move_durably};
use rayon::prelude::*;

pub use super::values::Occasion;
use super::{
    address::{self, Address},
    list::{Chunks, List},
    map,
    merge::MergeFile,
    values::Values,
};
use crate::{
    Folder, files, names,
    plan::Plan,
    table::{Row, Table, is_blank},
};

pub const FOLDER: &str = "letters";
/// Where the letters of `parmix issuer` are written, until they are whole. Only the holder of [`lock`] may use it.
pub const DRAFT: &str = ".unfinished-letters";
/// This file is there from when `parmix invite` begins to write letters, until it has written them all.
pub const UNFINISHED_INVITE: &str = ".unfinished-invite";
pub const MERGE_FILE: &str = "credentials.csv";
/// The round's own template, if it has one. `parmix new` writes [`TEMPLATE`] there.
pub const TEMPLATE_FILE: &str = "letter.html";
pub const TEMPLATE: &str = include_str!("letter.html");
/// Says from what a folder's letters were made. It is there only while they are whole.
pub(super) const STAMP_FILE: &str = ".made-from";
const FILE_PREFIX: &str = "letters-";
/// A browser can still print this many pages.
const LETTERS_PER_FILE: usize = 1000;
/// So many lines of an address fit in an envelope's window, below the name.
const ADDRESS_LINES: usize = 5;
/// The white border that a scanner needs, in modules.
const QUIET_ZONE: usize = 4;
/// A letter must print one of these values.
const WAYS_TO_VOTE: [&str; 3] = ["code", "link", "qr"];

/// Waits until no other command of `parmix issuer` is writing letters in this folder, and keeps the next one waiting.
pub fn lock(folder: &Folder) -> Result<Option<File>> {
    if !folder.has(map::FILE)? {
        return Ok(None);
    }
    // NFS locks only a file that is open for writing. Elsewhere a secret may well be read-only.
    let path = &folder.path(map::FILE);
    let file =
        File::options().write(true).open(path).or_else(|_| File::open(path)).and_then(|file| {
            // The other command may be waiting for a person, who must know that it holds this one up.
            if matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock)) {
                folder.say(format!(
                    "Waiting for another parmix command, which is using {}.",
                    map::FILE
                ));
            }
            file.lock().map(|()| Some(file))
        });
    file.with_context(|| format!("cannot lock {}", map::FILE))
}

/// Writes the letters of the rows for which `credential` gives one, in place of any that `dir` holds.
/// That is given a row's position and its normalised id, and `had_other_slot` such an id.
pub fn write(
    dir: &Path,
    plan: &Plan,
    occasion: &Occasion,
    hosts: &Hosts,
    list: &impl Chunks,
    credential: impl Fn(usize, &[u8]) -> Result<Option<Credential>> + Sync,
    had_other_slot: impl Fn(&[u8]) -> bool + Sync,
) -> Result<()> {
    let folder = &plan.folder;
    let made = DirBuilder::new().recursive(true).mode(0o700).create(dir);
    made.with_context(|| files::cannot_write(dir))?;
    destroy(dir)?;
    let layout = plan.printed_letters.then(|| Layout::new(plan, list.head())).transpose()?;
    let values = Values::new(plan, occasion, hosts)?;
    let printer =
        layout.map(|layout| Printer { layout, values: &values, had_other_slot: &had_other_slot });
    let path = &dir.join(MERGE_FILE);
    let mut merged =
        MergeFile::begin(dir, list.head()).with_context(|| files::cannot_write(path))?;
    let (mut printed_files, mut bytes) = (0, 0);
    list.for_each_chunk("Writing the letters", |chunk| {
        let rows = chunk.members().par_iter().enumerate().filter_map(|(at, member)| {
            let code = credential(chunk.first_row() + at, &member.id).transpose()?;
            Some(code.map(|code| (at, code)))
        });
        let rows = rows.collect::<Result<Vec<_>>>()?;
        bytes += merged.add(chunk, &rows, &values).with_context(|| files::cannot_write(path))?;
        if let Some(printer) = &printer {
            let print = |(number, rows)| {
                let (html, number) = (printer.render(chunk, rows)?, printed_files + number + 1);
                let name = format!("{FILE_PREFIX}{number:05}.html");
                files::create_secret(&dir.join(name), html.as_bytes()).map(|()| html.len())
            };
            // A letter keeps its file when others drop out, so a folder that is half printed can be written again.
            let same_file =
                |a: &(usize, _), b: &(usize, _)| a.0 / LETTERS_PER_FILE == b.0 / LETTERS_PER_FILE;
            let files = Vec::from_iter(rows.chunk_by(same_file));
            bytes += files.par_iter().copied().enumerate().map(print).sum::<Result<usize>>()?;
            printed_files += files.len();
        }
        let done = chunk.first_row() + chunk.row_count();
        require_room(dir, bytes / done.max(1) * (list.row_count() - done), plan)
    })?;
    merged.finish(path).with_context(|| files::cannot_write(path))?;
    files::sync_folder(dir)?;
    files::sync_folder(folder.dir())
}

/// A long list's letters would fill a small disk only after many minutes.
fn require_room(dir: &Path, bytes: usize, plan: &Plan) -> Result<()> {
    let (free, gb) = (free_bytes(dir).unwrap_or(u64::MAX), |bytes| bytes as f64 / 1e9);
    ensure!(
        bytes as u64 <= free,
        "the letters need about {:.1} GB, and this disk has {:.1} GB free; make room{}, and run this again",
        gb(bytes as u64),
        gb(free),
        if plan.printed_letters { " or set printed_letters = false" } else { "" }
    );
    Ok(())
}

/// The first few lines of the rows that are `wanted`, and how many more there are. It is empty if there are none.
fn places(
    list: &impl Chunks,
    wanted: impl Fn(Row<'_>) -> bool + Sync,
    mut also: impl FnMut(&List),
) -> Result<String> {
    const SHOWN: usize = 8;
    let (mut shown, mut count) = (Vec::new(), 0);
    list.for_each_chunk("Checking the addresses", |chunk| {
        let rows: Vec<_> = chunk.table().par_rows().positions(&wanted).collect();
        shown.extend(rows.iter().take(SHOWN - shown.len()).map(|&row| chunk.table().place(row)));
        count += rows.len();
        also(chunk);
        Ok(())
    })?;
    let more = (count > SHOWN).then(|| format!(" and {} more", count - SHOWN));
    Ok(shown.join(", ") + &more.unwrap_or_default())
}

/// Refuses a list from which the letters could go astray, and warns of addresses that may not show in full.
pub fn check_addresses(plan: &Plan, list: &impl Chunks) -> Result<()> {
    let folder = &plan.folder;
    if !plan.printed_letters {
        return Ok(());
    }
    let (layout, table) = (Layout::new(plan, list.head())?, list.head());
    if address::prints(&layout.template, "name") && address::name_column(table.headings()).is_none()
    {
        folder.say(
            "Warning: the list has no column \"name\", so the printed letters show only each member's id."
        );
    }
    let long =
        places(list, |row| layout.address.lines(row).lines().count() > ADDRESS_LINES, |_| ())?;
    if !long.is_empty() {
        folder.say(format!(
            "Warning: an address of more than {ADDRESS_LINES} lines is printed whole, but its end may not show in an \
             envelope's window. See the list: {long}."
        ));
    }
    Ok(())
}

/// How the first letter will be addressed, and which columns it leaves out. Only the organiser can tell whether one
/// of those belongs to the address.
pub fn preview(plan: &Plan, list: &impl Chunks) -> Result<String> {
    address::require_as_shown(plan, list.head())?;
    if !plan.printed_letters {
        return Ok(String::new());
    }
    // A vote keeps the address that it was first proposed with.
    if !files::exists(&plan.folder.path(files::REGISTER))? {
        address::refuse_unsure_state(plan, list.head().headings())?;
    }
    let Layout { template, address, .. } = Layout::new(plan, list.head())?;
    let mut first = list.head().without_rows();
    let keep_first = |chunk: &List| {
        chunk
            .table()
            .row(0)
            .filter(|_| chunk.first_row() == 0)
            .into_iter()
            .for_each(|row| first.push(row))
    };
    // Merged cells and a formula that failed leave a letter with nowhere to go.
    let faulty = places(list, |row| address.is_faulty(row), keep_first)?;
    let Some(row) = first.row(0) else { return Ok(String::new()) };
    let (mut left_out, name) = (Vec::new(), address::name_column(first.headings()));
    for (at, heading) in first.headings().iter().enumerate() {
        let is_used = address.has(at)
            || (Some(at) == name && address::prints(&template, "name"))
            || address::prints(&template, heading)
            || names::same(heading, &plan.id_column);
        left_out.extend((!is_used && !is_blank(heading)).then(|| format!("{heading:?}")));
    }
    let name = name.map_or("", |at| row.cell(at));
    let lines = format!("{name}\n{}", address.lines(row));
    let lines = Vec::from_iter(lines.lines().filter(|line| !is_blank(line)).map(printable));
    let to = if lines.is_empty() { "no name or address".to_owned() } else { lines.join(" / ") };
    let mut words = format!("\nThe first printed letter goes to: {to}\n");
    if !faulty.is_empty() {
        words += &format!("The address is empty, or holds a spreadsheet's error, on {faulty}.\n");
    }
    if !left_out.is_empty() {
        words += &format!(
            "Not printed: {}. If the address needs one, set address_columns.\n",
            left_out.join(", ")
        );
    }
    Ok(words)
}

/// Makes [`DRAFT`] the new folder `out`, whole and durably.
pub fn publish_draft(folder: &Folder, out: &Path) -> Result<()> {
    let out = &folder.path(out);
    files::must_be_new(out)?;
    move_durably(&folder.path(DRAFT), out).with_context(|| files::cannot_write(out))
}

/// Puts the letters of [`DRAFT`] in place of those in the folder `name`, which may be new.
pub fn replace_with_draft(folder: &Folder, name: &str) -> Result<()> {
    let (draft, dir) = (&folder.path(DRAFT), &folder.path(name));
    if !files::exists(dir)? {
        return publish_draft(folder, Path::new(name));
    }
    destroy(dir)?;
    for file in own_files(draft)? {
        move_durably(&file, &dir.join(file.strip_prefix(draft)?))
            .with_context(|| files::cannot_write(dir))?;
    }
    destroy_draft(folder)
}

pub fn destroy_draft(folder: &Folder) -> Result<()> {
    let draft = &folder.path(DRAFT);
    if files::exists(draft)? {
        destroy(draft)?;
        fs::remove_dir(draft).with_context(|| format!("cannot remove {DRAFT}"))?;
    }
    Ok(())
}

pub fn is_folder_of_letters(dir: &Path) -> bool {
    let is_own = dir.ends_with(FOLDER) || dir.ends_with(DRAFT);
    own_files(dir).is_ok_and(|files| files.iter().any(|file| !is_unfinished(file) || is_own))
}

/// Destroys what [`write`] has put in a folder, and nothing else.
pub fn destroy(dir: &Path) -> Result<()> {
    files::destroy(&dir.join(STAMP_FILE))?;
    own_files(dir)?.iter().try_for_each(|file| files::destroy(file))
}

fn own_files(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut own = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_printed = name.starts_with(FILE_PREFIX) && name.ends_with(".html");
        if name == MERGE_FILE || is_printed || is_unfinished(&entry.path()) {
            own.push(entry.path());
        }
    }
    Ok(own)
}

/// Whether an interrupted command left this file.
pub fn is_unfinished(file: &Path) -> bool {
    file.file_name().is_some_and(|name| name.to_string_lossy().starts_with(UNFINISHED))
}

pub(super) fn template(folder: &Folder) -> Result<String> {
    let own = &folder.path(TEMPLATE_FILE);
    if own.exists() { files::read_text(own) } else { Ok(TEMPLATE.into()) }
}

/// The letter's template, and where it finds its cells in a list.
struct Layout {
    template: String,
    templates: Environment<'static>,
    /// What the template calls each column.
    variables: Vec<[String; 2]>,
    address: Address,
}

impl Layout {
    fn new(plan: &Plan, table: &Table) -> Result<Self> {
        let folder = &plan.folder;
        let template = template(folder)?;
        ensure!(
            prints_a_way_to_vote(&template),
            "letter.html prints none of letter.code, letter.link and letter.qr, so nobody could vote by it; put one \
             back, or delete the file to get the usual letter"
        );
        for heading in table.headings().iter().filter(|it| address::prints(&template, it)) {
            // This refuses a heading that comes twice, as when an employer's name follows the member's.
            table.position(heading)?;
        }
        let mut templates = Environment::new();
        templates.set_undefined_behavior(UndefinedBehavior::SemiStrict);
        templates.add_template_owned(TEMPLATE_FILE, template.clone())?;
        let variables = Vec::from_iter(table.headings().iter().map(|it| address::variables(it)));
        let address = Address::of(plan, table, &printed_in_the_window(&template))?;
        Ok(Self { address, template, templates, variables })
    }
}

/// Whether a tag of the template uses a letter's code, link or QR code. Comments, prose and conditions print none.
fn prints_a_way_to_vote(template: &str) -> bool {
    let live = without_comments(template);
    let is_condition = |tag: &&str| {
        let tag = tag.trim_start_matches(['-', '+']).trim_start();
        tag.starts_with("if") || tag.starts_with("elif")
    };
    let uses = |tag: &str, name: &str| {
        let is_whole = |rest: &str| !rest.starts_with(|it: char| it.is_alphanumeric() || it == '_');
        tag.split(&format!(".{name}")).skip(1).any(is_whole)
            || tag.split(['"', '\'']).any(|quoted| quoted == name)
    };
    let statements = between(&live, "{%", "%}").filter(|tag| !is_condition(tag));
    let mut printing = between(&live, "{{", "}}").chain(statements);
    printing.any(|tag| WAYS_TO_VOTE.iter().any(|name| uses(tag, name)))
}

/// The expressions that the template prints in its `<address>`, which shows in the envelope's window.
fn printed_in_the_window(template: &str) -> String {
    let live = without_comments(template);
    let window = between(&live, "<address", "</address>");
    Vec::from_iter(window.flat_map(|it| between(it, "{{", "}}"))).join(" ")
}

fn without_comments(template: &str) -> String {
    without(&without(template, "{#", "#}"), "<!--", "-->")
}

/// Whatever stands from each `start` to its `end`.
fn between<'a>(text: &'a str, start: &'a str, end: &'a str) -> impl Iterator<Item = &'a str> {
    text.split(start).skip(1).filter_map(move |it| it.split(end).next())
}

/// A text without whatever stands from each `start` to its `end`.
fn without(text: &str, start: &str, end: &str) -> String {
    let mut parts = text.split(start);
    let before = parts.next().into_iter();
    String::from_iter(before.chain(parts.filter_map(|it| Some(it.split_once(end)?.1))))
}

type Letter = BTreeMap<String, Value>;

struct Printer<'a> {
    layout: Layout,
    values: &'a Values<'a>,
    had_other_slot: &'a (dyn Fn(&[u8]) -> bool + Sync),
}

impl Printer<'_> {
    /// One file, with the letters of the members at these positions.
    fn render(&self, list: &List, members: &[(usize, Credential)]) -> Result<String> {
        let letters: Vec<_> = members
            .iter()
            .map(|(at, credential)| self.letter(list, *at, credential))
            .collect::<Result<_>>()?;
        let html = self.fill(&letters)?;
        for ((at, _), letter) in members.iter().zip(&letters).skip(plainly_printed(&html, &letters))
        {
            ensure!(
                self.depends_on_code(letter)?,
                "letter.html prints no code, link or QR code for {:?}, so nobody could vote by it; print one under every \
                 condition",
                list.given_id(*at)
            );
        }
        Ok(html)
    }

    /// Whether another code would give another letter. A template may print a code in groups of its own.
    fn depends_on_code(&self, letter: &Letter) -> Result<bool> {
        let mut other = letter.clone();
        for (_, value) in other.iter_mut().filter(|(name, _)| WAYS_TO_VOTE.contains(&name.as_str()))
        {
            *value = value.to_string().replace(char::is_alphanumeric, "0").into();
        }
        let shown = |letter| self.fill(&[letter]).map(|html| without(&html, "<!--", "-->"));
        Ok(shown(letter.clone())? != shown(other)?)
    }

    fn fill(&self, letters: &[Letter]) -> Result<String> {
        let values = context! { letters, ..self.values.of_round() };
        let html = self.layout.templates.get_template(TEMPLATE_FILE)?.render(values);
        html.context("letter.html cannot be filled in; is a column missing?")
    }

    /// A member's values, with the two that only paper needs.
    fn letter(&self, list: &List, at: usize, credential: &Credential) -> Result<Letter> {
        let Layout { variables, address, .. } = &self.layout;
        let half = (credential.issuer(), credential.member());
        let had_other_slot =
            || (self.had_other_slot)(names::normalised(list.given_id(at)).as_bytes());
        let mut values =
            self.values.of_member((list, at), variables, half, Some(credential), had_other_slot)?;
        let qr = qr_image(&credential.link(self.values.hosts.ballot()))?;
        values.insert("qr".into(), Value::from_safe_string(qr));
        values.insert("address".into(), list.table().row(at).map(|row| address.lines(row)).into());
        Ok(values)
    }
}

/// How many of the first letters have one way to vote in this file, just as it is.
fn plainly_printed(html: &str, letters: &[Letter]) -> usize {
    let shown = without(html, "<!--", "-->");
    let count = |way: &str| {
        let mut rest = shown.as_str();
        let found = |letter: &Letter| {
            rest.split_once(letter.get(way)?.as_str()?).map(|(_, after)| rest = after)
        };
        letters.iter().map_while(found).count()
    };
    WAYS_TO_VOTE.into_iter().map(count).find(|&count| count > 0).unwrap_or(0)
}

/// A QR code as the address of an image, with one pixel for each module, so that millions fit on a disk.
fn qr_image(link: &str) -> Result<String> {
    let code =
        QRBuilder::new(link).ecl(ECL::M).build().map_err(|_| anyhow!("a link is too long"))?;
    let side = code.size + 2 * QUIET_ZONE;
    let is_light = |x: usize, y: usize| {
        let inside = |at: usize| at.checked_sub(QUIET_ZONE).filter(|&at| at < code.size);
        let module = inside(x).zip(inside(y)).and_then(|(x, y)| code.data.get(y * code.size + x));
        module.is_none_or(|module| !module.value())
    };
    let byte = |x, y| (x..x + 8).fold(0, |bits, x| bits << 1 | u8::from(is_light(x, y)));
    let pixels =
        Vec::from_iter((0..side).flat_map(|y| (0..side).step_by(8).map(move |x| byte(x, y))));
    let mut image = Vec::new();
    let mut encoder = png::Encoder::new(&mut image, side as u32, side as u32);
    encoder.set_depth(png::BitDepth::One);
    encoder.set_compression(png::Compression::NoCompression);
    encoder.write_header()?.write_image_data(&pixels)?;
    Ok(format!("data:image/png;base64,{}", STANDARD.encode(image)))
}

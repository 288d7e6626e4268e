//! A folder of letters: the mail-merge file, and its merge into HTML, with a page and a QR code for each member.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File},
    io::{BufRead, BufReader},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Once,
};

use anyhow::{Context, Result, anyhow};
use base64::{Engine, engine::general_purpose::STANDARD};
use csv::StringRecord;
use fast_qr::{ECL, QRBuilder};
use jiff::{Timestamp, tz::TimeZone};
use minijinja::{Environment, UndefinedBehavior, Value, context};
use parmix_client::Credential;
use parmix_pages::Hosts;
use parmix_protocol::Round;
use parmix_server::durable::{UNFINISHED, move_durably};
use rayon::prelude::*;

use super::{list::List, merge};
use crate::{
    csv_file::{delimiter_of, position},
    files,
    output::some_of,
    plan::Plan,
};

pub const FOLDER: &str = "letters";
/// Where the letters of `parmix issuer` are written, until they are whole. Only the holder of the map's lock may use it.
pub const DRAFT: &str = ".unfinished-letters";
pub const MERGE_FILE: &str = "credentials.csv";
/// The round's own template, if it has one. `parmix new` writes [`TEMPLATE`] there.
pub const TEMPLATE_FILE: &str = "letter.html";
pub const TEMPLATE: &str = include_str!("letter.html");
const FILE_PREFIX: &str = "letters-";
/// A browser can still print this many pages.
const LETTERS_PER_FILE: usize = 1000;
/// So many lines of an address fit in an envelope's window, below the name.
const ADDRESS_LINES: usize = 5;
const MINUTE_MS: u64 = 60_000;
/// The white border that a scanner needs, in modules.
const QUIET_ZONE: usize = 4;

/// Writes the letters of the rows for which `credential` gives one, in place of any that `dir` holds. `cutoff_ms` is
/// the cutoff in force, which may be later than the manifest's.
pub fn write(
    dir: &Path,
    plan: &Plan,
    round: &Round,
    cutoff_ms: u64,
    hosts: &Hosts,
    list: &List,
    credential: impl Fn(usize) -> Option<Credential> + Sync,
) -> Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(dir);
    made.with_context(|| files::cannot_write(dir))?;
    destroy(dir)?;
    merge::write(&dir.join(MERGE_FILE), list, hosts, credential)?;
    if plan.printed_letters {
        print(dir, plan, round, cutoff_ms)?;
    }
    files::sync_folder(dir)?;
    files::sync_folder(Path::new("."))
}

/// Names the members whose printed address does not fit in an envelope's window.
pub fn warn_of_long_addresses(plan: &Plan, list: &List) -> Result<()> {
    if !plan.printed_letters {
        return Ok(());
    }
    let mut lines = Vec::new();
    for (member, address) in list.members().iter().zip(list.column("address")?.unwrap_or_default())
    {
        if address.trim_end().lines().count() > ADDRESS_LINES {
            lines.push(member.line.to_string());
        }
    }
    if !lines.is_empty() {
        eprintln!(
            "Warning: an address of more than {ADDRESS_LINES} lines is printed whole, but its end may not show in an \
             envelope's window. See these lines of the list: {}.",
            some_of(&lines)
        );
    }
    Ok(())
}

/// Makes [`DRAFT`] the new folder `out`, whole and durably.
pub fn publish_draft(out: &Path) -> Result<()> {
    files::must_be_new(out)?;
    move_durably(Path::new(DRAFT), out).with_context(|| files::cannot_write(out))
}

pub fn destroy_draft() -> Result<()> {
    let draft = Path::new(DRAFT);
    if files::exists(draft)? {
        destroy(draft)?;
        fs::remove_dir(draft).with_context(|| format!("cannot remove {DRAFT}"))?;
    }
    Ok(())
}

pub fn is_folder_of_letters(dir: &Path) -> bool {
    let is_own = dir == FOLDER || dir == DRAFT;
    own_files(dir).is_ok_and(|files| files.iter().any(|file| !is_unfinished(file) || is_own))
}

/// Destroys what [`write`] has put in a folder, and nothing else.
pub fn destroy(dir: &Path) -> Result<()> {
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

/// Reads the mail-merge file as it goes, since the letters of a large round do not fit in memory.
fn print(dir: &Path, plan: &Plan, round: &Round, cutoff_ms: u64) -> Result<()> {
    let own = Path::new(TEMPLATE_FILE);
    let template = if own.exists() { files::read(own)? } else { TEMPLATE.into() };
    let mut templates = Environment::new();
    templates.set_undefined_behavior(UndefinedBehavior::SemiStrict);
    let template = String::from_utf8(template)?;
    let prints_name = template.contains("letter.name");
    templates.add_template_owned(TEMPLATE_FILE, template)?;
    let path = dir.join(MERGE_FILE);
    let cannot_use = || format!("cannot print letters from {}", path.display());
    let mut file = BufReader::new(File::open(&path).with_context(cannot_use)?);
    let delimiter = delimiter_of(file.fill_buf().with_context(cannot_use)?);
    let mut reader = csv::ReaderBuilder::new().delimiter(delimiter).from_reader(file);
    let headings = reader.headers().with_context(cannot_use)?.clone();
    if prints_name && position(headings.as_byte_record(), "name").is_none() {
        // A trial run comes before the real one.
        static WARNED: Once = Once::new();
        WARNED.call_once(|| eprintln!(
            "Warning: the list has no column \"name\", so the printed letters show only each member's id. \
             They take names and addresses from the columns \"name\" and \"address\"."
        ));
    }
    let id_at = position(headings.as_byte_record(), &plan.id_column);
    let printer = Printer { headings, id_at, round, cutoff_ms, zone: plan.zone(), templates };

    let mut rows = reader.into_records();
    let batches = std::iter::from_fn(|| {
        let batch: Result<Vec<_>, _> = rows.by_ref().take(LETTERS_PER_FILE).collect();
        (!batch.as_ref().is_ok_and(Vec::is_empty)).then_some(batch)
    });
    batches.zip(1u32..).par_bridge().try_for_each(|(batch, number)| {
        let html = printer.render(&batch.with_context(cannot_use)?)?;
        files::create_secret(&dir.join(format!("{FILE_PREFIX}{number:05}.html")), html.as_bytes())
    })
}

struct Printer<'a> {
    round: &'a Round,
    cutoff_ms: u64,
    zone: TimeZone,
    headings: StringRecord,
    id_at: Option<usize>,
    templates: Environment<'static>,
}

impl Printer<'_> {
    fn render(&self, rows: &[StringRecord]) -> Result<String> {
        let manifest = self.round.manifest();
        let letters: Vec<_> = rows.iter().map(|row| self.letter(row)).collect::<Result<_>>()?;
        let latest_ms = manifest.times.cutoff_ms + manifest.times.auto_extend_ms;
        let values = context! {
            letters,
            title => &*manifest.title,
            help => manifest.help.as_deref(),
            messages => !manifest.form.has_questions(),
            round => self.round.id().to_string(),
            opens => self.time(manifest.times.open_ms)?,
            due => Some(manifest.times.reveal_ms).filter(|&ms| ms > 0).map(|ms| self.time(ms)).transpose()?,
            closes => self.close()?,
            latest => Some(latest_ms).filter(|&ms| ms > self.cutoff_ms).map(|ms| self.time(ms)).transpose()?,
        };
        let html = self.templates.get_template(TEMPLATE_FILE)?.render(values);
        html.context("letter.html cannot be filled in; is a column missing?")
    }

    /// The close. If the organiser chose the cutoff and not the close, the letter keeps the hour that was chosen.
    fn close(&self) -> Result<String> {
        let period_ms = self.round.manifest().times.closing_ms();
        if self.cutoff_ms.is_multiple_of(MINUTE_MS) && !period_ms.is_multiple_of(MINUTE_MS) {
            let seconds = period_ms.div_ceil(1000);
            return Ok(format!("{seconds} seconds before {}", self.time(self.cutoff_ms)?));
        }
        self.time(self.cutoff_ms.saturating_sub(period_ms))
    }

    /// A time, rounded down to the minute.
    fn time(&self, ms: u64) -> Result<String> {
        let time = Timestamp::from_millisecond(ms.try_into()?)?.to_zoned(self.zone.clone());
        let zone = time.strftime("%Z").to_string();
        let zone =
            if zone.starts_with(['+', '-']) { time.strftime("UTC%:z").to_string() } else { zone };
        Ok(format!("{} {zone}", time.strftime("%A %-d %B %Y, %H:%M")))
    }

    /// The row's cells by their headings, and what follows from its link.
    fn letter(&self, row: &StringRecord) -> Result<BTreeMap<String, Value>> {
        let link = self.headings.iter().position(|it| it == "link").and_then(|at| row.get(at));
        let link = link.context("the mail-merge file has no links")?;
        let credential: Credential = link.parse()?;

        let issuers = self.round.manifest().issuing.issuers.iter().enumerate();
        let (own, other): (Vec<_>, Vec<_>) =
            issuers.partition(|&(at, _)| at == credential.issuer().index());
        let [own, other] =
            [own, other].map(|it| Value::from(it.first().map(|(_, it)| it.name.as_str())));
        let is_late = credential.member().0 >= self.round.manifest().members;
        let home = self.round.constituencies().of(credential.member());
        let home = home.and_then(|id| self.round.manifest().form.constituencies.get(id.index()));
        let added = [
            ("member_id", self.id_at.and_then(|at| row.get(at)).into()),
            ("votes_in", home.map(|constituency| &*constituency.name).into()),
            ("qr", Value::from_safe_string(qr_image(link)?)),
            ("page", link.split('#').next().into()),
            ("issuer", own),
            ("other_issuer", other),
            ("replaces", (credential.version() > is_late.into()).into()),
        ];
        let cells = self.headings.iter().zip(row.iter().map(Value::from));
        Ok(cells.chain(added).map(|(name, value)| (name.trim().to_lowercase(), value)).collect())
    }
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

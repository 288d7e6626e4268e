//! `parmix letters`: a mail merge into HTML, with a page and a QR code for each member.

use std::{
    collections::BTreeMap,
    fs::{DirBuilder, File},
    io::{BufRead, BufReader},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, anyhow, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use csv::StringRecord;
use fast_qr::{ECL, QRBuilder};
use jiff::{Timestamp, tz::TimeZone};
use minijinja::{Environment, UndefinedBehavior, Value, context};
use parmix_client::Credential;
use parmix_protocol::Round;
use rayon::prelude::*;
use serde_json::json;

use crate::{
    csv_file::delimiter_of,
    files,
    output::{Output, count},
};

const TEMPLATE: &str = include_str!("letter.html");
const FILE_PREFIX: &str = "letters-";
/// The white border that a scanner needs, in modules.
const QUIET_ZONE: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// The file from `parmix credentials`, or from `parmix issuer reissue --out`
    #[arg(default_value = "credentials.csv")]
    credentials: PathBuf,
    /// The round's manifest
    #[arg(long, value_name = "FILE", default_value = "manifest.json")]
    manifest: PathBuf,
    /// Your own letter, as a Jinja template. Start from the one that --show-template prints
    #[arg(long, value_name = "FILE")]
    template: Option<PathBuf>,
    /// Print the built-in template, and do nothing else
    #[arg(long, exclusive = true)]
    show_template: bool,
    /// The time zone of the times in the letters, such as Europe/Oslo [default: this machine's]
    #[arg(long, value_parser = TimeZone::get)]
    zone: Option<TimeZone>,
    /// How many letters go in each file
    #[arg(long, value_name = "COUNT", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    per_file: u32,
    /// Where to write the letters, which are secret
    #[arg(long, value_name = "DIR", default_value = "letters")]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    if args.show_template {
        return args.output.done(TEMPLATE, TEMPLATE);
    }
    files::must_be_new(&args.out)?;
    let round = files::read_round(&args.manifest)?;
    let template = args.template.as_deref().map_or_else(|| Ok(TEMPLATE.into()), files::read)?;
    let mut templates = Environment::new();
    templates.set_undefined_behavior(UndefinedBehavior::SemiStrict);
    templates.add_template_owned("letter.html", String::from_utf8(template)?)?;
    let cannot_use = || format!("cannot use {}", args.credentials.display());
    let mut file = BufReader::new(File::open(&args.credentials).with_context(cannot_use)?);
    let delimiter = delimiter_of(file.fill_buf().with_context(cannot_use)?);
    let mut reader = csv::ReaderBuilder::new().delimiter(delimiter).from_reader(file);
    let printer = Printer {
        headings: reader.headers().with_context(cannot_use)?.clone(),
        round,
        zone: args.zone.clone().unwrap_or_else(TimeZone::system),
        templates,
    };

    let (mut rows, mut letters) = (reader.into_records(), 0);
    let batches = std::iter::from_fn(|| {
        let batch: Result<Vec<_>, _> = rows.by_ref().take(args.per_file as usize).collect();
        letters += batch.as_ref().map_or(0, Vec::len);
        (!batch.as_ref().is_ok_and(Vec::is_empty)).then_some(batch)
    });
    batches.zip(1u32..).par_bridge().try_for_each(|(batch, number)| {
        let html = printer.render(&batch.with_context(cannot_use)?)?;
        // The folder is made late, so that a mistake in the template leaves nothing in the way.
        DirBuilder::new().recursive(true).mode(0o700).create(&args.out)?;
        files::create_secret(
            &args.out.join(format!("{FILE_PREFIX}{number:05}.html")),
            html.as_bytes(),
        )
    })?;
    ensure!(letters > 0, "{} lists no members", args.credentials.display());
    let words = format!(
        "Wrote {} to {}, at most {} to a file. Print from a browser, and scan one before you post any.",
        count(letters, "letter"),
        args.out.display(),
        args.per_file
    );
    args.output.done(json!({"letters": letters, "folder": args.out}), words)
}

/// Whether `parmix letters` could have written this file.
pub fn is_letters_file(path: &Path) -> bool {
    path.file_name().and_then(|it| it.to_str()).is_some_and(|it| it.starts_with(FILE_PREFIX))
}

struct Printer {
    round: Round,
    zone: TimeZone,
    headings: StringRecord,
    templates: Environment<'static>,
}

impl Printer {
    fn render(&self, rows: &[StringRecord]) -> Result<String> {
        let manifest = self.round.manifest();
        let letters: Vec<_> = rows.iter().map(|row| self.letter(row)).collect::<Result<_>>()?;
        let values = context! {
            letters,
            title => &*manifest.title,
            help => manifest.help.as_deref(),
            messages => manifest.form.questions.is_empty(),
            round => self.round.id().to_string(),
            opens => self.time(manifest.times.open_ms)?,
            closes => self.time(manifest.times.cutoff_ms)?,
        };
        let html = self.templates.get_template("letter.html")?.render(values);
        html.context("the template cannot be filled in; is a column missing?")
    }

    fn time(&self, ms: u64) -> Result<String> {
        let time = Timestamp::from_millisecond(ms.try_into()?)?.to_zoned(self.zone.clone());
        Ok(time.strftime("%A %-d %B %Y, %H:%M %Z").to_string())
    }

    /// The row's cells by their headings, and what follows from its link.
    fn letter(&self, row: &StringRecord) -> Result<BTreeMap<String, Value>> {
        let line = row.position().map_or(0, csv::Position::line);
        let cell = |name| self.headings.iter().position(|it| it == name).and_then(|at| row.get(at));
        let link = cell("link")
            .context("there is no column \"link\"; give the file from `parmix credentials`")?;
        let credential: Credential = link.parse().with_context(|| format!("line {line}"))?;
        ensure!(
            credential.round() == self.round.id(),
            "line {line}: the link is for another round"
        );
        ensure!(
            cell("code") == Some(&credential.code()),
            "line {line}: the code is not that of the link"
        );

        let issuers = self.round.manifest().issuing.issuers.iter().enumerate();
        let (own, other): (Vec<_>, Vec<_>) =
            issuers.partition(|&(at, _)| at == credential.issuer().index());
        let [own, other] =
            [own, other].map(|it| Value::from(it.first().map(|(_, it)| it.name.as_str())));
        let is_late = credential.member().0 >= self.round.manifest().members;
        let added = [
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

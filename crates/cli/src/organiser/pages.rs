//! A round's pages, the file that lists them, and `parmix pages`, with which anyone checks that file.

use std::{
    fmt,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use parmix_client::printable;
use parmix_crypto::RoundId;
use parmix_pages::{
    Extras, Hosts, Page, Translations, check_translation, english, sha256, untranslated,
};
use parmix_protocol::Round;
use parmix_server::{durable::create_dir_durably, gzip};
use serde::{Deserialize, Serialize};

use crate::{files, output::Output, plan::Plan};

const FOLDER: &str = "pages";
const LISTING: &str = "pages.json";

#[derive(clap::Args)]
pub struct Args {
    /// The organiser's pages.json. The command fails unless it builds pages with the hashes in there
    #[arg(long, value_name = "FILE", required_unless_present = "show_words")]
    like: Option<PathBuf>,
    /// Print the pages' English words for a translator, and do nothing else. Save the translation under its
    /// language's name, such as de.json, and list it as `words` in round.toml
    #[arg(long, conflicts_with = "like")]
    show_words: bool,
    /// The round's manifest
    #[arg(long, value_name = "FILE", default_value = files::MANIFEST)]
    manifest: PathBuf,
    /// Where to write the pages
    #[arg(long, value_name = "DIR", default_value = FOLDER)]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
}

/// The content of `pages.json`, which the organiser publishes.
#[derive(Serialize, Deserialize)]
pub struct Listing {
    round: RoundId,
    ballot: Hosted,
    checker: Hosted,
    audit: Hosted,
    #[serde(flatten)]
    extras: Extras,
}

#[derive(Serialize, Deserialize)]
struct Hosted {
    url: String,
    sha256: String,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let round = files::read_round(&args.manifest)?;
    let Some(path) = &args.like else {
        let words = english(round.manifest());
        return args.output.done(&words, serde_json::to_string_pretty(&words)?);
    };
    round.check_witnesses().context("this round would not keep ballots secret")?;
    files::must_be_new(&args.out)?;
    let listing = read_listing(path, &round)?;
    let mut words = format!("Wrote the same pages as the organiser's to {}.\n", args.out.display());
    for (page, _, hosted) in listing.pages() {
        let url = printable(&hosted.url);
        ensure!(
            sha256(&page.build(&round, &listing.extras)) == hosted.sha256,
            "the page for {url} is not the one that this version of parmix builds"
        );
        words += &format!("  {url} must have SHA-256 {}\n", hosted.sha256);
    }
    for language in listing.extras.translations.keys() {
        let language = printable(language);
        eprintln!("The organiser wrote the pages' words in {language}. Have someone read them.");
    }
    listing.write(&args.out, &round)?;
    args.output.done(&listing, words)
}

/// Writes the pages into the round's folder, in place of any earlier ones.
pub fn write(plan: &Plan, round: &Round, hosts: &Hosts, key_receipt: Vec<u8>) -> Result<Listing> {
    let translations = read_translations(plan, round)?;
    let extras = Extras { key_receipt, translations, audit_url: Some(hosts.audit().clone()) };
    eprint!("{}", warnings(&extras.translations, round));
    let hosted = |page: Page, url: &str| Hosted {
        url: url.to_owned(),
        sha256: sha256(&page.build(round, &extras)),
    };
    let (ballot, checker) =
        (hosted(Page::Ballot, hosts.ballot()), hosted(Page::Checker, hosts.checker()));
    let audit = hosted(Page::Audit, hosts.audit().as_str());
    let listing = Listing { round: round.id(), ballot, checker, audit, extras };
    listing.write(Path::new(FOLDER), round)?;
    Ok(listing)
}

/// The receipt for the key in this folder's pages. It is empty if there are none, or they have no key.
pub fn key_receipt_in_use(round: &Round) -> Vec<u8> {
    let listing = read_listing(&Path::new(FOLDER).join(LISTING), round);
    listing.map(|listing| listing.extras.key_receipt).unwrap_or_default()
}

pub fn read_translations(plan: &Plan, round: &Round) -> Result<Translations> {
    let mut translations = Translations::new();
    for path in &plan.words {
        let cannot_use = || format!("cannot use {}", path.display());
        let language = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let words = serde_json::from_str(&files::read_text(path)?).with_context(cannot_use)?;
        check_translation(round.manifest(), &language, &words).with_context(cannot_use)?;
        translations.insert(language, words);
    }
    Ok(translations)
}

/// A line for each language into which only the questions are translated.
pub fn warnings(translations: &Translations, round: &Round) -> String {
    let mut lines = String::new();
    for language in untranslated(round.manifest(), translations) {
        lines += &format!(
            "\nWARNING: the pages have no buttons or warnings in {language}. Once the round is proposed, translate \
             what `parmix pages --show-words` prints, and add words = [\"{language}.json\"] to round.toml.\n"
        );
    }
    lines
}

fn read_listing(path: &Path, round: &Round) -> Result<Listing> {
    let mut listing: Listing = serde_json::from_str(&files::read_text(path)?)
        .with_context(|| format!("{} is not from `parmix invite`", path.display()))?;
    ensure!(listing.round == round.id(), "the pages in {} are for another round", path.display());
    // The other pages link to it, so it must be where it belongs, and not on a node.
    let hosts = Hosts::new(round.manifest(), &listing.ballot.url, &listing.checker.url)?;
    ensure!(
        listing.audit.url == hosts.audit().as_str(),
        "its audit page is not beside its checker"
    );
    listing.extras.audit_url = Some(hosts.audit().clone());
    Ok(listing)
}

impl Listing {
    fn pages(&self) -> [(Page, &'static str, &Hosted); 3] {
        [
            (Page::Ballot, "ballot.html", &self.ballot),
            (Page::Checker, "checker.html", &self.checker),
            (Page::Audit, "audit.html", &self.audit),
        ]
    }

    fn write(&self, dir: &Path, round: &Round) -> Result<()> {
        create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
        for (page, name, _) in self.pages() {
            let html = page.build(round, &self.extras);
            files::replace(&dir.join(name), html.as_bytes())?;
            files::replace(&dir.join(format!("{name}.gz")), &gzip(&html))?;
        }
        files::replace(&dir.join(LISTING), (serde_json::to_string_pretty(self)? + "\n").as_bytes())
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (_, name, hosted) in self.pages() {
            writeln!(f, "Serve {FOLDER}/{name} at {}\n  SHA-256 {}", hosted.url, hosted.sha256)?;
        }
        writeln!(f, "Publish {FOLDER}/{LISTING}, which lists them, beside the round's id.")
    }
}

//! `parmix pages`, and the file in which it notes where the pages will be hosted.

use std::{
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parmix_client::{Client, Options, printable};
use parmix_crypto::RoundId;
use parmix_pages::{
    Extras, Hosts, Page, Translations, check_translation, english, sha256, untranslated,
};
use parmix_protocol::Round;
use parmix_server::gzip;
use serde::{Deserialize, Serialize};

use crate::{files, output::Output};

const LISTING: &str = "pages.json";
const KEY_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// Where the ballot page will be. Its host can read and change every ballot cast there, so it
    /// must be the organiser's or a scrutineer's, and never a server's
    #[arg(long, value_name = "URL", required_unless_present_any = ["like", "show_words"])]
    ballot_url: Option<String>,
    /// Where the checker will be: on a host that someone else controls
    #[arg(long, value_name = "URL", required_unless_present_any = ["like", "show_words"])]
    checker_url: Option<String>,
    /// The pages' own words in another of the round's languages, in a file named after it, such as
    /// de.json. May be repeated
    #[arg(long, value_name = "FILE")]
    words: Vec<PathBuf>,
    /// Print the English words for a translator, and do nothing else
    #[arg(long)]
    show_words: bool,
    /// Build the pages that this pages.json lists, and fail unless they have its hashes
    #[arg(long, value_name = "FILE", conflicts_with_all = ["ballot_url", "checker_url", "words"])]
    like: Option<PathBuf>,
    /// The round's manifest
    #[arg(long, value_name = "FILE", default_value = "manifest.json")]
    manifest: PathBuf,
    /// Where to write the pages
    #[arg(long, value_name = "DIR", default_value = "pages")]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
}

/// The content of `pages.json`, which the organiser publishes.
#[derive(Serialize, Deserialize)]
struct Listing {
    round: RoundId,
    ballot: Hosted,
    checker: Hosted,
    #[serde(flatten)]
    extras: Extras,
}

#[derive(Serialize, Deserialize)]
struct Hosted {
    url: String,
    sha256: String,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let round = Arc::new(files::read_round(&args.manifest)?);
    if args.show_words {
        let words = english(round.manifest());
        return args.output.done(&words, serde_json::to_string_pretty(&words)?);
    }
    round.check_witnesses().context("this round would not keep ballots secret")?;
    files::must_be_new(&args.out)?;
    let listing = match &args.like {
        Some(path) => checked_listing(path, &round)?,
        None => new_listing(&args, &round).await?,
    };
    fs::create_dir_all(&args.out).with_context(|| files::cannot_write(&args.out))?;
    for (page, name) in [(Page::Ballot, "ballot.html"), (Page::Checker, "checker.html")] {
        let html = page.build(&round, &listing.extras);
        files::create(&args.out.join(name), html.as_bytes())?;
        files::create(&args.out.join(format!("{name}.gz")), &gzip(&html))?;
    }
    let json = serde_json::to_string_pretty(&listing)? + "\n";
    files::create(&args.out.join(LISTING), json.as_bytes())?;

    let (Listing { ballot, checker, .. }, dir) = (&listing, args.out.display());
    let words = format!(
        "Serve {dir}/ballot.html at {}\n  SHA-256 {}\n\
         Serve {dir}/checker.html at {}\n  SHA-256 {}\n\
         The .gz files are the same pages, a third the size, for browsers that accept gzip.\n\
         Publish {dir}/{LISTING}, which lists both, beside the round's id.\n\
         Next: `parmix credentials`.",
        ballot.url, ballot.sha256, checker.url, checker.sha256,
    );
    args.output.done(&listing, words)
}

async fn new_listing(args: &Args, round: &Arc<Round>) -> Result<Listing> {
    let urls = args.ballot_url.as_ref().zip(args.checker_url.as_ref());
    let (ballot, checker) = urls.context("give --ballot-url and --checker-url")?;
    let hosts = Hosts::new(round.manifest(), ballot, checker)?;
    let translations = read_translations(&args.words, round)?;
    let extras = Extras { key_receipt: key_receipt(round).await?, translations };
    let hosted = |page: Page, url: &str| Hosted {
        url: url.to_owned(),
        sha256: sha256(&page.build(round, &extras)),
    };
    let (ballot, checker) =
        (hosted(Page::Ballot, hosts.ballot()), hosted(Page::Checker, hosts.checker()));
    Ok(Listing { round: round.id(), ballot, checker, extras })
}

/// Someone else's listing, if this program builds the same pages from it.
fn checked_listing(path: &Path, round: &Round) -> Result<Listing> {
    let listing = parse_listing(&files::read(path)?, path, round)?;
    for (page, hosted) in [(Page::Ballot, &listing.ballot), (Page::Checker, &listing.checker)] {
        ensure!(
            sha256(&page.build(round, &listing.extras)) == hosted.sha256,
            "the page for {} is not the one that this version of parmix builds",
            printable(&hosted.url)
        );
    }
    for language in listing.extras.translations.keys() {
        let language = printable(language);
        eprintln!("The organiser wrote the pages' words in {language}. Have someone read them.");
    }
    Ok(listing)
}

/// Empty if no node has the key yet.
async fn key_receipt(round: &Arc<Round>) -> Result<Vec<u8>> {
    let client = Client::new(round.clone(), vec![], Options::default())?;
    if let Ok(Ok((_, receipt))) = tokio::time::timeout(KEY_PATIENCE, client.certified_key()).await {
        return Ok(receipt.to_bytes());
    }
    eprintln!(
        "Warning: no node has the round's key yet. These pages will work, but each member must fetch \
         it, in a third connection, which costs at the peak. To avoid that, run `parmix status \
         --until ready`, and build them again."
    );
    Ok(Vec::new())
}

fn read_translations(paths: &[PathBuf], round: &Round) -> Result<Translations> {
    let mut translations = Translations::new();
    for path in paths {
        let cannot_use = || format!("cannot use {}", path.display());
        let language = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let words = serde_json::from_slice(&files::read(path)?).with_context(cannot_use)?;
        check_translation(round.manifest(), &language, &words).with_context(cannot_use)?;
        translations.insert(language, words);
    }
    for language in untranslated(round.manifest(), &translations) {
        eprintln!("Warning: {}", lacks_words(language));
    }
    Ok(translations)
}

/// The warning about a language into which only the questions are translated.
pub fn lacks_words(language: &str) -> String {
    format!(
        "The pages have no buttons or warnings in {language}. Translate what `parmix pages \
         --show-words` prints, and give it to `parmix pages --words {language}.json`."
    )
}

/// The hosts that were named when the pages in `dir` were built for `round`.
pub fn hosts(dir: &Path, round: &Round) -> Result<Hosts> {
    let path = dir.join(LISTING);
    let bytes = files::read(&path).context("links need a ballot page; run `parmix pages` first")?;
    let listing = parse_listing(&bytes, &path, round)?;
    Ok(Hosts::new(round.manifest(), &listing.ballot.url, &listing.checker.url)?)
}

fn parse_listing(bytes: &[u8], path: &Path, round: &Round) -> Result<Listing> {
    let path = path.display();
    let listing: Listing = serde_json::from_slice(bytes)
        .with_context(|| format!("{path} is not from `parmix pages`"))?;
    ensure!(
        listing.round == round.id(),
        "the pages in {path} are for another round; run `parmix pages` again"
    );
    Ok(listing)
}

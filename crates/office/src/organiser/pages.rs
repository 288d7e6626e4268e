//! A register's pages, the file that lists them, and how anyone checks that file.

use std::{fmt, path::Path};

use anyhow::{Context, Result, ensure};
use parmix_client::printable;
use parmix_crypto::RoundId;
use parmix_pages::{
    Basis, Extras, Hosts, Page, Translations, inherited_translation, lacking, sha256,
    take_translation, untranslated,
};
use parmix_protocol::{Round, manifest::Manifest, presence::SMALL_ROLL, register::Series};
use parmix_system::{durable::create_dir_durably, gzip};
use serde::{Deserialize, Serialize};

use crate::{Folder, files, plan::Plan};

pub const FOLDER: &str = files::PAGES;
const LISTING: &str = files::PAGES_LISTING;

/// The content of `pages.json`, which the organiser publishes.
#[derive(Serialize, Deserialize)]
pub struct Listing {
    /// The round whose manifest the pages hold, unless they were built for a series.
    round: Option<RoundId>,
    ballot: Hosted,
    checker: Hosted,
    audit: Hosted,
    #[serde(flatten)]
    extras: Extras,
    basis: Basis,
}

#[derive(Serialize, Deserialize)]
pub struct Hosted {
    pub url: String,
    pub sha256: String,
}

/// Builds the pages that the listing `like` names into the new folder `out`. Fails unless they have its hashes.
pub fn rebuild(trusted: &Basis, like: &Path, out: &Folder) -> Result<Listing> {
    files::must_be_new(out.dir())?;
    let listing = read_listing(like, trusted.manifest())?;
    for (page, _, hosted) in listing.pages() {
        ensure!(
            sha256(&page.build(&listing.basis, &listing.extras)) == hosted.sha256,
            "the page for {} is not the one that this version of parmix builds",
            printable(&hosted.url)
        );
    }
    for language in listing.extras.translations.keys() {
        let language = printable(language);
        out.say(format!(
            "The organiser wrote the pages' words in {language}. Have someone read them."
        ));
    }
    listing.write(out.dir()).map(|()| listing)
}

/// A round's manifest or a series, without its register.
pub fn read_manifest(path: &Path) -> Result<Basis> {
    if let Ok(series) = Series::parse(&files::read(path)?) {
        return Ok(Basis::of_series(None, &series));
    }
    let round = files::read_round(path)?;
    round.check_witnesses().context("this round would not keep ballots secret")?;
    Ok(Basis::of_round(None, &round))
}

/// Writes the pages into this folder. If it has some for another round of the same register, they stay as they are,
/// but for their addresses and translations. On a large roll a page shows its own round's ballot before it asks any server,
/// so there they give way to those of a round that has its key.
pub fn write(
    plan: &Plan,
    mut basis: Basis,
    hosts: &Hosts,
    mut key_receipt: Vec<u8>,
) -> Result<Listing> {
    let translations = read_translations(plan, &basis)?;
    if let Some(warnings) = warnings(&translations, basis.manifest()).strip_suffix('\n') {
        plan.folder.say(warnings);
    }
    let manifest = basis.manifest();
    let is_large = manifest.members.saturating_add(manifest.issuing.late_members) > SMALL_ROLL;
    if let Ok(earlier) = own_listing(&plan.folder, manifest)
        && earlier.basis.manifest() != manifest
        && (!is_large || key_receipt.is_empty())
    {
        (basis, key_receipt) = (earlier.basis, earlier.extras.key_receipt);
    }
    let extras = Extras { key_receipt, translations, audit_url: Some(hosts.audit().clone()) };
    let hosted = |page: Page, url: &str| Hosted {
        url: url.to_owned(),
        sha256: sha256(&page.build(&basis, &extras)),
    };
    let (ballot, checker) =
        (hosted(Page::Ballot, hosts.ballot()), hosted(Page::Checker, hosts.checker()));
    let audit = hosted(Page::Audit, hosts.audit().as_str());
    let listing = Listing {
        round: basis.round().map(|round| round.id()),
        ballot,
        checker,
        audit,
        extras,
        basis,
    };
    listing.write(&plan.folder.path(FOLDER))?;
    Ok(listing)
}

/// The receipt for the key in this folder's pages. It is empty if there are none, or they have no key.
pub fn key_receipt_in_use(folder: &Folder, round: &Round) -> Vec<u8> {
    let listing =
        own_listing(folder, round.manifest()).ok().filter(|it| it.round == Some(round.id()));
    listing.map(|listing| listing.extras.key_receipt).unwrap_or_default()
}

/// Whether this folder has pages that serve the manifest's register.
pub fn are_made(folder: &Folder, manifest: &Manifest) -> bool {
    own_listing(folder, manifest).is_ok()
}

fn own_listing(folder: &Folder, manifest: &Manifest) -> Result<Listing> {
    read_listing(&folder.path(FOLDER).join(LISTING), manifest)
}

pub fn read_translations(plan: &Plan, basis: &Basis) -> Result<Translations> {
    let mut translations = Translations::new();
    for name in &plan.words {
        let path = &plan.folder.path(name);
        let cannot_use = || format!("cannot use {}", path.display());
        let language = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let words = serde_json::from_str(&files::read_text(path)?).with_context(cannot_use)?;
        let words = take_translation(basis, &language, words).with_context(cannot_use)?;
        translations.insert(language, words);
    }
    if basis.manifest().line.is_some() {
        add_earlier_words(plan, basis, &mut translations);
    }
    Ok(translations)
}

/// A successor's pages take the place of those in the folder with the roll, so they keep its words for each language that
/// the plan has none for. If they cannot, [`warnings`] names the language.
fn add_earlier_words(plan: &Plan, basis: &Basis, translations: &mut Translations) {
    let text = files::read_text(&plan.home().join(FOLDER).join(LISTING)).unwrap_or_default();
    let Ok(earlier) = serde_json::from_str::<Listing>(&text) else { return };
    for (language, words) in earlier.extras.translations {
        if basis.manifest().languages.contains(&language) {
            let inherited = || inherited_translation(&earlier.basis, words);
            translations.entry(language).or_insert_with(inherited);
        }
    }
}

/// A line for each language into which the pages' own words are not translated, or only in part.
pub fn warnings(translations: &Translations, manifest: &Manifest) -> String {
    let mut lines = String::new();
    for language in untranslated(manifest, translations) {
        lines += &format!(
            "\nWARNING: the pages have no buttons or warnings in {language}. Once the round is proposed, translate \
             what `parmix pages --show-words` prints, and add words = [\"{language}.json\"] to round.toml.\n"
        );
    }
    for (language, words) in translations {
        if let strings @ 1.. = lacking(words) {
            lines += &format!(
                "\nWARNING: the words in {} lack {strings} of the pages' strings, which members would read in English. \
                 They are new, or for later rounds of the other kind. `parmix pages --show-words` prints all.\n",
                printable(language)
            );
        }
    }
    lines
}

/// Fails unless the pages are for the register of `manifest`, or in version 3 for that very round.
fn read_listing(path: &Path, manifest: &Manifest) -> Result<Listing> {
    let mut listing: Listing =
        serde_json::from_str(&files::read_text(path)?).with_context(|| {
            format!("{} is not from this version's `parmix invite`", path.display())
        })?;
    let is_own = listing.basis.register()? == manifest.register
        && (manifest.register.is_some() || listing.basis.manifest() == manifest);
    ensure!(is_own, "the pages in {} are for another round", path.display());
    // The other pages link to it, so it must be where it belongs, and not on a node.
    let hosts = Hosts::new(manifest, &listing.ballot.url, &listing.checker.url)?;
    ensure!(
        listing.audit.url == hosts.audit().as_str(),
        "its audit page is not beside its checker"
    );
    listing.extras.audit_url = Some(hosts.audit().clone());
    Ok(listing)
}

impl Listing {
    pub fn pages(&self) -> [(Page, &'static str, &Hosted); 3] {
        [
            (Page::Ballot, "ballot.html", &self.ballot),
            (Page::Checker, "checker.html", &self.checker),
            (Page::Audit, "audit.html", &self.audit),
        ]
    }

    fn write(&self, dir: &Path) -> Result<()> {
        create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
        for (page, name, _) in self.pages() {
            let html = page.build(&self.basis, &self.extras);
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

//! What a round's questions take of a node's memory, whatever the turnout.

use parmix_protocol::{ballot::Question, manifest::Manifest, text::Text};

/// A node has the manifest for its register, its round, its verifier, their mixes and its readers, and as much again
/// while it parses one. These were measured, with some slack.
const COPIES_OF_WORDS: u64 = 12;
/// What one text takes beside its words.
const BYTES_PER_TEXT: u64 = 128;
/// What a count takes in the batches' tallies, the result, its files, and the node's own verification of them.
const BYTES_PER_COUNT: u64 = 96;
/// What a track takes for its offers, its schedule and its report.
const BYTES_PER_TRACK: u64 = 96 << 10;

/// The manifest's copies.
pub(crate) fn held_bytes(manifest: &Manifest) -> u64 {
    let bytes = |text: &Text| match text {
        Text::Same(words) => BYTES_PER_TEXT + words.len() as u64,
        Text::Translated(all) => all.values().map(|it| 2 * BYTES_PER_TEXT + it.len() as u64).sum(),
    };
    let proxies = manifest.proxies.as_ref().map_or(0, |it| 16 * it.held.len() as u64);
    let electors = manifest.electors.as_ref().map_or(0, |it| 2 * it.slots.len() as u64);
    let words: u64 = manifest.texts().map(|(text, _)| bytes(text)).sum();
    COPIES_OF_WORDS * (words + proxies + electors)
}

/// The tracks and their tallies, from the seal on.
pub(crate) fn sealed_bytes(manifest: &Manifest) -> u64 {
    let form = &manifest.form;
    let local = form.constituencies.iter().filter(|it| !it.questions.is_empty()).count();
    BYTES_PER_COUNT * counts(manifest) + BYTES_PER_TRACK * (common_tracks(manifest) + local as u64)
}

/// The most counts that a result can have, without its rankings.
pub(crate) fn counts(manifest: &Manifest) -> u64 {
    // A question's blank answers, and what holds its counts, weigh as much as so many counts.
    const OF_A_QUESTION: u64 = 4;
    let counts_of = |questions: &[Question]| -> u64 {
        questions.iter().map(|question| question.options.len() as u64 + OF_A_QUESTION).sum()
    };
    let local = manifest.form.constituencies.iter().map(|it| counts_of(&it.questions));
    common_tracks(manifest) * counts_of(&manifest.form.questions) + local.sum::<u64>()
}

fn common_tracks(manifest: &Manifest) -> u64 {
    let form = &manifest.form;
    if form.is_divided() { form.constituencies.len().max(1) as u64 } else { 1 }
}

//! Records changed by whoever held the copy, who has none of the round's keys.

use parmix_crypto::Digest;
use parmix_protocol::chain::{Block, Finality};
use parmix_record::folder::{BOARD, MANIFEST, RESULT, ROLL, blob_name};
use serde_json::{Value, json};

use super::Case;
use crate::{Files, Plan, Play, TIMES};

/// Every tampered record.
pub fn cases() -> Vec<Case> {
    let mut play = Play::new(Plan::SMALL);
    play.mix_until(1);
    let evidence = play.shuffle(0, 1, 1).marked();
    play.convict(&evidence).mix_until(2);
    let shuffle = play.shuffle(0, 2, 6);
    play.accept(&shuffle).mix();
    let output = play.output(0, 0);
    play.accept(&output).finish();
    let other =
        Play::new(Plan { title: "Another round", inputs: 12, ..Plan::SMALL }).finish().files();

    let files = play.files();
    let mut cases = whole_files(&files, &other);
    cases.extend(manifests_and_rolls(&files));
    cases.extend(wordings());
    cases.extend(boards(&play, &files));
    cases.extend(results(&files));
    let blobs = [
        ("shuffle", &shuffle.blobs[1]),
        ("proof", &shuffle.blobs[3]),
        ("output", &output.blobs[0]),
        ("tally", &output.blobs[1]),
        ("evidence", &evidence.blobs[0]),
    ];
    cases.extend(blobs.into_iter().flat_map(|(kind, blob)| blob_cases(kind, blob, &files, &other)));
    cases
}

fn whole_files(files: &Files, other: &Files) -> Vec<Case> {
    let mut cases = Vec::new();
    // Another round's manifest is valid by itself; the first thing that does not fit it is the roll.
    for (name, check) in [(MANIFEST, "roll"), (ROLL, "roll"), (BOARD, "board"), (RESULT, "result")]
    {
        let (stem, _) = name.split_once('.').unwrap();
        let (missing, foreign) =
            (files.clone().without(name), files.clone().with(name, &*other.0[name]));
        cases.push(Case::refused("files", &format!("{stem}-missing"), "is missing", missing));
        cases.push(Case::refused(check, &format!("{stem}-of-another-round"), "", foreign));
    }
    for (name, path) in
        [("added", "notes.txt".into()), ("blob-added", blob_name(Digest::of(b"more")))]
    {
        cases.push(Case::refused("files", name, "is no part", files.clone().with(&path, b"more")));
    }
    cases
}

fn manifests_and_rolls(files: &Files) -> Vec<Case> {
    let manifest = |check, name, says, from: &str, to: &str| {
        Case::refused(
            check,
            name,
            says,
            files.clone().edit(MANIFEST, |text| replace(text, from, to)),
        )
    };
    let roll = |name, change: fn(&mut Vec<u8>)| {
        Case::refused("roll", name, "not the roll", files.clone().edit(ROLL, change))
    };
    let version = "  \"version\": 5,\n";
    let close = |time_ms: u64| format!("    \"close_ms\": {time_ms},\n");
    let closing =
        |name, to: &str| manifest("manifest", name, "close < cutoff", &close(TIMES.close_ms), to);
    vec![
        closing("close-missing", ""),
        closing("close-before-the-opening", &close(TIMES.open_ms - 1)),
        closing("close-at-the-cutoff", &close(TIMES.cutoff_ms)),
        manifest(
            "manifest",
            "close-in-version-3",
            "close < cutoff",
            version,
            "  \"version\": 3,\n",
        ),
        manifest("version", "next-version", "version 6", version, "  \"version\": 6,\n"),
        manifest("board", "option-renamed", "at block 1", "Option 1", "Option 2"),
        manifest("manifest", "reformatted", "reformatted", "\n  ", "\n "),
        manifest(
            "manifest",
            "field-added",
            "unknown field",
            version,
            "  \"version\": 5,\n  \"x\": 1,\n",
        ),
        manifest("manifest", "field-repeated", "duplicate field", version, &version.repeat(2)),
        manifest("manifest", "field-missing", "missing field", version, ""),
        manifest("version", "other-version", "version 2", "\"version\": 5", "\"version\": 2"),
        manifest(
            "version",
            "with-other-fields",
            "version 14",
            version,
            "  \"version\": 14,\n  \"x\": 1,\n",
        ),
        manifest("manifest", "version-0", "version 0", "\"version\": 5", "\"version\": 0"),
        manifest(
            "manifest",
            "version-with-a-sign",
            "not a manifest",
            "\"version\": 5",
            "\"version\": +2",
        ),
        manifest(
            "manifest",
            "version-with-a-zero",
            "not a manifest",
            "\"version\": 5",
            "\"version\": 02",
        ),
        manifest(
            "manifest",
            "version-too-large",
            "not a manifest",
            "\"version\": 5",
            "\"version\": 4294967296",
        ),
        manifest("manifest", "too-few-servers", "at least 9", "\"tolerate\": 2", "\"tolerate\": 4"),
        roll("changed", |keys| keys[420] ^= 1),
        roll("reordered", |keys| keys.rotate_left(32)),
        roll("member-added", |keys| keys.extend_from_within(..32)),
        roll("member-missing", |keys| keys.truncate(keys.len() - 32)),
    ]
}

fn wordings() -> Vec<Case> {
    let files = Play::new(Plan { translated: true, ..Plan::SMALL }).finish().files();
    let changed = |(name, says, from, to)| {
        let files = files.clone().edit(MANIFEST, |text| replace(text, from, to));
        Case::refused("manifest", name, says, files)
    };
    let (title, help) = ("\"fr\": \"Un scrutin\",\n    ", "\"help@example.org\"");
    let in_order = "\"fr\",\n    \"en-GB\"";
    let ranked = "\"max\": 3\n          }\n        }";
    let rule = ",\n        \"rule\": {\n          \"decides\": {\n            \"seats\": 5\n          }\n        }";
    let with_seats = &format!("{ranked}{rule}");
    let changes = [
        ("translation-missing", "each of those", title, ""),
        ("translations-out-of-order", "each of those", in_order, "\"en-GB\",\n    \"fr\""),
        ("language-repeated", "different tags", in_order, "\"fr\",\n    \"fr\""),
        ("language-misspelt", "different tags", in_order, "\"fr\",\n    \"en_GB\""),
        ("option-written-backwards", "reorder text", "\"Yes\"", "\"\u{202e}oN\""),
        ("title-of-two-lines", "reorder text", "A vote", "A\\nvote"),
        ("description-with-an-escape", "reorder text", "Read this.", "Read \\u001b[2K"),
        ("help-is-null", "reformatted", help, "null"),
        ("a-seat-for-every-option", "fewer seats", ranked, with_seats),
    ];
    changes.map(changed).into()
}

fn boards(play: &Play, files: &Files) -> Vec<Case> {
    let board = |name, says, change: &dyn Fn(&mut Vec<Block>, &mut Finality)| {
        let (mut blocks, mut finality) = (play.blocks.clone(), play.finality());
        change(&mut blocks, &mut finality);
        Case::refused("board", name, says, files.clone().with_board(&blocks, &finality))
    };
    let bytes = |name, says, change: &dyn Fn(&mut Vec<u8>)| {
        Case::refused("board", name, says, files.clone().edit(BOARD, change))
    };
    let (first, second) = (play.inputs[0].bytes(), play.inputs[1].bytes());
    let at = play.blocks.iter().position(|block| block.entries().contains(first)).unwrap();
    let offset = files.0[BOARD].windows(first.len()).position(|window| window == first).unwrap();
    let swap = |log: &mut Vec<u8>| {
        log[offset..][..first.len()].copy_from_slice(second);
        log[offset + first.len() + 4..][..first.len()].copy_from_slice(first);
    };
    let drop_input = |blocks: &mut Vec<Block>, _: &mut Finality| {
        let mut rewritten = play.clone();
        rewritten.blocks.truncate(at);
        for (block, skip) in blocks[at..].iter().zip([1].into_iter().chain([0].repeat(999))) {
            rewritten.at(block.header().time_ms).post(block.entries()[skip..].to_vec());
        }
        *blocks = rewritten.blocks;
    };
    vec![
        bytes("submission-changed", "do not match", &|log| log[offset + 40] ^= 1),
        bytes("submissions-reordered", "do not match", &swap),
        bytes("magic-changed", "", &|log| log[0] ^= 1),
        bytes("cut-short", "", &|log| log.truncate(log.len() / 2)),
        bytes("byte-added", "", &|log| log.push(0)),
        board("empty", "", &|blocks, _| blocks.clear()),
        board("block-missing", "does not follow", &|blocks, _| drop(blocks.remove(at))),
        board("block-repeated", "does not follow", &|blocks, _| {
            blocks.insert(at, blocks[at].clone())
        }),
        board("blocks-reordered", "does not follow", &|blocks, _| blocks.swap(at, at + 1)),
        board("last-block-missing", "signature of node", &|blocks, _| drop(blocks.pop())),
        board("submission-missing-and-hashes-mended", "signature of node", &drop_input),
        board("vote-missing", "needs 6", &|_, finality| finality.certificate.votes.truncate(5)),
        board("vote-repeated", "ascending", &|_, f| {
            f.certificate.votes[1] = f.certificate.votes[0]
        }),
        board("vote-changed", "node 7", &|_, finality| finality.certificate.votes[5].1.0[3] ^= 1),
    ]
}

fn blob_cases(kind: &str, blob: &[u8], files: &Files, other: &Files) -> [Case; 5] {
    let path = blob_name(Digest::of(blob));
    let case = |how, says, files| Case::refused("files", &format!("{kind}-{how}"), says, files);
    let edited = |change: &dyn Fn(&mut Vec<u8>)| files.clone().edit(&path, change);
    let foreign = other.0.values().filter(|bytes| *bytes != blob);
    let mut foreign = foreign.min_by_key(|bytes| bytes.len().abs_diff(blob.len())).unwrap().clone();
    // A tally's length depends on its batch, and a longer file would be refused for that alone.
    foreign.truncate(blob.len());
    [
        case("missing", "is missing", files.clone().without(&path)),
        case("changed", "not the blob", edited(&|bytes| bytes[33] ^= 2)),
        case("extended", "larger", edited(&|bytes| bytes.push(0))),
        case("reordered", "not the blob", edited(&|bytes| bytes.rotate_left(32))),
        case("of-another-round", "not the blob", edited(&|bytes| bytes.clone_from(&foreign))),
    ]
}

fn results(files: &Files) -> Vec<Case> {
    let edited = |name, says, pointer: &str, change: fn(&mut Value)| {
        let mut result: Value = serde_json::from_slice(&files.0[RESULT]).unwrap();
        change(result.pointer_mut(pointer).unwrap());
        Case::refused("result", name, says, files.clone().with(RESULT, result.to_string()))
    };
    let more = |value: &mut Value| *value = json!(value.as_u64().unwrap() + 1);
    let reverse = |value: &mut Value| value.as_array_mut().unwrap().reverse();
    let shorten = |value: &mut Value| drop(value.as_array_mut().unwrap().pop());
    let nudge = |value: &mut Value| *value = json!(value.as_f64().unwrap() + 1e-6);
    let repeated =
        files.clone().edit(RESULT, |text| replace(text, "{\"ballots", "{\"spoiled\":7,\"ballots"));
    vec![
        edited("count-changed", ".questions[0].counts[1] is", "/tally/questions/0/counts/1", more),
        edited("counts-reordered", ".counts[0] is", "/tally/questions/1/counts", reverse),
        edited("ranking-missing", ".rankings has", "/tally/questions/2/rankings", shorten),
        edited("inputs-changed", ".inputs is 12 and should be 11", "/inputs", more),
        edited("entropy-changed", ".entropy_bits is", "/anonymity/2/batches/1/entropy_bits", nudge),
        edited("blame-missing", ".blamed has 0", "/blamed", shorten),
        edited("blame-moved", ".server is 2", "/blamed/0/server", more),
        edited("coin-changed", ".coin is", "/coin", |coin| *coin = json!("00".repeat(32))),
        edited("field-added", "too many", "", |result| result["winner"] = json!(2)),
        Case::refused("result", "field-repeated", "duplicate field", repeated),
    ]
}

pub(super) fn replace(text: &mut Vec<u8>, from: &str, to: &str) {
    let before = str::from_utf8(text).unwrap();
    assert!(before.contains(from));
    *text = before.replacen(from, to, 1).into();
}

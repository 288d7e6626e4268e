//! The text of a result is written, read and compared without holding its rankings as text or as a tree.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "a test fails by panicking")]

use parmix_conformance::{Plan, Play};
use parmix_protocol::result::{Outcome, RoundResult};
use parmix_record::{Flaw, RightResult, export};

/// A result whose third question has 27,000 rankings, and its round.
fn large() -> (RoundResult, Play) {
    let play = Play::new(Plan::SMALL).finish().clone();
    let mut result = play.result();
    let Outcome::Published { tally, .. } = &mut result.outcome else { unreachable!() };
    let pairs = (0..27_000).map(|it: u16| ([it / 900, it / 30 % 30, it % 30], u64::from(it) + 1));
    tally.questions[2].rankings = Some(pairs.collect());
    (result, play)
}

fn text_of(result: &RoundResult) -> String {
    String::from_utf8(result.to_bytes()).unwrap()
}

/// The verdict on `text`, which arrives a few bytes at a time.
fn check(right: &RoundResult, text: &str) -> Result<(), String> {
    let right = RightResult::new(right);
    let mut served = right.empty_outline();
    text.as_bytes().chunks(7).for_each(|piece| served.read(piece));
    right.check_served(&served).map_err(|flaw: Flaw| flaw.to_string())
}

#[test]
fn the_text_in_chunks_is_the_whole_text_and_reads_back() {
    let mut results = vec![large().0, Play::new(Plan::SMALL).open().abort(0..4).result()];
    for plan in [Plan::APART, Plan::REGIONS] {
        results.push(Play::new(plan).finish().result());
    }
    for result in results {
        let whole = result.to_bytes();
        assert_eq!(Vec::from_iter(result.text().chunks()).concat(), whole);
        let sorted = serde_json::to_vec_pretty(&serde_json::to_value(&result).unwrap()).unwrap();
        let escaped = text_of(&result).replacen("\"rankings\"", r#""r\u0061nkings""#, 1);
        for text in [&whole, &sorted, escaped.as_bytes()] {
            let plainly: RoundResult = serde_json::from_slice(text).unwrap();
            assert_eq!(RoundResult::from_bytes(text).unwrap(), plainly);
            assert_eq!(check(&result, str::from_utf8(text).unwrap()), Ok(()));
        }
    }
}

#[test]
fn a_reader_of_the_result_or_of_a_blt_file_is_given_a_few_kilobytes_at_a_time() {
    let (result, play) = large();
    assert!(result.to_bytes().len() > 400_000);
    assert!(result.text().chunks().all(|chunk| chunk.len() < 32 << 10));
    let blt = export::blt_of(&play.round().manifest().form, &result, None, 2, None).unwrap();
    let blt = Vec::from_iter(blt);
    assert!(blt.iter().all(|chunk| chunk.len() < 32 << 10));
    assert!(blt.concat().contains("\n26999 30 30 29 0\n27000 30 30 30 0\n0\n"));
}

#[test]
fn any_change_among_the_rankings_is_found() {
    let (result, _) = large();
    let (text, pair) = (text_of(&result), "[[29,29,29],27000]");
    let changes = [
        "[[29,29,29],27001]",
        "[[29,29,28],27000]",
        "[[29,29,29],27 000]",
        "[[29,29,29],27000.0]",
        "[[29,29,29],27000],[[30],0]",
        "[[29,29,29],27000",
    ];
    for changed in changes {
        assert!(check(&result, &text.replacen(pair, changed, 1)).is_err(), "{changed}");
    }
    assert_eq!(check(&result, &text.replacen(pair, "[ [29, 29, 29],\n27000 ]", 1)), Ok(()));
    assert!(check(&result, &text.replacen("\"inputs\":11", "\"inputs\":1 1", 1)).is_err());
    let repeated = text.replacen("\"rankings\":", r#""r\u0061nkings":[],"rankings":"#, 1);
    assert!(check(&result, &repeated).unwrap_err().contains("duplicate"));
}

#[test]
fn a_text_with_far_more_in_it_is_refused_unparsed() {
    let (result, _) = large();
    for item in ["[[[[]]]],", "{\"a\":0},", "0,"] {
        let lie = format!("{{\"x\":[{}0]}}", item.repeat(500_000));
        assert!(check(&result, &lie).unwrap_err().contains("far more"), "{item}");
    }
}

#[test]
fn a_right_result_that_breaks_off_anywhere_is_not_called_false() {
    let result = Play::new(Plan::REGIONS).finish().result();
    let text = result.to_bytes();
    let right = RightResult::new(&result);
    let mut served = right.empty_outline();
    for (at, byte) in text.iter().enumerate() {
        assert!(right.check_served(&served).is_ok(), "it broke off after {at} bytes");
        served.read(&[*byte]);
    }

    let (result, _) = large();
    let text = text_of(&result);
    assert_eq!(check(&result, &text[..text.find("[[29,29,29],27000]").unwrap()]), Ok(()));
}

#[test]
fn a_whole_text_cannot_pass_for_one_that_broke_off() {
    let (result, _) = large();
    let text = text_of(&result).replacen("[[29,29,29],27000]", "[[29,29,29],1]", 1);
    for rankings in [r#"["["]"#, r#"["]"]"#, r#"[["[[", 1]]"#] {
        let lie = text.replacen('{', &format!(r#"{{"rankings":{rankings},"#), 1);
        serde_json::from_str::<serde_json::Value>(&lie).unwrap();
        assert!(check(&result, &lie).is_err(), "{rankings}");
    }
}

#[test]
fn another_services_answer_at_a_nodes_address_is_no_false_result() {
    let result = Play::new(Plan::SMALL).finish().result();
    let long_page = format!("<!doctype html>{}", "<p>[a, b]".repeat(500_000));
    for page in ["<p>The vote is over.", &long_page, "Not found", r#"{"error": "gone"}"#] {
        assert_eq!(check(&result, page), Ok(()), "{page:.30}");
    }
    let lie = text_of(&result).replacen("\"inputs\":", "\"inputs\":1", 1);
    assert!(check(&result, &lie).is_err() && check(&result, &format!("\u{feff}{lie}")).is_err());
}

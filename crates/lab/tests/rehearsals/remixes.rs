//! Three liars and one lost disk, which a remix must outlast; and three faults, which must never bring one about.
//!
//! The rehearsal itself verifies the record, and holds its outputs against the ballots that were sent. These tests
//! add that a blob was really lost, and what the record says of it.

use std::fs;

use parmix_lab::generate::Shape;
use parmix_protocol::result::{RemixReport, RoundResult};
use serde_json::{Value, json};

use crate::harness::{Played, rehearse_with, small};

const THREE: [usize; 3] = [3, 4, 5];
/// The one honest server to which those three serve their blobs, if they ration them.
const HOLDER: usize = 6;
/// In place of ten minutes, where a remix must come.
const SHORT_WAIT_MS: u64 = 2000;
/// Where none may come. A sound server on a crowded host must be able to serve a blob in this time.
const LONG_WAIT_MS: u64 = 8000;
/// Time enough for servers to name a blob, wait for it and put their consents on the board.
const BEYOND_THE_WAIT_MS: u64 = LONG_WAIT_MS * 3 / 2;

const MIRRORS: &[&str] = &["--wait-for-mirrors"];
/// Nobody copies the record before the disk is lost, which would save it.
const NO_COPIES: &[&str] = &["--no-mirror", "--no-auditor"];

fn shape() -> Shape {
    Shape { submissions: 100, window_s: 2.0, batches: Some(4), ..small() }
}

fn play(shape: &Shape, faults: Vec<Value>, wait_ms: u64, options: &[&str]) -> Played {
    let wait_ms = wait_ms.to_string();
    rehearse_with(shape, faults, &[&["--remix-after-ms", &wait_ms], options].concat()).published()
}

fn lie(server: usize, lie: &str, from: &str) -> Value {
    json!({"do": "misbehave", "server": server, "as": lie, "from": from})
}

fn restart(server: usize, after: &str, disk: &str) -> Value {
    json!({"after": after, "server": server, "do": "kill", "for_ms": 200, "disk": disk})
}

/// The liars leave their blobs with one honest server. It loses its data at `moment`, and they serve it no more.
fn loss(moment: &str) -> Vec<Value> {
    // A server may begin step 5 ahead, before the board has reached it and the liars have turned. Killed then, the
    // holder could fetch everything from them again. Nobody begins step 6 that early.
    let lost_at = if moment == "step:5" { "step:6" } else { moment };
    let mut faults = vec![restart(HOLDER, lost_at, "empty")];
    for liar in THREE {
        faults.extend([lie(liar, "ration", "setup"), lie(liar, "withhold", moment)]);
    }
    faults
}

/// As [`loss`], but the holder loses its journal too, and the liars fall wholly silent. The board then needs
/// every other node, so the holder must rejoin on seven answers.
fn loss_and_silence(moment: &str) -> Vec<Value> {
    let mut faults = vec![restart(HOLDER, moment, "restored")];
    for liar in THREE {
        let silence = json!({"after": moment, "server": liar, "do": "pause"});
        faults.extend([lie(liar, "ration", "setup"), silence]);
    }
    faults
}

/// The remixes of a round that must have had some, as its verified record gives them.
#[track_caller]
fn remixes(played: &Played) -> Vec<RemixReport> {
    let result = fs::read(played.path("record/result.json")).unwrap();
    let RoundResult { remixes, .. } = serde_json::from_slice(&result).unwrap();
    assert!(!remixes.is_empty(), "no blob was lost");
    assert_eq!(played.summary.remixes, remixes.len());
    remixes
}

#[track_caller]
fn assert_mirrors_outlast(shape: &Shape, faults: Vec<Value>) -> Vec<RemixReport> {
    let played = play(shape, faults, SHORT_WAIT_MS, MIRRORS);
    assert_eq!(played.summary.mirrors_verified, 8);
    remixes(&played)
}

#[test]
fn three_liars_and_a_disk_lost_mid_mix_cost_only_a_remix() {
    assert_mirrors_outlast(&shape(), loss("step:5"));
}

#[test]
fn three_liars_who_fall_silent_and_a_machine_lost_mid_mix_cost_only_a_remix() {
    assert_mirrors_outlast(&Shape { apart: true, ..shape() }, loss_and_silence("step:5"));
}

#[test]
fn a_lost_blob_costs_a_remix_of_only_some_constituencies_tracks() {
    let shape = Shape { constituencies: 4, by_constituency: true, ..shape() };
    let remixes = assert_mirrors_outlast(&shape, loss("step:5"));
    assert!(remixes.iter().all(|remix| remix.constituencies.len() == 1));
}

#[test]
fn three_liars_and_a_disk_lost_in_decryption_cost_only_a_remix() {
    assert!(assert_mirrors_outlast(&shape(), loss("decrypt"))[0].decrypted);
}

#[test]
fn three_liars_who_fall_silent_and_a_machine_lost_in_decryption_cost_only_a_remix() {
    assert!(assert_mirrors_outlast(&shape(), loss_and_silence("decrypt"))[0].decrypted);
}

#[test]
fn three_liars_and_a_disk_lost_after_the_result_cost_only_a_remix() {
    let played = play(&shape(), loss("result"), SHORT_WAIT_MS, NO_COPIES);
    assert!(remixes(&played)[0].decrypted);
}

#[test]
fn three_liars_who_fall_silent_and_a_machine_lost_after_the_result_cost_only_a_remix() {
    let played = play(&shape(), loss_and_silence("result"), SHORT_WAIT_MS, NO_COPIES);
    assert!(remixes(&played)[0].decrypted);
}

/// The rehearsal fails if an honest node tells of a remix with so few faults.
#[track_caller]
fn assert_no_remix(mut faults: Vec<Value>, options: &[&str]) -> Played {
    // A skew of nothing, of a server that is faulty anyway, keeps the rehearsal going.
    faults.push(json!({"after": "result", "server": THREE[0], "do": "skew", "by_ms": 0,
                       "for_ms": BEYOND_THE_WAIT_MS}));
    let played = play(&shape(), faults, LONG_WAIT_MS, options);
    assert_eq!(played.summary.remixes, 0);
    played
}

/// With no mirrors, only the liars' own word makes the others fetch the blobs from their one honest holder.
#[test]
fn three_liars_who_withhold_blobs_and_call_them_lost_bring_about_no_remix() {
    let lies = THREE.map(|liar| [lie(liar, "ration", "setup"), lie(liar, "false-loss", "setup")]);
    let played = assert_no_remix(lies.concat(), NO_COPIES);
    let log = fs::read_to_string(played.path("logs/node-3.log")).unwrap();
    assert!(log.contains("told the lie false-loss"));
}

#[test]
fn a_liar_a_lost_disk_and_a_server_that_is_cut_off_bring_about_no_remix() {
    let [liar, wiped, cut] = THREE;
    let faults = vec![
        lie(liar, "ration", "setup"),
        lie(liar, "false-loss", "setup"),
        lie(liar, "withhold", "step:5"),
        restart(wiped, "step:5", "restored"),
        json!({"after": "step:5", "server": cut, "do": "cut"}),
    ];
    assert_no_remix(faults, MIRRORS);
}

/// All four holders of some blobs are away for longer than the wait, but the board has no quorum meanwhile.
#[test]
fn time_without_a_quorum_does_not_count_towards_a_remix() {
    let pause = |server| json!({"after": "step:3", "server": server, "do": "pause", "for_ms": 2 * LONG_WAIT_MS});
    let faults = Vec::from_iter((3..=HOLDER).map(pause));
    let played = play(&shape(), faults, LONG_WAIT_MS, MIRRORS);
    assert_eq!((played.summary.remixes, played.summary.mirrors_verified), (0, 11));
}

#[test]
fn three_liars_who_say_that_they_hold_the_record_prevent_no_remix_and_a_record_with_their_word_verifies()
 {
    let mut faults = loss("result");
    faults.extend(THREE.map(|liar| lie(liar, "false-archive", "setup")));
    let played = play(&shape(), faults, SHORT_WAIT_MS, NO_COPIES);
    assert!(remixes(&played)[0].decrypted);
    let log = fs::read_to_string(played.path("logs/node-3.log")).unwrap();
    assert!(log.contains("told the lie false-archive"));
}

//! Promise 8 with real processes: T servers cannot keep a round from opening.

use std::collections::BTreeSet;

use parmix_protocol::{Entry, Statement, Task};
use parmix_record::Record;
use serde_json::{Value, json};

use crate::harness::{Played, rehearse, small};

fn never_started(server: u16) -> Value {
    json!({"server": server, "after": "setup", "at_ms": 0, "do": "kill"})
}

fn lie(server: u16, name: &str) -> Value {
    json!({"server": server, "do": "misbehave", "as": name, "from": "setup"})
}

/// The servers that have a statement of some kind on the board.
fn signers(played: &Played, is_of_kind: fn(&Statement) -> bool) -> BTreeSet<u16> {
    let record = Record::open(&played.path("record")).unwrap();
    let blocks = record.blocks().unwrap().map(Result::unwrap);
    let entries = blocks.flat_map(|block| block.entries().to_vec());
    let signers = entries.filter_map(|bytes| match Entry::parse(record.round(), bytes).unwrap() {
        Entry::Statement(signed) if is_of_kind(&signed.body) => Some(signed.server.0),
        _ => None,
    });
    signers.collect()
}

fn dealers(played: &Played) -> BTreeSet<u16> {
    signers(played, |statement| matches!(statement, Statement::Deal { .. }))
}

#[test]
fn a_round_opens_and_ends_with_one_server_absent_one_silent_and_one_cheating() {
    let faults = [never_started(0), lie(4, "silent"), lie(8, "bad-deal")];
    let played = rehearse(&small(), faults).published();
    assert!(dealers(&played).is_disjoint(&[0, 4].into()));
}

/// Three honest servers and three liars make the key. Decryption needs a fourth honest share.
#[test]
fn latecomers_decrypt_although_liars_helped_to_make_the_key_and_then_hold_back() {
    let mut faults = Vec::from_iter((0..3).map(never_started));
    faults.iter_mut().for_each(|fault| fault["for_ms"] = json!(25_000));
    faults.extend((3..6).map(|server| lie(server, "withhold")));
    let played = rehearse(&small(), faults).published();
    assert_eq!(dealers(&played), BTreeSet::from_iter(3..9));
    let gave_shares = signers(&played, |statement| match statement {
        Statement::Offer(offer) => matches!(offer.task, Task::Share { .. }),
        _ => false,
    });
    assert!(gave_shares.first() < Some(&3), "{gave_shares:?}");
}

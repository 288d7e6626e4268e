//! Each rule fails on a history that breaks it and no other.

use parmix_crypto::{BatchId, MemberId, Step, sign::VerifyingKey};
use parmix_protocol::{Action, Change, IssuerId, Task};

use parmix_protocol::ballot::Comments;

use super::*;

const LIAR: u16 = 3;

/// A small honest round with T = 1 and the cutoff at 10 s, for a test to spoil.
struct History {
    /// The bytes, their member if they are valid, when they were sent, and the answer.
    requests: Vec<(u8, Option<u32>, f64, Answer)>,
    inputs: Vec<u8>,
    /// Signatures on the board, in order: the signer, and the offer.
    board: Vec<(u16, OfferId, u8)>,
    outputs: Vec<u8>,
    outcome: RoundOutcome,
    min_inputs: u32,
}

#[derive(Clone, Copy)]
enum Answer {
    Receipt,
    Refused(Reason),
    Unknown,
}
use Answer::*;

fn digest(number: u8) -> Digest {
    Digest([number; 32])
}

fn valid(member: u32, version: u8, bytes: u8) -> Valid {
    Valid { member, version, output: digest(bytes), local_output: digest(0), comment_output: None }
}

fn shuffle(author: u16, step: u16) -> OfferId {
    OfferId {
        task: Task::Shuffle { batch: BatchId(0), step: Step(step) },
        author: ServerId(author),
    }
}

/// The two signatures that get a shuffle accepted.
fn accepted(author: u16, step: u16) -> [(u16, OfferId, u8); 2] {
    [author, 2].map(|signer| (signer, shuffle(author, step), 0))
}

impl History {
    fn honest() -> Self {
        Self {
            requests: vec![
                (1, Some(1), 100.0, Receipt),
                (2, Some(2), 200.0, Unknown),
                (3, Some(1), 300.0, Refused(Reason::AlreadySubmitted)),
                (4, None, 400.0, Refused(Reason::BadProof)),
                (5, Some(5), 9995.0, Refused(Reason::Closed)),
                (6, Some(6), 10_500.0, Receipt),
                (1, Some(1), 20_000.0, Receipt),
            ],
            inputs: vec![1, 2, 6],
            board: (0..2).flat_map(|step| accepted(step % 2, step)).collect(),
            outputs: vec![6, 1, 2],
            outcome: RoundOutcome::Published,
            min_inputs: 1,
        }
    }

    fn send(&mut self, bytes: u8, member: Option<u32>, at_ms: f64, answer: Answer) -> &mut Self {
        self.requests.push((bytes, member, at_ms, answer));
        self
    }

    fn count(&mut self, bytes: u8) {
        self.inputs.push(bytes);
        self.outputs.push(bytes);
    }

    fn judge(&self) -> Judge {
        let mut judge = Judge::new(Terms {
            servers: 4,
            tolerate: 1,
            comments: Comments::Together,
            regions: vec![Region { slots: 0..256, ..Region::default() }],
            by_constituency: false,
            blocs: Vec::new(),
            min_inputs: self.min_inputs,
            most_batches: 1,
            batch_rows: 0,
            one_batch_rows: 0,
            min_cell: 1,
            assumed_known: 0,
            cutoff_ms: 10_000.0,
            spared_ms: 0,
            tolerance_ms: 1000.0,
            clock_error_ms: 0.0,
            liars: vec![LIAR.into()],
            guests: 0,
            abort_is_asked_for: false,
        });
        for (&(bytes, member, at_ms, _), request) in self.requests.iter().zip(0..) {
            let valid = member.map(|member| valid(member, 0, bytes));
            judge.sent(request, digest(bytes), valid, at_ms);
        }
        judge.has_board = true;
        self.inputs.iter().for_each(|&bytes| judge.input(digest(bytes), bytes.into()));
        judge.seal();
        for &(signer, id, offer) in &self.board {
            if signer == id.author.0 {
                judge.shuffles.offer(id, digest(offer), &mut judge.found);
            } else {
                judge.shuffles.vouch(ServerId(signer), id, digest(offer), &mut judge.found);
            }
        }
        for &(bytes, _, at_ms, answer) in &self.requests {
            match answer {
                Receipt => judge.receipt(digest(bytes)),
                Refused(reason) => judge.refusal(digest(bytes), reason, at_ms + 10.0),
                Unknown => {}
            }
        }
        judge.signed(shuffle(0, 0), digest(0));
        [1, 2].into_iter().for_each(|offer| judge.signed(shuffle(LIAR, 0), digest(offer)));
        judge.blamed(ServerId(LIAR));
        judge.ended(
            self.outcome,
            &Vec::from_iter(self.outputs.iter().map(|&it| (digest(it), BatchId(0)))),
        );
        judge
    }
}

fn broken(judge: &Judge) -> Vec<&str> {
    judge.breaches().iter().map(|breach| breach.what.as_str()).collect()
}

#[track_caller]
fn assert_breaks<T>(what: &str, spoil: impl FnOnce(&mut History) -> T) {
    let mut history = History::honest();
    spoil(&mut history);
    assert_eq!(broken(&history.judge()), [what]);
}

#[track_caller]
fn assert_breaks_afterwards(what: &str, tell: impl FnOnce(&mut Judge)) {
    let mut judge = History::honest().judge();
    tell(&mut judge);
    assert_eq!(broken(&judge), [what]);
}

#[test]
fn an_honest_history_breaks_nothing() {
    let judge = History::honest().judge();
    assert_eq!(broken(&judge), [""; 0]);
    assert_eq!(Vec::from_iter(judge.equivocators()), [&ServerId(LIAR)]);
}

#[test]
fn a_ballot_that_was_owed_and_left_out_is_caught() {
    let mut judge = History::honest().send(9, Some(9), 9750.0, Unknown).judge();
    judge.owes_input(digest(1));
    assert_eq!(broken(&judge), [""; 0]);
    judge.owes_input(digest(9));
    assert_eq!(broken(&judge), ["a ballot that was sent in time was not counted"]);
}

#[test]
fn wrong_inputs_are_caught() {
    assert_breaks("a submission sent after the cutoff was counted", |h| {
        h.send(9, Some(9), 11_001.0, Unknown).count(9);
    });
    assert_breaks("a member has two inputs", |h| h.send(9, Some(1), 1.0, Unknown).count(9));
    assert_breaks("a copy, or an invalid submission, was counted", |h| {
        h.send(9, None, 1.0, Receipt).inputs.push(9);
    });
    assert_breaks("a submission is on the board twice", |h| h.count(1));
    assert_breaks("an input was sent by no client", |h| h.inputs.push(9));
    assert_breaks_afterwards("an input came after the seal", |judge| {
        judge.sent(9, digest(9), Some(valid(9, 0, 9)), 1.0);
        judge.input(digest(9), 9);
    });
}

#[test]
fn a_change_to_the_roll_excuses_only_the_refusal_of_the_credential_that_it_ends() {
    const ISSUE: Action = Action::Issue(VerifyingKey([0; 32]));
    let change = |judge: &mut Judge, member, action| {
        let change = Change {
            stamp: None,
            member: MemberId(member),
            issuer: IssuerId(0),
            version: 0,
            action,
        };
        judge.ballots.change(&change, &mut judge.found);
    };
    assert_breaks_afterwards("a valid submission was refused for a false reason", |judge| {
        change(judge, 9, ISSUE);
        judge.sent(8, digest(8), Some(valid(9, 0, 8)), 1.0);
        judge.refusal(digest(8), Reason::Replaced, 2.0);
        assert_eq!(broken(judge), [""; 0]);
        judge.sent(9, digest(9), Some(valid(9, 1, 9)), 1.0);
        judge.refusal(digest(9), Reason::Replaced, 2.0);
    });
    for action in [ISSUE, Action::Revoke] {
        assert_breaks_afterwards("a slot changed after it was used", |it| change(it, 1, action));
        assert_breaks_afterwards("a replaced or revoked credential was counted", |judge| {
            change(judge, 9, action);
            judge.sent(9, digest(9), Some(valid(9, 0, 9)), 1.0);
            judge.ballots.input(digest(9), 9, &judge.terms, &mut judge.found);
        });
    }
}

#[test]
fn wrong_answers_are_caught() {
    assert_breaks("a receipted submission is not on the board", |h| {
        h.send(9, Some(9), 1.0, Receipt);
    });
    assert_breaks("refused bytes were counted", |h| {
        h.send(1, Some(1), 20_000.0, Refused(Reason::Closed));
    });
    for (member, at_ms, reason) in [
        (9, 9900.0, Reason::Closed),
        (9, 20_000.0, Reason::AlreadySubmitted),
        (6, 500.0, Reason::AlreadySubmitted),
        (9, 500.0, Reason::BadProof),
    ] {
        assert_breaks("a valid submission was refused for a false reason", |h| {
            h.send(9, Some(member), at_ms, Refused(reason));
        });
    }
    let mut judge = History::honest().judge();
    judge.input(digest(5), 5);
    assert!(broken(&judge).contains(&"refused bytes were counted"));
}

#[test]
fn a_wrong_outcome_is_caught() {
    assert_breaks("an input has no output", |h| h.outputs.pop());
    assert_breaks("an output has no input", |h| h.outputs.push(1));
    assert_breaks("an output has no input", |h| h.outputs.push(3));
    assert_breaks("the round aborted without cause", |h| h.outcome = RoundOutcome::Aborted);
    assert_breaks("a round that had to abort was decrypted", |h| h.min_inputs = 4);
    assert_breaks("a batch missed a shuffle", |h| h.board.pop());
    assert_breaks_afterwards("an honest server is blamed", |judge| judge.blamed(ServerId(0)));
}

#[test]
fn wrong_shuffles_are_caught() {
    assert_breaks_afterwards("an honest server offered two shuffles for one slot", |judge| {
        judge.signed(shuffle(0, 0), digest(9));
    });
    for (id, offer) in [(shuffle(2, 0), 0), (shuffle(0, 0), 9)] {
        assert_breaks_afterwards("an accepted step was done again", |judge| {
            judge.reported_accepted(id, digest(offer));
        });
    }
    assert_breaks("a batch did not pass T+1 distinct servers", |h| {
        h.board.splice(2.., accepted(0, 1)).count()
    });
    assert_breaks("a shuffle skipped a step", |h| h.board.rotate_right(2));
    assert_breaks("a vouch for another offer is on the board", |h| {
        h.board.push((1, shuffle(0, 0), 9));
    });
    assert_breaks("a batch was decrypted before the last shuffle", |h| {
        let share = OfferId { task: Task::Share { batch: BatchId(0) }, author: ServerId(0) };
        h.board.insert(3, (0, share, 0));
    });
}

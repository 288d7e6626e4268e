//! The rules about submissions: what clients sent and were told, what was counted, and what came out.

use std::collections::{BTreeSet, HashMap, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{BatchId, Digest};
use parmix_protocol::{
    Action, Change, Reason, Track,
    ballot::{Ballot, Comments},
};
use serde::{Deserialize, Serialize};

use super::{findings::Findings, shuffles::Shuffles, terms::Terms};

/// What a well-formed submission holds.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Valid {
    /// Whose it is.
    pub member: u32,
    /// The version of the credential that signed it. The lab's rounds have one issuer.
    pub version: u8,
    /// The [`fingerprint`] of the output that it must come out as, in its common track.
    pub output: Digest,
    /// The same for its local track, if it has one.
    pub local_output: Digest,
    /// With comments apart, the same for the comments' track.
    pub comment_output: Option<Digest>,
}

impl Valid {
    /// A member's `ballot`, or garbage, in a round with such `comments`.
    pub fn new(member: u32, ballot: Option<&Ballot>, comments: Comments) -> Self {
        let local = ballot.map(|it| Ballot { choices: it.local.clone(), ..Ballot::default() });
        let local_output = fingerprint(Track::Local, local.as_ref());
        if comments == Comments::Together {
            let whole = ballot.map(|it| Ballot { local: Vec::new(), ..it.clone() });
            return Self {
                member,
                version: 0,
                output: fingerprint(Track::Ballots, whole.as_ref()),
                local_output,
                comment_output: None,
            };
        }
        let answers = ballot.map(|it| Ballot { choices: it.choices.clone(), ..Ballot::default() });
        let comment = ballot.map(|it| Ballot { comment: it.comment.clone(), ..Ballot::default() });
        Self {
            member,
            version: 0,
            output: fingerprint(Track::Answers, answers.as_ref()),
            local_output,
            comment_output: Some(fingerprint(Track::Comments, comment.as_ref())),
        }
    }

    fn output_in(&self, kind: Track) -> Digest {
        match kind {
            Track::Ballots | Track::Answers => self.output,
            Track::Local => self.local_output,
            Track::Comments => self.comment_output.unwrap_or_default(),
        }
    }
}

/// Names a track's output, spoiled or not, without the system's own encoding, which is under test too.
pub fn fingerprint(track: Track, output: Option<&Ballot>) -> Digest {
    Digest::of(&serde_json::to_vec(&(track, output)).unwrap_or_default())
}

/// Whose a valid submission is, and the number of its contents among [`Ballots::contents`].
#[derive(Clone, Copy)]
struct Held {
    member: u32,
    version: u8,
    contents: u32,
}

/// All that is known of one string of bytes, over every request that sent it.
struct Sent {
    request: i64,
    valid: Option<Held>,
    first_sent_ms: f64,
    /// It has a receipt, or is on the board.
    counted: bool,
    refused: bool,
    times_on_board: u32,
}

/// Every submission, by its digest.
#[derive(Default)]
pub struct Ballots {
    sent: HashMap<Digest, Sent>,
    /// Numbers the different things that submissions hold, whoever sent them. Millions may hold the same.
    contents: HashMap<Valid, u32>,
    /// When each member's counted submission was first sent.
    counted_ms: HashMap<u32, f64>,
    /// The submissions whose members are owed an input.
    owed: Vec<Digest>,
    /// The credentials that the board has replaced, by member and version, and the slots that it has revoked.
    replaced: HashSet<(u32, u8)>,
    revoked: HashSet<u32>,
    /// The inputs on the board, and those of them that no client was seen to send.
    pub inputs: u32,
    unseen_inputs: usize,
    /// The numbers that the inputs on the board name: a member's, with `BY_PROXY` if a holder signed.
    pub voters: BTreeSet<u32>,
}

impl Ballots {
    pub fn sent(&mut self, request: i64, digest: Digest, valid: Option<Valid>, at_ms: f64) {
        let valid = valid.map(|valid @ Valid { member, version, .. }| {
            let (next, anyones) =
                (self.contents.len() as u32, Valid { member: 0, version: 0, ..valid });
            Held { member, version, contents: *self.contents.entry(anyones).or_insert(next) }
        });
        let sent = self.sent.entry(digest).or_insert(Sent {
            request,
            valid,
            first_sent_ms: at_ms,
            counted: false,
            refused: false,
            times_on_board: 0,
        });
        sent.first_sent_ms = sent.first_sent_ms.min(at_ms);
    }

    pub fn owe(&mut self, digest: Digest) {
        self.owed.push(digest);
    }

    /// Checks promise 7, once the board is sealed. Another submission of the same member may have been counted in a submission's place.
    pub fn check_owed(&mut self, found: &mut Findings) {
        for sent in std::mem::take(&mut self.owed).iter().filter_map(|digest| self.sent.get(digest))
        {
            let is_left_out = sent.valid.is_some_and(|valid| !self.has_input(valid.member));
            let case = format_args!("request {}, sent at {} ms", sent.request, sent.first_sent_ms);
            found.note_if(is_left_out, 7, "a ballot that was sent in time was not counted", case);
        }
    }

    pub fn change(&mut self, change: &Change, found: &mut Findings) {
        let member = change.member.0;
        let case = format_args!("member {member}");
        found.note_if(self.has_input(member), 2, "a slot changed after it was used", case);
        match change.action {
            Action::Issue(_) | Action::Add { .. } | Action::Return { .. } => {
                self.replaced.insert((member, change.version))
            }
            Action::Revoke | Action::Move { .. } | Action::MarkWithoutStub | Action::Mark(_) => {
                self.revoked.insert(member)
            }
        };
    }

    pub fn has_input(&self, member: u32) -> bool {
        self.counted_ms.contains_key(&member)
    }

    pub fn input(&mut self, digest: Digest, member: u32, terms: &Terms, found: &mut Findings) {
        self.voters.insert(member);
        self.inputs += 1;
        let Some(sent) = self.sent.get_mut(&digest) else {
            self.unseen_inputs += 1;
            let is_stuffed = self.unseen_inputs > terms.guests;
            return found.note_if(is_stuffed, 2, "an input was sent by no client", digest);
        };
        sent.times_on_board += 1;
        found.note_if(sent.times_on_board > 1, 2, "a submission is on the board twice", digest);
        let is_void = sent.valid.is_some_and(|Held { member, version, .. }| {
            self.replaced.contains(&(member, version)) || self.revoked.contains(&member)
        });
        found.note_if(is_void, 2, "a replaced or revoked credential was counted", digest);
        self.count(digest, terms, found);
    }

    /// `has_board` says whether the judge has seen every block that could hold the submission.
    pub fn receipt(
        &mut self,
        digest: Digest,
        has_board: bool,
        terms: &Terms,
        found: &mut Findings,
    ) {
        let is_input = self.sent.get(&digest).is_some_and(|sent| sent.times_on_board > 0);
        let what = "a receipted submission is not on the board";
        found.note_if(has_board && !is_input, 1, what, digest);
        self.count(digest, terms, found);
    }

    fn count(&mut self, digest: Digest, terms: &Terms, found: &mut Findings) {
        let Some(sent) = self.sent.get_mut(&digest).filter(|sent| !sent.counted) else { return };
        sent.counted = true;
        let case = format_args!("request {}, sent at {} ms", sent.request, sent.first_sent_ms);
        let is_late =
            sent.first_sent_ms > terms.cutoff_ms + terms.tolerance_ms + terms.clock_error_ms;
        let earlier =
            sent.valid.and_then(|it| self.counted_ms.insert(it.member, sent.first_sent_ms));
        found.note_if(sent.refused, 1, "refused bytes were counted", case);
        found.note_if(is_late, 1, "a submission sent after the cutoff was counted", case);
        found.note_if(earlier.is_some(), 2, "a member has two inputs", case);
        let what = "a copy, or an invalid submission, was counted";
        found.note_if(sent.valid.is_none(), 6, what, case);
    }

    /// `was_closed` says whether intake had ended by `at_ms`. It is `None` if the judge has no board,
    /// and so cannot tell whether the reason was true.
    pub fn refusal(
        &mut self,
        digest: Digest,
        reason: Reason,
        at_ms: f64,
        was_closed: Option<bool>,
        found: &mut Findings,
    ) {
        let Some(sent) = self.sent.get_mut(&digest) else { return };
        sent.refused = true;
        let case = format_args!("request {}, as {reason:?} at {at_ms} ms", sent.request);
        if sent.counted {
            return found.note_if(true, 1, "refused bytes were counted", case);
        }
        let (Some(valid), Some(was_closed)) = (sent.valid, was_closed) else { return };
        let is_true = match reason {
            Reason::AlreadySubmitted => {
                self.counted_ms.get(&valid.member).is_some_and(|&rival_ms| rival_ms <= at_ms)
            }
            Reason::Closed => was_closed,
            Reason::Replaced => self.replaced.contains(&(valid.member, valid.version)),
            Reason::Revoked | Reason::OnPaper => self.revoked.contains(&valid.member),
            _ => false,
        };
        found.note_if(!is_true, 1, "a valid submission was refused for a false reason", case);
    }

    /// Checks that each track's outputs, given by their fingerprints and batches, are its inputs in some order.
    pub fn outputs(
        &self,
        outputs: &[(Digest, BatchId)],
        shuffles: &Shuffles,
        terms: &Terms,
        found: &mut Findings,
    ) {
        let mut tracks_of = vec![Vec::new(); terms.regions.len()];
        for (position, track) in shuffles.tracks().iter().enumerate() {
            for &region in &track.regions {
                tracks_of
                    .get_mut(region)
                    .into_iter()
                    .for_each(|it| it.push((position, track.kind)));
            }
        }
        let mut owed = HashMap::<(usize, Digest), (u32, i64)>::new();
        let numbered: HashMap<_, _> =
            self.contents.iter().map(|(it, &number)| (number, it)).collect();
        for sent in self.sent.values() {
            let Some(Held { member, contents, .. }) = sent.valid else { continue };
            let Some(valid) = numbered.get(&contents) else { continue };
            let region = terms.regions.iter().position(|region| region.has(member));
            for &(position, kind) in region.and_then(|it| tracks_of.get(it)).into_iter().flatten() {
                let output = (position, valid.output_in(kind));
                owed.entry(output).or_insert((0, sent.request)).0 += sent.times_on_board;
            }
        }
        // Guests come last on the roll.
        let mut guests_left =
            self.unseen_inputs.min(terms.guests) * tracks_of.last().map_or(0, Vec::len);
        for (&(output, batch), number) in outputs.iter().zip(1u64..) {
            let track = shuffles.position_of(batch.0).unwrap_or(usize::MAX);
            match owed.get_mut(&(track, output)).filter(|(left, _)| *left > 0) {
                Some((left, _)) => *left -= 1,
                None if guests_left > 0 => guests_left -= 1,
                None => found.note_if(
                    true,
                    2,
                    "an output has no input",
                    format_args!("output {number}"),
                ),
            }
        }
        for (left, request) in owed.values() {
            let case = format_args!("the ballot of request {request}");
            found.note_if(*left > 0, 2, "an input has no output", case);
        }
    }
}

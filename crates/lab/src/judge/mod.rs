//! The promises as rules, which the rehearsal and the simulation share.
//!
//! A [`Judge`] is told what clients sent and got, the bytes of final blocks, and what honest nodes
//! said. It works out by itself what is sealed and accepted, and never asks the state machine, which
//! is under test. The simulation tells it each thing as it happens. A rehearsal tells it afterwards:
//! first what was sent, then the blocks, then the rest.

mod ballots;
mod closing;
mod crowding;
mod findings;
mod outages;
mod pace;
mod shuffles;
mod terms;
#[cfg(test)]
mod tests;
mod tracks;

use std::collections::BTreeSet;

use parmix_crypto::{BatchId, Digest, ServerId};
use parmix_protocol::{
    Entry, Extension, Offer, OfferId, Reason, Remix, Round, Statement, chain::Block,
};
use serde::{Deserialize, Serialize};

use self::{ballots::Ballots, findings::Findings};
pub use self::{
    ballots::{Valid, fingerprint},
    closing::Closing,
    crowding::Crowding,
    findings::Breach,
    outages::{Outage, Outages},
    pace::Pace,
    shuffles::{Shuffles, Slot, slot},
    terms::{Region, Terms},
    tracks::Expected,
};

/// Servers that wait move the cutoff by whole seconds and this much. Nobody else signs such a time.
const WAITING_MARK_MS: u64 = 1;

/// How a round stood when its observer stopped watching.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RoundOutcome {
    /// It has its result.
    Published,
    /// It ended undecrypted.
    Aborted,
    /// It had not ended.
    Waiting,
}

/// What a final block did to the mix.
pub enum MixChange {
    /// A server's offer reached the board.
    Offered(OfferId, Offer),
    /// Another server vouched for it.
    Vouched(OfferId),
    /// A shuffle got its T+1 signatures.
    Accepted(OfferId),
}

/// Checks one round against the promises.
pub struct Judge {
    terms: Terms,
    ballots: Ballots,
    shuffles: Shuffles,
    /// Whether it has been shown the board. A rehearsal that never sealed has none to show.
    has_board: bool,
    has_opened: bool,
    is_sealed: bool,
    /// Whether the seal holds too few inputs.
    has_too_few: bool,
    extended_by_ms: u64,
    /// How far the latest extension that was not for waiting had moved the cutoff. The allowance runs from there.
    by_hand_ms: u64,
    /// The cutoffs, on the observer's clock, that people had set and that the servers then moved by themselves.
    moved_ms: Vec<f64>,
    abort_requests: BTreeSet<ServerId>,
    /// The servers that have said that they hold the record, since the last remix.
    archived_by: BTreeSet<ServerId>,
    /// Once the time of an early seal has passed: what it fixes, unless it had too few inputs.
    early_seal: Option<Option<tracks::Early>>,
    early_coin_shares: BTreeSet<ServerId>,
    /// Servers that signed two shuffles for one slot.
    equivocators: BTreeSet<ServerId>,
    found: Findings,
}

impl Judge {
    /// A judge of a round that has not begun.
    pub fn new(terms: Terms) -> Self {
        Self {
            ballots: Ballots::default(),
            shuffles: Shuffles::new(terms.tolerate),
            terms,
            has_board: false,
            has_opened: false,
            is_sealed: false,
            has_too_few: false,
            extended_by_ms: 0,
            by_hand_ms: 0,
            moved_ms: Vec::new(),
            abort_requests: BTreeSet::new(),
            archived_by: BTreeSet::new(),
            early_seal: None,
            early_coin_shares: BTreeSet::new(),
            equivocators: BTreeSet::new(),
            found: Findings::default(),
        }
    }

    /// Every promise that has been broken so far.
    pub fn breaches(&self) -> &[Breach] {
        &self.found.0
    }

    /// What the board has accepted.
    pub fn shuffles(&self) -> &Shuffles {
        &self.shuffles
    }

    /// Whether the board has sealed its inputs.
    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    /// Whether a submission of `member` has been counted.
    pub fn has_input(&self, member: u32) -> bool {
        self.ballots.has_input(member)
    }

    /// A client sends the bytes with this `digest`. `valid` is `None` if they must be refused
    /// whenever they come.
    pub fn sent(&mut self, request: i64, digest: Digest, valid: Option<Valid>, at_ms: f64) {
        self.ballots.sent(request, digest, valid, at_ms);
    }

    /// Those bytes were sent early enough, and with few enough faults, that their member must have an
    /// input at the seal.
    pub fn owes_input(&mut self, digest: Digest) {
        self.ballots.owe(digest);
        if self.is_sealed {
            self.ballots.check_owed(&mut self.found);
        }
    }

    /// The cutoff on the observer's clock, after the extensions so far.
    pub fn cutoff_ms(&self) -> f64 {
        self.terms.cutoff_ms
    }

    /// The cutoff that people set last: the manifest's, or that of an extension by hand.
    pub fn base_ms(&self) -> f64 {
        self.terms.cutoff_ms - (self.extended_by_ms - self.by_hand_ms) as f64
    }

    /// Each cutoff that people had set, and that the servers moved by themselves.
    pub fn moved_ms(&self) -> &[f64] {
        &self.moved_ms
    }

    /// Whether the board has had an early seal with enough inputs to mix.
    pub fn has_early_seal(&self) -> bool {
        matches!(self.early_seal, Some(Some(_)))
    }

    /// A client has a receipt for those bytes.
    pub fn receipt(&mut self, digest: Digest) {
        self.ballots.receipt(digest, self.has_board, &self.terms, &mut self.found);
    }

    /// An honest server has refused those bytes.
    pub fn refusal(&mut self, digest: Digest, reason: Reason, at_ms: f64) {
        let is_past_cutoff = at_ms + self.terms.clock_error_ms >= self.terms.cutoff_ms;
        let was_closed = (self.is_sealed && is_past_cutoff) || self.majority_asks_to_abort();
        let was_closed = self.has_board.then_some(was_closed);
        self.ballots.refusal(digest, reason, at_ms, was_closed, &mut self.found);
    }

    /// Takes the next final block.
    pub fn block(&mut self, round: &Round, block: &Block) -> Vec<MixChange> {
        self.has_board = true;
        if block.header().time_ms
            >= round.manifest().times.cutoff_ms - self.terms.spared_ms + self.extended_by_ms
        {
            self.seal();
        }
        let manifest = round.manifest();
        if (1..=block.header().time_ms).contains(&manifest.times.early_seal_ms) && !self.is_sealed {
            let slots = manifest.members + manifest.issuing.late_members;
            self.early_seal
                .get_or_insert_with(|| tracks::Early::of(&self.terms, &self.ballots.voters, slots));
        }
        let mut changes = Vec::new();
        let case = format_args!("block {}", block.header().height);
        for bytes in block.entries() {
            match Entry::parse(round, bytes.clone()) {
                Ok(Entry::Submission(input)) => {
                    let is_early = manifest.register.is_some() && !self.has_opened;
                    self.found.note_if(is_early, 2, "an input comes before the opening", case);
                    let flag =
                        if input.is_by_proxy() { parmix_protocol::proxies::BY_PROXY } else { 0 };
                    self.input(Digest::of(bytes), input.member().0 | flag)
                }
                Ok(Entry::Opening(_)) => {
                    let is_wrong = self.has_opened || self.is_sealed;
                    self.found.note_if(
                        is_wrong,
                        2,
                        "the round opens again, or after its seal",
                        case,
                    );
                    self.has_opened = true;
                }
                Ok(Entry::Close(_)) if self.terms.spared_ms > 0 => {}
                Ok(Entry::Change(change)) if change.check(round).is_ok() => {
                    self.ballots.change(&change.body, &mut self.found)
                }
                Ok(Entry::Statement(signed)) if signed.check(round).is_ok() => match signed.body {
                    Statement::Extend(extension) => self.extension(round, &extension),
                    Statement::Remix(remix) => self.remix(round, &remix),
                    statement => self.statement(signed.server, statement, &mut changes),
                },
                _ => self.found.note_if(true, 2, "a forged entry is on the board", case),
            }
        }
        changes
    }

    fn seal(&mut self) {
        if !self.is_sealed && !self.may_abort() {
            self.is_sealed = true;
            self.ballots.check_owed(&mut self.found);
            let tracks;
            (tracks, self.has_too_few) =
                tracks::expected(&self.terms, &self.ballots.voters, self.shuffles.early.as_ref());
            self.shuffles.begin(tracks);
        }
    }

    fn remix(&mut self, round: &Round, Remix(consents): &Remix) {
        let signed = consents.iter().filter(|consent| consent.check(round).is_ok());
        let signers: BTreeSet<_> = signed.map(|consent| consent.server).collect();
        let has_majority = 2 * signers.len() > self.terms.servers;
        self.found.note_if(!has_majority, 4, "a remix lacks a majority", signers.len());
        let archived = std::mem::take(&mut self.archived_by).len();
        let is_retired =
            archived + usize::from(round.manifest().tolerate) >= round.manifest().node_count();
        self.found.note_if(is_retired, 4, "a remix came after the key was retired", archived);
        if let Some(consent) = consents.first() {
            self.shuffles.remix(consent.body.loss.batch.0, &mut self.found);
        }
    }

    fn extension(&mut self, round: &Round, extension: &Extension) {
        let times = round.manifest().times;
        let signed = extension.consents().filter(|consent| consent.check(round).is_ok());
        let signers: BTreeSet<_> = signed.map(|consent| consent.server).collect();
        let by_ms = extension.cutoff_ms.saturating_sub(times.cutoff_ms - self.terms.spared_ms);
        let is_valid = !self.is_sealed
            && 2 * signers.len() > self.terms.servers
            && by_ms > self.extended_by_ms
            && extension.cutoff_ms <= times.latest_cutoff_ms;
        let case = format_args!("to {} ms", extension.cutoff_ms);
        self.found.note_if(!is_valid, 1, "the cutoff was extended against the rules", case);
        if is_valid {
            if by_ms % 1000 != WAITING_MARK_MS {
                self.by_hand_ms = by_ms;
            } else {
                let is_too_far = by_ms > self.by_hand_ms + times.auto_extend_ms;
                self.found.note_if(is_too_far, 7, "the servers waited past the allowance", case);
                if self.extended_by_ms == self.by_hand_ms {
                    self.moved_ms.push(self.terms.cutoff_ms);
                }
            }
            self.terms.cutoff_ms += (by_ms - self.extended_by_ms) as f64;
            self.extended_by_ms = by_ms;
        }
    }

    fn input(&mut self, digest: Digest, member: u32) {
        self.found.note_if(self.is_sealed, 1, "an input came after the seal", digest);
        self.ballots.input(digest, member, &self.terms, &mut self.found);
    }

    fn statement(&mut self, server: ServerId, statement: Statement, changes: &mut Vec<MixChange>) {
        let case = format_args!("server {server}");
        let accepted = match statement {
            Statement::Offer(offer) => {
                let (id, digest) = (OfferId { task: offer.task, author: server }, offer.digest());
                self.signed(id, digest);
                changes.push(MixChange::Offered(id, offer));
                self.shuffles.offer(id, digest, &mut self.found).then_some(id)
            }
            Statement::Vouch { id, offer, .. } => {
                changes.push(MixChange::Vouched(id));
                self.shuffles.vouch(server, id, offer, &mut self.found).then_some(id)
            }
            Statement::Coin(_) => {
                let what = "the coin was opened before the seal";
                return self.found.note_if(!self.is_sealed, 6, what, case);
            }
            Statement::EarlyCoin(_) => {
                let is_due = self.has_early_seal() && !self.is_sealed;
                self.found.note_if(!is_due, 6, "the early coin was opened out of turn", case);
                self.early_coin_shares.insert(server);
                if is_due && self.early_coin_shares.len() > self.terms.tolerate.into() {
                    self.shuffles.early = self.early_seal.clone().flatten();
                }
                return;
            }
            Statement::Pledge { batch, step, .. } => {
                return self.shuffles.pledge(server, (batch.0, step.0), &mut self.found);
            }
            Statement::Abort(_) => {
                let what = "a request to abort came after the last shuffle";
                self.found.note_if(self.shuffles.questions_were_mixed(), 2, what, case);
                self.abort_requests.insert(server);
                return;
            }
            Statement::Archived { .. } => {
                self.archived_by.insert(server);
                return;
            }
            _ => return,
        };
        changes.extend(accepted.map(MixChange::Accepted));
    }

    /// Someone has seen a rightly signed offer, on the board or on the way there.
    pub fn signed(&mut self, id: OfferId, digest: Digest) {
        if self.shuffles.signed(id, digest, &self.terms, &mut self.found) {
            self.equivocators.insert(id.author);
        }
    }

    /// The servers that have been seen to sign two shuffles for one slot.
    pub fn equivocators(&self) -> &BTreeSet<ServerId> {
        &self.equivocators
    }

    /// An honest node says that this offer is accepted.
    pub fn reported_accepted(&mut self, id: OfferId, digest: Digest) {
        self.shuffles.reported(id, digest, &mut self.found);
    }

    /// The record, or an honest node, says that `server` lied.
    pub fn blamed(&mut self, server: ServerId) {
        let is_wrong = self.terms.is_honest(server);
        self.found.note_if(
            is_wrong,
            4,
            "an honest server is blamed",
            format_args!("server {server}"),
        );
    }

    /// The round has come to `outcome`, with outputs that have these [`fingerprint`]s and batches.
    pub fn ended(&mut self, outcome: RoundOutcome, outputs: &[(Digest, BatchId)]) {
        let (is_mixed, may_abort) = (self.shuffles.is_mixed(), self.may_abort());
        let (inputs, least) = (self.ballots.inputs, self.terms.min_inputs);
        let case = format_args!("{inputs} inputs, where min_inputs is {least}");
        match outcome {
            _ if !self.has_board => {}
            RoundOutcome::Waiting => {}
            RoundOutcome::Aborted => self.found.note_if(
                self.shuffles.mixed_groups() > 0 || !may_abort,
                4,
                "the round aborted without cause",
                case,
            ),
            RoundOutcome::Published => {
                self.found.note_if(may_abort, 6, "a round that had to abort was decrypted", case);
                self.found.note_if(!is_mixed, 6, "a batch missed a shuffle", case);
                self.ballots.outputs(outputs, &self.shuffles, &self.terms, &mut self.found);
            }
        }
    }

    fn majority_asks_to_abort(&self) -> bool {
        self.terms.abort_is_asked_for && 2 * self.abort_requests.len() > self.terms.servers
    }

    fn may_abort(&self) -> bool {
        self.has_too_few || self.majority_asks_to_abort()
    }
}

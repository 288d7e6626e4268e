//! Checks a run against the promises. A broken promise is a panic.
//!
//! The rules are those of [`Judge`], which rehearsals use too. This file adds the few that need a
//! view inside a server: what it holds, and what it lets out before anything reaches the board.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use parmix_core::{job::Job, peers::EarlyOutput};
use parmix_crypto::{Digest, MemberId, ServerId, decrypt};
use parmix_lab::judge::{Judge, MixChange, RoundOutcome, Slot, Terms, Valid, fingerprint, slot};
use parmix_protocol::{
    Blob, Ending, Offer, OfferId, Progress, Reason, Round, SignedChange, Statement, Task,
    ballot::Ballot,
    chain::Block,
    result::{Outcome, RoundResult, TrackOutcome, TrackResult},
    tally::Tally,
};

use crate::scenario::{CUTOFF_MS, Cue, DRIFT_MS, Harm, Point, Scenario};

/// What a client put in a submission.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    Ballot(Ballot),
    Spoiled,
    Invalid,
}

pub struct Watch {
    scenario: Scenario,
    round: Arc<Round>,
    judge: Judge,
    requests: i64,
    refused_changes: BTreeSet<Bytes>,
    extension_holders: BTreeMap<u64, BTreeSet<usize>>,
    /// The latest cutoff that is certain.
    least_cutoff_ms: u64,
    /// Whether no final block has reached the end of an embargo.
    is_embargoed: bool,
    /// The offers on the board.
    offers: BTreeMap<OfferId, Offer>,
    /// Every blob that an honest server has made fetchable or named for a slot: of outputs, and of proofs.
    released: BTreeMap<(usize, Slot), (BTreeSet<Blob>, BTreeSet<Blob>)>,
}

impl Watch {
    pub fn new(scenario: &Scenario, round: Arc<Round>) -> Self {
        let manifest = round.manifest();
        let terms = Terms {
            clock_error_ms: DRIFT_MS as f64,
            liars: (0..scenario.servers).filter(|&node| scenario.is_liar(node)).collect(),
            abort_is_asked_for: scenario
                .strikes
                .iter()
                .any(|it| matches!(it.harm, Harm::AskToAbort)),
            ..Terms::of(manifest, manifest.times.cutoff_ms - CUTOFF_MS)
        };
        Self {
            scenario: scenario.clone(),
            round,
            judge: Judge::new(terms),
            requests: 0,
            refused_changes: BTreeSet::new(),
            extension_holders: BTreeMap::new(),
            least_cutoff_ms: CUTOFF_MS,
            is_embargoed: scenario.embargo_ms.is_some(),
            offers: BTreeMap::new(),
            released: BTreeMap::new(),
        }
    }

    /// Tells the judge something, and panics if that breaks a promise.
    fn tell<T>(&mut self, news: impl FnOnce(&mut Judge) -> T) -> T {
        let answer = news(&mut self.judge);
        if let Some(breach) = self.judge.breaches().first() {
            panic!("{breach}");
        }
        answer
    }

    pub fn authors(&self) -> BTreeMap<Slot, usize> {
        let accepted = self.judge.shuffles().accepted();
        accepted.iter().map(|(&slot, id)| (slot, id.author.index())).collect()
    }

    pub fn pledges(&self) -> BTreeMap<Slot, usize> {
        self.judge
            .shuffles()
            .pledges()
            .iter()
            .map(|(&slot, server)| (slot, server.index()))
            .collect()
    }

    fn phase_steps(&self) -> u16 {
        self.scenario.tolerate as u16 + 1
    }

    fn may_decrypt(&self, task: Task) -> bool {
        !self.is_embargoed && self.judge.shuffles().may_decrypt(task.batch().0)
    }

    pub fn sends(&mut self, bytes: Bytes, member: MemberId, content: Content, at_ms: u64) {
        let output = match &content {
            Content::Ballot(ballot) => Some(Some(ballot)),
            Content::Spoiled => Some(None),
            Content::Invalid => None,
        };
        let valid = output.map(|output| Valid::new(member.0, output, self.scenario.comments));
        // A submission's first byte is twice its credential's version.
        let valid = valid.map(|valid| Valid { version: bytes[0] / 2, ..valid });
        self.judge.sent(self.requests, Digest::of(&bytes), valid, at_ms as f64);
        self.requests += 1;
    }

    pub fn owes_input(&mut self, bytes: &Bytes) {
        self.tell(|judge| judge.owes_input(Digest::of(bytes)));
    }

    /// The cutoff on the final board.
    pub fn cutoff_ms(&self) -> u64 {
        self.judge.cutoff_ms() as u64
    }

    /// The same without the servers' waiting.
    pub fn base_ms(&self) -> u64 {
        self.judge.base_ms() as u64
    }

    /// When the allowance ends, if no further extension is made by hand.
    pub fn top_ms(&self) -> u64 {
        let times = self.round.manifest().times;
        let latest_ms = CUTOFF_MS + times.latest_cutoff_ms - times.cutoff_ms;
        latest_ms.min(self.base_ms() + times.auto_extend_ms)
    }

    /// An honest node holds an extension to `cutoff_ms`, and has not voted to seal. Returns whether so many
    /// do that it is certain.
    pub fn holds_extension(&mut self, node: usize, cutoff_ms: u64) -> bool {
        let blocking = self.scenario.nodes() + 1 - self.round.committee().quorum();
        let holders = self.extension_holders.entry(cutoff_ms).or_default();
        holders.insert(node);
        if holders.len() >= blocking {
            self.least_cutoff_ms = self.least_cutoff_ms.max(cutoff_ms);
        }
        holders.len() >= blocking
    }

    pub fn is_sealed(&self) -> bool {
        self.judge.is_sealed()
    }

    pub fn gives_receipt(&mut self, bytes: &Bytes) {
        self.tell(|judge| judge.receipt(Digest::of(bytes)));
    }

    /// Even one honest server may refuse only what final blocks have already ruled out.
    pub fn refuses(&mut self, node: usize, bytes: &Bytes, reason: Reason, at_ms: u64) {
        if !self.scenario.is_liar(node) {
            self.tell(|judge| judge.refusal(Digest::of(bytes), reason, at_ms as f64));
        }
    }

    pub fn refuses_change(&mut self, change: &SignedChange) {
        self.refused_changes.insert(change.to_entry());
    }

    /// Takes a final block, and returns the cues that it gives.
    pub fn block(&mut self, block: &Block, now_ms: u64) -> Vec<Cue> {
        let is_refused = |entry| self.refused_changes.contains(entry);
        assert!(!block.entries().iter().any(is_refused), "a refused change is on the board");
        let (round, mixed) = (self.round.clone(), self.judge.shuffles().mixed_groups());
        let changes = self.tell(|judge| judge.block(&round, block));
        let cutoff_ms = self.judge.cutoff_ms() as u64;
        let is_early = self.judge.is_sealed()
            && (now_ms + DRIFT_MS < cutoff_ms || cutoff_ms < self.least_cutoff_ms);
        assert!(!is_early, "sealed early, at {now_ms} ms");
        if let Some(embargo_ms) = self.scenario.embargo_ms
            && block.header().time_ms >= round.manifest().times.reveal_ms
        {
            let is_early = now_ms + DRIFT_MS < CUTOFF_MS + embargo_ms;
            assert!(!is_early, "the embargo ended early, at {now_ms} ms");
            self.is_embargoed = false;
        }
        let mut cues = Vec::new();
        for change in changes {
            let reaches = |id: OfferId, point| {
                slot(id.task).map(|(_, step)| Cue::Shuffle(id.author.index(), step, point))
            };
            cues.extend(match change {
                MixChange::Offered(id, offer) => {
                    self.offers.entry(id).or_insert(offer);
                    reaches(id, Point::OnBoard)
                }
                MixChange::Vouched(id) => reaches(id, Point::Vouched),
                MixChange::Accepted(id) => slot(id.task).map(|(_, step)| Cue::Accepted(step)),
            });
        }
        if self.judge.shuffles().mixed_groups() > mixed {
            let last = cues.iter().rposition(|cue| matches!(cue, Cue::Accepted(_))).unwrap();
            // A lone batch has no phase two, and a strike that waits for that must still come.
            let skipped = (self.phase_steps()..2 * self.phase_steps()).map(Cue::Accepted);
            cues.splice(last + 1..last + 1, skipped.chain([Cue::Decrypt]));
        }
        cues
    }

    /// A job has put blobs where any peer can fetch them.
    pub fn exposes(
        &mut self,
        node: usize,
        task: Option<Task>,
        blobs: &[Blob],
        progress: &Progress,
        read: impl Fn(Blob) -> Option<Bytes>,
    ) {
        if self.scenario.is_liar(node) || blobs.is_empty() {
            return;
        }
        if let Some((task, slot)) = task.and_then(|task| Some((task, slot(task)?))) {
            let proof_len = progress.mix().unwrap().blob_lens(task).pop().unwrap() as u64;
            let (proof, output): (Vec<_>, Vec<_>) =
                blobs.iter().partition(|it| it.len == proof_len);
            return self.release(node, slot, &output, &proof);
        }
        assert!(
            task.is_some_and(|task| self.may_decrypt(task)),
            "node {node} lets out its {task:?} before the last shuffle is accepted"
        );
        if let Some(Task::Share { batch }) = task {
            let shuffles = self.judge.shuffles();
            let last = shuffles.accepted()[&(batch.0, shuffles.last_step(batch.0))];
            let (rows, share) = (read(self.offers[&last].blobs[0]), read(blobs[0]).unwrap());
            let (keys, server) =
                (progress.mix().unwrap().track_of(batch).keys(), ServerId(node as u16));
            let fits = rows.is_some_and(|rows| {
                decrypt::verify_share(keys, server, batch, &rows, &share).is_ok()
            });
            assert!(fits, "node {node} decrypts something other than the last shuffle");
        }
    }

    /// Even part of a second shuffle is one too many, and so is any part before the board has fixed its input.
    fn release(
        &mut self,
        node: usize,
        slot @ (batch, step): Slot,
        output: &[Blob],
        proof: &[Blob],
    ) {
        let shuffles = self.judge.shuffles();
        let has_input = step == 0 || shuffles.has_input_for(ServerId(node as u16), slot);
        assert!(has_input, "node {node} lets out {slot:?} before its input is accepted or pledged");
        let parts = if step + 1 == self.phase_steps() { shuffles.parts(batch) } else { 1 };
        let (outputs, proofs) = self.released.entry((node, slot)).or_default();
        outputs.extend(output);
        proofs.extend(proof);
        let is_one = outputs.len() <= parts && proofs.len() <= 1;
        assert!(is_one, "node {node} lets out a second shuffle of {slot:?}");
    }

    /// A server tells its peers of an output that it is still proving.
    pub fn announces(&mut self, node: usize, early: &EarlyOutput, stored: impl Fn(Blob) -> bool) {
        if !self.scenario.is_liar(node) {
            assert!(early.blobs.iter().copied().all(stored), "node {node} announces too soon");
            self.release(node, slot(early.task).unwrap(), &early.blobs, &[]);
        }
    }

    /// A statement leaves a server.
    pub fn posts(&mut self, node: usize, statement: &Statement) {
        if self.scenario.is_liar(node) {
            return;
        }
        let decrypts = match statement {
            Statement::Coin(_) => {
                return assert!(
                    self.judge.is_sealed(),
                    "node {node} opens the coin before the seal"
                );
            }
            Statement::EarlyCoin(_) => {
                return assert!(
                    self.judge.has_early_seal(),
                    "node {node} opens the early coin before its seal"
                );
            }
            Statement::Offer(offer @ Offer { task: Task::Shuffle { batch, step }, .. }) => {
                let (output, proof) = offer.blobs.split_at(offer.blobs.len() - 1);
                self.release(node, (batch.0, step.0), output, proof);
                let id = OfferId { task: offer.task, author: ServerId(node as u16) };
                return self.tell(|judge| judge.signed(id, offer.digest()));
            }
            Statement::Offer(offer) => Some(offer.task),
            Statement::Vouch { id, endorsement, .. } if !endorsement.is_empty() => Some(id.task),
            _ => None,
        };
        assert!(
            decrypts.is_none_or(|task| self.may_decrypt(task)),
            "node {node} decrypts before the last shuffle is accepted"
        );
    }

    /// A job has ended in a statement, which says that the server holds some blobs.
    pub fn promises(
        &self,
        node: usize,
        job: &Job,
        statement: &Statement,
        holds: impl Fn(Blob) -> bool,
    ) {
        let offer = match statement {
            _ if self.scenario.is_liar(node) => return,
            Statement::Offer(offer) => offer,
            Statement::Vouch { id, offer, .. } | Statement::Accuse { id, offer } => match job {
                Job::Ahead { offers, .. } => {
                    &offers.iter().find(|it| it.1.digest() == *offer).unwrap().1
                }
                _ => &self.offers[id],
            },
            _ => return,
        };
        assert!(
            offer.blobs.iter().copied().all(holds),
            "node {node} signs for a {} that it does not hold",
            offer.task
        );
    }

    /// A node that has caught up calls itself ready only with every accepted shuffle that it signed for.
    pub fn is_ready(&self, node: usize, holds: impl Fn(Blob) -> bool) {
        let shuffles = self.judge.shuffles();
        for &id in shuffles.accepted().values() {
            let owes = shuffles.is_current(id.task.batch().0)
                && shuffles.has_signed(ServerId(node as u16), id)
                && !self.offers[&id].blobs.iter().copied().all(&holds);
            assert!(!owes || self.scenario.is_liar(node), "node {node} is ready without {id}");
        }
    }

    /// Checks what the nodes say of the round when the run is over.
    pub fn outcome(&mut self, progress: &Progress, read: impl Fn(Blob) -> Bytes) {
        self.tell(|judge| progress.blamed().keys().for_each(|&server| judge.blamed(server)));
        match progress.ending() {
            None => return,
            Some(Ending::Published) => {}
            Some(_) => return self.tell(|judge| judge.ended(RoundOutcome::Aborted, &[])),
        }
        let result = RoundResult::of(progress, |blob| Ok::<_, ()>(read(blob))).unwrap().unwrap();
        let Outcome::Published { anonymity, tally, comments, by_track, .. } = result.outcome else {
            panic!("no result")
        };
        let mut results =
            Vec::from_iter(by_track.is_empty().then_some(TrackResult { tally, anonymity }));
        for track in by_track {
            if let TrackOutcome::Published { tally, anonymity } = track.outcome {
                results.push(TrackResult { tally, anonymity });
            }
        }
        results.extend(comments);
        let (mix, mut outputs) = (progress.mix().unwrap(), Vec::new());
        assert_eq!(results.len(), mix.tracks().count(), "a track has no result");
        for (track, TrackResult { tally, anonymity }) in mix.tracks().zip(results) {
            let blobs = track.layout().batch_ids().map(|batch| {
                track.unpack(batch, read(mix.output(batch).unwrap()).as_ref()).unwrap()
            });
            let (form, plaintexts) = (track.form(), Vec::from_iter(blobs).concat());
            let rows = plaintexts.chunks(form.row_len());
            let first = track.layout().first_batch();
            outputs.extend(
                rows.map(|row| (fingerprint(track.name(), form.decode_row(row).as_ref()), first)),
            );
            assert_eq!(tally, Tally::of(form, &plaintexts), "the tally is not the outputs'");
            let batches = self.judge.shuffles().batches_beside(first.0).len();
            let covers_all = anonymity.iter().all(|it| it.figures.batches.len() == batches);
            assert!(
                !anonymity.is_empty() && covers_all,
                "the anonymity of a batch is not reported"
            );
        }
        self.tell(|judge| {
            mix.accepted_offers().for_each(|it| judge.reported_accepted(it.id(), it.digest()));
            judge.ended(RoundOutcome::Published, &outputs);
        });
    }
}

//! What is fixed about one attempt at one track once the coin is open.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex, OnceLock, PoisonError},
};

use parmix_crypto::{
    BatchId, Digest, MemberId, PublicKey, ServerId, ciphertext_len,
    decrypt::{Claim, Endorsement},
    keygen::RoundKeys,
};

use crate::{
    OfferId, Offered, Round, Track,
    anonymity::{self, Scenario},
    ballot::Form,
    constituency::ConstituencyId,
    layout::Layout,
    partition::TrackPlan,
    plaintexts,
    store::{InputStore, StoreError},
    tally::Tally,
};

/// Some columns of some inputs, with batches of their own for one attempt. Its mix is that of a round with only
/// these columns and these inputs.
pub struct MixTrack {
    round: Arc<Round>,
    plan: TrackPlan,
    form: Arc<Form>,
    columns: Range<usize>,
    keys: Arc<RoundKeys>,
    coin: Digest,
    assignment: OnceLock<Vec<Vec<u32>>>,
    /// The earlier attempts that the anonymity report counts, and that report.
    anonymity: OnceLock<(Vec<Layout>, Vec<Scenario>)>,
    /// Each server's last true endorsement of each output, with a hash of the claim and the bytes that it was checked from.
    endorsements: Mutex<BTreeMap<(OfferId, ServerId), Checked>>,
    /// Whether each output's claim holds, with the digest of the offer that made it.
    verdicts: Mutex<BTreeMap<OfferId, (Digest, bool)>>,
}

type Checked = (Digest, Endorsement);

impl MixTrack {
    /// The first attempt at each of the planned tracks, in a round with these keys and this coin.
    pub fn all(
        round: &Arc<Round>,
        keys: &RoundKeys,
        coin: Digest,
        plans: &[TrackPlan],
    ) -> Vec<Self> {
        let mut tracks = Vec::<Self>::new();
        for plan in plans {
            let (kind, whole) = (plan.layout.track(), &round.manifest().form);
            let sibling = tracks.last().filter(|before| before.name() == kind);
            let start = sibling.map_or_else(|| whole.columns(kind).start, |it| it.columns.start);
            // Each of a thousand regions may have a track of the common questions, whose words can take megabytes.
            let (form, columns) = match sibling.filter(|_| kind != Track::Local) {
                Some(sibling) => (sibling.form.clone(), sibling.columns.clone()),
                None => {
                    let form = whole.part(kind, plan.layout.constituency());
                    let columns = start..start + form.width();
                    (Arc::new(form), columns)
                }
            };
            // A key has tables, which are large and slow to make, so tracks of the same columns share one.
            let keys = match tracks.iter().find(|track| track.columns == columns) {
                Some(track) => track.keys.clone(),
                None => keys
                    .for_columns(columns.clone())
                    .expect("the key is as wide as the form")
                    .with_argument(round.manifest().shuffle_argument())
                    .with_scaled_shares(round.manifest().version >= 5)
                    .into(),
            };
            let (round, plan, assignment) = (round.clone(), plan.clone(), OnceLock::new());
            let (anonymity, endorsements, verdicts) = Default::default();
            tracks.push(Self {
                round,
                plan,
                form,
                columns,
                keys,
                coin,
                assignment,
                anonymity,
                endorsements,
                verdicts,
            });
        }
        tracks
    }

    /// The same columns of the same inputs, in new batches. See [`Layout::next_attempt`].
    pub fn next_attempt(&self, all_batches: u32) -> Option<Self> {
        let layout = self.layout().next_attempt(all_batches)?;
        Some(Self {
            round: self.round.clone(),
            plan: TrackPlan { layout, ..self.plan.clone() },
            form: self.form.clone(),
            columns: self.columns.clone(),
            keys: self.keys.clone(),
            coin: self.coin,
            assignment: OnceLock::new(),
            anonymity: OnceLock::new(),
            endorsements: Mutex::default(),
            verdicts: Mutex::default(),
        })
    }

    /// Its [`anonymity::report`], after these `earlier` attempts. That goes through every input many times, so it is kept.
    pub(super) fn anonymity_after(&self, earlier: Vec<Layout>) -> Vec<Scenario> {
        if let Some((_, report)) = self.anonymity.get().filter(|(after, _)| *after == earlier) {
            return report.clone();
        }
        // Not `get_or_init`: a thread that waits inside rayon may take up a job that comes here too.
        let report = anonymity::report(self.layout(), &earlier, &self.coin, self.assumed_known());
        let _ = self.anonymity.set((earlier, report.clone()));
        report
    }

    /// `server`'s endorsement of the claim of output `id`, if `bytes` are one. A node judges a statement anew for every
    /// block that it waits or is pending, so the arithmetic is done only the first time.
    pub(super) fn check_endorsement(
        &self,
        id: OfferId,
        claim: &Claim,
        server: ServerId,
        bytes: &[u8],
    ) -> Option<Endorsement> {
        let known = || self.endorsements.lock().unwrap_or_else(PoisonError::into_inner);
        // All claims of a track have one length.
        let digest = Digest::of(&[claim.to_bytes().as_slice(), bytes].concat());
        if let Some((_, endorsement)) = known().get(&(id, server)).filter(|it| it.0 == digest) {
            return Some(endorsement.clone());
        }
        let endorsement =
            claim.check_endorsement(&self.keys, server, id.task.batch(), bytes).ok()?;
        known().insert((id, server), (digest, endorsement.clone()));
        Some(endorsement)
    }

    /// Whether the claim of an offer with T+1 vouchers holds, if it makes one. Any T+1 true endorsements give the same answer.
    pub(super) fn claim_holds(&self, offered: &Offered) -> bool {
        let Some((claim, endorsements)) = &offered.claim else { return true };
        let mut known = self.verdicts.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(&(_, holds)) = known.get(&offered.id()).filter(|it| it.0 == offered.digest()) {
            return holds;
        }
        let holds = claim.holds(&self.keys, endorsements) == Ok(true);
        known.insert(offered.id(), (offered.digest(), holds));
        holds
    }

    /// The inputs that the coin gives to a batch, row by row, by their numbers on the board.
    pub(crate) fn assigned(
        &self,
        store: &dyn InputStore,
        batch: BatchId,
    ) -> Result<&[u32], StoreError> {
        let layout = self.layout();
        let inputs = self.assignment(store)?.get(layout.position(batch));
        Ok(inputs.filter(|_| layout.is_assigned(batch)).map_or(&[], Vec::as_slice))
    }

    /// The rows of those inputs, as the store has them.
    pub(crate) fn stored_rows(
        &self,
        store: &dyn InputStore,
        batch: BatchId,
    ) -> Result<Vec<u8>, StoreError> {
        let layout = self.layout();
        if !layout.is_assigned(batch) {
            return Ok(Vec::new());
        }
        let (early, others) = self.assignment(store)?.split_at(layout.early_batches().len());
        let (batches, position) = match layout.position(batch).checked_sub(early.len()) {
            Some(position) => (others, position),
            None => (early, layout.position(batch)),
        };
        store.batch(self.name(), BatchId(batch.0 - position as u32), batches, position)
    }

    fn assignment(&self, store: &dyn InputStore) -> Result<&[Vec<u32>], StoreError> {
        Ok(match self.assignment.get() {
            Some(assignment) => assignment,
            None => {
                let own_inputs = self.own_inputs(store)?;
                self.assignment.get_or_init(|| self.assign(own_inputs))
            }
        })
    }

    /// The board's numbers for its inputs, in order. A track of everybody's inputs needs no such list.
    fn own_inputs(&self, store: &dyn InputStore) -> Result<Option<Vec<u32>>, StoreError> {
        let all = self.round.constituencies();
        if self.constituencies().len() == all.count() {
            return Ok(None);
        }
        let mut numbers = Vec::with_capacity(self.layout().inputs() as usize);
        for &constituency in self.constituencies() {
            for slot in all.slots(constituency).chain(all.late_slots(constituency)) {
                numbers.extend(store.number_of(MemberId(slot))?);
            }
        }
        // A store that lags behind the seal must give an error, and never a batch of other inputs.
        if numbers.len() != self.layout().inputs() as usize {
            return Err(StoreError::NoSuchInput(numbers.len() as u32));
        }
        numbers.sort_unstable();
        Ok(Some(numbers))
    }

    fn assign(&self, own_inputs: Option<Vec<u32>>) -> Vec<Vec<u32>> {
        let mut batches = self.layout().assign(&self.coin);
        if let Some(numbers) = own_inputs {
            for row in batches.iter_mut().flatten() {
                *row = *numbers.get(*row as usize).expect("there is a number for each input");
            }
        }
        batches
    }

    /// Whose inputs it mixes, in ascending order.
    pub fn constituencies(&self) -> &[ConstituencyId] {
        &self.plan.constituencies
    }

    /// The same as a report gives them: none, if the manifest lists none.
    pub fn listed_constituencies(&self) -> Vec<ConstituencyId> {
        let are_listed = !self.round.manifest().form.constituencies.is_empty();
        if are_listed { self.constituencies().to_vec() } else { Vec::new() }
    }

    /// How many of its inputs an attacker is assumed to know.
    pub fn assumed_known(&self) -> u32 {
        self.plan.assumed_known
    }

    /// The points of a plaintext that it carries.
    pub fn columns(&self) -> &Range<usize> {
        &self.columns
    }

    /// Its kind.
    pub fn name(&self) -> Track {
        self.layout().track()
    }

    /// The numbers and sizes of its batches.
    pub fn layout(&self) -> Layout {
        self.plan.layout
    }

    /// The steps that one of its batches goes through.
    pub fn steps(&self, batch: BatchId) -> Range<u16> {
        self.layout().steps(batch, self.phase_steps())
    }

    pub(super) fn phase_steps(&self) -> u16 {
        self.round.threshold() as u16
    }

    /// The form of its outputs.
    pub fn form(&self) -> &Form {
        &self.form
    }

    /// The keys of its own columns. They decrypt no other columns.
    pub fn keys(&self) -> &RoundKeys {
        &self.keys
    }

    /// The key that its ciphertexts are under.
    pub fn key(&self) -> &PublicKey {
        self.keys.public_key()
    }

    /// The message points in one of its ciphertexts.
    pub fn width(&self) -> usize {
        self.columns.len()
    }

    /// The bytes in one of its ciphertexts.
    pub fn ciphertext_len(&self) -> usize {
        ciphertext_len(self.width())
    }

    /// The plaintext points in the first blob of a batch's output, unless it is malformed.
    pub fn unpack(&self, batch: BatchId, blob: &[u8]) -> Option<Vec<u8>> {
        plaintexts::unpack(blob, self.layout().size(batch) * self.width())
    }

    /// The bytes that an output with these plaintexts must give as its tally.
    pub fn count(&self, plaintexts: &[u8]) -> Vec<u8> {
        Tally::of(&self.form, plaintexts).to_bytes()
    }
}

//! What is fixed about one attempt at one track once the coin is open.

use std::{ops::Range, sync::OnceLock};

use parmix_crypto::{BatchId, Digest, PublicKey, ciphertext_len, keygen::RoundKeys};

use crate::{Round, Track, ballot::Form, layout::Layout, tally::Tally};

/// Some columns of the inputs, with batches of their own for one attempt. Its mix is that of a round with only
/// these columns.
pub struct MixTrack {
    layout: Layout,
    form: Form,
    columns: Range<usize>,
    keys: RoundKeys,
    coin: Digest,
    assignment: OnceLock<Vec<Vec<u32>>>,
}

impl MixTrack {
    /// The track of `layout`, in a round with these keys and this coin.
    pub fn new(round: &Round, keys: &RoundKeys, coin: Digest, layout: Layout) -> Self {
        let (form, track) = (&round.manifest().form, layout.track());
        let columns = form.columns(track);
        let keys = keys.for_columns(columns.clone()).expect("the key is as wide as the form");
        Self { layout, form: form.part(track), columns, keys, coin, assignment: OnceLock::new() }
    }

    /// The same columns of the same inputs, in new batches. See [`Layout::next_attempt`].
    pub(super) fn next_attempt(&self, all_batches: u32) -> Option<Self> {
        Some(Self {
            layout: self.layout.next_attempt(all_batches)?,
            form: self.form.clone(),
            columns: self.columns.clone(),
            keys: self.keys.clone(),
            coin: self.coin,
            assignment: OnceLock::new(),
        })
    }

    /// The inputs that the coin gives to a batch, row by row. Inputs are numbered in board order.
    pub fn inputs_of(&self, batch: BatchId) -> &[u32] {
        let assignment = self.assignment.get_or_init(|| self.layout.assign(&self.coin));
        let inputs = assignment.get(self.layout.position(batch));
        inputs.filter(|_| self.layout.contains(batch)).map_or(&[], Vec::as_slice)
    }

    /// Which track it is.
    pub fn name(&self) -> Track {
        self.layout.track()
    }

    /// The numbers and sizes of its batches.
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// The form of its outputs.
    pub fn form(&self) -> &Form {
        &self.form
    }

    /// The keys of its own columns. They decrypt nothing of another track.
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

    /// The bytes that an output with these plaintexts must give as its tally.
    pub fn count(&self, plaintexts: &[u8]) -> Vec<u8> {
        Tally::of(&self.form, plaintexts).to_bytes()
    }
}

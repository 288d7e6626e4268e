//! What is fixed about one track once the coin is open.

use std::ops::Range;

use parmix_crypto::{PublicKey, ciphertext_len, keygen::RoundKeys};

use crate::{Round, Track, ballot::Form, layout::Layout, tally::Tally};

/// One track's batches, keys and form. Its mix is that of a round with only these columns.
pub struct MixTrack {
    layout: Layout,
    form: Form,
    columns: Range<usize>,
    keys: RoundKeys,
}

impl MixTrack {
    /// The track of `layout`, in a round with these keys.
    pub fn new(round: &Round, keys: &RoundKeys, layout: Layout) -> Self {
        let (form, track) = (&round.manifest().form, layout.track());
        let columns = form.columns(track);
        let keys = keys.for_columns(columns.clone()).expect("the key is as wide as the form");
        Self { layout, form: form.part(track), columns, keys }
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

//! What the judge is told about a round before it begins.

use std::ops::Range;

use parmix_crypto::ServerId;
use parmix_protocol::{ballot::Comments, manifest::Manifest, proxies::BY_PROXY, weighting::Bloc};

/// A constituency, as far as the promises depend on it.
#[derive(Clone, Debug, Default)]
pub struct Region {
    /// Its slots on the roll.
    pub slots: Range<u32>,
    /// Its late slots.
    pub late_slots: Range<u32>,
    /// The manifest's `assumed_known` for it.
    pub assumed_known: u32,
    /// The manifest's `min_inputs` for it.
    pub min_inputs: u32,
    /// Whether it has questions of its own.
    pub has_questions: bool,
}

impl Region {
    pub(super) fn has(&self, member: u32) -> bool {
        self.slots.contains(&member) || self.late_slots.contains(&member)
    }
}

/// The settings that the promises depend on. Times are milliseconds on the observer's clock.
#[derive(Clone, Debug)]
pub struct Terms {
    /// Mix servers, M.
    pub servers: usize,
    /// Dishonest servers tolerated, T.
    pub tolerate: u16,
    /// Whether comments are mixed apart.
    pub comments: Comments,
    /// The constituencies. A round that lists none has one.
    pub regions: Vec<Region>,
    /// Whether the common questions are counted in each.
    pub by_constituency: bool,
    /// The constituencies that count alike, if not all do.
    pub blocs: Vec<Bloc>,
    /// With fewer inputs the round must abort.
    pub min_inputs: u32,
    /// The manifest's `batches`.
    pub most_batches: u16,
    /// The manifest's `batch_rows`.
    pub batch_rows: u32,
    /// The manifest's `one_batch_rows`.
    pub one_batch_rows: u32,
    /// The manifest's `min_cell`.
    pub min_cell: u32,
    /// The manifest's `assumed_known`.
    pub assumed_known: u32,
    /// The cutoff.
    pub cutoff_ms: f64,
    /// By how much a chair is to bring the manifest's close forward. The cutoff allows for that.
    pub spared_ms: u64,
    /// Nothing first sent later than this after the cutoff may be counted.
    pub tolerance_ms: f64,
    /// How far the clocks that decide the seal may be from the observer's.
    pub clock_error_ms: f64,
    /// The dishonest servers. The promises are about the others.
    pub liars: Vec<usize>,
    /// How many members may vote without the observer seeing what they send.
    pub guests: usize,
    /// Whether any operator asks to abort.
    pub abort_is_asked_for: bool,
}

impl Terms {
    /// The terms of a round with true clocks, no liars and no guests, for an observer whose clock
    /// shows 0 at `epoch_ms` after 1970.
    pub fn of(manifest: &Manifest, epoch_ms: u64) -> Self {
        let spared_ms = manifest.chair.map_or(0, |chair| manifest.times.close_ms - chair.from_ms);
        Self {
            servers: manifest.servers.len(),
            tolerate: manifest.tolerate,
            comments: manifest.form.comments,
            regions: regions(manifest),
            by_constituency: manifest.form.by_constituency,
            blocs: manifest.form.weighting.iter().flat_map(|it| it.blocs.clone()).collect(),
            min_inputs: manifest.min_inputs,
            most_batches: manifest.batches,
            batch_rows: manifest.batch_rows,
            one_batch_rows: manifest.one_batch_rows,
            min_cell: manifest.min_cell,
            assumed_known: manifest.assumed_known,
            cutoff_ms: (manifest.times.cutoff_ms - spared_ms) as f64 - epoch_ms as f64,
            spared_ms,
            tolerance_ms: manifest.times.tolerance_ms as f64,
            clock_error_ms: 0.0,
            liars: Vec::new(),
            guests: 0,
            abort_is_asked_for: false,
        }
    }

    /// Whether the promises cover what `server` does.
    pub fn is_honest(&self, server: ServerId) -> bool {
        !self.liars.contains(&server.index())
    }
}

fn regions(manifest: &Manifest) -> Vec<Region> {
    let (mut regions, mut slot, mut late_slot) = (Vec::new(), 0, manifest.members);
    for listed in &manifest.form.constituencies {
        regions.push(Region {
            slots: slot..slot + listed.members,
            late_slots: late_slot..late_slot + listed.late_members,
            assumed_known: listed.assumed_known,
            min_inputs: listed.min_inputs,
            has_questions: !listed.questions.is_empty(),
        });
        (slot, late_slot) = (slot + listed.members, late_slot + listed.late_members);
    }
    if regions.is_empty() {
        let (slots, late_slots) =
            (0..manifest.members, manifest.members..BY_PROXY.max(manifest.members));
        regions.push(Region { slots, late_slots, ..Region::default() });
    }
    regions
}

//! How well a round hides its senders from an attacker who recognizes some of the outputs.
//!
//! The attacker sees which batch each known input came out in, and so learns `H[i][j]`: how many
//! *unknown* messages went from input batch `i` to output batch `j` (Borisov, 2005). With one honest
//! shuffle a batch and phase it learns nothing more, and a given unknown sender in `i` wrote a given
//! unknown output in `j` with probability `H[i][j] / (H[i][·] · H[·][j])`.
//!
//! After an early seal, an input's batch depends on when it came, and an attacker chooses when its own come. So the
//! report is then the worst of three: the known inputs drawn by lot, first on the board, and last on it.
//!
//! After a remix the attacker may have seen several attempts decrypted. Their assignments are independent, so
//! to first order their leaks add up. The figures take the largest leak of each earlier attempt off those of
//! the last.

#[cfg(test)]
mod tests;

use parmix_crypto::{BatchId, Digest};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::layout::Layout;

/// The shares of known inputs, in percent, that every report covers.
pub const STATED_PERCENTS: [u8; 4] = [0, 10, 40, 90];

/// One order is worse than another only by more than this, so that no verifier's rounding decides which is reported.
const WORSE_BY_BITS: f64 = 1e-6;

/// A round's anonymity under one assumption about what the attacker knows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Scenario {
    /// The share of inputs that is known, or `None` for the manifest's `assumed_known`.
    pub known_percent: Option<u8>,
    /// After an early seal: where on the board the known inputs do the most harm.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub known_order: Option<KnownOrder>,
    /// What that leaves.
    #[serde(flatten)]
    pub figures: Figures,
}

/// Which inputs an attacker is taken to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum KnownOrder {
    /// Those that a lot gives.
    Drawn,
    /// The first on the board, but for one victim in an early batch.
    First,
    /// The last on the board.
    Last,
}

/// A round's anonymity for one set of known inputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Figures {
    /// How many inputs the attacker recognizes at the output.
    pub known_inputs: u64,
    /// What a single honest shuffle of all inputs would give: log₂ of the unknown inputs.
    pub ideal_entropy_bits: f64,
    /// The attacker's uncertainty about the output of the sender who is hidden least.
    pub worst_sender_entropy_bits: f64,
    /// The figures of each output batch.
    pub batches: Vec<BatchFigures>,
}

/// The attacker's uncertainty about who wrote an unknown output of one batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct BatchFigures {
    /// The output batch.
    pub batch: BatchId,
    /// Its size.
    pub outputs: u64,
    /// The outputs that the attacker does not recognize. With none, both entropies are zero.
    pub unknown_outputs: u64,
    /// The Shannon entropy of the sender.
    pub entropy_bits: f64,
    /// The attacker's best guess is right with probability 2 to the minus this.
    pub min_entropy_bits: f64,
    /// The number of equally likely senders that would give the same entropy.
    pub effective_set: f64,
}

/// A known set that no run of the mix can have produced.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "more known inputs go from batch {from} to batch {to} than the mix dealt that way; \
     check that each is listed once, with its own output"
)]
pub struct TooManyKnown {
    /// The input batch.
    pub from: BatchId,
    /// The output batch.
    pub to: BatchId,
}

/// A track's report: a scenario for each stated share, then one for `assumed_known`.
///
/// Nobody knows which inputs an attacker holds, so each known set is drawn from the coin. `earlier` are the
/// track's other attempts that may have been decrypted.
pub fn report(
    layout: Layout,
    earlier: &[Layout],
    coin: &Digest,
    assumed_known: u32,
) -> Vec<Scenario> {
    let inputs = u64::from(layout.inputs());
    let stated = STATED_PERCENTS.map(|percent| (Some(percent), inputs * u64::from(percent) / 100));
    let (latest, earlier) = (Mixed::new(layout, coin), Mixed::all(earlier, coin));
    stated
        .into_par_iter()
        .chain([(None, inputs.min(assumed_known.into()))])
        .map(|(known_percent, known)| {
            let (known_order, figures) = latest.worst(known);
            Scenario { known_percent, known_order, figures: figures.less_leaks(&earlier) }
        })
        .collect()
}

/// One attempt at a track.
struct Mixed {
    layout: Layout,
    coin: Digest,
    /// The inputs of each batch of phase one, if those depend on the order of arrival.
    assignment: Option<Vec<Vec<u32>>>,
}

impl Mixed {
    fn new(layout: Layout, coin: &Digest) -> Self {
        let assignment = layout.early_batches().next().map(|_| layout.assign(coin));
        Self { layout, coin: *coin, assignment }
    }

    fn all(layouts: &[Layout], coin: &Digest) -> Vec<Self> {
        layouts.iter().map(|&layout| Self::new(layout, coin)).collect()
    }

    /// The figures for so many known inputs, in the order that hides the worst sender least.
    fn worst(&self, known: u64) -> (Option<KnownOrder>, Figures) {
        let mut drawn = Unknown::everything(self.layout);
        drawn.draw_known(&self.coin, known);
        let Some(assignment) = &self.assignment else { return (None, drawn.figures()) };
        let (mut order, mut worst) = (KnownOrder::Drawn, drawn.figures());
        let (inputs, known) = (self.layout.inputs(), known as u32);
        // An attacker who knew every early input would have no victim among them. So it lets one in.
        let victim = assignment.iter().flatten().next().copied();
        let first = 0..known + u32::from(victim.is_some_and(|number| number < known));
        for (timed, numbers, spared) in
            [(KnownOrder::First, first, victim), (KnownOrder::Last, inputs - known..inputs, None)]
        {
            let is_known = |&&number: &&u32| numbers.contains(&number) && Some(number) != spared;
            let mut unknown = Unknown::everything(self.layout);
            for ((row, assigned), batch) in
                unknown.cells.iter_mut().zip(assignment).zip(self.layout.first_phase())
            {
                let known = assigned.iter().filter(is_known).count();
                let seed = [&self.coin.0[..], &self.layout.tag(), &batch.0.to_le_bytes()].concat();
                take_out(row.iter_mut(), assigned.len() as u64, known as u64, &seed);
            }
            let figures = unknown.figures();
            if figures.worst_sender_entropy_bits < worst.worst_sender_entropy_bits - WORSE_BY_BITS {
                (order, worst) = (timed, figures);
            }
        }
        (Some(order), worst)
    }
}

/// Takes a uniform subset of `known` messages out of `cells`, which hold `left`, by selection sampling: each message in
/// turn is known with probability (known still to draw) / (messages left).
fn take_out<'a>(
    cells: impl Iterator<Item = &'a mut u64>,
    mut left: u64,
    mut known: u64,
    seed: &[u8],
) {
    let mut stream =
        blake3::Hasher::new_derive_key("parmix v3 known inputs").update(seed).finalize_xof();
    let mut buffer = [[0; 4]; 4096];
    for cell in cells {
        let mut undrawn = *cell as usize;
        while undrawn > 0 && known > 0 {
            let (words, _) = buffer.split_at_mut(undrawn.min(4096));
            stream.fill(words.as_flattened_mut());
            undrawn -= words.len();
            for word in words {
                let drawn = u64::from((u64::from(u32::from_le_bytes(*word)) * left) >> 32 < known);
                *cell -= drawn;
                known -= drawn;
                left -= 1;
            }
        }
    }
}

impl Figures {
    /// What is left when the `earlier` attempts were decrypted too, with as many inputs known.
    #[must_use]
    pub fn less_leaks_of(self, earlier: &[Layout], coin: &Digest) -> Self {
        self.less_leaks(&Mixed::all(earlier, coin))
    }

    fn less_leaks(mut self, earlier: &[Mixed]) -> Self {
        let ideal = self.ideal_entropy_bits;
        let less_leak = |bits: f64, earlier_bits: f64| (bits - (ideal - earlier_bits)).max(0.0);
        for attempt in earlier {
            let (_, other) = attempt.worst(self.known_inputs);
            let (mut entropy, mut min_entropy) = (ideal, ideal);
            for batch in other.batches.iter().filter(|batch| batch.unknown_outputs > 0) {
                entropy = entropy.min(batch.entropy_bits);
                min_entropy = min_entropy.min(batch.min_entropy_bits);
            }
            self.worst_sender_entropy_bits =
                less_leak(self.worst_sender_entropy_bits, other.worst_sender_entropy_bits);
            for batch in self.batches.iter_mut().filter(|batch| batch.unknown_outputs > 0) {
                batch.entropy_bits = less_leak(batch.entropy_bits, entropy);
                batch.min_entropy_bits = less_leak(batch.min_entropy_bits, min_entropy);
                batch.effective_set = libm::exp2(batch.entropy_bits);
            }
        }
        self
    }
}

/// The exact figures for a known set, given each known input's input batch and output batch.
pub fn exact(
    layout: Layout,
    known: impl IntoIterator<Item = (BatchId, BatchId)>,
) -> Result<Figures, TooManyKnown> {
    let mut unknown = Unknown::everything(layout);
    for (from, to) in known {
        let in_track = layout.is_assigned(from) && layout.is_decrypted(to);
        let row = unknown.cells.get_mut(layout.position(from)).filter(|_| in_track);
        let cell = row.and_then(|row| row.get_mut(layout.position(to)));
        *cell.filter(|cell| **cell > 0).ok_or(TooManyKnown { from, to })? -= 1;
    }
    Ok(unknown.figures())
}

/// The matrix `H`, a row for each input batch.
struct Unknown {
    layout: Layout,
    cells: Vec<Vec<u64>>,
}

impl Unknown {
    fn everything(layout: Layout) -> Self {
        let row = |from| layout.parts(from).map(|rows| rows as u64).collect();
        Self { layout, cells: layout.first_phase().map(row).collect() }
    }

    fn draw_known(&mut self, coin: &Digest, known: u64) {
        let seed = [&coin.0[..], &self.layout.tag()].concat();
        take_out(self.cells.iter_mut().flatten(), self.layout.inputs().into(), known, &seed);
    }

    fn figures(&self) -> Figures {
        let senders: Vec<u64> = self.cells.iter().map(|row| row.iter().sum()).collect();
        let column = |to: BatchId| {
            self.cells.iter().filter_map(move |row| row.get(self.layout.position(to)))
        };
        let outputs: Vec<u64> = self.layout.batch_ids().map(|to| column(to).sum()).collect();
        let unknown: u64 = senders.iter().sum();

        let batches = self.layout.batch_ids().zip(&outputs).map(|(batch, &unknown_outputs)| {
            let Uncertainty { entropy, min_entropy } = Uncertainty::of(column(batch), &senders);
            BatchFigures {
                batch,
                outputs: self.layout.size(batch) as u64,
                unknown_outputs,
                entropy_bits: entropy,
                min_entropy_bits: min_entropy,
                effective_set: if unknown_outputs == 0 { 0.0 } else { libm::exp2(entropy) },
            }
        });
        let occupied = self.cells.iter().filter(|row| row.iter().any(|&cell| cell > 0));
        let by_sender = occupied.map(|row| Uncertainty::of(row.iter(), &outputs).entropy);
        Figures {
            known_inputs: u64::from(self.layout.inputs()) - unknown,
            ideal_entropy_bits: libm::log2(unknown.max(1) as f64),
            worst_sender_entropy_bits: by_sender.reduce(f64::min).unwrap_or(0.0),
            batches: batches.collect(),
        }
    }
}

/// How uncertain the other end of one unknown message is, in bits.
struct Uncertainty {
    entropy: f64,
    min_entropy: f64,
}

impl Uncertainty {
    /// `line` is the row or column of `H` at the message's own end, and `far_totals` are the sums of
    /// the lines that cross it.
    fn of<'a>(line: impl Iterator<Item = &'a u64> + Clone, far_totals: &[u64]) -> Self {
        let total = line.clone().sum::<u64>() as f64;
        let (mut entropy, mut min_entropy) = (0.0, None);
        for (&cell, &far_total) in line.zip(far_totals).filter(|(cell, _)| **cell > 0) {
            let surprise = libm::log2(total * far_total as f64 / cell as f64);
            entropy += cell as f64 / total * surprise;
            min_entropy = Some(min_entropy.map_or(surprise, |least| surprise.min(least)));
        }
        Self { entropy, min_entropy: min_entropy.unwrap_or(0.0) }
    }
}

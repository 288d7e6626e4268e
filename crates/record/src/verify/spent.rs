//! Which blobs a verifier that keeps no record may throw away.

use std::collections::HashMap;

use parmix_protocol::Blob;

use super::check::Check;

/// Counts the checks that will still read each blob.
///
/// A shuffle's output is read by its own check, and by that of the next step, which may not be known yet. So about one
/// layer of the mix is kept at any time. A late accusation can still need a blob that was given up, which must
/// then be fetched again.
#[derive(Default)]
pub struct Readers(HashMap<Blob, Wanted>);

#[derive(Default)]
struct Wanted {
    /// Checks that were announced and have not ended.
    checks: usize,
    /// Whether the check of the step that made it has been announced, and that of the step that takes it as input.
    /// Between the phases these come in either order. Nothing takes a tally, so that stays for the result.
    is_made: bool,
    is_taken: bool,
}

impl Readers {
    /// Notes a check before its blobs are fetched.
    pub fn announce(&mut self, check: &Check) {
        for held in check.needs() {
            self.0.entry(held.blob).or_default().checks += 1;
        }
        if let Some((inputs, lasting)) = check.inputs_and_lasting_outputs() {
            for blob in inputs {
                self.0.entry(blob).or_default().is_taken = true;
            }
            for blob in lasting {
                self.0.entry(blob).or_default().is_made = true;
            }
        }
    }

    /// Notes that a check has ended, and gives the blobs that nothing is waiting for any more.
    pub fn finish(&mut self, check: &Check) -> Vec<Blob> {
        let mut spent = Vec::new();
        for held in check.needs() {
            let Some(wanted) = self.0.get_mut(&held.blob) else { continue };
            wanted.checks = wanted.checks.saturating_sub(1);
            if wanted.checks == 0 && wanted.is_made == wanted.is_taken {
                self.0.remove(&held.blob);
                spent.push(held.blob);
            }
        }
        spent
    }
}

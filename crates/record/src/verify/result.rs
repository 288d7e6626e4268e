//! Compares `result.json` with the result that the rest of the record gives.

use parmix_crypto::BatchId;
use parmix_protocol::result::{Outcome, RoundResult, TrackOutcome};
use serde_json::Value;

use super::outline::Outline;
use crate::{
    Error, Flaw,
    folder::{Files, Folder, RESULT},
};

/// Logarithms may differ in their last digits from one machine to another.
const TOLERANCE: f64 = 1e-9;

/// Checks that the `result.json` in `folder` agrees with `result`.
pub fn check_result_file(folder: &Folder<impl Files>, result: &RoundResult) -> Result<(), Error> {
    let right = RightResult::new(result);
    let mut found = right.empty_outline();
    // Any amount of white space is allowed, and none of it is kept.
    folder.read_in_pieces(RESULT, u64::MAX, |piece| found.read(piece))?;
    Ok(check_result(text_of(&found)?, text_of(&right.outline)?)?)
}

/// The result that a record gives, ready to be compared with what others say that it is.
pub struct RightResult {
    outline: Outline,
    len: u64,
}

impl RightResult {
    /// Goes once through the text of `result`, without holding it.
    pub fn new(result: &RoundResult) -> Self {
        let (outline, len) = Outline::of(result);
        Self { outline, len }
    }

    /// The length of its text as an honest node writes it.
    pub fn text_len(&self) -> u64 {
        self.len
    }

    /// An outline to read another's text into. It stops growing once it cannot be of this round's result.
    pub fn empty_outline(&self) -> Outline {
        self.outline.rival()
    }

    /// Checks the result that a node serves. After a remix, an honest node may be serving that of another record.
    pub fn check_served(&self, served: &Outline) -> Result<(), Flaw> {
        // Once a node is gone, an ordinary web page may answer every request at its address.
        if !served.opens_an_object() {
            return Ok(());
        }
        let (served, right) = (text_of(served)?, text_of(&self.outline)?);
        if served != right && (announces_nothing(served) || is_of_another_attempt(served, right)) {
            return Ok(());
        }
        check_result(served, right)
    }
}

/// Whether `text` ends before its JSON does, as an honest node's download can, or is some other service's answer.
fn announces_nothing(text: &[u8]) -> bool {
    match serde_json::from_slice::<Value>(text) {
        Ok(json) => ["round", "outcome", "tally"].iter().all(|key| json.get(key).is_none()),
        Err(error) => error.is_eof(),
    }
}

fn text_of(outline: &Outline) -> Result<&[u8], Flaw> {
    outline.text().ok_or_else(|| Flaw::Result(" holds far more than it should".into()))
}

/// Checks that `found` agrees with `right`. Both are outlines of a `result.json`.
fn check_result(found: &[u8], right: &[u8]) -> Result<(), Flaw> {
    if found == right {
        return Ok(());
    }
    let unreadable = |error: serde_json::Error| Flaw::Result(error.to_string());
    // Parsers disagree about a repeated key. A `Value` would take the last; the typed parse refuses.
    serde_json::from_slice::<RoundResult>(found).map_err(unreadable)?;
    let [found, right] =
        [found, right].map(|bytes| serde_json::from_slice(bytes).map_err(unreadable));
    difference(&found?, &right?).map_or(Ok(()), |at| Err(Flaw::Result(at)))
}

/// The first place at which `found` is not `right`, in words.
fn difference(found: &Value, right: &Value) -> Option<String> {
    match (found, right) {
        (Value::Object(found), Value::Object(right)) => {
            if let Some(key) = found.keys().find(|&key| !right.contains_key(key)) {
                return Some(format!(" has a field {key:?} too many"));
            }
            right.iter().find_map(|(key, right)| {
                let compare = if key == "rankings" { difference_in_rankings } else { difference };
                let rest = found.get(key).map_or(Some(" is missing".into()), |f| compare(f, right));
                Some(format!(".{key}{}", rest?))
            })
        }
        (Value::Array(found), Value::Array(right)) if found.len() != right.len() => {
            Some(format!(" has {} items and should have {}", found.len(), right.len()))
        }
        (Value::Array(found), Value::Array(right)) => {
            let mut pairs = found.iter().zip(right).enumerate();
            pairs.find_map(|(at, (found, right))| {
                Some(format!("[{at}]{}", difference(found, right)?))
            })
        }
        _ if found == right || (right.is_f64() && is_close(found, right) == Some(true)) => None,
        _ => Some(format!(" is {:.80} and should be {:.80}", found.to_string(), right.to_string())),
    }
}

/// An outline has only the hash and the length of a list of rankings.
fn difference_in_rankings(found: &Value, right: &Value) -> Option<String> {
    match (found.pointer("/0/1"), right.pointer("/0/1")) {
        _ if found == right => None,
        (Some(found), Some(right)) if found != right => {
            Some(format!(" has {found} items and should have {right}"))
        }
        _ => Some(" has other rankings or counts than it should".into()),
    }
}

fn is_close(found: &Value, right: &Value) -> Option<bool> {
    let (found, right) = (found.as_f64()?, right.as_f64()?);
    Some((found - right).abs() <= TOLERANCE * right.abs().max(1.0))
}

/// Whether `served` can be the result of an earlier or a later record of the round than `right`.
///
/// A remix adds itself to the list, may add blame, and reports on other batches. All else must be equal.
fn is_of_another_attempt(served: &[u8], right: &[u8]) -> bool {
    let [Ok(served), Ok(right)] = [served, right].map(serde_json::from_slice::<RoundResult>) else {
        return false;
    };
    let is_later = served.remixes.len() > right.remixes.len();
    let (earlier, later) = if is_later { (&right, &served) } else { (&served, &right) };
    earlier.remixes.len() < later.remixes.len()
        && later.remixes.starts_with(&earlier.remixes)
        && earlier.blamed.iter().all(|blame| later.blamed.contains(blame))
        && first_batches(earlier) != first_batches(later)
        && beyond_remixes(earlier.clone()) == beyond_remixes(later.clone())
}

/// The first batch of each track of a result, which names the attempt.
fn first_batches(result: &RoundResult) -> Vec<BatchId> {
    let Outcome::Published { anonymity, comments, by_track, .. } = &result.outcome else {
        return Vec::new();
    };
    let mut reports = vec![anonymity];
    reports.extend(comments.iter().map(|track| &track.anonymity));
    for track in by_track {
        if let TrackOutcome::Published { anonymity, .. } = &track.outcome {
            reports.push(anonymity);
        }
    }
    reports
        .iter()
        .filter_map(|report| Some(report.first()?.figures.batches.first()?.batch))
        .collect()
}

/// `result` without all that a remix can change.
fn beyond_remixes(mut result: RoundResult) -> RoundResult {
    if let Outcome::Published { anonymity, comments, by_track, .. } = &mut result.outcome {
        anonymity.clear();
        comments.iter_mut().for_each(|track| track.anonymity.clear());
        for track in by_track {
            if let TrackOutcome::Published { anonymity, .. } = &mut track.outcome {
                anonymity.clear();
            }
        }
    }
    RoundResult { blamed: Vec::new(), remixes: Vec::new(), ..result }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_fractions_get_the_tolerance() {
        let right = json!({"bits": [2.0], "count": 4_000_000_000u64});
        let differs = |found| difference(&found, &right);
        assert_eq!(differs(json!({"bits": [2.000_000_001], "count": 4_000_000_000u64})), None);
        assert_eq!(differs(json!({"bits": [2], "count": 4_000_000_000u64})), None);
        assert_eq!(
            differs(json!({"bits": [2.000_000_01], "count": 4_000_000_000u64})).unwrap(),
            ".bits[0] is 2.00000001 and should be 2.0"
        );
        assert_eq!(
            differs(json!({"bits": [2.0], "count": 4_000_000_001u64})).unwrap(),
            ".count is 4000000001 and should be 4000000000"
        );
    }
}

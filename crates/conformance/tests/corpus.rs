//! The verifier gives the expected verdict on every record of the corpus.

use parmix_conformance::corpus::{self, Case};
use parmix_record::{Error, Share, verify, verify_share};
use rayon::prelude::*;

fn disagreement(case: &Case) -> Option<String> {
    let dir = tempfile::tempdir().expect("a temporary folder");
    case.files.write(dir.path()).expect("room for a small record");
    let verdict = verify(dir.path(), None, |_, _, _| ()).map(drop);
    let passes =
        |index| verify_share(dir.path(), None, Share { index, count: 3 }, |_, _, _| ()).is_ok();
    if (0..3).all(passes) != verdict.is_ok() {
        return Some(format!("{}: its three shares give another verdict", case.name));
    }
    let agrees = match &verdict {
        Ok(()) => case.check.is_none(),
        Err(Error::Flaw(flaw)) => {
            case.check == Some(flaw.check())
                && case.signer.as_ref() == flaw.signers().first()
                && flaw.to_string().contains(case.says)
        }
        Err(error @ Error::OtherVersion(_)) => {
            case.check == Some("version") && error.to_string().contains(case.says)
        }
        Err(Error::Io { .. } | Error::Store(_)) => false,
    };
    (!agrees).then(|| format!("{}: {:?}", case.name, verdict.map_err(|error| error.to_string())))
}

fn assert_verdicts(cases: &[Case]) {
    let wrong: Vec<_> = cases.par_iter().filter_map(disagreement).collect();
    assert!(wrong.is_empty(), "unexpected verdicts:\n{}", wrong.join("\n"));
}

#[test]
fn honest_records_verify_with_takeovers_blame_and_aborts() {
    assert_verdicts(&corpus::honest());
}

#[test]
fn a_record_with_anything_changed_missing_added_reordered_or_foreign_is_refused() {
    assert_verdicts(&corpus::tampered());
}

#[test]
fn a_validly_signed_record_that_breaks_a_rule_is_refused_and_its_signer_named() {
    assert_verdicts(&corpus::forged());
}

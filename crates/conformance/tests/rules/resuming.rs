//! A state that is resumed after any block goes on as the one that read every block.

use std::{io::Cursor, sync::Arc};

use parmix_conformance::corpus::{self, Case};
use parmix_protocol::{
    Bookmark, Progress, Round, State, chain::Extent, milestone, store::MemoryInputs,
};
use parmix_record::log::LogReader;
use rayon::prelude::*;

fn facts(progress: &Progress) -> String {
    let mix = progress.mix().map(|mix| {
        let layouts = Vec::from_iter(mix.tracks().map(|track| track.layout()));
        (mix.coin(), layouts, Vec::from_iter(mix.due()), mix.offers().count())
    });
    let intake = (progress.opening(), progress.times(), progress.cutoff_ms(), progress.key_place());
    let acts = (progress.close_place(), progress.withdrawn());
    let counts = (progress.inputs(), progress.turnout(), progress.credentials().changes());
    let course = (progress.stage(), progress.passed_ms(), progress.seal(), progress.speeds());
    let end = (progress.ending(), progress.end_height(), progress.lasting_blobs());
    format!("{:?}", (intake, acts, counts, course, mix, progress.blamed(), end))
}

/// Resumes before every block, so each state comes from a resumed one. Returns the bytes of the milestones.
fn resume_at_each_block(case: &Case) -> usize {
    let file = |name: &str| case.files.0.get(name).unwrap().as_slice();
    let round = Arc::new(Round::parse(file("manifest.json")).unwrap());
    let log = LogReader::new(Cursor::new(file("board.log")), "board.log".into(), &round).unwrap();
    if log.extent() != Extent::Whole {
        return 0;
    }
    let (mut whole, store) = (State::new(round.clone()), Arc::new(MemoryInputs::new(&round)));
    let (mut milestones, mut bookmark) =
        (Vec::new(), Bookmark::new(0, whole.tip(), whole.progress()));
    for block in log {
        let block = block.unwrap();
        let mut resumed =
            State::resume(round.clone(), store.clone(), &milestones, bookmark).unwrap();
        let (before, entries) = (resumed.progress().clone(), resumed.apply(&block).unwrap());
        whole.apply(&block).unwrap();
        assert_eq!(facts(resumed.progress()), facts(whole.progress()), "{}", case.name);
        milestones.extend(milestone(&block, &entries, &before, resumed.progress()));
        bookmark = Bookmark::new(resumed.height(), resumed.tip(), resumed.progress());
    }
    milestones.len()
}

#[test]
fn every_honest_record_can_be_resumed_after_any_of_its_blocks() {
    let resumed = corpus::honest().par_iter().filter(|case| resume_at_each_block(case) > 0).count();
    assert!(resumed > 30, "{resumed}");
}

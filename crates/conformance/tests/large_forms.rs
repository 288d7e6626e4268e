//! What a form with many regions, questions or words may cost. The tests count allocated bytes, so they have this file to themselves.

#![allow(clippy::unwrap_used, reason = "this is test code")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    sync::Arc,
};

use parmix_conformance::{Parties, Plan};
use parmix_crypto::{Digest, encoding, hazmat::LocalKeys};
use parmix_protocol::{
    MixTrack, Round,
    ballot::{Ballot, Choice, Form, Kind, Question},
    constituency::{Constituency, ConstituencyId, Turnout},
    partition,
    tally::Tally,
};
use parmix_record::Size;

const REGIONS: u32 = 400;
const WORDS_BYTES: usize = 1_000_000;

/// What a thread has allocated, in bytes.
#[derive(Clone, Copy, Debug, Default)]
struct Used {
    in_all: usize,
    now: isize,
    at_most: isize,
}

thread_local! {
    static USED: Cell<Used> = const { Cell::new(Used { in_all: 0, now: 0, at_most: 0 }) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: all allocation is left to `System`.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Used { in_all, now, at_most } = USED.get();
        let now = now + layout.size() as isize;
        USED.set(Used { in_all: in_all + layout.size(), now, at_most: at_most.max(now) });
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, at: *mut u8, layout: Layout) {
        USED.set(Used { now: USED.get().now - layout.size() as isize, ..USED.get() });
        unsafe { System.dealloc(at, layout) }
    }
}

fn used_by<T>(work: impl FnOnce() -> T + Send) -> Used {
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    one_thread.install(|| {
        USED.take();
        drop(work());
        USED.get()
    })
}

/// All regions elect one council, with results by region.
fn vote_in_regions() -> Arc<Round> {
    let statement = "x".repeat(WORDS_BYTES / 200);
    let candidate = |number| Choice {
        title: format!("Candidate {number}").into(),
        description: Some(statement.clone().into()),
    };
    let region = |number| Constituency {
        name: format!("Region {number}").into(),
        members: 10,
        late_members: 0,
        assumed_known: 0,
        min_inputs: 1,
        questions: Vec::new(),
    };
    let mut manifest = Parties::new(Plan::nine(1)).round.manifest().clone();
    (manifest.members, manifest.issuing.late_members) = (10 * REGIONS, 0);
    manifest.form = Form {
        questions: vec![Question::new("Council", (0..200).map(candidate), Kind::One)],
        constituencies: (0..REGIONS).map(region).collect(),
        by_constituency: true,
        ..Form::default()
    };
    Round::new(manifest).unwrap().into()
}

#[test]
fn the_tracks_of_all_regions_and_their_remixes_hold_the_common_words_once() {
    let round = vote_in_regions();
    let turnout = vec![Turnout { inputs: 10, ..Turnout::default() }; REGIONS as usize];
    let plans = partition::tracks(&round, &turnout).unwrap();
    assert_eq!(plans.len(), REGIONS as usize);
    let keys = LocalKeys::new(round.id(), 1, 0, round.width()).unwrap().keys;
    let used = used_by(|| {
        let tracks = MixTrack::all(&round, &keys, Digest::default(), &plans);
        let remixes = Vec::from_iter(tracks.iter().map(|it| it.next_attempt(REGIONS).unwrap()));
        (tracks, remixes)
    });
    assert!(used.in_all < 3 * WORDS_BYTES, "{used:?}");
}

#[test]
fn sizing_a_record_and_encoding_a_ballot_copy_no_words() {
    let round = vote_in_regions();
    let (form, region) = (&round.manifest().form, ConstituencyId(7));
    let ballot = Ballot { choices: vec![vec![3]], ..Ballot::default() };
    let used = used_by(|| {
        let plaintext = form.encode_in(region, &ballot).unwrap();
        assert_eq!(form.decode_in(region, &plaintext).as_ref(), Some(&ballot));
        Size::of(&round, 1000, false)
    });
    assert!(used.in_all < 10_000, "{used:?}");
}

#[test]
fn a_long_questionnaire_is_counted_a_few_ballots_at_a_time() {
    const QUESTIONS: usize = 6000;
    const BALLOTS: u64 = 300;
    let questions = vec![Question::new("", ["a", "b", "c"], Kind::One); QUESTIONS];
    let form = Form { questions, ..Form::default() };
    let ballot = Ballot { choices: vec![vec![1]; QUESTIONS], ..Ballot::default() };
    let points = encoding::encode(&form.encode(&ballot).unwrap()).unwrap();
    let row = Vec::from_iter(points.iter().flat_map(|point| point.compress().to_bytes()));
    let rows = row.repeat(BALLOTS as usize);
    let used = used_by(|| assert_eq!(Tally::of(&form, &rows).ballots, BALLOTS));
    assert!(used.at_most < 8 << 20, "{used:?}");
}

//! An audit over nodes that lie and helpers that fail. `web/test/corpus.test.ts` tries saved records.

#![allow(clippy::indexing_slicing, clippy::panic, clippy::unwrap_used, reason = "this is a test")]

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    sync::Arc,
    task::Poll,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    executor::block_on,
    future::{LocalBoxFuture, pending, ready},
};
use parmix_audit::{Audit, Failure, Found, FromNodes, HelperWorker, Host, News, Passed};
use parmix_conformance::{Plan, Play};
use parmix_crypto::{Digest, MemberId, ServerId};
use parmix_download::{Get, NodeError};
use parmix_protocol::{Round, Submission, ballot::Comments, chain::Extent};
use parmix_record::{
    Flaw, Signer, Verifier,
    folder::{BOARD, REGISTER, RESULT, ROLL, SERIES},
};

const HELPERS: usize = 3;
/// Small pages, so that several are with the helpers at once.
const PAGE_BLOCKS: usize = 5;

/// What a node does with the true bytes of a path. With `None` it never answers.
type Conduct<'a> = &'a dyn Fn(usize, &str, Vec<u8>) -> Option<Vec<u8>>;

const HONEST: Conduct = &|_, _, bytes| Some(bytes);

struct World<'a> {
    play: &'a Play,
    files: parmix_conformance::Files,
    conduct: Conduct<'a>,
    helpers: RefCell<[HelperWorker; HELPERS]>,
    /// The helpers crash at this message, counted over all of them.
    messages_left: RefCell<usize>,
    news: RefCell<Vec<News>>,
    now_ms: Cell<u64>,
}

impl<'a> World<'a> {
    fn new(play: &'a Play, conduct: Conduct<'a>) -> Self {
        let (helpers, news, now_ms) = Default::default();
        Self {
            play,
            files: play.files(),
            conduct,
            helpers,
            messages_left: usize::MAX.into(),
            news,
            now_ms,
        }
    }

    fn round(&self) -> Arc<Round> {
        self.play.round().clone()
    }

    /// `None` if it is waiting for a node that will never answer.
    fn audit(&self, from: FromNodes) -> Option<Result<Passed, Failure>> {
        let mut audit = Audit::served(self, self.round(), from).boxed_local();
        // Only a node can keep it waiting for longer than this many turns.
        (0..1000).find_map(|turn| {
            self.now_ms.set(100 * turn);
            (&mut audit).now_or_never()
        })
    }

    fn flaw(&self) -> Flaw {
        match self.audit(FromNodes::default()).map(|outcome| outcome.map(drop)) {
            Some(Err(Failure::Flaw(flaw))) => flaw,
            other => panic!("there is no flaw, but {other:?}"),
        }
    }

    fn truth(&self, path: &str) -> Vec<u8> {
        if let Some(query) = path.strip_prefix("/v1/blocks?from=") {
            let first = query.split('&').next().unwrap().parse::<usize>().unwrap() - 1;
            let blocks = &self.play.blocks;
            let is_short = query.ends_with("&short=true");
            let extent = if is_short { self.round().answers_extent() } else { Extent::Whole };
            let page =
                blocks.iter().enumerate().skip(first).take(PAGE_BLOCKS).map(|(at, block)| {
                    let mut finality = self.play.finality();
                    finality.descendants = blocks[at + 1..].iter().map(|it| *it.header()).collect();
                    (block.shortened(extent), finality)
                });
            return borsh::to_vec(&Vec::from_iter(page)).unwrap();
        }
        let name = match path {
            "/v1/roll" => ROLL,
            "/v1/register" => REGISTER,
            "/v1/series" => SERIES,
            "/v1/result" | "/v1/answers" => RESULT,
            blob => blob.strip_prefix("/v1/").unwrap(),
        };
        self.files.0[name].clone()
    }
}

impl Host for World<'_> {
    fn helpers(&self) -> usize {
        HELPERS
    }

    fn call(&self, helper: usize, message: &[&[u8]]) -> LocalBoxFuture<'_, Option<Bytes>> {
        let message = Vec::from_iter(message.iter().copied().map(Bytes::copy_from_slice));
        let is_alive = self.messages_left.replace_with(|left| left.saturating_sub(1)) > 0;
        let answer = self.helpers.borrow_mut()[helper].answer(&message).filter(|_| is_alive);
        ready(answer.map(Bytes::from)).boxed_local()
    }

    fn get(
        &self,
        node: usize,
        get: Get,
        _: &dyn Fn(u64),
    ) -> LocalBoxFuture<'_, Result<Bytes, NodeError>> {
        let Some(bytes) = (self.conduct)(node, &get.path, self.truth(&get.path)) else {
            return pending().boxed_local();
        };
        let fits = bytes.len() as u64 <= get.limit;
        ready(if fits { Ok(bytes.into()) } else { Err(NodeError::lie("too long")) }).boxed_local()
    }

    fn now_ms(&self) -> u64 {
        self.now_ms.get()
    }

    fn sleep(&self, ms: u64) -> LocalBoxFuture<'_, ()> {
        let until_ms = self.now_ms() + ms;
        let poll = poll_fn(move |context| {
            context.waker().wake_by_ref();
            if self.now_ms() >= until_ms { Poll::Ready(()) } else { Poll::Pending }
        });
        poll.boxed_local()
    }

    fn tell(&self, news: News) {
        self.news.borrow_mut().push(news);
    }
}

fn honest() -> Play {
    let mut play = Play::new(Plan { comments: Comments::Apart, ..Plan::SMALL });
    play.finish();
    play
}

fn spoiled(mut bytes: Vec<u8>) -> Vec<u8> {
    // In a page this is a block's parent, and in a result the round's id.
    let at = 24.min(bytes.len() - 1);
    bytes[at] ^= 1;
    bytes
}

#[test]
fn one_honest_node_is_enough_and_each_liar_is_passed_over() {
    let play = honest();
    let all_but_one: Conduct = &|node, path, bytes| match (node, path) {
        (7, _) => Some(bytes),
        (0 | 1, _) => Some(spoiled(bytes)),
        (_, "/v1/result") | (2 | 3, _) => None,
        // As a page, this is one with no blocks.
        _ => Some(vec![0; 4]),
    };
    let world = World::new(&play, all_but_one);
    let passed = world.audit(FromNodes::default()).unwrap().unwrap();
    assert_eq!(*passed.result(), play.result());
    for node in [0, 1, 4, 5, 6] {
        assert!(world.news.borrow().contains(&News::PassedOver { node }), "{node}");
    }

    let receipt = play.receipt(play.inputs[3].bytes()).to_bytes();
    assert_eq!(passed.find(&receipt), Found::Counted);
    assert_eq!(passed.find(&spoiled(receipt)), Found::BadReceipt);
    assert!(passed.has_input_of(play.inputs[3].member()) && !passed.has_input_of(MemberId(12)));
    let mut fork = Play::new(Plan { comments: Comments::Apart, ..Plan::SMALL });
    let dropped = fork.open().submission(12, 0);
    let receipt = fork.submit(std::slice::from_ref(&dropped)).receipt(&dropped);
    assert_eq!(passed.find(&receipt.to_bytes()), Found::Dropped);
}

#[test]
fn nothing_passes_while_any_part_is_withheld_or_false_everywhere() {
    let play = honest();
    // The part of the board is every page with the last block.
    let is_of = |path: &str, part: &str| match path.strip_prefix("/v1/blocks?from=") {
        Some(query) => {
            let from: usize = query.split('&').next().unwrap().parse().unwrap();
            part == BOARD && from + PAGE_BLOCKS > play.blocks.len()
        }
        None => path == part,
    };
    let blob = format!("/v1/blobs/{}", play.blobs.keys().next().unwrap());
    for (part, name) in [("/v1/roll", ROLL), (BOARD, BOARD), (&blob, &blob[4..])] {
        let withheld: Conduct = &|_, path, bytes| (!is_of(path, part)).then_some(bytes);
        assert!(World::new(&play, withheld).audit(FromNodes::default()).is_none(), "{part}");
        let false_one: Conduct =
            &|_, path, it| Some(if is_of(path, part) { spoiled(it) } else { it });
        let outcome = World::new(&play, false_one).audit(FromNodes::default()).unwrap();
        assert!(matches!(outcome, Err(Failure::Unavailable(file)) if file == name), "{part}");
    }
}

#[test]
fn a_false_proof_is_named_even_while_an_earlier_blob_is_withheld() {
    let mut play = Play::new(Plan::SMALL);
    let first = play.mix_until(0).shuffle(0, 0, 0);
    play.accept(&first).mix_until(3);
    let marked = play.shuffle(2, 3, 6).marked();
    play.accept(&marked).finish();
    let earlier = format!("/v1/blobs/{}", Digest::of(first.blobs.last().unwrap()));
    let withheld: Conduct = &|_, path, bytes| (path != earlier).then_some(bytes);
    for conduct in [HONEST, withheld] {
        let flaw = World::new(&play, conduct).flaw();
        assert_eq!((flaw.check(), flaw.signers()[0]), ("proof", Signer::Server(ServerId(6))));
    }
}

#[test]
fn a_forged_entry_is_found_in_the_share_of_every_helper() {
    let mut start = Play::new(Plan::SMALL);
    start.open();
    for place in 0..HELPERS {
        let mut play = start.clone();
        let mut entries = Vec::from_iter((0..HELPERS as u32).map(|it| play.submission(it, 0)));
        let mut forged = entries[place].to_vec();
        let in_the_signature = Submission::len(play.round()) - 40;
        forged[in_the_signature] ^= 1;
        entries[place] = forged.into();
        play.submit(&entries).seal().abort(0..4);
        let flaw = World::new(&play, HONEST).flaw();
        assert!(
            matches!(flaw, Flaw::Entry { place: at, .. } if at.index == place as u32),
            "{flaw}"
        );
    }
}

#[test]
fn a_verifier_does_not_conclude_without_its_helpers_word() {
    let mut play = Play::new(Plan::SMALL);
    play.open().abort(0..4);
    let roll = parmix_protocol::Roll::new(play.round(), play.files().0[ROLL].clone()).unwrap();
    let mut verifier = Verifier::new(play.round().clone(), roll);
    verifier.extend_with_helpers(&play.blocks).unwrap();
    let height = play.blocks.len() as u64;
    verifier.take_helpers_word(height - 1);
    assert!(verifier.conclude(&[]).is_err());
    verifier.take_helpers_word(height);
    assert_eq!(verifier.conclude(&[]), Ok(()));
}

#[test]
fn a_helper_that_crashes_neither_passes_a_record_nor_blames_anyone() {
    let mut play = Play::new(Plan::SMALL);
    play.finish();
    let board_messages = HELPERS * (1 + play.blocks.len().div_ceil(PAGE_BLOCKS));
    for messages in [0, HELPERS + 1, board_messages + 1] {
        let world = World { messages_left: messages.into(), ..World::new(&play, HONEST) };
        let outcome = world.audit(FromNodes::default()).unwrap();
        assert!(matches!(outcome, Err(Failure::Device(_))), "after {messages} messages");
    }
}

#[test]
fn a_false_result_is_a_flaw_once_more_than_t_nodes_serve_it() {
    let play = honest();
    let three: Conduct = &|node, path, bytes| {
        Some(if node < 3 && path == "/v1/result" { spoiled(bytes) } else { bytes })
    };
    assert_eq!(World::new(&play, three).flaw().check(), "result");
}

#[test]
fn white_space_hides_no_false_result() {
    let play = honest();
    // The host hands over only the start of so long an answer.
    let padded: Conduct = &|node, path, bytes| {
        let is_padded = node < 3 && path == "/v1/result";
        Some(if is_padded { vec![b' '; bytes.len() + (16 << 20) + 1] } else { bytes })
    };
    assert_eq!(World::new(&play, padded).flaw().check(), "result");
}

#[test]
fn white_space_within_the_limit_hides_no_false_result() {
    let play = honest();
    let padded: Conduct = &|node, path, bytes| {
        let is_padded = node < 3 && path == "/v1/result";
        let spaces = || vec![b' '; 16 * bytes.len() + 1];
        Some(if is_padded { [spaces(), spoiled(bytes)].concat() } else { bytes })
    };
    assert_eq!(World::new(&play, padded).flaw().check(), "result");
}

#[test]
fn a_long_web_page_in_place_of_the_result_is_no_flaw() {
    let play = honest();
    let pages: Conduct = &|node, path, bytes| {
        Some(if node < 3 && path == "/v1/result" { b"<p>Thank you.".repeat(50_000) } else { bytes })
    };
    World::new(&play, pages).audit(FromNodes::default()).unwrap().map(drop).unwrap();
}

#[test]
fn a_witness_does_not_help_t_servers_to_discredit_a_right_record() {
    let play = honest();
    let liars: Conduct = &|node, path, bytes| {
        Some(if matches!(node, 0 | 1 | 7) && path == "/v1/result" { spoiled(bytes) } else { bytes })
    };
    World::new(&play, liars).audit(FromNodes::default()).unwrap().map(drop).unwrap();
}

#[test]
fn the_answers_are_verified_without_any_blob_of_the_comments() {
    let play = honest();
    let mut answers = Play::new(Plan { comments: Comments::Apart, ..Plan::SMALL });
    answers.finish_track().without_comments();
    let files = answers.files();
    let only_answers: Conduct = &|_, path, bytes| match path.strip_prefix("/v1/") {
        Some("answers") => Some(files.0[RESULT].clone()),
        Some(name) if name.starts_with("blobs/") => files.0.get(name).cloned(),
        _ => Some(bytes),
    };
    let world = World::new(&play, only_answers);
    let passed = world.audit(FromNodes { answers_only: true, ..FromNodes::default() });
    let passed = passed.unwrap().unwrap();
    assert_eq!(*passed.result(), answers.result());
    assert_eq!(passed.find(&play.receipt(play.inputs[3].bytes()).to_bytes()), Found::Counted);
}

#[test]
fn after_a_remix_the_latest_record_is_verified() {
    let mut play = Play::new(Plan::SMALL);
    play.finish().remix(0).finish();
    let world = World::new(&play, HONEST);
    let from = FromNodes { least_height: play.blocks.len() as u64, ..FromNodes::default() };
    let passed = world.audit(from).unwrap().unwrap();
    assert_eq!(*passed.result(), play.result());
    assert!(block_on(passed.winners(&world)).is_some());
}

#[test]
fn a_node_that_pads_true_blocks_is_asked_last() {
    let play = honest();
    let extent = play.round().answers_extent();
    for padding in [0, 20_000] {
        let conduct: Conduct = &|node, path, bytes| {
            if node != 1 || !path.starts_with("/v1/blocks") {
                return Some(bytes);
            }
            let extent = if path.ends_with("&short=true") { extent } else { Extent::Whole };
            let mut page = parmix_protocol::chain::read_page(&bytes, extent).unwrap();
            for (block, finality) in page.iter_mut().rev().skip(1) {
                finality.descendants = vec![*block.header(); padding];
            }
            Some(borsh::to_vec(&page).unwrap())
        };
        let world = World::new(&play, conduct);
        world.audit(FromNodes::default()).unwrap().unwrap();
        assert_eq!(world.news.borrow().contains(&News::PassedOver { node: 1 }), padding > 0);
    }
}

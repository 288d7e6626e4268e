//! Node 0 downloads from four peers, each of which answers within a tick or not at all.

use parmix_crypto::{BatchId, Digest, ServerId};
use parmix_protocol::Task;

use super::*;
use crate::{peers::Pieces, tuning::download::MIN_PIECE_BYTES};

const NODES: u16 = 5;
const TICK_MS: usize = 50;
const HOLDER: NodeId = NodeId(1);

enum Answer {
    Give,
    Refuse,
    Stall,
}

fn held(name: u8, pieces: u64) -> Held {
    let blob = Blob { digest: Digest::of(&[name]), len: pieces * MIN_PIECE_BYTES };
    Held { blob, task: Task::Share { batch: BatchId(0) }, holders: vec![ServerId(HOLDER.0)] }
}

fn downloads() -> Downloads {
    Downloads::new(NodeId(0), (0..NODES).map(NodeId))
}

/// Who gave how many pieces, if the blob was whole by `until_ms`.
fn fetch(
    wanted: Held,
    announced: &[(NodeId, PieceSet)],
    until_ms: u64,
    answer: impl Fn(Request, u64) -> Answer,
) -> Option<BTreeMap<NodeId, usize>> {
    let (mut downloads, mut link, mut given) = (downloads(), Link::default(), BTreeMap::new());
    for now_ms in (0..until_ms).step_by(TICK_MS) {
        for request in downloads.poll((std::slice::from_ref(&wanted), &[]), &[], now_ms) {
            match answer(request, now_ms) {
                Answer::Give => {
                    *given.entry(request.peer).or_default() += request.pieces().len();
                    if request.pieces().any(|it| downloads.received(request, it, &mut link, now_ms))
                    {
                        return Some(given);
                    }
                }
                Answer::Refuse => downloads.failed(request, now_ms),
                Answer::Stall => {}
            }
        }
        announced.iter().for_each(|&(by, pieces)| downloads.hear(by, &[(wanted.blob, pieces)]));
    }
    None
}

#[test]
fn a_holder_that_failed_is_asked_again_while_a_liar_keeps_its_request_open() {
    const BACK_MS: u64 = 10_000;
    for liar in (2..NODES).map(NodeId) {
        let answer = |request: Request, now_ms| match request.peer {
            HOLDER if now_ms >= BACK_MS => Answer::Give,
            peer if peer == liar => Answer::Stall,
            _ => Answer::Refuse,
        };
        assert!(fetch(held(0, 1), &[], BACK_MS + 5000, answer).is_some(), "with liar {liar}");
    }
}

#[test]
fn a_blob_is_put_together_from_peers_that_each_have_half_and_no_piece_comes_twice() {
    let halves = [(NodeId(2), PieceSet::of(0..100)), (NodeId(3), PieceSet::of(100..200))];
    let answer = |request: Request, _| {
        let has = |&(peer, half): &(_, PieceSet)| {
            peer == request.peer && request.pieces().all(|piece| half.contains(piece))
        };
        if halves.iter().any(has) { Answer::Give } else { Answer::Refuse }
    };
    let given = fetch(held(0, 200), &halves, 10_000, answer);
    assert_eq!(given, Some([(NodeId(2), 100), (NodeId(3), 100)].into()));
}

#[test]
fn liars_that_announce_every_piece_and_give_none_cost_one_wait_each() {
    let all = Pieces::of(held(0, 256).blob).all();
    let lies = [2, 3, 4].map(|liar| (NodeId(liar), all));
    let answer = |it: Request, _| if it.peer == HOLDER { Answer::Give } else { Answer::Stall };
    assert_eq!(fetch(held(0, 256), &lies, 4000, answer), Some([(HOLDER, 256)].into()));
}

#[test]
fn the_most_urgent_blobs_get_the_widest_windows_and_all_together_are_bounded() {
    let wanted = Vec::from_iter((0..20).map(|name| held(name, 256)));
    let requests = downloads().poll((&wanted, &[]), &[], 0);
    let count = |held: &Held| requests.iter().filter(|it| it.blob == held.blob).count();
    assert_eq!(Vec::from_iter(wanted.iter().map(count).take(5)), [4, 2, 1, 1, 0]);
}

#[test]
fn half_as_much_is_asked_for_while_members_vote() {
    let (wanted, mut downloads) =
        (Vec::from_iter((0..20).map(|name| held(name, 256))), downloads());
    downloads.yield_to_intake(true);
    assert_eq!(downloads.poll((&wanted, &[]), &[], 0).len(), 4);
    downloads.yield_to_intake(false);
    assert_eq!(downloads.poll((&wanted, &[]), &[], 0).len(), 8);
}

/// Each liar announces every piece once the one before it has been asked, and so takes the next turn.
#[test]
fn liars_that_take_turns_to_stall_cannot_starve_a_node_of_a_blob_that_its_holder_gives() {
    let (wanted, mut downloads, mut link) = (held(0, 256), downloads(), Link::default());
    let lie = [(wanted.blob, Pieces::of(wanted.blob).all())];
    let (mut next_liar, mut of_holder) = (2, Vec::<Request>::new());
    for now_ms in (0..60_000).step_by(TICK_MS) {
        for request in of_holder.drain(..) {
            if request.pieces().any(|it| downloads.received(request, it, &mut link, now_ms)) {
                return assert_eq!(next_liar, NODES, "not every liar had its turn");
            }
        }
        for request in downloads.poll((std::slice::from_ref(&wanted), &[]), &[], now_ms) {
            of_holder.extend((request.peer == HOLDER).then_some(request));
            next_liar += u16::from(request.peer.0 == next_liar);
        }
        downloads.hear(NodeId(next_liar), &lie);
        assert_eq!(downloads.starved(now_ms).count(), 0, "at {now_ms} ms");
    }
    panic!("the blob never came");
}

/// The holder seems absent, so the other peers are asked before it. Nobody answers.
#[test]
fn a_node_is_starved_only_once_the_holder_itself_has_had_its_full_wait() {
    let (wanted, mut downloads) = (held(0, 1), downloads());
    let wait_ms = STARVED_FACTOR * downloads.pace.overdue_ms();
    let mut holder_asked_ms = None;
    for now_ms in (0..60_000).step_by(TICK_MS) {
        let requests = downloads.poll((std::slice::from_ref(&wanted), &[]), &[HOLDER], now_ms);
        if requests.iter().any(|request| request.peer == HOLDER) {
            holder_asked_ms.get_or_insert(now_ms);
        }
        if downloads.starved(now_ms).count() > 0 {
            let asked_ms = holder_asked_ms.expect("starved although only liars were asked");
            assert!(asked_ms > 0, "no liar was asked before the holder");
            assert!(now_ms >= asked_ms + wait_ms, "asked at {asked_ms} ms, starved at {now_ms} ms");
            return;
        }
    }
    panic!("the node was never starved");
}

/// Its stalled requests soon fill the holder's share of the connections, so that it cannot be asked for more.
#[test]
fn a_node_is_starved_of_every_blob_that_their_holder_withholds() {
    let (wanted, mut downloads) = (Vec::from_iter((0..20).map(|it| held(it, 256))), downloads());
    for now_ms in (0..10_000).step_by(TICK_MS) {
        let requests = downloads.poll((&wanted, &[]), &[], now_ms);
        let refused = requests.into_iter().filter(|request| request.peer != HOLDER);
        refused.for_each(|request| downloads.failed(request, now_ms));
    }
    assert_eq!(downloads.starved(10_000).count(), wanted.len());
}

#[test]
fn a_small_batch_is_asked_for_at_once_until_a_request_has_been_slow() {
    let mut downloads = downloads();
    let pieces_asked = |downloads: &mut Downloads, name| -> usize {
        let requests = downloads.poll((&[held(name, 60)], &[]), &[], 0);
        requests.iter().map(|request| request.pieces().len()).sum()
    };
    assert_eq!(pieces_asked(&mut downloads, 0), 60);
    downloads.pace.note_answered(1000);
    assert_eq!(pieces_asked(&mut downloads, 1), 8);
}

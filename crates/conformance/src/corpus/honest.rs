//! Valid records: at most T servers lie in each, and the board names them rightly.

use parmix_crypto::{ServerId, hazmat};
use parmix_protocol::{Evidence, Track, plaintexts::pack};
use parmix_record::folder;

use super::Case;
use crate::{Plan, Play, TIMES};

/// Every valid record.
pub fn cases() -> Vec<Case> {
    let whole = |name, plan| Case::valid(name, Play::new(plan).finish().files());
    let played = |name, script: fn(&mut Play) -> &mut Play| {
        Case::valid(name, script(&mut Play::new(Plan::SMALL)).files())
    };
    let alone = Plan { servers: 1, witnesses: 0, tolerate: 0, ..Plan::SMALL };
    let mut cases = vec![
        whole("small", Plan::SMALL),
        whole("1-input", Plan::nine(1)),
        whole("7-inputs", Plan::nine(7)),
        whole("82-inputs", Plan::nine(82)),
        whole("82-inputs-in-one-batch", Plan { min_cell: 100, witnesses: 0, ..Plan::nine(82) }),
        whole("strict-secrecy", Plan { strict_secrecy: true, witnesses: 9, ..Plan::SMALL }),
        whole("comments-apart", Plan::APART),
        whole("comments-apart-with-strict-secrecy", Plan { strict_secrecy: true, ..Plan::APART }),
        Case::valid("answers-alone", Play::new(Plan::APART).finish_track().short_files()),
        Case::valid(
            "blame-in-both-tracks",
            lies_in_both_tracks(&mut Play::new(Plan::APART)).files(),
        ),
        Case::valid("tracks-side-by-side", side_by_side().begin_comments().finish().files()),
        Case::valid(
            "answers-alone-with-comments-under-way",
            side_by_side().without_comments().short_files(),
        ),
        whole("one-server", alone),
        whole("two-languages", Plan { translated: true, ..Plan::SMALL }),
        whole("message-board", Plan { questions: false, comment_bytes: 29, ..Plan::SMALL }),
        Case::valid("0-inputs", Play::new(Plan::nine(0)).open().seal().abort([8]).files()),
        played("too-few-inputs", |p| p.open().submit_one().seal().abort([3])),
        played("cutoff-without-a-key", |p| p.deal_from([1]).seal().abort([1])),
        played("aborted-during-intake", |p| p.open().submit_one().abort(1..5)),
        played("aborted-during-the-mix", |p| p.mix_until(4).abort([6, 0, 2, 3])),
        played("a-minority-asks-to-abort", |p| p.open().abort(0..3).finish()),
        played("two-servers-miss-key-generation", late_key_generation),
        played("cutoff-extended-twice", extended_twice),
        played("takeovers", takeovers),
        played("identity-shuffle", identity_shuffle),
        played("blame-for-deals", bad_deals),
        whole("deals-in-parts", Plan::WIDE),
        played("blame-for-shuffles", false_shuffles),
        played("blame-for-offers", bad_offers),
        played("blame-for-two-late-offers", late_offers),
        played("blame-for-a-vouch-and-an-accusation", false_judgements),
        played("blame-for-a-share-and-an-output", false_share_and_output),
        played("blame-for-accused-outputs", accused_outputs),
        played("blame-for-plaintexts-with-their-padding", |p| {
            p.mix();
            p.convict(&p.output(0, 1).with_padding()).finish()
        }),
        played("blame-for-long-plaintexts", |p| {
            let limit = 33 * p.mix().plaintexts(0).len() / 32;
            let output = p.output(0, 1).edit(0, |plaintexts| plaintexts.resize(limit + 1, 0));
            p.offer(&output, 0).blame(1, Evidence::Misshapen { task: output.id.task }).finish()
        }),
        played("blame-for-a-tally", |p| {
            p.mix();
            p.convict(&p.output(0, 1).edit(1, |tally| tally[0] += 1)).finish()
        }),
        played("blame-for-a-long-tally", |p| {
            let output = p.mix().output(0, 1).edit(1, |tally| tally.resize(1 << 12, 0));
            p.offer(&output, 0).blame(1, Evidence::Misshapen { task: output.id.task }).finish()
        }),
        played("blame-in-an-aborted-round", |p| {
            p.mix_until(1);
            p.convict(&p.shuffle(0, 1, 1).marked()).abort(2..6)
        }),
    ];
    cases.extend(other_valid_forms());
    cases.extend(super::short::honest());
    cases.extend(super::changed::honest());
    cases.extend(super::declared::honest());
    cases.extend(super::remixed::honest());
    cases.extend(super::archived::honest());
    cases.extend(super::registered::honest());
    cases.extend(super::rulebook::honest());
    cases.extend(super::seats::honest());
    cases.extend(super::speeds::honest());
    cases.extend(super::pledges::honest());
    cases.extend(super::stored::honest());
    cases.extend(super::divided::honest());
    cases.extend(super::early::honest());
    cases.extend(super::meetings::honest());
    cases
}

impl Play {
    fn submit_one(&mut self) -> &mut Self {
        self.submit(&[self.submission(0, 0)])
    }
}

/// Servers 0 and 1 never deal, and yet they open the coin and decrypt.
fn late_key_generation(play: &mut Play) -> &mut Play {
    play.deal_from(2..7).at(TIMES.deal_by_ms).make_keys().finish()
}

/// Every input is dated after the manifest's cutoff.
fn extended_twice(play: &mut Play) -> &mut Play {
    let first = play.parties.extension([0, 2, 3, 6], TIMES.cutoff_ms + 5000);
    let second = play.parties.extension(0..7, TIMES.latest_cutoff_ms);
    play.open().extend(first).at(TIMES.cutoff_ms).extend(second).finish()
}

/// Losing offers, shares and a lone accusation are on the board, and their blobs are not kept.
fn takeovers(play: &mut Play) -> &mut Play {
    play.start_mixing();
    let (slow, quick) = (play.shuffle(0, 0, 0), play.shuffle(0, 0, 1));
    play.offer(&slow, 1).offer(&quick, 0).say(6, slow.accusation());
    play.say(2, quick.vouch(2)).say(3, quick.vouch(3)).adopt(&quick).say(4, slow.vouch(4));
    play.accept(&play.shuffle(0, 1, 5)).mix();
    play.offer(&play.share(1, 3, true), 2);
    play.offer(&play.output(1, 5), 1).finish()
}

fn lies_in_both_tracks(play: &mut Play) -> &mut Play {
    play.mix();
    play.convict(&play.share(1, 2, false)).finish_track().begin_comments().mix_until(2);
    play.convict(&play.shuffle(4, 2, 0).marked()).finish()
}

/// The comments have had their last shuffle, and a lie, before the answers are published.
fn side_by_side() -> Play {
    let mut play = Play::new(Plan::APART);
    play.mix_until(2).begin_comments().mix_until(1);
    play.convict(&play.shuffle(4, 1, 0).marked()).mix().work_on(Track::Answers).finish_track();
    play
}

fn identity_shuffle(play: &mut Play) -> &mut Play {
    play.start_mixing();
    let unmoved = play.shuffle_with(0, 0, 0, |slot, secret, input| {
        hazmat::shuffle_in_order(slot, play.key(), secret, input, &[0, 1, 2, 3]).unwrap()
    });
    play.accept(&unmoved).finish()
}

fn bad_deals(play: &mut Play) -> &mut Play {
    play.post_deal(1, &[1, 2, 3]).blame(1, Evidence::BadDeal);
    play.post_deal(4, &play.bad_deal(4, 6)).blame(4, Evidence::BadDeal).finish()
}

fn false_shuffles(play: &mut Play) -> &mut Play {
    play.start_mixing();
    play.convict(&play.shuffle(1, 0, 1).edit(0, |rows| rows[..32].fill(0xFF))).mix_until(2);
    play.convict(&play.shuffle(0, 2, 5).marked()).finish()
}

fn false_judgements(play: &mut Play) -> &mut Play {
    play.start_mixing();
    let (truth, lie) = (play.shuffle(0, 0, 0), play.shuffle(1, 0, 1).marked());
    play.offer(&truth, 1).say(6, truth.accusation()).say(2, truth.vouch(2)).adopt(&truth);
    play.blame(6, Evidence::FalseAccusation { task: truth.id.task, author: ServerId(0) });
    play.offer(&lie, 1).keep(&lie).blame(1, Evidence::Accused { task: lie.id.task });
    for server in 3..6 {
        play.say(server, lie.accusation());
    }
    play.blame(2, Evidence::FalseVouch { task: lie.id.task, author: ServerId(1) }).finish()
}

fn bad_offers(play: &mut Play) -> &mut Play {
    play.start_mixing();
    let (first, short) =
        (play.shuffle(0, 0, 0), play.shuffle(2, 0, 5).edit(0, |rows| rows.truncate(192)));
    play.accept(&first).offer(&first.clone().marked(), 0).offer(&short, 0);
    play.blame(0, Evidence::TwoOffers { task: first.id.task });
    play.blame(5, Evidence::Misshapen { task: short.id.task }).finish()
}

/// Neither offer is on the board.
fn late_offers(play: &mut Play) -> &mut Play {
    let late = play.start_mixing().shuffle(0, 0, 6);
    let exposure = play.mix_until(2).exposure([&late, &late.clone().marked()]);
    play.say(3, exposure).blame(6, Evidence::TwoOffers { task: late.id.task }).finish()
}

fn false_share_and_output(play: &mut Play) -> &mut Play {
    play.mix();
    play.convict(&play.share(0, 2, false));
    let mut plaintexts = play.plaintexts(1);
    hazmat::mark(&mut plaintexts).unwrap();
    let output = play.output_of(1, 3, plaintexts);
    play.offer(&output, 2).blame(3, Evidence::FalseOutput { task: output.id.task }).finish()
}

/// One has a true claim about false plaintexts, and one the true plaintexts with another's claim.
fn accused_outputs(play: &mut Play) -> &mut Play {
    let plaintexts = play.mix().plaintexts(0);
    let mut reversed: Vec<_> = plaintexts.chunks(160).collect();
    reversed.reverse();
    play.convict(&play.output_of(0, 1, reversed.concat()));
    let misclaimed =
        play.output_of(0, 4, reversed.concat()).edit(0, |blob| *blob = pack(&plaintexts));
    play.convict(&misclaimed).finish()
}

/// The parts of a record that may rightly differ from one node's copy to another's.
fn other_valid_forms() -> [Case; 2] {
    let mut play = Play::new(Plan::SMALL);
    let (files, blocks) = (play.finish().files(), play.blocks.clone());
    let mut finality = play.post([]).post([]).finality();
    finality.descendants =
        play.blocks[blocks.len()..].iter().map(|block| *block.header()).collect();

    let mut result = serde_json::json!(play.result());
    let entropy = &mut result["anonymity"][0]["batches"][0]["entropy_bits"];
    *entropy = (entropy.as_f64().unwrap() + 1e-12).into();
    [
        Case::valid("final-by-a-descendant", files.clone().with_board(&blocks, &finality)),
        Case::valid("result-reformatted", files.with(folder::RESULT, format!("{result:#}"))),
    ]
}

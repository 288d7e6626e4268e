//! An attacker who knows who wrote every comment tries to learn the authors' answers.
//!
//! It has three servers, which permute nothing, and it knows the ballots of 40% of the members. It reads
//! only the record. Members choose each of three options equally often, so a guess from the tally is
//! right one time in three.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

use std::collections::BTreeMap;

use parmix_conformance::{Plan, Play};
use parmix_crypto::{BatchId, Digest, MemberId, hazmat, permutation};
use parmix_protocol::{
    Mix, MixTrack,
    ballot::{Ballot, Comments},
};

const INPUTS: u32 = 600;
const BATCHES: usize = 2;
const ROWS: u32 = INPUTS / BATCHES as u32;
/// Members below this have spoiled or blank ballots.
const FIRST_VICTIM: u32 = 9;
/// One in three, and four standard deviations of a fair guess about 350 victims.
const MOST_BY_CHANCE: f64 = 0.44;

/// A place among a track's outputs: the batch's position, and the row.
type Place = (usize, usize);

struct Published {
    play: Play,
    mix: Mix,
}

fn is_known(member: u32) -> bool {
    member % 5 < 2
}

/// Plays a round in which servers below `liars` take every step that they may, and permute nothing.
fn publish(comments: Comments, liars: u16) -> Published {
    publish_with(comments, |_, author| (author < liars).then(|| Vec::from_iter(0..ROWS)))
}

/// `fixed_order` says, for a step and its server, which permutation takes the place of a random one.
fn publish_with(
    comments: Comments,
    fixed_order: impl Fn(u16, u16) -> Option<Vec<u32>>,
) -> Published {
    let plan = Plan { comments, comment_bytes: 20, batches: BATCHES as u16, ..Plan::nine(INPUTS) };
    let mut play = Play::new(plan);
    play.start_mixing();
    for track in 0..play.round().manifest().form.tracks().len() {
        if track > 0 {
            play.begin_comments();
        }
        for step in 0..8 {
            for batch in (track * BATCHES..).take(BATCHES) {
                let (batch, author) = (batch as u32, step % 4);
                let key = play.track_of(BatchId(batch)).key().clone();
                let shuffle = if let Some(order) = fixed_order(step, author) {
                    play.shuffle_with(batch, step, author, |slot, secret, input| {
                        hazmat::shuffle_in_order(slot, &key, secret, input, &order).unwrap()
                    })
                } else {
                    play.shuffle(batch, step, author)
                };
                play.accept(&shuffle);
            }
            if step == 3 {
                play.distribute();
            }
        }
        play.finish_track();
    }
    Published { mix: play.state().progress().mix().unwrap().clone(), play }
}

impl Published {
    fn outputs(&self, track: &MixTrack) -> BTreeMap<Place, Ballot> {
        let batches = track.layout().batch_ids().enumerate().flat_map(|(position, batch)| {
            let packed = &self.play.blobs[&self.mix.output(batch).unwrap().digest];
            let ballots = track.form().decode_rows(&track.unpack(batch, packed).unwrap());
            ballots
                .into_iter()
                .enumerate()
                .filter_map(move |(row, ballot)| Some(((position, row), ballot?)))
        });
        batches.collect()
    }

    /// Where each member would come out of `track` if no shuffle moved anything.
    fn unmoved_places(&self, track: &MixTrack) -> BTreeMap<u32, Place> {
        let layout = track.layout();
        let (mut places, mut filled) = (BTreeMap::new(), [0; BATCHES]);
        for (from, inputs) in layout.batch_ids().zip(layout.assign(&self.mix.coin())) {
            let mut inputs = inputs.into_iter();
            for to in layout.batch_ids() {
                for input in inputs.by_ref().take(layout.dealt(from, to)) {
                    let member = self.play.inputs[input as usize].member().0;
                    let position = layout.position(to);
                    places.insert(member, (position, filled[position]));
                    filled[position] += 1;
                }
            }
        }
        places
    }

    /// The share of victims whose answer each strategy guesses right: the answer in the place where their
    /// comment came out; the one that following the liars' shuffles leads to; the commonest unknown
    /// answer in the batch where their comment came out; and the one that the comments' permutation leads to.
    /// The attacker knows all of that permutation, since it knows who wrote each comment.
    fn success(&self) -> [f64; 4] {
        let tracks = [self.mix.tracks().next().unwrap(), self.mix.tracks().last().unwrap()];
        let [answers, comments] = tracks.map(|track| self.outputs(track));
        let [unmoved, unmoved_comments] = tracks.map(|track| self.unmoved_places(track));
        let place_of: BTreeMap<_, _> = comments.iter().map(|(&at, it)| (&it.comment, at)).collect();
        let ballot = |member| self.play.parties.plan.ballot(MemberId(member)).unwrap();
        let answer_at = |place: Place| answers.get(&place)?.choices[0].first().copied();
        let (known, victims): (Vec<_>, Vec<_>) =
            (FIRST_VICTIM..INPUTS).partition(|&it| is_known(it));

        let mut unknown = [[0; 3]; BATCHES];
        for (&place, option) in answers.keys().filter_map(|place| Some((place, answer_at(*place)?)))
        {
            unknown[place.0][usize::from(option)] += 1;
        }
        for ballot in known.into_iter().map(ballot) {
            unknown[place_of[&ballot.comment].0][usize::from(ballot.choices[0][0])] -= 1;
        }

        let comments_permutation: BTreeMap<Place, Place> = (FIRST_VICTIM..INPUTS)
            .map(|member| (unmoved_comments[&member], place_of[&ballot(member).comment]))
            .collect();

        let mut right = [0.0; 4];
        for &victim in &victims {
            let Ballot { choices, comment, .. } = ballot(victim);
            let place = place_of[&comment];
            let commonest = (0..3).max_by_key(|&option| unknown[place.0][usize::from(option)]);
            let alike = comments_permutation.get(&unmoved[&victim]).and_then(|&it| answer_at(it));
            let guesses = [answer_at(place), answer_at(unmoved[&victim]), commonest, alike];
            for (right, guess) in right.iter_mut().zip(guesses) {
                *right += f64::from(guess == Some(choices[0][0])) / victims.len() as f64;
            }
        }
        right
    }
}

#[test]
fn with_comments_apart_knowing_every_comments_author_is_no_better_than_reading_the_tally() {
    let success = publish(Comments::Apart, 3).success();
    assert!(success.iter().all(|&share| share < MOST_BY_CHANCE), "{success:?}");
}

#[test]
fn with_comments_together_the_same_attacker_reads_every_answer() {
    let [beside_the_comment, ..] = publish(Comments::Together, 3).success();
    assert!(beside_the_comment > 0.999);
}

/// This shows that the second strategy is a real one.
#[test]
fn with_comments_apart_it_takes_a_fourth_server() {
    let [_, traced, ..] = publish(Comments::Apart, 4).success();
    assert!(traced > 0.999);
}

/// This shows that the fourth strategy is a real one, and that no other would notice such a flaw.
#[test]
fn a_server_that_permuted_both_tracks_alike_would_give_the_answers_away() {
    let order = |step: u16, author| {
        let seed = Digest::of(&step.to_le_bytes());
        let random = || permutation::from_seed(&seed, ROWS as usize);
        Some(if author < 3 { Vec::from_iter(0..ROWS) } else { random() })
    };
    let [others @ .., alike] = publish_with(Comments::Apart, order).success();
    assert!(
        alike > 0.95 && others.iter().all(|&share| share < MOST_BY_CHANCE),
        "{others:?} {alike}"
    );
}

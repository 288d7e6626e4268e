//! Writing and reading the text of a result in little memory. Its rankings can run to hundreds of megabytes.

use std::{iter::once, sync::Arc};

use bytes::Bytes;

use crate::{
    result::{Outcome, RoundResult, TrackOutcome},
    tally::Rankings,
};

/// No string can hold this, since its quotes would be escaped there.
const KEY: &str = "\"rankings\":";

/// The bytes of `result.json`, which are made as they are read. Only the text around the rankings is kept.
#[derive(Clone)]
pub struct ResultText {
    /// Each list of rankings, after the text that leads up to its opening bracket.
    lists: Arc<[(Bytes, Rankings)]>,
    end: Bytes,
}

impl ResultText {
    /// The text, in order. A chunk is either shared by all readers, or a few kilobytes long.
    pub fn chunks(&self) -> impl Iterator<Item = Bytes> + Send + use<> {
        let with_pairs = |(before, rankings): (Bytes, Rankings)| {
            once(before).chain(rankings.parts().enumerate().map(|(at, part)| pairs(&part, at == 0)))
        };
        let lists = self.lists.clone();
        (0..)
            .map_while(move |at: usize| lists.get(at).cloned())
            .flat_map(with_pairs)
            .chain(once(self.end.clone()))
    }
}

/// Part of a list of rankings, without the list's brackets.
fn pairs(part: &Rankings, is_first: bool) -> Bytes {
    let mut list = serde_json::to_vec(part).expect("it holds only numbers");
    list.pop();
    if let Some(bracket) = list.first_mut() {
        *bracket = b',';
    }
    Bytes::from(list).slice(usize::from(is_first)..)
}

impl RoundResult {
    /// The same bytes as [`to_bytes`](Self::to_bytes), for a reader who needs only some at a time.
    pub fn text(&self) -> ResultText {
        let mut hollow = self.clone();
        let taken = Vec::from_iter(hollow.rankings_mut().into_iter().map(std::mem::take));
        let text = serde_json::to_string(&hollow).expect("a result has only string keys") + "\n";
        let opening = format!("{KEY}[");
        let copy = |piece: &str| Bytes::from(piece.to_owned());
        let mut around = Vec::from_iter(text.split_inclusive(&opening).map(copy));
        let end = around.pop().unwrap_or_default();
        ResultText { lists: around.into_iter().zip(taken).collect(), end }
    }

    /// Reads what [`to_bytes`](Self::to_bytes) wrote. It is for a trusted source: other text may take much memory.
    ///
    /// serde holds all of a flattened struct as a tree, at 36 times the size of its text. So each list of rankings is
    /// read by itself, and only its number goes through that tree.
    pub fn from_bytes(bytes: &[u8]) -> serde_json::Result<Self> {
        let Ok(mut rest) = str::from_utf8(bytes) else { return serde_json::from_slice(bytes) };
        let (mut hollow, mut taken) = (String::new(), Vec::new());
        while let Some((before, after)) = rest.split_once(KEY) {
            let mut values = serde_json::Deserializer::from_str(after).into_iter::<Rankings>();
            let Some(Ok(rankings)) = values.next() else { return serde_json::from_slice(bytes) };
            hollow += &format!("{before}{KEY}[[[],{}]]", taken.len());
            taken.push(rankings);
            rest = after.get(values.byte_offset()..).unwrap_or_default();
        }
        let mut result: Self = serde_json::from_str(&(hollow + rest))?;
        let places = result.rankings_mut();
        // A key may be spelled in other ways, and then its list was not taken out.
        if places.len() != taken.len() {
            return serde_json::from_slice(bytes);
        }
        for place in places {
            let number = place.iter().next().map_or(usize::MAX, |(_, number)| number as usize);
            let Some(rankings) = taken.get(number) else { return serde_json::from_slice(bytes) };
            *place = rankings.clone();
        }
        Ok(result)
    }

    /// Lets go of this result's copy of each list of rankings that `other` has too.
    pub fn share_rankings_with(&mut self, other: &Self) {
        for (own, others) in self.rankings_mut().into_iter().zip(other.clone().rankings_mut()) {
            if own == others {
                *own = others.clone();
            }
        }
    }

    /// Every list of rankings, in the order of the text.
    fn rankings_mut(&mut self) -> Vec<&mut Rankings> {
        let Outcome::Published { tally, comments, by_track, .. } = &mut self.outcome else {
            return Vec::new();
        };
        let mut tallies = vec![tally];
        tallies.extend(comments.as_mut().map(|track| &mut track.tally));
        for track in by_track {
            if let TrackOutcome::Published { tally, .. } = &mut track.outcome {
                tallies.push(tally);
            }
        }
        let questions = tallies.into_iter().flat_map(|tally| &mut tally.questions);
        questions.filter_map(|question| question.rankings.as_mut()).collect()
    }
}

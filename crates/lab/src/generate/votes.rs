//! What members choose and write.

use parmix_protocol::ballot::Ballot;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::workload::{Question, Round};

/// Words for comments: many scripts and UTF-8 lengths, and text that would attack a page or a
/// spreadsheet. None holds the `#` that marks a known input.
const PHRASES: &[&str] = &[
    "Please keep the night buses running.",
    "The dues are too high for apprentices.",
    "Thank you to all the volunteers!",
    "More meetings outside the capital, please.",
    "Diolch yn fawr i bawb.",
    "Où est passé le rapport du trésorier ?",
    "Größere Räume für die Ortsgruppen.",
    "Dziękuję za możliwość głosowania.",
    "Ευχαριστώ για την ενημέρωση.",
    "Нужно больше собраний.",
    "نريد المزيد من الشفافية",
    "תודה רבה לכולם",
    "सभी सदस्यों को धन्यवाद",
    "希望明年继续网上投票。",
    "よろしくお願いします。",
    "🗳️ 👩🏽‍🔧 ✊",
    "cafe\u{301} \u{202e}reversed\u{202c}",
    "two\nlines,\t\"quoted\" \\",
    "nul\0",
    "<script>alert(1)</script>",
    "=1+1",
];
/// How many of the last phrases are such attacks.
const HOSTILE: usize = 5;
/// The length of a known input's mark: `#`, a member's number in hexadecimal, and a space.
const MARK_BYTES: usize = 10;
const COMMENTING: f64 = 0.35;
const BLANK: f64 = 0.04;

/// A Zipf distribution over some choices: the k-th most popular is picked 1/k as often as the first.
pub struct Popularity {
    ranking: Vec<u16>,
    cumulative: Vec<f64>,
}

impl Popularity {
    pub fn new(rng: &mut ChaCha8Rng, count: u16) -> Self {
        let mut ranking: Vec<u16> = (0..count).collect();
        ranking.shuffle(rng);
        let add = |sum: &mut f64, rank: u16| {
            *sum += 1.0 / f64::from(rank);
            Some(*sum)
        };
        Self { ranking, cumulative: (1..=count).scan(0.0, add).collect() }
    }

    pub fn rank_by_number(&mut self) {
        self.ranking.sort_unstable();
    }

    pub fn ranking(&self) -> &[u16] {
        &self.ranking
    }

    pub fn pick(&self, rng: &mut ChaCha8Rng) -> u16 {
        let point = rng.random::<f64>() * self.cumulative.last().unwrap_or(&0.0);
        let rank = self.cumulative.partition_point(|&sum| sum < point);
        self.ranking.get(rank).copied().unwrap_or_default()
    }
}

/// What the members like, and how much they write.
pub struct Tastes {
    questions: Vec<(Question, Popularity)>,
    /// The same for each constituency's own questions.
    local: Vec<Vec<(Question, Popularity)>>,
    round: Round,
    comment_bytes: usize,
    full_comments: bool,
    phrases: &'static [&'static str],
}

impl Tastes {
    pub fn new(rng: &mut ChaCha8Rng, round: &Round, full_comments: bool) -> Self {
        let mut liked = |questions: &[Question]| {
            Vec::from_iter(questions.iter().map(|&q| (q, Popularity::new(rng, q.options))))
        };
        let (ordinary, _) = PHRASES.split_at(PHRASES.len() - HOSTILE);
        Self {
            questions: liked(&round.questions),
            local: round.constituencies.iter().map(|it| liked(&it.questions)).collect(),
            round: round.clone(),
            comment_bytes: round.comment_bytes.into(),
            full_comments,
            phrases: if round.wording.is_some() { ordinary } else { PHRASES },
        }
    }

    /// Whether comments are long enough for the attacker to make its own unique.
    pub fn can_mark(&self) -> bool {
        self.comment_bytes >= MARK_BYTES
    }

    /// A member's vote. Its comment, given a `mark`, is the only one with that mark.
    pub fn vote(&self, rng: &mut ChaCha8Rng, member: u32, mark: Option<u32>) -> Ballot {
        let choices = self.questions.iter().map(|(q, options)| choose(rng, q, options)).collect();
        let local = self.local.get(self.round.constituency_of(member)).into_iter().flatten();
        let local = local.map(|(q, options)| choose(rng, q, options)).collect();
        Ballot { choices, local, comment: self.comment(rng, mark) }
    }

    fn comment(&self, rng: &mut ChaCha8Rng, mark: Option<u32>) -> String {
        let mut comment = mark.map(|mark| format!("#{mark:08x} ")).unwrap_or_default();
        let phrases = match () {
            () if self.full_comments => usize::MAX,
            () if self.questions.is_empty() || rng.random_bool(COMMENTING) => {
                rng.random_range(1..5)
            }
            () => 0,
        };
        for phrase in 0..phrases {
            if comment.len() >= self.comment_bytes {
                break;
            }
            comment.push_str(if phrase > 0 { " " } else { "" });
            comment.extend(self.phrases.choose(rng).copied());
        }
        comment.truncate(comment.floor_char_boundary(self.comment_bytes));
        if self.full_comments {
            comment.push_str(&".".repeat(self.comment_bytes - comment.len()));
        }
        comment
    }
}

fn choose(rng: &mut ChaCha8Rng, question: &Question, options: &Popularity) -> Vec<u16> {
    let picks = if rng.random_bool(BLANK) { 0 } else { rng.random_range(1..=question.max) };
    let mut chosen = Vec::new();
    while chosen.len() < picks.into() {
        let option = options.pick(rng);
        if !chosen.contains(&option) {
            chosen.push(option);
        }
    }
    if !question.ranked {
        chosen.sort_unstable();
    }
    chosen
}

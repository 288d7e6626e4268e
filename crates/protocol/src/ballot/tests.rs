use proptest::prelude::*;

use super::*;

fn question(options: usize, kind: Kind) -> Question {
    Question::new("?", (0..options).map(|o| o.to_string()), kind)
}

fn main_form() -> Form {
    let questions = vec![question(3, Kind::One), question(12, Kind::UpTo { max: 4 })];
    Form { questions, comment_bytes: 140, comments: Comments::Together, ..Form::default() }
}

fn ballot(choices: &[&[u16]], comment: &str) -> Ballot {
    Ballot {
        choices: choices.iter().map(|c| c.to_vec()).collect(),
        comment: comment.into(),
        local: vec![],
    }
}

fn any_answered_question() -> impl Strategy<Value = (Question, Vec<u16>)> {
    (1..40u16).prop_flat_map(|options| {
        let order = Just((0..options).collect::<Vec<_>>()).prop_shuffle();
        (0..3, 1..=options, 0..=options, order).prop_map(move |(kind, max, chosen, mut answer)| {
            let kind = [Kind::One, Kind::UpTo { max }, Kind::Ranked { max }][kind as usize];
            answer.truncate(kind.max().min(chosen.into()));
            if matches!(kind, Kind::UpTo { .. }) {
                answer.sort_unstable();
            }
            (question(options.into(), kind), answer)
        })
    })
}

fn any_filled_form() -> impl Strategy<Value = (Form, Ballot)> {
    let questions = prop::collection::vec(any_answered_question(), 0..5);
    (questions, "(\0|\\PC){0,20}", 1..40u16).prop_map(|(answered, comment, spare)| {
        let (questions, choices) = answered.into_iter().unzip();
        let comment_bytes = comment.len() as u16 + spare / 2 + u16::from(comment.is_empty());
        (
            Form { questions, comment_bytes, comments: Comments::Together, ..Form::default() },
            Ballot { choices, comment, local: vec![] },
        )
    })
}

#[test]
fn two_questions_and_a_140_byte_comment_take_five_points() {
    assert_eq!(main_form().width(), 5);
}

#[test]
fn the_layout_is_marker_answers_comment_fill() {
    let plaintext = main_form().encode(&ballot(&[&[2], &[0, 11]], "a\0")).unwrap();
    assert_eq!(plaintext[..5], [0b1111_0000, 0b0000_0010, b'a', 0, 0xFF]);
    assert_eq!(plaintext.len(), 150);
}

#[test]
fn every_ballot_of_a_small_form_has_exactly_one_plaintext() {
    let questions = vec![
        question(2, Kind::One),
        question(3, Kind::UpTo { max: 2 }),
        question(3, Kind::Ranked { max: 2 }),
        question(9, Kind::UpTo { max: 1 }),
    ];
    let form =
        Form { questions, comment_bytes: 0, comments: Comments::Together, ..Form::default() };
    let mut plaintext = [FILL; 30];
    let mut ballots = Vec::new();
    for fields in 0..=u16::MAX {
        plaintext[..2].copy_from_slice(&fields.to_be_bytes());
        ballots.extend(form.decode(&plaintext));
    }
    let valid = ballots.len();
    ballots.sort();
    ballots.dedup();
    assert_eq!((valid, ballots.len()), (3 * 7 * 10 * 10, 3 * 7 * 10 * 10));
}

#[test]
fn a_comment_over_the_limit_is_spoiled_though_it_fits() {
    let roomier = Form { comment_bytes: 141, ..main_form() };
    let plaintext = roomier.encode(&ballot(&[&[], &[]], &"x".repeat(141))).unwrap();
    assert_eq!(plaintext.len(), 150);
    assert_eq!(main_form().decode(&plaintext), None);
}

#[test]
fn ballots_that_break_the_form_are_refused_with_the_reason() {
    use BallotError::*;
    let refusal = |choices: &[&[u16]]| main_form().encode(&ballot(choices, "")).unwrap_err();
    assert_eq!(refusal(&[&[0]]), Answers { answers: 1, questions: 2 });
    assert_eq!(refusal(&[&[0, 1], &[]]), TooMany { question: 0, max: 1 });
    assert_eq!(refusal(&[&[3], &[]]), NoSuchOption { question: 0, option: 3 });
    assert_eq!(refusal(&[&[], &[4, 4]]), Repeated { question: 1, option: 4 });
    assert_eq!(refusal(&[&[], &[5, 4]]), Unsorted { question: 1 });
}

#[test]
fn unusable_forms_are_refused_with_the_reason() {
    use FormError::*;
    let check = |questions, comment_bytes| {
        Form { questions, comment_bytes, comments: Comments::Together, ..Form::default() }.check()
    };
    assert_eq!(check(vec![], 0), Err(Empty));
    assert_eq!(check(vec![question(0, Kind::One)], 0), Err(Options { question: 0, options: 0 }));
    for max in [0, 3] {
        let refusal = Max { question: 0, max: max.into(), options: 2 };
        assert_eq!(check(vec![question(2, Kind::Ranked { max })], 0), Err(refusal));
    }
    let electing = |seats| {
        let rule = Some(rule::Rule::seats(seats));
        check(vec![Question { rule, ..question(3, Kind::Ranked { max: 3 }) }], 0)
    };
    let refusal = || Err(Rule { question: 0, why: RuleError::Seats });
    assert_eq!([0, 1, 2, 3].map(electing), [refusal(), Ok(()), Ok(()), refusal()]);
    assert_eq!(check(vec![], 1919), Ok(()));
    assert_eq!(check(vec![], 1920), Err(TooWide(65)));
}

proptest! {
    #[test]
    fn a_ballot_survives_its_encoding((form, ballot) in any_filled_form()) {
        form.check()?;
        let plaintext = form.encode_even_if_empty(ConstituencyId(0), &ballot)?;
        prop_assert_eq!(plaintext.len(), 30 * form.width());
        prop_assert_eq!(form.decode(&plaintext), Some(ballot));
        prop_assert_eq!(form.decode(&form.spoiled()), None);
    }

    #[test]
    fn no_other_plaintext_gives_the_same_ballot(
        (form, ballot) in any_filled_form(),
        at: prop::sample::Index,
        change in 1..=u8::MAX,
    ) {
        let mut plaintext = form.encode_even_if_empty(ConstituencyId(0), &ballot)?;
        prop_assert_eq!(form.decode(&plaintext[..at.index(plaintext.len())]), None);
        *at.get_mut(&mut plaintext) ^= change;
        prop_assert_ne!(form.decode(&plaintext), Some(ballot));
    }
}

#[test]
fn with_comments_apart_each_track_has_whole_points_and_is_spoiled_alone() {
    let form = Form { comments: Comments::Apart, ..main_form() };
    assert_eq!([Track::Answers, Track::Comments].map(|track| form.columns(track)), [0..1, 1..6]);
    let choices = form.questions.iter().map(|_| vec![1]).collect();
    let ballot = Ballot { choices, comment: "a word".into(), local: vec![] };
    let mut plaintext = form.encode(&ballot).unwrap();
    assert_eq!(form.decode(&plaintext), Some(ballot.clone()));

    plaintext[30..].fill(0);
    assert_eq!(form.decode(&plaintext), None);
    assert_eq!(
        form.part(Track::Answers, ConstituencyId(0)).decode(&plaintext[..30]),
        Some(ballot.part(Track::Answers))
    );
    for lacking in [Form { comment_bytes: 0, ..form.clone() }, Form { questions: vec![], ..form }] {
        assert_eq!(lacking.check(), Err(FormError::NothingApart));
    }
}

#[test]
fn a_message_that_shows_nothing_is_refused_and_one_that_was_sent_is_not_spoiled() {
    let board = Form { questions: Vec::new(), ..main_form() };
    for nothing in ["", " ", "\r\n\t", "\u{a0}\u{3000}", "\u{200b}\u{feff}", "\0"] {
        let message = ballot(&[], nothing);
        assert_eq!(board.encode(&message), Err(BallotError::EmptyMessage), "{nothing:?}");
        let sent = board.encode_even_if_empty(ConstituencyId(0), &message).unwrap();
        assert_eq!(board.decode(&sent), Some(message));
        assert!(main_form().encode(&ballot(&[&[], &[]], nothing)).is_ok(), "a blank ballot is one");
    }
    assert!(board.encode(&ballot(&[], " ?")).is_ok());
}

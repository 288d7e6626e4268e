//! A result in the formats that spreadsheets and counting programs read.

use std::{fmt::Write, iter::once};

use parmix_protocol::{
    ballot::{Form, Question},
    constituency::ConstituencyId,
    result::RoundResult,
    tally::{Rankings, Tally},
};

use crate::cells::cell;
pub use crate::{
    cells::{BYTE_ORDER_MARK, defused, is_formula},
    counts::{ByHand, counts_csv},
};

/// The first line of a file of [`comment_csv`] lines. It begins with the [`BYTE_ORDER_MARK`].
pub const COMMENTS_HEADING: &str = "\u{feff}comment\r\n";

/// [`blt`] for a common question of a result, or for a local one, a few kilobytes at a time.
pub fn blt_of(
    form: &Form,
    result: &RoundResult,
    constituency: Option<ConstituencyId>,
    question: usize,
    seats: Option<usize>,
) -> Option<impl Iterator<Item = String> + Send + use<>> {
    let counted = result.outcome.tally_of(constituency)?.questions.get(question)?;
    let asked = form.questions_of(constituency).get(question)?;
    Some(blt_chunks(
        asked,
        counted.rankings.as_ref()?,
        result.withdrawn(constituency, question),
        seats,
    ))
}

/// One comment as a line of CSV.
pub fn comment_csv(comment: &str) -> String {
    cell(comment) + "\r\n"
}

/// The ballots of a ranked question as a BLT file, or `None` for any other question.
///
/// Blank answers are left out, since counting programs differ on them. Without `seats`, the file has
/// the question's own, or one.
pub fn blt(form: &Form, tally: &Tally, question: usize, seats: Option<usize>) -> Option<String> {
    let rankings = tally.questions.get(question)?.rankings.as_ref()?;
    Some(blt_of_rankings(form.questions.get(question)?, rankings, &[], seats))
}

/// [`blt`] for rankings that need not all be in a record.
pub fn blt_of_rankings(
    question: &Question,
    rankings: &Rankings,
    withdrawn: &[u16],
    seats: Option<usize>,
) -> String {
    blt_chunks(question, rankings, withdrawn, seats).collect()
}

const WITHOUT_RESERVED: &str =
    " (this file leaves out the reserved seats, so its winners may not be the true ones)";

fn blt_chunks(
    question: &Question,
    rankings: &Rankings,
    withdrawn: &[u16],
    seats: Option<usize>,
) -> impl Iterator<Item = String> + Send + use<> {
    let seats = seats.or(question.seats()).unwrap_or(1);
    let mut head = format!("{} {seats}\n", question.options.len());
    if !withdrawn.is_empty() {
        let negated = withdrawn.iter().map(|&option| format!("-{}", u32::from(option) + 1));
        head += &(Vec::from_iter(negated).join(" ") + "\n");
    }
    let mut tail = String::from("0\n");
    // The format has no place for reserved seats, and counting programs print the title above their winners.
    let has_reserved = question.rule.iter().any(|rule| !rule.reserved.is_empty());
    let title = format!("{}{}", &*question.title, if has_reserved { WITHOUT_RESERVED } else { "" });
    for name in question.options.iter().map(|option| &*option.title).chain([&*title]) {
        // The format has no escapes.
        tail += &format!("\"{}\"\n", name.replace('"', "'").replace(char::is_control, " "));
    }
    once(head).chain(rankings.parts().map(|part| blt_lines(&part))).chain(once(tail))
}

fn blt_lines(rankings: &Rankings) -> String {
    let mut lines = String::new();
    for (ranking, count) in rankings.iter() {
        let from_one = ranking.map(|option| u64::from(option) + 1);
        for number in once(count).chain(from_one) {
            // Writing to a string cannot fail.
            let _ = write!(lines, "{number} ");
        }
        lines += "0\n";
    }
    lines
}

#[cfg(test)]
mod tests {
    use parmix_protocol::{
        ballot::{Ballot, Comments, Kind},
        outcome::{Reserved, Rule},
    };

    use super::*;

    fn example() -> (Form, Tally) {
        let options = ["Ann \"A\"", "=Bo"];
        let question = |kind| Question::new("Chair, 2030", options, kind);
        let questions = vec![question(Kind::One), question(Kind::Ranked { max: 2 })];
        let form =
            Form { questions, comment_bytes: 0, comments: Comments::Together, ..Form::default() };
        let answers = [[vec![1], vec![1, 0]], [vec![], vec![1, 0]], [vec![1], vec![0]]];
        let ballots =
            answers.map(|choices| Some(Ballot { choices: choices.into(), ..<_>::default() }));
        let tally = Tally::of_outputs(&form, ballots);
        (form, tally)
    }

    fn counts_of(form: &Form, tally: &Tally) -> String {
        let digest = "0".repeat(64);
        let result = serde_json::json!({
            "round": digest, "inputs": 3, "outcome": "published", "tracks": [], "coin": digest, "tally": tally,
            "anonymity": [], "blamed": [],
        });
        counts_csv(
            form,
            &RoundResult::from_bytes(result.to_string().as_bytes()).unwrap(),
            &ByHand::new(),
        )
    }

    #[test]
    fn counts_are_listed_by_question_and_option() {
        let (form, tally) = example();
        let csv = counts_of(&form, &tally);
        let expected = [
            "question,title,option,text,count",
            r#"1,"Chair, 2030",1,"Ann ""A""",0"#,
            r#"1,"Chair, 2030",2,"'=Bo",2"#,
            r#"1,"Chair, 2030",,"(blank)",1"#,
            r#"2,"Chair, 2030",1,"Ann ""A""",1"#,
        ];
        assert_eq!(csv.lines().take(5).collect::<Vec<_>>(), expected);
    }

    #[test]
    fn counts_with_an_accent_begin_with_the_byte_order_mark() {
        let (mut form, tally) = example();
        form.questions[0].title = "Trésorier".into();
        assert!(counts_of(&form, &tally).starts_with("\u{feff}question,"));
    }

    #[test]
    fn no_part_of_a_title_can_become_a_formula() {
        let (mut form, tally) = example();
        form.questions[0].title = "Who;+2+2;".into();
        form.questions[0].options[0].title = "Bo;=2+2;Berg".into();
        assert!(counts_of(&form, &tally).contains(r#"1,"Who;'+2+2;",1,"Bo;'=2+2;Berg",0"#));
    }

    #[test]
    fn a_comment_cannot_become_a_formula_or_another_cell() {
        assert_eq!(comment_csv("\t\0 =cmd()"), "\"'   =cmd()\"\r\n");
        assert_eq!(comment_csv("a\",\n@b"), "\"a\"\",\n@b\"\r\n");
        assert_eq!(comment_csv("1+1 - fine"), "\"1+1 - fine\"\r\n");
    }

    #[test]
    fn only_a_ranked_question_has_a_blt_file_and_its_candidates_count_from_one() {
        let (form, tally) = example();
        let expected = "2 1\n1 1 0\n2 2 1 0\n0\n\"Ann 'A'\"\n\"=Bo\"\n\"Chair, 2030\"\n";
        assert_eq!(blt(&form, &tally, 1, None).as_deref(), Some(expected));
        assert_eq!((blt(&form, &tally, 0, None), blt(&form, &tally, 2, None)), (None, None));
    }

    #[test]
    fn a_blt_file_says_that_it_leaves_out_reserved_seats() {
        let (mut form, tally) = example();
        let reserved = vec![Reserved { category: "Young".into(), seats: 1, options: vec![0] }];
        form.questions[1].rule = Some(Rule { reserved, ..Rule::seats(1) });
        let file = blt(&form, &tally, 1, None).unwrap();
        assert!(file.lines().last().unwrap().contains("leaves out the reserved seats"));
    }
}

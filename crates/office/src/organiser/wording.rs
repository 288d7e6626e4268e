//! All that members will read, laid out for a body that must approve it.
//!
//! The translations of a text stand together and nothing is cut short, so that no language can
//! differ from the others unseen.

use std::{collections::BTreeMap, fmt};

use parmix_protocol::{
    ballot::{Comments, Form, Kind, Question},
    constituency::Constituency,
    manifest::Manifest,
    outcome::Decides,
    text::{Lines, Text},
};

use crate::plan::Role;

/// A manifest's title, descriptions, questions and help contact, in every language.
pub struct Wording<'a>(pub &'a Manifest);

impl fmt::Display for Wording<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Manifest { title, description, help, form, .. } = self.0;
        write_titled(f, "  ", title, description.as_ref())?;
        for (number, question) in (1..).zip(&form.questions) {
            write_question(f, &format!("Question {number}"), question, Some(form))?;
        }
        // A name that is the same in all languages is whole in the table of constituencies.
        let has_words =
            |it: &&Constituency| !it.questions.is_empty() || it.name.wordings().len() > 1;
        for constituency in form.constituencies.iter().filter(has_words) {
            writeln!(f, "  In the constituency")?;
            write_text(f, "    ", "", &constituency.name)?;
            for (number, question) in (1..).zip(&constituency.questions) {
                write_question(f, &format!("Local question {number}"), question, None)?;
            }
        }
        let colleges = form.colleges().iter().map(|college| ("The college", &college.name));
        let electors = self
            .0
            .electors
            .iter()
            .map(|it| ("Members who are left out read that it is for", &it.who));
        for (what, text) in colleges.chain(electors).filter(|(_, text)| text.wordings().len() > 1) {
            writeln!(f, "  {what}")?;
            write_text(f, "    ", "", text)?;
        }
        if self.0.withdrawals.is_some() {
            writeln!(
                f,
                "  Until the cutoff, the organiser can declare in public that a candidate has withdrawn."
            )?;
        }
        let (what, placed) = match form.comments {
            _ if !form.has_questions() => ("message", ""),
            Comments::Together => ("comment", ", beside its author's answers"),
            Comments::Apart => ("comment", ", apart from the answers and after them"),
        };
        match form.comment_bytes {
            0 => writeln!(f, "  No comment.")?,
            bytes => {
                writeln!(f, "  A {what} of up to {bytes} bytes, published as written{placed}.")?
            }
        }
        help.iter().try_for_each(|help| {
            writeln!(f, "  For help")?;
            write_text(f, "    ", "| ", help)
        })
    }
}

fn write_question(
    f: &mut fmt::Formatter<'_>,
    name: &str,
    question: &Question,
    form: Option<&Form>,
) -> fmt::Result {
    let mut how = match question.kind {
        Kind::One => "choose one".into(),
        Kind::UpTo { max } => format!("choose up to {max}"),
        Kind::Ranked { max } => format!("rank up to {max}"),
    };
    if let Some(seats) = question.seats() {
        how += &format!(", to elect {seats}");
    }
    if question.random_order {
        how += ", shown in random order";
    }
    writeln!(f, "  {name} ({how})")?;
    write_titled(f, "    ", &question.title, question.description.as_ref())?;
    for (number, option) in (1..).zip(&question.options) {
        let label = format!("    {number:>3}  ");
        write_titled(f, &label, &option.title, option.description.as_ref())?;
    }
    // The rule stands at the question's margin, where no title or description can imitate it.
    if question.rule.as_ref().is_some_and(|rule| matches!(rule.decides, Decides::Motion(_))) {
        let roles = question.options.iter().zip(Role::ALL);
        let roles = roles
            .map(|(option, role)| format!("\"{}\" is {}", visible(&option.title), role.in_words()));
        writeln!(f, "  Roles: {}.", Vec::from_iter(roles).join(", "))?;
    }
    match &question.rule {
        Some(rule) => writeln!(f, "  Outcome: {}", visible(&rule.in_words(question, form))),
        None => writeln!(f, "  Outcome: none is declared. The result gives only the counts."),
    }
}

/// A bar marks each line of a description, so that it cannot pass for an option.
fn write_titled(
    f: &mut fmt::Formatter<'_>,
    label: &str,
    title: &Text,
    description: Option<&Text>,
) -> fmt::Result {
    write_text(f, label, "", title)?;
    description.map_or(Ok(()), |text| write_text(f, &" ".repeat(label.len()), "| ", text))
}

fn write_text(f: &mut fmt::Formatter<'_>, label: &str, bar: &str, text: &Text) -> fmt::Result {
    let mut label = label.to_owned();
    for (language, wording) in text.wordings() {
        let language = language.map(|tag| format!("[{tag}] ")).unwrap_or_default();
        for line in wording.split('\n') {
            writeln!(f, "{label}{bar}{language}{}", visible(line))?;
            label = " ".repeat(label.len());
        }
    }
    Ok(())
}

/// Collapses spaces, as a page does, and spells out the characters that show as nothing.
fn visible(line: &str) -> String {
    let spell = |character: char| {
        // After a letter, the standard library escapes only what Unicode calls unprintable.
        let is_unprintable = format!("a{character}").escape_debug().to_string().contains("\\u{");
        if is_unprintable { format!("<U+{:04X}>", u32::from(character)) } else { character.into() }
    };
    Vec::from_iter(line.split_whitespace()).join(" ").chars().map(spell).collect()
}

/// What looks wrong in the wording, though the manifest is valid.
pub fn warnings(manifest: &Manifest) -> Vec<String> {
    let mut warnings = vec![];
    if manifest.help.is_none() {
        warnings
            .push("Members are not told whom to ask when something goes wrong. Set help.".into());
    }
    let common = (1..).zip(&manifest.form.questions);
    let mut named =
        Vec::from_iter(common.map(|(number, question)| (format!("question {number}"), question)));
    for Constituency { name, questions, .. } in &manifest.form.constituencies {
        for (number, question) in (1..).zip(questions) {
            named.push((format!("local question {number} in {}", visible(name)), question));
        }
    }
    for (name, question) in named {
        warnings.extend(confusable(question).map(|(first, second, title)| {
            format!(
                "Options {first} and {second} of {name} are both called \"{title}\". \
                 Check that no translation has swapped them."
            )
        }));
    }
    let prose = manifest.texts().filter(|(_, lines)| *lines == Lines::Many);
    let prose = Vec::from_iter(prose.flat_map(|(text, _)| text.wordings()).map(|it| it.1));
    let mentions = |part: &str| prose.iter().any(|wording| wording.contains(part));
    let marks = ["](", "<a ", "http://", "javascript:", "mailto:"];
    if marks.into_iter().any(mentions) {
        warnings.push(
            "A description has a link that will show as plain text. Write out an https:// address \
             or an email address, with no markup."
                .into(),
        );
    }
    let origin = |url: &str| Vec::from_iter(url.split('/').take(3)).join("/");
    if manifest.nodes().any(|node| mentions(&origin(&node.url))) {
        warnings.push(
            "A description links to a node, which could answer with a false page that asks for a \
             member's link. Link to a site of your own."
                .into(),
        );
    }
    warnings
}

/// Two options that share a title, in the same language or in two. They are numbered from 1.
fn confusable(question: &Question) -> Option<(usize, usize, String)> {
    let mut owners = BTreeMap::new();
    (1..).zip(&question.options).find_map(|(number, option)| {
        option.title.wordings().into_iter().find_map(|(_, title)| {
            let first = *owners.entry(visible(title).to_lowercase()).or_insert(number);
            (first != number).then(|| (first, number, visible(title)))
        })
    })
}

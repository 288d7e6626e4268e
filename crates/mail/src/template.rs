//! A mail's subject and body, as Jinja templates of plain text.

use minijinja::{Environment, UndefinedBehavior, Value};

use crate::Error;

/// The two are parted before they are filled in, so that no member's text can move from one to the other.
pub struct Template(Environment<'static>);

impl Template {
    /// Reads a line `Subject: ...`, an empty line, and the body.
    pub fn parse(text: &str) -> Result<Self, Error> {
        let mut lines = text.lines();
        let subject = lines.next().and_then(|line| line.strip_prefix("Subject:"));
        let (Some(subject), Some("")) = (subject, lines.next().map(str::trim)) else {
            let advice = "it must begin with a line \"Subject: ...\", and then an empty line";
            return Err(Error::Template(advice.into()));
        };
        // Two empty lines stand for the head, so that an error names the file's own line.
        let body = format!("\n\n{}", Vec::from_iter(lines).join("\n"));
        let mut parts = Environment::new();
        parts.set_undefined_behavior(UndefinedBehavior::SemiStrict);
        parts.add_template_owned("subject", subject.to_owned()).map_err(wrong)?;
        parts.add_template_owned("body", body).map_err(wrong)?;
        Ok(Self(parts))
    }

    /// The subject and the body.
    pub fn render(&self, values: &Value) -> Result<(String, String), Error> {
        let part = |name| self.0.get_template(name)?.render(values);
        let (subject, body) = (part("subject").map_err(wrong)?, part("body").map_err(wrong)?);
        Ok((header_text(&subject), format!("{}\n", body.trim())))
    }
}

fn wrong(error: minijinja::Error) -> Error {
    Error::Template(error.to_string())
}

/// One line without control characters, short enough that no server refuses it even if it cannot be folded.
pub(crate) fn header_text(text: &str) -> String {
    const MAX_CHARS: usize = 200;
    let words = text.split(|it: char| it.is_control() || it.is_whitespace());
    let line = Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ");
    line.chars().take(MAX_CHARS).collect()
}

//! What a workbook's number format shows of a cell (ECMA-376, part 1, 18.8.31).
//!
//! Postcodes and membership numbers get their zeros and fixed text from a format. Decimal places and groups of
//! thousands look different in each country, so an amount is read as its plain value, and is never rounded.

use std::{cmp::Ordering, str::Chars};

const COLOURS: [&str; 9] =
    ["black", "blue", "cyan", "green", "magenta", "red", "white", "yellow", "color"];

/// A format in which every sign is understood.
pub struct Format(Vec<Section>);

/// What stands between two semicolons.
#[derive(Default)]
struct Section {
    /// It applies to numbers that compare with the bound in one of these ways.
    condition: Option<(&'static [Ordering], f64)>,
    pieces: Vec<Piece>,
}

#[derive(Clone, Copy, PartialEq)]
enum Piece {
    Fixed(char),
    /// The place of a digit, with what it shows if the number has none for it.
    Digit(Option<char>),
    /// `General`.
    Number,
    /// `@`.
    Text,
    /// A sign that only an amount has: a decimal point, a comma, a percentage, a fraction or an exponent.
    Amount(char),
}

impl Format {
    pub fn parse(code: &str) -> Option<Self> {
        let (mut sections, mut section, mut rest) = (Vec::new(), Section::default(), code.chars());
        while let Some(sign) = rest.next() {
            let pieces = &mut section.pieces;
            match sign.to_ascii_lowercase() {
                ';' => sections.push(std::mem::take(&mut section)),
                '[' => section.take_brackets(until(&mut rest, ']')?)?,
                '"' => pieces.extend(until(&mut rest, '"')?.chars().map(Piece::Fixed)),
                '\\' => pieces.push(Piece::Fixed(rest.next()?)),
                // These only align the cell: a gap as wide as the next character, and a filling.
                '_' => pieces.push(rest.next().map(|_| Piece::Fixed(' '))?),
                '*' => _ = rest.next()?,
                '0' => pieces.push(Piece::Digit(Some('0'))),
                '?' => pieces.push(Piece::Digit(Some(' '))),
                '#' => pieces.push(Piece::Digit(None)),
                '@' => pieces.push(Piece::Text),
                '.' | ',' | '%' | '/' => pieces.push(Piece::Amount(sign)),
                'e' if rest.as_str().starts_with(['+', '-']) => pieces.push(Piece::Amount(sign)),
                'g' if String::from_iter(rest.by_ref().take(6)).eq_ignore_ascii_case("eneral") => {
                    pieces.push(Piece::Number);
                }
                // These are parts of dates and times.
                'b' | 'd' | 'e' | 'g' | 'h' | 'm' | 's' | 'y' => return None,
                _ => pieces.push(Piece::Fixed(sign)),
            }
        }
        sections.push(section);
        Some(Self(sections))
    }

    /// None if it is not certain what a spreadsheet shows, or if that is not this number.
    pub fn number(&self, number: f64) -> Option<String> {
        let sections = self.0.iter().filter(|it| self.0.len() == 1 || !it.has(Piece::Text));
        let (first, plain) = (sections.clone().next()?, number.to_string());
        let section = sections.clone().find(|section| section.applies_to(number))?;
        let is_whole = number >= 0.0 && number.fract() == 0.0;
        if is_whole && !section.pieces.iter().any(|it| matches!(it, Piece::Amount(_))) {
            section.filled(&plain)
        } else {
            (!first.is_of_a_code() && !section.is_of_a_code()).then_some(plain)
        }
    }

    /// None if the format adds nothing to the text.
    pub fn text(&self, text: &str) -> Option<String> {
        let section = self.0.last().filter(|it| it.has(Piece::Text))?;
        section.filled(text).filter(|shown| shown != text.trim())
    }
}

impl Section {
    fn take_brackets(&mut self, inside: &str) -> Option<()> {
        use Ordering::{Equal, Greater, Less};
        if let Some(tag) = inside.strip_prefix('$') {
            // A currency's sign, and then a language.
            self.pieces.extend(tag.split('-').next()?.chars().map(Piece::Fixed));
        } else if !COLOURS
            .contains(&inside.to_lowercase().trim_end_matches(char::is_numeric).trim())
        {
            let bound = inside.trim_start_matches(['<', '=', '>']);
            let ways: &[_] = match inside.strip_suffix(bound)? {
                "<" => &[Less],
                "<=" => &[Less, Equal],
                "=" => &[Equal],
                "<>" => &[Less, Greater],
                ">=" => &[Equal, Greater],
                ">" => &[Greater],
                _ => return None,
            };
            self.condition = Some((ways, bound.trim().parse().ok()?));
        }
        Some(())
    }

    fn applies_to(&self, number: f64) -> bool {
        self.condition.is_none_or(|(ways, bound)| ways.contains(&number.total_cmp(&bound)))
    }

    fn has(&self, piece: Piece) -> bool {
        self.pieces.contains(&piece)
    }

    /// Whether it adds leading zeros, letters or digits, which a plain value would lose.
    fn is_of_a_code(&self) -> bool {
        let digits =
            self.pieces.iter().filter(|it| !matches!(it, Piece::Fixed(_) | Piece::Amount(',')));
        // A spreadsheet's own fractions have the places `?`. With others, a number such as 24/0315 was meant.
        let has_slash = self.has(Piece::Amount('/')) && !self.has(Piece::Digit(Some(' ')));
        has_slash
            || digits.take(2).eq(&[Piece::Digit(Some('0')); 2])
            || self.pieces.iter().any(|it| matches!(it, Piece::Fixed(it) if it.is_alphanumeric()))
    }

    /// Puts the value into the places from the right. The first takes all that the others have no room for.
    fn filled(&self, value: &str) -> Option<String> {
        let first = self.pieces.iter().position(|it| !matches!(it, Piece::Fixed(_)))?;
        let (mut backwards, mut rest) = (Vec::new(), value.chars().rev());
        for (at, &piece) in self.pieces.iter().enumerate().rev() {
            match piece {
                Piece::Fixed(character) => backwards.push(character),
                Piece::Digit(filling) => backwards.extend(rest.next().or(filling)),
                Piece::Number | Piece::Text => backwards.extend(rest.by_ref()),
                Piece::Amount(_) => return None,
            }
            if at == first {
                backwards.extend(rest.by_ref());
            }
        }
        Some(String::from_iter(backwards.into_iter().rev()).trim().to_owned())
    }
}

/// Takes the text before `end`, and `end` itself.
fn until<'a>(rest: &mut Chars<'a>, end: char) -> Option<&'a str> {
    let (inside, after) = rest.as_str().split_once(end)?;
    *rest = after.chars();
    Some(inside)
}

#[test]
fn a_number_is_padded_as_its_format_shows_it_and_never_rounded() {
    for (number, format, shown) in [
        (2134.0, "00000", "02134"),
        (21340001.0, r"00000\-0000", "02134-0001"),
        (1041.0, r#""M"00"#, "M1041"),
        (1041.5, "0", "1041.5"),
        (1041.0, "#,##0.00", "1041"),
        (1041.0, "General", "1041"),
        (123456789012.0, "@", "123456789012"),
        (1067.0, "[$-407]00000", "01067"),
        (315.0, r#"[$-409]"M"0000"#, "M0315"),
        (315.0, "[$M-409]0000", "M0315"),
        (315.0, "00000;@", "00315"),
        (315.0, "00000_);[Red](00000)", "00315"),
        (315.0, "[Color 10]* #00000", "00315"),
        (315.0, r#""M-"General"#, "M-315"),
        (315.0, r#""a;b"???0\x"#, "a;b 315x"),
        (240315.0, r#"00"/"0000"#, "24/0315"),
        (315.0, r"000\.000\-00", "000.003-15"),
        (2134.0, r"[<=99999]00000;00000\-0000", "02134"),
        (21340001.0, r"[<=99999]00000;00000\-0000", "02134-0001"),
        (612345678.0, r###"0#" "##" "##" "##" "##"###, "06 12 34 56 78"),
        (-12.5, r#"_-* #,##0\ "€"_-;\-* #,##0\ "€"_-;_-* "-"\ "€"_-;_-@_-"#, "-12.5"),
        (0.25, "0%", "0.25"),
        (1.5, "# ?/?", "1.5"),
    ] {
        let read = Format::parse(format).and_then(|it| it.number(number));
        assert_eq!(read.as_deref(), Some(shown), "{format}");
    }
    let text = |format| Format::parse(format)?.text("0315");
    assert_eq!([r#""M"@"#, "0;0;0;_-@_-", "00000"].map(text), [Some("M0315".into()), None, None]);
}

#[test]
fn a_format_that_is_not_understood_gives_no_number() {
    for format in [
        r#""M"#,
        r##""M"#,##0"##,
        "000.000",
        "00/0000",
        "##/####",
        "0,000",
        "[DBNum1]0",
        "[>400]0",
        ";;;",
        r#""Yes""#,
    ] {
        assert_eq!(Format::parse(format).and_then(|it| it.number(315.0)), None, "{format}");
    }
}

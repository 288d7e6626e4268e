//! Times as people write them. A time must name its zone, since the bodies may not share one.

use anyhow::{Context, Result, bail, ensure};
use jiff::{
    SignedDuration, Zoned,
    fmt::temporal::{DateTimeParser, Pieces},
    tz::{Disambiguation, TimeZone},
};

/// A date and time with its zone or offset, in milliseconds since 1970.
pub fn absolute(text: &str) -> Result<u64> {
    let ms = zoned(text)?.timestamp().as_millisecond();
    ms.try_into().ok().with_context(|| format!("{text:?} is before 1970"))
}

/// A date and time in the zone or offset that it was written in. It must mean exactly one moment.
pub fn zoned(text: &str) -> Result<Zoned> {
    let advice = || {
        format!(
            "{text:?} is not a time; write \"2030-03-01 20:00[Europe/Oslo]\" or \"2030-03-01 20:00+01:00\""
        )
    };
    let text = text.trim();
    let pieces = Pieces::parse(text).ok().with_context(advice)?;
    let Some(time) = pieces.time() else {
        bail!(
            "{text:?} has no time of day, so it could mean the start of that day or its end; write \
             \"{} 23:59[Europe/Oslo]\", with your own time and zone",
            pieces.date()
        );
    };
    let Some(zone) = pieces.to_time_zone().ok().with_context(advice)? else {
        let offset = pieces.to_numeric_offset().with_context(advice)?;
        return Ok(pieces.date().to_datetime(time).to_zoned(TimeZone::fixed(offset))?);
    };
    let is_ambiguous = zone.to_ambiguous_timestamp(pieces.date().to_datetime(time)).is_ambiguous();
    ensure!(
        !is_ambiguous || pieces.offset().is_some(),
        "the clocks change at {text:?}, so that time comes twice or not at all; choose another, or give its \
         offset in place of the zone, as in \"2030-03-01 20:00+01:00\""
    );
    let parser = DateTimeParser::new().disambiguation(Disambiguation::Reject);
    parser.parse_zoned(text).ok().with_context(|| {
        format!("the offset in {text:?} is not that zone's at that time; give only one of the two")
    })
}

/// A length of time with its unit, in milliseconds.
pub fn duration(text: &str) -> Result<u64> {
    let duration = text.parse::<SignedDuration>().ok();
    duration.and_then(|it| it.as_millis().try_into().ok()).with_context(|| {
        format!("{text:?} is not a length of time; write \"30 minutes\" or \"1 hour\"")
    })
}

#[test]
fn a_time_that_means_no_single_moment_is_refused_with_the_cause() {
    for (text, why) in [
        ("2030-03-08[Europe/Oslo]", "no time of day"),
        ("2030-03-08", "no time of day"),
        ("2030-03-31 02:30[Europe/Oslo]", "the clocks change"),
        ("2030-10-27 02:30[Europe/Oslo]", "the clocks change"),
        ("2030-07-01 12:00+01:00[Europe/Oslo]", "not that zone's"),
        ("2030-07-01 12:00[Europe/Olso]", "is not a time"),
    ] {
        let complaint = absolute(text).unwrap_err().to_string();
        assert!(complaint.contains(why), "{complaint}");
    }
    let [first, second] = ["+02:00", "+01:00"]
        .map(|offset| absolute(&format!("2030-10-27 02:30{offset}[Europe/Oslo]")).unwrap());
    assert_eq!(second - first, 3_600_000);
}

//! Parses a time as people type it.

use std::path::Path;

use jiff::{
    Span, Timestamp,
    civil::{DateTime, Time},
    fmt::temporal::DateTimeParser,
    tz::{Disambiguation, TimeZone},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RestoreTime {
    Latest,
    UnixTimeMs(u64),
}

/// `local_zone` is `None` if this machine's zone is unknown.
fn parse_timestamp(text: &str, now: Timestamp, local_zone: Option<TimeZone>) -> Result<Timestamp, String> {
    // `date` and Git put a space before the offset.
    let compact_text = text.replace(" +", "+").replace(" -", "-");
    // Every other parser discards an annotation.
    if text.contains('[') {
        let time =
            DateTimeParser::new().disambiguation(Disambiguation::Reject).parse_zoned_datetime(&compact_text);
        return time.map(|time| time.timestamp()).map_err(|error| {
            format!("expected one instant in a known zone, as in 2027-01-09T18:00[Europe/Paris]: {error}")
        });
    }
    if let Ok(timestamp) = compact_text.parse() {
        return Ok(timestamp);
    }
    let utc_text = text.strip_suffix("UTC").or_else(|| text.strip_suffix("utc")).map(str::trim_end);
    let zone = utc_text.map_or(local_zone, |_| Some(TimeZone::UTC));
    let (text, now) =
        (utc_text.unwrap_or(text), now.to_zoned_datetime(zone.clone().unwrap_or(TimeZone::UTC)));
    if let Ok(pieces) = DateTimeParser::new().parse_pieces(&text.replace(" +", "+").replace(" -", "-"))
        && let Some(offset) = pieces.to_numeric_offset()
    {
        let timestamp = offset.to_timestamp(pieces.date().to_datetime(pieces.time().unwrap_or_default()));
        return timestamp.ok().filter(|_| offset.is_zero()).ok_or(format!("the offset {offset} is not UTC"));
    }
    let time_of_day = ["%H:%M", "%H:%M:%S%.f"].iter().find_map(|format| Time::strptime(format, text).ok());
    if let (None, Ok(span)) = (time_of_day, text.parse::<Span>()) {
        return match span.is_negative() {
            true => now.checked_add(span).map(|time| time.timestamp()).map_err(|error| error.to_string()),
            false => Err(format!("expected a time in the past, such as \"{text} ago\"")),
        };
    }
    let time_today = time_of_day.map(|time| now.date().to_datetime(time));
    let date_time = time_today.or(text.parse::<DateTime>().ok()).ok_or(
        "expected latest, 2027-01-09T17:00:00Z, \"10 minutes ago\", or in local time \"2027-01-09 18:00\" or 18:00",
    )?;
    let zone =
        zone.ok_or("TZ or /etc/localtime names no zone with known rules; add the offset, as in +01:00")?;
    let timestamp = zone.to_ambiguous_timestamp(date_time).unambiguous();
    timestamp.map_err(|_| {
        "a change of the local offset skips or repeats that time; add its offset, as in +01:00".into()
    })
}

fn parse_relative_to(
    text: &str,
    now: Timestamp,
    local_zone: Option<TimeZone>,
) -> Result<RestoreTime, String> {
    if text.trim().eq_ignore_ascii_case("latest") {
        return Ok(RestoreTime::Latest);
    }
    let time_ms = parse_timestamp(text.trim(), now, local_zone)?.as_millisecond().try_into();
    time_ms.map(RestoreTime::UnixTimeMs).map_err(|_| "expected a time after 1970".into())
}

/// A machine that configures no zone, such as a container, is in UTC.
fn find_local_zone() -> Option<TimeZone> {
    let is_configured =
        std::env::var_os("TZ").is_some() || Path::new("/etc/localtime").symlink_metadata().is_ok();
    if is_configured { TimeZone::try_system().ok() } else { Some(TimeZone::UTC) }
}

pub fn parse_restore_time(text: &str) -> Result<RestoreTime, String> {
    parse_relative_to(text, Timestamp::now(), find_local_zone())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_names_the_same_time_and_an_ambiguous_one_is_refused() {
        let expected: Timestamp = "2027-01-09T08:00:00Z".parse().unwrap();
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let now = "2027-01-09T09:30:00Z".parse::<Timestamp>().unwrap();
        let parse_text = |text| parse_relative_to(text, now, Some(zone.clone()));
        for text in [
            "2027-01-09T08:00:00Z",
            "2027-01-09T08:00:00.000z",
            "2027-01-09 08:00 UTC",
            "2027-01-09 09:00:00 +0100",
            "2027-01-09T03:00-05:00",
            "2027-01-09T17:00[+09:00]",
            "2027-01-09 08:00[UTC]",
            "2027-01-09 08:00:00 +0000 UTC",
            " 2027-01-09 09:00 ",
            "09:00",
            "9:00",
            "9:00:00",
            "08:00:00 UTC",
            "90 minutes ago",
            "1h 30m ago",
            "-90m",
        ] {
            let expected = RestoreTime::UnixTimeMs(expected.as_millisecond() as u64);
            assert_eq!(parse_text(text), Ok(expected), "{text}");
        }
        assert_eq!(parse_text("Latest"), Ok(RestoreTime::Latest));
        for (text, expected_message) in [
            ("2026-10-25 02:30", "add its offset"),
            ("10m", "\"10m ago\""),
            ("1969-01-01T00:00Z", "after 1970"),
            ("01/09/2027", "expected latest"),
            ("2027-01-09 08:00 EST", "expected latest"),
            ("", "expected latest"),
            ("2027-01-09T17:00[Asia/Nowhere]", "known zone"),
            ("2027-01-09T17:00+01:00[+09:00]", "one instant"),
            ("2027-01-09T17:00[+09:00] UTC", "one instant"),
            ("2027-01-09T17:00+09:00 UTC", "is not UTC"),
        ] {
            assert!(parse_text(text).unwrap_err().contains(expected_message), "{text}");
        }
    }

    #[test]
    fn only_a_local_time_needs_the_local_zone() {
        let now: Timestamp = "2027-01-09T09:30:00Z".parse().unwrap();
        for text in ["2027-01-09 09:00", "09:00"] {
            assert!(parse_relative_to(text, now, None).unwrap_err().contains("add the offset"), "{text}");
        }
        for text in ["2027-01-09 10:00 +01:00", "09:00 UTC", "30 minutes ago"] {
            let expected = RestoreTime::UnixTimeMs(now.as_millisecond() as u64 - 30 * 60_000);
            assert_eq!(parse_relative_to(text, now, None), Ok(expected), "{text}");
        }
    }
}

//! Parses a time as people type it.

use jiff::{
    Span, Timestamp, ZonedDateTime,
    civil::{DateTime, Time},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RestoreTime {
    Latest,
    UnixTimeMs(u64),
}

fn parse_timestamp(text: &str, now: &ZonedDateTime) -> Result<Timestamp, String> {
    let utc_text = text.strip_suffix("UTC").or_else(|| text.strip_suffix("utc")).map(str::trim_end);
    let zone = utc_text.map_or_else(|| now.time_zone().clone(), |_| jiff::tz::TimeZone::UTC);
    let text = utc_text.unwrap_or(text);
    // `date` and Git put a space before the offset.
    if let Ok(timestamp) = text.replace(" +", "+").replace(" -", "-").parse() {
        return Ok(timestamp);
    }
    let time_of_day = ["%H:%M", "%H:%M:%S%.f"].iter().find_map(|format| Time::strptime(format, text).ok());
    if let (None, Ok(span)) = (time_of_day, text.parse::<Span>()) {
        return match span.is_negative() {
            true => now.checked_add(span).map(|time| time.timestamp()).map_err(|error| error.to_string()),
            false => Err(format!("expected a time in the past, such as \"{text} ago\"")),
        };
    }
    let time_today = time_of_day.map(|time| now.with_time_zone(zone.clone()).date().to_datetime(time));
    let date_time = time_today.or(text.parse::<DateTime>().ok()).ok_or(
        "expected latest, 2027-01-09T17:00:00Z, \"10 minutes ago\", or in local time \"2027-01-09 18:00\" or 18:00",
    )?;
    let timestamp = zone.to_ambiguous_timestamp(date_time).unambiguous();
    timestamp.map_err(|_| {
        "a change of the local offset skips or repeats that time; add its offset, as in +01:00".into()
    })
}

fn parse_relative_to(text: &str, now: &ZonedDateTime) -> Result<RestoreTime, String> {
    if text.trim().eq_ignore_ascii_case("latest") {
        return Ok(RestoreTime::Latest);
    }
    let time_ms = parse_timestamp(text.trim(), now)?.as_millisecond().try_into();
    time_ms.map(RestoreTime::UnixTimeMs).map_err(|_| "expected a time after 1970".into())
}

pub fn parse_restore_time(text: &str) -> Result<RestoreTime, String> {
    parse_relative_to(text, &ZonedDateTime::now())
}

#[cfg(test)]
mod tests {
    use jiff::tz::TimeZone;

    use super::*;

    #[test]
    fn each_form_names_the_same_time_and_an_ambiguous_one_is_refused() {
        let expected: Timestamp = "2027-01-09T08:00:00Z".parse().unwrap();
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let now = "2027-01-09T09:30:00Z".parse::<Timestamp>().unwrap().to_zoned_datetime(zone);
        for text in [
            "2027-01-09T08:00:00Z",
            "2027-01-09T08:00:00.000z",
            "2027-01-09 08:00 UTC",
            "2027-01-09 09:00:00 +0100",
            "2027-01-09T03:00-05:00",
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
            assert_eq!(parse_relative_to(text, &now), Ok(expected), "{text}");
        }
        assert_eq!(parse_relative_to("Latest", &now), Ok(RestoreTime::Latest));
        for (text, expected_message) in [
            ("2026-10-25 02:30", "add its offset"),
            ("10m", "\"10m ago\""),
            ("1969-01-01T00:00Z", "after 1970"),
            ("01/09/2027", "expected latest"),
            ("2027-01-09 08:00 EST", "expected latest"),
            ("", "expected latest"),
        ] {
            assert!(parse_relative_to(text, &now).unwrap_err().contains(expected_message), "{text}");
        }
    }
}

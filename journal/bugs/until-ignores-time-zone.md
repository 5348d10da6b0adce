# `plan-restore --until` ignores a named time zone

Status: fixed
Scripts: followup/until-ignores-time-zone

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** `18:00[Asia/Tokyo]` was read as local time, and a local time under `TZ=CET-1CEST` as UTC. The restore had hours of the writes that it was to discard.
- **Cause:** jiff's parser of civil times discards an annotation, and its current time falls back to UTC if it cannot read the system's zone.
- **Fix:** Text with an annotation goes only to the zoned parser, which refuses an unknown zone, a conflicting offset and an ambiguous time. A local time is refused if `TZ` or `/etc/localtime` is set and unreadable. An offset before `UTC` must be zero. Refusing every failure of `try_system` lost, because a container without either is in UTC. No other command parses a time.
- **Test:** `a_time_in_an_unknown_zone_is_refused` in `replication/archive.rs`, and the tests of `restore_time.rs`.

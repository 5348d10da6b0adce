# An archiver that alone cannot reach one store copies nothing for up to 80 s after the other archiver dies

Status: fixed
Scripts: none

- **Found by:** the model that fixed [the case of a store that is down](backoff-outlasts-other-archiver.md), by reading. 0.3.0 has no backoff.
- **Cause:** The archive looked the same whether the other archiver had stopped or was copying a backlog.
- **Fix:** An archiver that reaches every store rewrites `last-round/heartbeat.marker` every 3 s of a long round. The backoff ends after 10 s without a round or a heartbeat. On real processes, with the other archiver killed after 50 s, the takeover took 10 s instead of 22 s.
- **Option that lost:** Ending the backoff after 10 s without a round, which would starve a healthy archiver with long rounds.
- **Cost:** Those PUTs, and one GET for each round interval of a backoff.
- **Test:** `a_writer_has_stopped_once_neither_a_round_nor_a_heartbeat_follows` covers the rule, but not its use by the archiver. It fails if the rule ignores the heartbeat, or never reports a stop.

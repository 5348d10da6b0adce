# An archiver that alone cannot reach one store copies nothing for up to 80 s after the other archiver dies

Status: open
Rank: 4
Scripts: none

- **Found by:** the model that fixed [the case of a store that is down](backoff-outlasts-other-archiver.md), by reading. 0.3.0 has no backoff.
- **Cause:** The archive looks the same whether the other archiver has stopped or is copying a backlog.
- **Tried:** Ending the backoff after 10 s without a round, which would starve a healthy archiver with long rounds.
- **Test:** None.

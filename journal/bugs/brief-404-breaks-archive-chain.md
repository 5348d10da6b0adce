# A brief 404 for the newest round makes the archiver discard every chain and base, without its gap alert

Status: fixed
Scripts: reports/brief-404-breaks-archive-chain

- **Found by:** a model tester, on real processes.
- **Symptom:** A server listed new objects for 3 s while it answered 404 for them. The archiver ended every chain, and took new bases.
- **Cause:** One 404 for the last round counted as permanent damage.
- **Fix:** The archiver reads a last round that is missing or unreadable again for 60 s, and only then takes it for damaged. It logs and counts that gap.
- **Options that lost:** Waiting in every read: `verify` would take a minute for each object that is really lost.
- **Cost:** After a real loss of a listed last round, the archive stops for 60 s.
- **Test:** `a_listed_last_round_is_damaged_only_if_it_stays_missing`.

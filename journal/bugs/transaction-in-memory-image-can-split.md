# A fleet's transaction that starts on a dead stream of a resumed memory image can split

Status: fixed
Scripts: none

- **Found by:** a model, by reading, while it fixed [the related case](../java-memory-images.md).
- **Symptom:** A copy drew an ID while a dead stream appeared open, and committed on new streams. The original could release that sequence number while the commit was half delivered.
- **Cause:** Any proven stream that appeared open counted as proof, even if the transaction never used it.
- **Fix:** Each vote is bound to the stream that is open when the commit begins. A commit under an unproven ID needs a vote on a proven stream, which a dead one never delivers. Otherwise it rolls back retryably. The first version probed another store's proven stream instead, which [stalled the commit if that store was silent](unused-silent-store-stalls-commit.md).
- **Test:** `MemoryImageTest.commitOnNewStreamsNeitherTrustsNorAwaitsAnUnusedOne`. No real image was taken.

# A fleet's transaction that starts on a dead stream of a resumed memory image can split

Status: fixed
Scripts: none

- **Found by:** a model, by reading, while it fixed [the related case](../java-memory-images.md).
- **Symptom:** A copy drew an ID while a dead stream appeared open, and committed on new streams. The original could release that sequence number while the commit was half delivered.
- **Cause:** Any proven stream that appeared open counted as proof, even if the transaction never used it.
- **Fix:** Each vote is bound to the stream that is open when the commit begins. A commit under an unproven ID needs a vote on a proven stream, which a dead one never delivers. Otherwise it first needs a response on another store's proven stream, or rolls back retryably. Refusing at once lost, because it fails the first booking on two stores beside an idle third. Cost: one round trip in that case.
- **Test:** `MemoryImageTest.commitOnNewStreamsNeedsAResponseOnAnOlderOne`. No real image was taken.

# A fleet's transaction that starts on a dead stream of a resumed memory image can split

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, by reading, while it fixed the related case.
- **Symptom:** The copy draws an ID before it notices that its streams are dead, and the original releases that sequence number while the commit is half delivered. [The design](../java-memory-images.md) describes the window.
- **Tried:** nothing yet.
- **Test:** none.

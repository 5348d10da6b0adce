# A node with a slow clock omits an intermediate that its clients need

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. It was a regression of an attempt at [Python's refusal of a future certificate](python-refuses-future-extra-certificate.md). No release has it.
- **Symptom:** By the node's clock, which was 20 minutes slow, its certificate was valid and its intermediate not yet. Clients that trust only the root failed with "no authority in the client's CA file has signed it".
- **Cause:** The node omitted an authority that was not yet valid if its own CA file accepted the rest of the chain. That file listed the intermediate.
- **Fix:** The attempt is undone, and a node omits only expired authorities. It cannot know which roots its clients trust.
- **Cost:** Python's refusal is open again, also where nodes and clients share their authority.
- **Test:** `test_node_sends_an_authority_that_is_invalid_by_its_clock`, which failed without the fix.

# A node with a fast clock omits an intermediate that its clients need

Status: open
Rank: 4
Scripts: nodes/fast-clock-omits-needed-intermediate

- **Found by:** a model tester, on real processes. It is a regression of [the omission of expired authorities](python-refuses-expired-extra-certificate.md). 0.3.0 connects.
- **Promise:** docs/guarantees.md lists the refusals that a wrong wall clock can add, and this is not among them.
- **Symptom:** A node's clock is 1 hour fast, and its intermediate is valid for 30 more minutes. A client with a right clock that trusts only the root fails with "no authority in the client's CA file has signed it". The outage thus begins early by the clock's error, and the message names neither a date nor the node's clock. The client's own chain must outlast that error, or the node refuses it anyway.
- **Runs:** 3 of 3. With a right clock 0 of 3, and with 0.3.0 0 of 3.
- **Cause:** `ServerChain::resolve` (`crates/xalog-tls/src/server_chain.rs`) omits each authority that has expired by the node's clock. It is the counterpart of [the slow clock's case](slow-clock-omits-needed-intermediate.md).
- **No fix has been tried.** A node could keep an expired issuer of its own certificate unless the chain has a valid one with the same subject.
- **Test:** `test_node_sends_an_authority_that_is_invalid_by_its_clock[-2]` is an expected failure.

# Under Narayana, a new JVM without a pinned store ID accepts an empty store

Status: fixed
Scripts: none

- **Found by:** a model, while it added history points to the decision log.
- **Symptom:** a node's disk was replaced by a new store while the JVM was stopped. The JVM read from it and wrote to it.
- **Cause:** the log remembered store IDs by resource name, and Narayana has none.
- **Fix:** the endpoint stands for the name. A store at a new endpoint is a new node as far as the log can tell, so only a pin protects that case. Cost: a store that is recreated on purpose has to be pinned for one start.
- **Test:** `ReplacedDiskTest.emptyStoreIsRefusedWithoutAPinnedId`.

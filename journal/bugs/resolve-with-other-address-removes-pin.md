# Pins are kept by store, so an endpoint loses its pin or has two

Status: fixed
Scripts: coordinator/resolve-with-other-address-removes-pin, coordinator/previous-store-accepted-after-repin

- **Found by:** a model tester.
- **Symptom:** After `xalog resolve` had used another name for a node, the application accepted an empty store there. After a repin, the previous store was still accepted.
- **Cause:** The log had one endpoint for each store, and a pin was any store's record with that endpoint.
- **Fix:** The log has a table of pins by endpoint. A store keeps its earlier endpoints, and a repin takes the endpoint from the previous store. Cost: a new record kind; a new store at an address that a moved store once had needs a repin.
- **Test:** `crates/xalog-coordinator/tests/in_process/pins.rs`, `endpoint_keeps_its_pin_when_its_store_is_reached_under_another_name` and `previous_store_is_refused_after_a_repin`.

# A running resolver refuses its valid renewed certificate because that is no server certificate, and stops resolving

Status: fixed
Scripts: access/resolver-refuses-renewed-client-certificate

- **Found by:** a model tester, on real processes.
- **Symptom:** A resolver's renewal had only the extended key usage `clientAuth`. It kept the previous certificate beyond its expiry, so abandoned bookings stayed locked.
- **Cause:** Every process applied a server's checks to a renewal.
- **Fix:** A client's renewal needs only to be valid now, and to keep `clientAuth`. Every process replaces an expired certificate with any valid one.
- **Test:** `renewal_needs_only_the_usage_of_its_process` in `crates/xalog/tests/end_to_end/tls/reload.rs`.

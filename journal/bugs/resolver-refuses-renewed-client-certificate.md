# A running resolver refuses its valid renewed certificate because that is no server certificate, and stops resolving

Status: open
Rank: 3
Scripts: access/resolver-refuses-renewed-client-certificate

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage: abandoned bookings stay locked.

**Promise:** promise (a) (docs/deployment.md: "A server, a command or a client uses it for new connections within a second"; only "a server" keeps the previous one), and docs/coordinator.md: `xalog resolve --watch` finishes a dead process's transactions.

**Trigger:** plain use. The first certificate has no extended key usage, as in the manual's example, or has both. Its renewal has only `clientAuth`, which is right for a client. The previous one expires, and the node restarts or fails over.

**Expected and got:** the resolver should reconnect with the new certificate, which a new process accepts. It logs one warning, `it is no server certificate of an authority in the CA file`, and keeps the expired one. It neither exits nor has metrics. An abandoned booking stays locked. `xalog archive`, `xalog changes` and Rust clients with a reloading `tls_context` use the same code.

**Runs:** 4 of 4. With a renewal without a usage, 0 of 4.

**Cause:** `TlsFiles::poll_files`, `crates/xalog-tls/src/files.rs:47`, applies `check_replacement_of` in every process. `crates/xalog-tls/src/context.rs:186` demands a server certificate, and the following lines the previous server names.

**Suggested fix:** check a replacement for the uses that the process has. Never prefer an expired certificate to a valid one.

**Test:** [`reproductions/access/resolver-refuses-renewed-client-certificate`](../../reproductions/access/resolver-refuses-renewed-client-certificate/run), which is expected to fail.

The promises:

- (a) Servers, commands and clients use replaced TLS files for new connections within a second (Rust with `tls_context`), and open connections keep their roles.

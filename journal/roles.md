# Roles and one TLS implementation

## The problem

Any certificate from the node's authority could run `backup`, `drop-mirror` and heuristic decisions, and could overwrite a mirror's log.
Nothing recorded who had. The files were read once, a rejected handshake was logged nowhere, and a connection that sent nothing kept
one of the bounded file descriptors forever. There were three TLS configurations: Tonic's client, Tonic's server, and a copy for the append connection.

## Where a role comes from

| Option | Result |
|---|---|
| The subject's `OU` | **Chosen.** One word in `openssl req -subj`, and no flag on any node. 0.1.0 ignores it, so certificates can be replaced before the upgrade |
| `OU=operator`, without a prefix | An existing certificate could have that by chance, and would gain the role |
| A URI in `subjectAltName`, or a private extension | `openssl x509 -req` drops a request's extensions by default, but keeps its subject |
| One authority for each role | Three authorities to rotate, and two more flags on every node |
| A list of names on each node | Forty lists to keep equal |
| No role means every role, for compatibility | Leaves the fault in every existing installation |

A certificate without a role is an application's, so applications need no new ones. Operators and peers may also make the applications' calls: both can already copy the whole store.

Roles do not separate applications from each other. One can commit or roll back another's branch, because a transaction manager's recovery is exactly that.
A node does not check the role of a server that it connects to, only its name.

## Deny by default

- `start_transport` takes only a router whose type has the authorization layer. That layer lists the applications' paths; any other needs the operator role and is logged.
- Replication requests share one gRPC path, so `decode_call` checks each, on gRPC, append and election connections alike. An unlisted request needs the peer role.
- Heuristic decisions are fields of `Commit` and `Rollback`, and are checked on the stream and in unary calls.

Seven replication requests and one admin call were added while this was written. The admin call and the two election requests needed no change; five had to be listed for operators.

`ListMirrors` and `ReadFile` are not logged, because one command sends thousands. The log has an admin call's path but not its arguments.

## Reload

A thread compares the files' contents once a second. SIGHUP would need a hook in every renewal tool, and inotify must follow swapped symbolic links.
Tonic's server and endpoint take fixed credentials, so `xalog-tls` now does every handshake. That also lets a node's channels to its mirrors reconnect with the new certificate.
Session resumption is off, because it skips verification. Open connections are not closed when their certificate expires or its authority is removed; that takes a restart.
Commands and coordinators do not reload.

## Naming the cause

- In TLS 1.3 the client's handshake ends before the server has verified it. The Rust client therefore waits for the server's first bytes before it gives the stream to HTTP/2,
  and the server drains the socket after its alert so that no reset overtakes it.
- An authority with the trusted one's name but another key gives `BadSignature` and the alert `DecryptError`, not `UnknownIssuer`. Following the manual's `openssl` commands twice produces exactly that.
- Python's gRPC reported the alert as `TSI_DATA_CORRUPTED`, and the first line of Java's message was `io exception`. Both clients now add the cause.

## What failed

The first version peeked at a connection's first byte in `accept_handshake`, to recognize a TLS client on a plaintext port. A node sends nothing after the preface of an append connection
until the mirror has answered, so every plaintext mirror hung. The mirror tests found it.

The throughput with TLS was not measured again. In 0.1.0 it was within the noise: 161,902, 151,694 and 146,615 branches/s, against 148,610, 152,155 and 158,565 without
(alternating runs of 5 s, one node, 1,536 clients, a 32-core AMD EPYC VM with syncs of 0.25 to 0.46 ms).

# Narayana's own recovery thread ends at a passing `OutOfMemoryError`

Status: open
Rank: 3
Scripts: none

- **Found by:** a model, while it fixed the same in the threads of the client.
- **Symptom:** Its scans stop until the JVM restarts, so branches in doubt keep their locks.
- **Tried:** nothing yet.
- **Test:** none.

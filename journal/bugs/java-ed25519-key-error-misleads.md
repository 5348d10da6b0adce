# The Java client's error for an Ed25519 key advises a conversion that cannot help

Status: fixed
Scripts: none

- **Found by:** a model, as a lead that the test then reproduced.
- **Symptom:** `setTls` asks for PKCS #8, although the key has that format.
- **Cause:** Netty's PEM reader does not support the algorithm.
- **Fix:** The error names RSA and ECDSA.
- **Test:** `TlsTest.ed25519KeyIsRefusedWithTheSupportedAlgorithms`.

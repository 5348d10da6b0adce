# An authority whose PEM section does not start a line is silently ignored

Status: fixed
Scripts: access/joined-ca-file-drops-an-authority

- **Found by:** a model tester, on real processes.
- **Symptom:** After `cat new.pem old.pem`, with no final newline in `new.pem`, each member reported a reload and trusted only the first authority. The group had no leader after its next failover. An indented section, a `TRUSTED CERTIFICATE`, or one appended in UTF-16 was dropped too. The Python client dropped the joined and the indented one.
- **Cause:** The PEM parser ignores the rest of an `END` line, and all text outside the sections that it knows. `add_parsable_certificates` dropped whatever it could not use.
- **Fix:** Rust and Python keep only the ASCII bytes, which reads any mixture of UTF-8 and UTF-16, and start each section on a line without indentation. Rust refuses a file with more certificate markers than parsed certificates, or with an unusable authority.
- **Options that lost:** Choosing the encoding by the file's byte order mark fails for a file with two encodings.
- **Cost:** A node or a command no longer starts with a CA file that has a section which it used to ignore.
- **Test:** `every_authority_of_a_joined_ca_file_is_trusted_or_the_file_is_refused` in `crates/xalog/tests/end_to_end/tls/reload.rs`, and `test_every_authority_of_a_joined_ca_file_is_trusted` in `test_tls.py`.

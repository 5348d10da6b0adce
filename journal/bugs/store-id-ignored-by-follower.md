# `--store-id` does not protect a follower or a starting node

Status: fixed
Scripts: operator1/store-id-ignored-by-follower

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** With another store's ID, `replace-member`, `transfer-leadership`, `admit-member` and `backup` took effect.
- **Cause:** Only a serving node compared the ID, and the commands asked once, possibly another address than they then used.
- **Fix:** A follower compares it, and a starting node compares it with its identity file. The commands ask the very address before each call.
- **Test:** The last two tests of `end_to_end/store_identity.rs`.

# access-3: a private version was served under the ACL of its successor

- **Found by:** A model tester of access control.
- **Symptom:** In an outage or a slow fetch, a user who could read only the new version got the old one.
- **Cause:** Only the descriptor of the head was checked.
- **Fix:** The previous version is served only if its own descriptor grants read access too. It gets its last descriptor when its successor arrives.
- **Test:** `TestFallbackNeedsAccessUnderItsOwnDescriptor`, and `test/regression/outages/outage_serves_private_version.py`.

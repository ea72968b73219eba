# clients1-9: a durable handle was no evidence after a change of address

- **Found by:** SMB clients
- **Symptom:** A scan counted as a load although the device held the older version open.
- **Cause:** Handles were matched by user, GUID and address.
- **Fix:** They are matched by user and GUID.
- **Test:** "an older handle is evidence from any address of its device" in `test/scenarios/testdata/kept_evidence.txt`.

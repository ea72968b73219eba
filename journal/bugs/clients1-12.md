# clients1-12: a backup in an outage got the old version cut to the new size

- **Found by:** SMB clients
- **Symptom:** `smbclient -Tc` succeeded with a truncated file.
- **Cause:** Listings described the head, and opens got its predecessor.
- **Fix:** Partial. Once an outage is detected, a listing describes the version served.
- **Test:** "an outage lists the size of the version that it serves" in `test/scenarios/testdata/fallback.txt`.
- **Cost and limits:** Still open for a listing made before the outage is detected, or in the grace interval. Refusing the previous version to a client that had just listed another size was tried and undone: a file browser then made a cached file unreadable for the whole outage (edits1-9).
- **Why it stays:** The open's reply has the right size, and the program ignores it, as it would if any server's file changed after a listing. Until the outage is detected, no size in a listing is right for both outcomes of the fetch.

# clients1-7: a server-side copy counted as a load

- **Found by:** SMB clients
- **Symptom:** A stale editor made a backup by server-side copy, or queried allocated ranges, and its save then made no copy.
- **Cause:** Both reached `trackRead`.
- **Fix:** Neither is a load. A copy counts only for a rename of its target onto the file, and for a delete.
- **Test:** "a server-side copy is no load" in `test/scenarios/testdata/kept_evidence.txt`.

# history-4, history-14: a removed version was judged by later evidence, or not at all

- **Found by:** A model tester of recorded histories.
- **Symptom:** A third save between a stale save's delete and its rename left the deleted version under no name. Conversely, a file that a user had read and deleted returned as a conflict copy.
- **Cause:** Only unstored versions were remembered at their removal, and they were judged by the load record at the later save.
- **Fix:** Every removed version that the device may not have is remembered with the record at its removal.
- **Test:** "an overtaken save is judged against the stored version that it deleted", "a file that was read and deleted does not return" in `test/scenarios/testdata/kept_evidence.txt`.
- **Cost and limits:** One search for a load record in each delete and rename. Removals are held in memory for one minute.

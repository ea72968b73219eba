# history-6: two devices behind one address shared a line of edits

- **Found by:** A model tester of recorded histories.
- **Symptom:** One device's conflict copy stood in for the different edit of the same user's other device.
- **Cause:** A device inherited the line ID from any record with its address.
- **Fix:** A read never inherits a line. A save does only if no device in the line has loaded the file, as with a script that connects anew for each save, and the line then ends for the former device.
- **Test:** "two devices behind one address have separate lines of edits" in `test/scenarios/testdata/kept_evidence.txt`.
- **Cost and limits:** An editor whose machine gets a new client GUID starts a new conflict copy.

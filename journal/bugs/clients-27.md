# clients-27: overlapping overwrites of a directory's stream publish an empty one

- **Found by:** a model's reading of the fix of [clients-21](clients-21.md), as a lead.
- **Symptom:** Alice emptied a stream that Bob had written but not closed. His CLOSE succeeded and stored the empty stream.
- **Cause:** Both shared one copy, and its truncation told no writer.
- **Fix:** Another device's emptying fails the handles with unflushed writes. One that had created or emptied the stream, and flushed, fails at its next write unless it empties it again.
- **Tests:** `TestOverlappingOverwritesOfDirectoryStream`, and `test/regression/run.py stall2-5`.
- **Costs and limits:** The earlier save gets an error and no conflict copy.

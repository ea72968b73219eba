# clients3-5: a tag splits the writers of a stream

- **Found by:** a model tester of the area `clients3`.
- **Symptom:** Two write handles of one stream in one office had separate working copies, and one's closed write was lost.
- **Cause:** A stream's handles shared a copy only if the whole version was the same.
- **Fix:** They share it if that stream is the same.
- **Tests:** `test/regression/run.py clients3-5`.

# conflicts-3, history-3: a flush switched off the conflict copy

- **Found by:** A model tester of conflicts, and one of recorded histories.
- **Symptom:** A stale editor rewrote a file in place and flushed on the way. The colleague's version got no copy.
- **Cause:** Each published draft was judged alone, as a partial write. The handle's own version then counted as shared with another client.
- **Fix:** The working copy retains the version that it began on and adds up its writes across flushes. Beyond half, the save is judged as a whole, and the copy is of that version. A client's own save or rename no longer counts as sharing.
- **Test:** "flushes do not split a stale save into partial writes", "a flushed stale save is judged as a whole after a crash", "a rename through the handle does not make its save current" in `test/scenarios/testdata/kept_evidence.txt`.
- **Cost and limits:** Ranges that are read between writes do not count, so database pages make no copy. If the handle ends first, the later full save copies the colleague's version with the partial writes in it; the unmodified one is retained.

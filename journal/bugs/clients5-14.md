# clients5-14: overlapping overwrites in one office lose an edit

- **Found by:** a model tester of the area `clients5`, whose fuzzer lost an edit in 10 of 900 cases. Several of those were [clients5-1](clients5-1.md) and [clients5-8](clients5-8.md).
- **Symptom:** A device read another's unflushed overwrite through a writable handle, and then emptied the file to save it. An acknowledged edit ended in no file: the first writer's, the reader's, or the version that the first writer had replaced.
- **Cause:** One read exempted unflushed writes from being cut off, so that a rotated log goes on. Their handle stayed a writer, and its FLUSH saved the other device's data under its own name. The discarded writes were never judged, although the reader saved them again.
- **Fix:** That handle stops being a writer, and its FLUSH or CLOSE fails unless a new save or log append comes first. Before writes that were read are discarded, also at a disconnect, they get the conflict copy that their save would have made (`vfs/interrupted_save.go`).
- **Test:** `test/regression/run.py clients5-14`.
- **Cost:** The error was needless if the reader had read everything, so [saves5-3](saves5-3.md) replaced it for that case. The copy is needless if the reader saves nothing.
- **Later fix:** A rewrite that an unlock has ended is judged too: `stale_saves/unlocked_stale_overwrite_gets_no_copy.py`.

# stall2-5: an overwrite mixes with the first save of a file

- **Found by:** a model tester of the area `stall2`, as a lead.
- **Symptom:** A save that had opened a new or empty file with `OPEN_IF` went on after a colleague's overwrite. The file had parts of both, and zeros.
- **Cause:** Its writes were appends, so it counted as a log ([saves3-2](saves3-2.md)).
- **Fix:** A handle that began with an empty file is interrupted like a save ([saves3-6](saves3-6.md)), and its unflushed writes become a cut-off save. It goes on only if it has never done more than append, and now appends at the new end or to a file that is still empty.
- **Tests:** `TestOverwriteCutsOffFirstSaveInPlace`, and `test/regression/run.py stall2-5`.
- **Costs and limits:** The first rotation of a log that was empty at its writer's open makes a cut-off save of the unflushed rows. That writer's CLOSE fails if no append follows. On Linux it fails until it reopens if the rotation left content. A traced Linux log appends at its former size after a rotation, which is also the next request of such a save. So if the colleague left the file empty, the save's first part is zeros, and is in the cut-off save.

# stall2-3: an overwrite splits a database between its users

- **Found by:** a model tester of the area `stall2`.
- **Symptom:** The creator kept its handle across a colleague's overwrite, and their later updates under locks went to different files. A regression from [saves3-6](saves3-6.md).
- **Cause:** The two working copies never joined again.
- **Fix:** At its first read after a byte-range lock ([repairs2-3](repairs2-3.md)), a handle with nothing unsaved leaves an overtaken copy for the current one.
- **Tests:** `test/regression/run.py stall2-3`.
- **Costs and limits:** A client cache with several handles in the overtaken copy stays there, and its saves get conflict copies.

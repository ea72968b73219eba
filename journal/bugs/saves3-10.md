# saves3-10: a refused Linux handle empties the file

- **Found by:** a model tester of the area `saves3`.
- **Symptom:** After a kill, an overwrite beside the reopened descriptor failed and left the file empty, and an append left a gap. A regression from [K21](K21.md).
- **Cause:** Only one handle failed, while the kernel sends any descriptor's requests through any handle.
- **Fix:** The handles of that client cache fail together. An overwrite or a truncation to 0 ends that, and a flush before any write succeeds.
- **Tests:** `test/regression/run.py saves3-10`.

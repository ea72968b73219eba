# clients3-1: a stream that was saved by rename is lost in a merge

- **Found by:** a model tester of the area `clients3`.
- **Symptom:** After a race with another office's tag, the stream had its old bytes.
- **Cause:** A rename onto a stream kept that stream's write ID, so the merge found it unchanged.
- **Fix:** Each rename gives the destination a new write ID.
- **Tests:** `test/regression/run.py clients3-1`.

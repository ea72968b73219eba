# saves1-7: stat gives the old size after a closed Linux save

- **Found by:** a model tester of the area `saves1`.
- **Symptom:** A regression from [clients-5](clients-5.md).
- **Cause:** An open for attributes did not wait for the deferred CLOSE.
- **Fix:** It starts that break and waits for at most 2 s.
- **Tests:** `TestOpenForAttributesWaitsForDeferredClose`, and `test/regression/run.py saves1-7`.
- **Costs and limits:** Another client's `stat` ends the durability of a handle that is being written.

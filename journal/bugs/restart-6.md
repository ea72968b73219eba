# restart-6: restored read handles are charged as writers

- **Found by:** A model tester of restarts.
- **Symptom:** A user with 16,500 read handles could not log on after a restart.
- **Cause:** Each restored open reserved a writer's memory.
- **Fix:** Only an open that can write does. No cost.
- **Test:** `test/regression/run.py restart-6`.

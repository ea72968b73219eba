# restart2-6: a rewrite of one's own range beside a colleague's append makes a conflict copy

- **Found by:** a tester (a model). It needs no restart, and df049876 does the same.
- **Showed as:** the file had both ranges, and a needless copy had the first writer's earlier bytes.
- **Cause:** the append merges the first writer's unflushed range, and its close publishes that. The first writer has loaded the file only after its open, so its flush is not `IsBaseShared`.
  `decidePatch` then compares its range with its load record, and takes its own earlier bytes for a change that it has not seen.
- **Still open:** the comparison must omit the bytes that the session itself has last written in the head. That narrows the check for stale saves, and was not tried.
- **Test:** `test/regression/run.py restart2-6`, an expected failure.

# saves7-4: a stale save that reads its bytes back beside another writer gets no copy

- **Found by:** A model tester of saves.
- **Symptom:** Alice and Bob have an older version than Carol's, and rewrite the file at the same time. Alice reads her own bytes back before she closes. Carol's version gets no copy or report (B13, C28).
- **Cause:** `countSharedRead` in `vfs/load.go` omits a device's own bytes only if no other device has unflushed writes. It is a remainder of [saves6-4](saves6-4.md).
- **Fix:** A read of the device's own intact writes never counts, also beside another writer.
- **Test:** `test/regression/run.py saves7-4`.

# leads-22: `export` wrote wrong times outside 1678 to 2262

- **Found by:** a model tester of open leads.
- **Symptom:** 2300 became 1901.
- **Cause:** `Chtimes` converts to 64-bit nanoseconds.
- **Fix:** It calls `utimensat` with seconds. Fractional times before 1970 were also wrong in `x-amz-meta-mtime`.
- **Tests:** `TestModificationTimeBeyond64BitNanoseconds`; `export_writes_wrong_times.py`.

# saves6-6: simultaneous saves of different sizes leave a mix under the name

- **Found by:** A model tester of saves.
- **Symptom:** A shorter save in place ends before a longer one sets its size. Both get a copy, and the name has the shorter one followed by zeros.
- **Cause:** `mayReplaceMix` in `vfs/overlapping_save.go` requires that the last save has overwritten bytes of the other. An extension does not count.
- **Fix:** It counts if the data has the size of the last save, and the other has another.
- **Test:** `test/regression/run.py saves6-6`, and `TestSimultaneousWritesInPlace`.

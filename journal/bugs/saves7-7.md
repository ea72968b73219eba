# saves7-7: an unflushed file of slots gets a needless copy (open)

- **Found by:** A model tester of saves.
- **Symptom:** Alice initializes a file of slots and keeps it open without a flush. Bob writes his slot and Alice hers. Her close makes a conflict copy (C36, S30).
- **Cause:** Read from the code: `recordOtherChange` in `vfs/device_save.go` spares an initialized file only after a flush. It is a regression since 5ca9c28.
- **Fix:** None tried.
- **Test:** `test/regression/run.py saves7-7`, an expected failure.

# saves7-7: an unflushed file of slots gets a needless copy (fixed)

- **Found by:** A model tester of saves.
- **Symptom:** Alice initializes a file of slots and keeps it open without a flush. Bob writes his slot and Alice hers. Her close makes a conflict copy (C36, S30).
- **Cause:** Read from the code: `recordOtherChange` in `vfs/device_save.go` spares an initialized file only after a flush. It is a regression since 5ca9c28.
- **Fix:** A first write beyond a [session's](../write-sessions.md) end merges the content that is there. The overwritten state is reported, not copied. A write to the slot at offset 0 still gives two files.
- **Test:** `test/regression/run.py saves7-7`.
- **Expected failure:** `stale_saves/write_to_first_slot_gets_needless_copy.py` shows what remains.

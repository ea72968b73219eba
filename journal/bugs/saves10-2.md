# saves10-2: the message about a delete that raced a move goes to the deleter

- **Found by:** A model tester of the fix of [journal-8](journal-8.md).
- **Cause:** That notice named no version, so its user counted as the author.
- **Fix:** It names the first deleted version, whose author is told. The authors of the other files are not. Cost: none measured.
- **Test:** `test/regression/run.py saves10-2`, which failed before.

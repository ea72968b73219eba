# handles4-9: locked turns each make a version, with half of a locked record

- **Found by:** a tester (a model), in a fix of [saves9-10](saves9-10.md) that was never released.
- **Showed as:** 200 unflushed turns made about 200 versions, and another office read half of a record.
- **Cause:** each merged update was flushed before its device's next one, together with what it had merged.
- **Fix:** that flush is undone.
- **Cost:** saves9-10 stays open.
- **Test:** `databases_and_logs/locked_turns_publish_half_of_locked_update.py`, which the tester saw failing.

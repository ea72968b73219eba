# upkeep-5: closing an office left a false report of a lost update

- **Found by:** a model tester.
- **Showed as:** a `draft` report after `drain --disconnect`, a stop and `retire`.
- **Cause:** `drain` did not wait for the removal of drafts that had become versions.
- **Fix:** it waits for them once nothing else is pending.
- **Cost:** up to about a second in a drain.
- **Test:** `administration/closed_office_leaves_false_draft.py`, which failed before.

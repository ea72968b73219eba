# saves3-7: an open after a closed save gets the older version

- **Found by:** a model tester of the area `saves3`.
- **Symptom:** Beside a colleague's unflushed write in place, a user who had overwritten the file reopened the colleague's copy. A regression from [clients2-15](clients2-15.md).
- **Cause:** Any working copy with unflushed writes counted as current.
- **Fix:** One that another copy's save has overtaken does not, except for the client that wrote to it.
- **Tests:** `TestOpenAfterOverlappingSaveGetsThatSave`, and `test/regression/run.py saves3-7`.

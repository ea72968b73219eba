# handles4-5: a colleague's lost connection fails an append

- **Found by:** a tester (a model), in a fix of [leads-9](leads-9.md) that was never released.
- **Showed as:** the close of a connected device failed, and its row was only a cut-off save.
- **Cause:** it had read an update of most of the file, which was then taken for half a save.
- **Fix:** that rule is undone.
- **Cost:** leads-9 stays open.
- **Test:** `interrupted_saves/colleague_disconnect_fails_append.py`, which the tester saw failing.

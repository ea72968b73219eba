# handles4-8: an overwrite withdraws a listed truncation

- **Found by:** a tester (a model), in a fix of [assumptions2-5](assumptions2-5.md) that was never released.
- **Showed as:** after `truncate -s 0` and `>` on Linux 6.1, a colleague listed 0 bytes and then the earlier content.
- **Cause:** only an open of the data made the emptying final.
- **Fix:** so does another device's listing or query, and a time that the handle sets after it, which the open of Linux 6.18 does not.
- **Cost:** after such a listing, a cut-off overwrite from Linux 6.18 leaves the file empty, with a notice.
- **Test:** `linux_client/acknowledged_truncation_is_withdrawn.py`, which the tester saw failing.

# pairs-10: a hung disk caused no takeover

- **Found by** the model tester of pairs.
- **Cause:** Only the journal's syncs were watched, and a blocked write started none.
- **Fix:** A primary syncs its local state on both disks every second.
- **Test:** `test/regression/pairs/hung_disk_prevents_takeover.py`.
- **Cost:** One sync a second on each member.

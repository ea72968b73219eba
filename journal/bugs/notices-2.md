# notices-2: turns get notices that df049876 did not give (open)

- **Found by:** A model that compared the tests with those of df049876.
- **Symptom:** A turn gets a listed notice if its content only suggests the current version: an edit among zeros, or an archive whose packed bytes suggest the older one. A locked patch of bytes that it has read gets an auxiliary one.
- **Cause:** [Silence now needs proof](../stale-save-proof.md). Each of those fits a stale save that was silent.
- **Not fixed.** A save that begins with the whole current version looks like proof, but is none: in repetitive text, its end can restore a row that the colleague has deleted.
- **Test:** `test/regression/run.py notices-2` keeps the earlier demands as expected failures.
- **Rate:** A model tester's 900 programs of turns under locks, in one office and on files of 2 to 8 records, got a report in 233 and a copy in 164, against 18 and 132 at df049876. The shortest ones rewrite over half of the file, or overwrite a change unread. Each listed notice now sends a message.
- **Tried:** No notice for a locked patch of bytes that it has read. `TestEveryStaleSaveIsKept` then failed, for example with seeds 145 and 158.

# flake-3: the busy directory is sometimes not fresh within 30 s of an outage

- **Found by:** a model that audited the tests.
- **Showed as:** `TestBusyDirectoryIsFreshSoonAfterAnOutage` took 34 s once. 44 other runs took 19 to 28 s.
- **Cause:** the order of goroutines varies within one seed, and a change can wait for eight or more serial commits of 4 s. It is [K8](K8.md).
- **Trace:** The backlog needs one group. That forms only at a moment when none of its names has a put in flight, which held by chance: all commits took equally long. Once they differ, each name starts a short put while another's is in flight.
- **Fix:** A name with changes over 10 s old waits up to 6 s for the puts that block their group (`holdForLateGroup`). A direct put does not publish an intent that the feed has already, as those of a group have (`areIntentsOpen`).

| Code | Runs | Oldest change, median | Worst |
|---|---|---|---|
| Before | 30 | 23 s | 30 s |
| Only the open intents | 21 | 49 s | 59 s |
| And the wait, only for puts that a search shows to be independent | 7 | 43 s | 58 s |
| And the wait, except at names in conflict | 12 | 26 s | 44 s |
| And the wait | 96 | 19 s | 29 s |

- **Second cause:** 5 of those 96 runs took 25 s or more, and 7 of 118 later ones. In the one run with a trace of the group's formation, it formed while the put of one of Word's temporary files was still in flight.
  The rest of that document's backlog, and what followed it, needed a second group. Two other slow runs had groups that were cut off in the same way. Only the name that forms the group had waited.
- **Second fix:** The group also waits, within the same 6 s, if a put in flight blocks a late save of another member (`extendGroup`). Of 100 runs, the worst took 22 s.
- **Remains:** The order of goroutines still varies, so a count of runs is the only evidence of the margin.
- **Cost:** A late change can wait 6 s for a group that then does not form.
- **Tests:** The test is unchanged, and fails without the wait. `TestPutWithAnOpenIntentNeedsOneAppend`. `TestLateGroupWaitsForThePutOfATemporaryFile` fails in 10 of 10 runs without the second fix.

# desktop-1: a travelling editor gets a needless report in the full desktop matrix (open)

- **Found by:** `sitefs-testbed desktop`.
- **Symptom:** Some cells of `sole-editor-travels` and `sole-editor-travels-and-returns` list a version as possibly overwritten. No edit is lost, and no copy is made.
- **Runs:** Of 1,652 cells, 6 failed at 2bf1e41 on a loaded machine. On an idle one, 17 failed at 3f1a67f, and 9 with the gateway of bc7138a, which had passed on another day. The 54 cells of those two behaviours pass alone.
- **Cause:** Not traced. The suspect is a load record that reaches the next office late while many users are active.
- **Fix:** None tried.
- **Test:** Only the full matrix shows it, and not in every run.

## In the sample that CI runs

- **Showed as:** at a load average over 100, 5 of 9 cells of `turns-while-traveling` had one notice too many in one run. Another run under that load passed.
- **Cause:** by reading, the first office's load record reaches the third before the save only if the cell is slow. The device has then loaded two versions, which is a fourth ambiguous save where the test allows three. For text, the third office lacks the older content to compare.
- **Fix:** The notice now waits for the review that fetches the older version, so text gets none. A record without a hash that fits several stored versions proves nothing. Test: the last two cases of `late_records.txt`.
- **Cost:** An outage that begins between the save and that fetch delays the notice.
- **The test was wrong:** Four saves of that cell follow a load of two versions. It allowed three only because a late record hid one, which was the bug [travel-1](travel-1.md). It now allows four.

## What remains

The full matrix at 4679f77d, beside a sweep of seeds, had one needless notice, in `sole-editor-travels`. The one at bc2e4f3b had none. By reading, the first office's load record had not arrived, and a save without one must be listed. The run kept no logs.

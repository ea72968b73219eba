# check-8: needless and misnamed copies in the rolling upgrade (one cause fixed)

- **Found by:** `TestPromisesHoldDuringARollingUpgrade` and the recorder. 4 of 10 upgrades failed at 3f1a67f, one of six at d3b7ad09 and one of three at ae41e1ff. Nothing was lost.
- **Symptom:** Offices take turns at a file that is saved in the backup style. One of its versions gets a conflict copy, sometimes under the name of the wrong site.
- **Cause:** `protectMovedAsideSave` copies what a colleague saves through a handle after its file was moved aside ([clients5-3](clients5-3.md)). It took any other data in that file's node for such a save.
  A file and its backups are one document, so the node also shows the `x.bak` that another office makes later. A viewer's handle keeps the node, and so does the timer of a FLUSH, for a second after the close.
  The next save deletes `x.bak`, and the copy is named after the site that made the backup.
- **Fix:** A version that another site has renamed onto the name is no save through that node. It gets the ordinary verdict of a delete.
- **Test:** `moved_aside_files.txt` in the scenarios. Two of its cases fail without the fix, and the third shows that a real save through the handle keeps its copy.
- **Remains:** Release 9e351ba has the same bug. One recorded history at 3f1a67f (`--seed 70005`) gave a temporary file two copies, which was not traced.

## How it was found

The last failure was in a file whose editors take turns, so no race could explain it. Both copied versions had only a notice in the logs. A build that logs the caller of each copy then ran these loads on 4 cores:

| Load | Runs with a needless copy |
|---|---|
| The test's, on saturated cores. 23 runs had only the backup style | 0 of 38 |
| Five or ten files in turns, most saves at another site than the last, also with pauses of 0.5 s | 0 of 21 |
| The same in one process, whose clients send no FLUSH | 0 of 56 |
| Four files in turns | 1 of 2, whose log named the caller |
| Two files in turns, 30 edits a second ("fast turns") | 2 of 4, with 31 copies. 9e351ba made 9 of them |
| Fast turns with the fix, upgraded from 9e351ba | 4 of 4, with 26 copies. 9e351ba made all of them |
| Fast turns with the fix in every gateway | 0 of 3 |

| Wrong guess | What happened |
|---|---|
| It needs overload | It needs three saves of one office and two of another within a second, so load hides it |
| It is [check-7](check-7.md) | That needs two colliding saves |
| Random contents match by chance | 60,000 triples showed no origin |
| A large file's review makes the copy | 26 reviews made none. That run found the cause only because it had fewer files |

## The test

No later gateway can keep 9e351ba from making these copies. So the test hides from the rules for needless and misnamed copies, and logs, each copy with all of these properties in the feed:

- It was made of a file that had been renamed away from the original's name.
- That rename preceded the last gateway's upgrade.
- It lacks `shown_time`, which 9e351ba does not know and later gateways set in every such copy.

Every other rule sees the whole history. With fast turns the test passed 3 of 3 runs, and hid 3 copies. Without the fix it failed 2 of 2: it reported the 18 copies that the new gateways had logged, and hid the other 5.

It can still fail on check-7. At a load average of 200, one run also failed because its last restart came after the 40 s of load, during the final reads.

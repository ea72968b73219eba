# clients4-6: parallel appends through readable descriptors become zeros

- **Found by:** a model tester of the area `clients4`. A regression from an attempt at [clients-4](clients-4.md).
- **Symptom:** Three Linux processes appended with `fopen(path, "a+")`, and closed rows became zeros.
- **Cause:** That of [saves3-5](saves3-5.md): a second open for reading and writing ended handle caching.
- **Fix:** That break is undone.
- **Tests:** `TestCloseOfOlderHandleSavesAppendWithoutBreak`, and `test/regression/run.py clients4-6`.
- **Remains:** See [saves3-5](saves3-5.md).
- **Later:** As [saves3-5](saves3-5.md), if the file is empty or is known to be a log.
- **Against Samba:** Three processes of Linux 6.1 appended with `a+` to logs that another machine had begun, on a busy host. With 20 logs, 10 rows each and pauses of up to 10 ms, neither server lost any of 600 rows.
  With 100 logs, 4 rows each and pauses of up to 2 ms, sitefs lost 7 of 1,200, all in one log, and Samba 4.17 none (one run each). That fits the first appends to an unknown log, which run without handle caching.
- **Tried and undone:** Handle caching for a readable `FILE_OPEN_IF` of a file whose last write is unknown. Two runs lost none of 2,400 rows, which is weak evidence at that rate. But `exec 7<>table` sends the same CREATE,
  so its half row was published and the script of [saves4-1](saves4-1.md) failed. Not saving that append would bring back [kill-1](kill-1.md). The bug stays open, and is too rare for an expected failure.

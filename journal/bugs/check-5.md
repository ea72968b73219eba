# check-5: editors of busy files had no save acknowledged for 5 minutes

- **Found by:** One run of `sitefs-testbed check` with 1,000 faults and `up --pairs`, on 8 shared cores at a load of 73 to 170. It reported 111 editors of four files, and was stopped before it wrote its history.
- **State:** The cause in that run is not proven. Only the logs of the check and of one office remain.
- **What they show:** That office has 83 of the reports. All came while its primary was down, or within 0.5 s of its return. None came in the 79 s that it served between two kills,
  where refused saves would have expired steadily. It acknowledged at least 358 saves of other files in one minute of that interval.
  Its primary restarted 10 times from the start of the first failed editor to the last report, and needed up to 29 s to open the share.
- **Likely cause:** The check lets an office's up to 75 editors of a file save one at a time, each after the running reads. Its 5 minutes include the wait for that lock and the downtime,
  and each kill sends the waiting editors to the end of the queue. One save or read that hung for those 79 s would look the same, and is not ruled out.
- **Rerun:** With pairs at bc7138a, on 30 shared cores at a load of 27 to 63, no editor failed. It had 46,709 acknowledged saves and refused none.
  The median save took 15 ms and the 99th percentile 0.4 s. The longest, 73 s, spanned a pause of 72 s.
- **Reproduced** with pairs on 10 cores, with 24 reports while every gateway was idle. The testbed's process had no file descriptors left, so connections to a pair's address hung for 2 minutes each, under the file's lock.
  That ended about 5 minutes after the last fault, which is the timeout of the up to 512 idle store connections of each gateway. A link needs two descriptors for each.
- **Fix:** A gateway keeps 256. Slow saves also came from [its site-wide lock](../back-pressure.md#locks).
- **Remains:** No run with pairs has finished since. One without pairs, on cores that CI also used, had one report with no lack of descriptors.
- **File descriptors:** The stand-in for a pair's address forwarded with `splice`, which holds two pipes for each connection. A run with pairs reached 18,718 of 20,000 descriptors, and one sample had
  1,875 pipes among 10,367. It now copies through a buffer. No run has followed, and the sockets alone may still reach the limit.
- **Reproduced without that:** The same run, on 8 cores beside builds, had over 2,100 reports. One office needed 14 to 33 s from its election to its open share, four times in four minutes, and was mostly
  killed again within a minute. Five gateways were starting when their goroutines were dumped, and all were in `waitForRacingSaves`. That waits up to 20 s for the uploader to settle each contested file,
  which reads its stored versions in case the disk is an old copy.
- **Not built:** Open the share at once, and make only the opens of those names wait.
- **That wait is only a part.** In that run, 168 starts logged a conflict. They spent 1,755 s before the first, which includes catching up, and 1,185 s after it. Only 20 of 209 starts gave up the wait.
  A run without pairs, beside CI, had 45 reports with a median start of 6 s. All were in the directory whose [listings](../back-pressure.md#listings-of-conflict-copies) had saturated its gateways.
- **Rejected unbuilt:** Skipping the wait after a kill on the same disk. A block-level image from the same boot looks the same, and would show its old saves.
- **In one process:** An office with 10 s of the busiest directory's saves pending restarted after 15 s, at a round trip of 250 ms. It caught up in 2.75 s and waited 2.4 s for ten racing names, with 433 reads of entry objects. So the 20 s need saturated processors.
- **Why opening at once was not built:** The starved editors are those of the racing names, whose opens would still wait.
- **Again at 485aa52e, with pairs,** seed 15096159596688935194, beside other work at a load average of 120 to 500: 308 reports, and no verdict or history, so the saves' errors are not known.
  By the logs, 304 reports came while their office served nobody or in its first 2 s. Starts took 2 to 4 s in the first minute and mostly 9 to 29 s later, and most ended in the next fault within 20 s.
  Each office also served for 68 to 100 s at times, and some editors got no turn then, which fits the queue for the file's lock. The profiled gateway got 0.6 cores. No refusal or hang was found, and nothing was changed.
  In three runs with three or four single gateways on 4 saturated cores, every failed save was a lost connection.

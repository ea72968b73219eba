# handles3-3: each flushed, open overwrite stalls the next change for 1 s

- **Found by:** a tester (a model), in the second fix of [suspect-7](suspect-7.md).
- **Showed as:** overwriting and flushing 20 files before closing them took 20.5 s, against 0.3 s.
- **Cause:** each change waited for a write that the waiting program could not send.
- **Fix:** after a wait has expired, that client does not wait for 10 s.
- **Cost:** such a program still loses 1 s in 11, and suspect-7 is unguarded for its computer in between.
- **Test:** `open_files/flushed_overwrites_wait_for_each_other.py`, which the tester saw failing.
- **Tried and undone:** no wait, and no publication of the undecided flush. The later change then overtook a finished save (`TestFlushedOverwriteAppearsBeforeLaterChange`). The wait stays, since half a file at other offices is worse than a second.
  `open_files/rename_waits_for_own_flushed_overwrite.py` is an expected failure.

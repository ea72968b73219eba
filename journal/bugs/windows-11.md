# windows-11: one computer's lost connection splits the others' database

- **Found by:** a tester (a model).
- **Showed as:** two computers read different pages under one lock, and their writes ended in two files.
- **Cause:** one session had merged the lost session's unflushed page. No other could, so the next write to that page never merged with it.
- **Fix:** if both have locked, what a session has merged of a lost one stays readable for all (`openfile/abandoned.go`). The lost session's later writes do not. A reader with only shared locks drops such writes at its next lock.
- **Cost:** one copy-on-write buffer for each such session, until a version has the writes. Devices without locks still get a conflict copy here, because sharing would spread half of an aborted save.
- **Test:** `open_files/lost_connection_splits_colleagues_database.py`, `TestLockedTurnsSurviveLostSessions` (2,000 seeds; seed 20 fails without the fix) and `TestReaderWithSharedLocksFollowsUpdatesAfterLostWriter`.
- **Second fix:** without locks, a session that has only read the lost writes gives them up when a read meets another device's conflicting write (`replaceLostWrites`). Nothing of an aborted save spreads, and no cost was measured.
  `open_files/lost_connection_splits_unlocked_database.py` failed before, and a case of `TestRules` has a mutation. A device that writes again without any read still gets a copy, as two writers of one record do.

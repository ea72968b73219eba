# K44: a crash between the delete and the create of a save leaves the file only in history

- **Cause:** The gateway has seen only an acknowledged delete, which must stand.
- **Fix:** A delete by a device that has used the file is recorded for 5 s. A start reports those whose names are still unused.
- **Test:** `test/regression/run.py K44`, and `unproven_saves.txt`.
- **Cost:** Deliberate deletes in those 5 s are reported too. A crash of the client is not.
- **Second fix:** A client's last such delete is reported if its connection times out or is reset within 5 minutes, it has opened nothing later than 5 s after the delete, and the name is still unused 5 s after the loss.
  So a deliberate delete just before a computer sleeps gets a needless report. A program that crashes while its computer stays up gets none.
  `open_files/machine_crash_after_delete_is_reported.py` and `TestDeleteIsReportedOnlyIfConnectionIsLostDirectlyAfterIt` failed before.
- **Tried and undone:** The same report after an orderly close of the socket without a logoff. The desktop matrix ends its deliberate deletes that way, and got 27 needless reports.
  `open_files/client_crash_after_delete_is_not_reported.py` sends those requests, and stays an expected failure.
- **Second attempt, undone:** After an orderly close, an unproven save in place of that report, since those are listed apart. The script passed.
  But 2 of 8 cells of the desktop matrix with deletes (`outage-delete-after-reading`) got a needless report, against none. It also left the file without a name.

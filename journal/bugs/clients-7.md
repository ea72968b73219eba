# clients-7, leads-5: a reopened Linux descriptor mixes two versions

- **Found by:** model testers of the areas `clients`, `leads`.
- **Symptom:** After a restart or a lost connection, a descriptor read half of each version, and its edit landed in the newer one.
- **Cause:** Linux opens the name again when its durable reconnect finds no handle.
- **Fix:** The volatile half of an SMB file ID encodes the data that the handle opened (`smb/files/reopen.go`), so no state is needed. The reconnect fails with `FILE_INVALID` if the name has other data, unless that client wrote it in place. All empty data counts as equal; without that, three `smb2.durable-open` tests failed.
- **Second fix:** With `nolease`, Linux reopens by name alone. The write table now records the data of each such handle in use (`smb/files/reopen_by_name.go`). After its loss, that client's next handle of the path with the same access fails if it has other data, unless it starts by reading at offset 0 or by emptying the file.
- **Tests:** `TestReconnectFailsAfterAnotherClientsSave`, `TestReopenByNameFailsAfterAnotherClientsSave`, and `test/regression/run.py clients-7 leads-5`.
- **Costs and limits:** A descriptor of a database that a colleague has written also fails after a reconnect; its locks were lost anyway. With `nolease`, one new open can fail needlessly in place of a lost one. A descriptor whose first request after the reopen reads offset 0 sends the requests of a new open, and gets the new version. Handles beyond `maxOpenRecordCount` are not recorded.
- **Third fix:** The first read at offset 0 fails too, once for each record and without consuming it. Test: `linux_client/linux_reopen_at_offset_zero_mixes_versions.py`. The mix remains if a new open takes that error first.
- **Fourth fix:** The simulation found a save between a failed reconnect and the open by name, which then read the new version. That open now repeats the check: `TestReopenFailsAfterSaveThatFollowsFailedReconnect`. Of two simultaneous reopens of one file, only one is checked.
- **Expected failure:** `linux_client/nolease_reopen_after_new_open_mixes_versions.py` shows what remains.
- **Failed attempt:** Every read at offset 0 failed until the lost handle's record was consumed. That script passed, but no program could then open the file while the lost descriptor stayed idle, which `TestReopenByNameFailsAfterAnotherClientsSave` refuted. It was undone.

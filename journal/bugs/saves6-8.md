# saves6-8: a stale increment leaves a mix of two versions under the name

- **Found by:** A model tester of saves.
- **Symptom:** A stale increment lands inside a colleague's longer version. That gets a copy, but the name has the mix, and no file has the stale editor's document.
- **Cause:** `judgePatch` only copies the replaced version. The write is not applied to the version that the device has loaded.
- **Test:** `test/regression/run.py saves6-8`.
- **Closed by [one verdict](../one-verdict.md):** The writes are applied to the version that the device loaded, unless the handle has read any of the current one.
- **Later fix:** If it has, the name gets a file server's result, and the loaded version with those writes becomes a cut-off save. That needs the loaded version in the cache. `TestStaleIncrementAfterReadIsKept`.
- **Later fix:** Any read prevented the rebase. Now only a lock or a read of a change does, and the loaded version with the writes is then a conflict copy. If that version is not cached, the editor's document still has no file. Test: `TestEveryStaleSaveIsKept` and `test/regression/run.py saves6-8`. See [proof for stale saves](../stale-save-proof.md).
- **Later fix:** If the loaded version is not cached, it is fetched after the acknowledgement, also after an outage, and the editor's document becomes a conflict copy. The name then has the mix.
  The cost is that download. `TestStaleIncrementOfEvictedVersionKeepsItsDocument` failed before. After both a lock and a read of a change, the requests are a database's, so no copy is made.
  An increment without a lock gets that copy too if the colleague's version is not cached.
- **Later fix:** Writes that all start at the loaded end get that copy after a lock and a read too, since a database also writes its header. Test: `open_files/stale_increment_after_lock_and_read_has_no_file.py`, which failed before. No cost was measured.
- **Later fix:** The fetch is now a review, which outlasts a restart, and which `drain` waits for. Cost: it holds up the reviews that wait for load records, and keeps the save in the journal. Test: the cases with a crash of `TestLaterPatchesOfEvictedVersionUpdateItsCopy`, which failed before.
- **Later fix:** That review puts the document under the name, if the patch overwrote a change and the file is closed and unchanged. Cost: it also fetches the replaced version, and the name shows the mix until then.
  `TestStaleIncrementOfEvictedVersionKeepsItsDocument` expected two copies, and now demands the document under the name and one copy.
- **Remains:** The name keeps the mix if the file is open at that review, or after several patches in an outage. Both documents are then whole copies: `stale_saves/open_file_keeps_mix_after_late_rebase.py`.

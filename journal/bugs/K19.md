# K19: a stale program replaced the save of another on its device

- **Found by:** The desktop matrix.
- **Symptom:** The second program's edit, and the colleague's that it had loaded, got no copy.
- **Cause:** Programs of one device share a load record, and SMB does not identify them.
- **Fix:** Partial. After a device with two versions has saved, its next save gets a copy if its content undoes both later changes. Requiring only the first made a copy when a user deleted a colleague's rows (edits1-6).
- **Test:** "a stale program does not replace the save of another on its device" in `test/scenarios/testdata/kept_evidence.txt`.
- **Second fix:** The record also says whether two handles have loaded its version. The second save after that, or after two versions, is compared too, unless the device has loaded the first. It gets a copy if it undoes the first and has an edit of its own.
  If the content shows nothing, as in a compressed or large file, the replaced version is marked and [reported](K16.md). Tests: five scenarios at the end of that file. One in `stale.txt` had required no mark.
- **Tried:** A copy when the content shows nothing passes the script. But 24 of 1,000 seeds then made a needless copy, against none: any user does whose file is scanned once and saved twice. The desktop matrix has no such cell.
  A second attempt, only for a device that had loaded one version twice and had not read its save, still failed 5 of 300 seeds and three scenarios.
- **Third fix:** If the device has read the first save, a second whose content undoes it is reported, because the reader may have been a scanner. A scenario had required no report.
- **Cost:** Up to two comparisons at that save, and one unsynced write at the second load. A user who loads twice, saves, undoes that edit and makes another gets a needless copy.
- **Remains:** No copy in that case, and no report either after several saves by the second program, after a read of its save if the content shows nothing, or if the client's cache served the second load: the requests equal those of one program.
- **Expected failure:** `test/regression/stale_saves/second_program_save_gets_no_copy.py`.
- **Fourth fix:** Those cases get a notice, one for each file and device: see [one verdict](../one-verdict.md). After a load from the cache, only content that undoes the last save does. A device that has loaded its own save and saved again still counts as having one program.
- **Cost of the notices:** A sole program that loads again after a failed save gets one too, if its content shows nothing. That failed `TestPairLosesNoSave` in one of three full runs.
  Removing the notice was tried, and fails the scenario in which another program's save that was read is replaced.
- **Fifth fix:** The remaining whole saves get [a notice that is listed apart](../unproven-saves.md), and so does the sole program that loads twice. The missing copy remains.
- **Third attempt at a copy, undone:** A copy for the second save after repeated loads, if the device holds no lock file or handle and has not read its first save. The script passed.
  But 17 scenarios of the files on stale saves and kept evidence failed, among them "offices that take turns get no copy" for Word, Excel, Revit and AutoCAD.

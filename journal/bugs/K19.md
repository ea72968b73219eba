# K19: a stale program replaced the save of another on its device

- **Found by:** The desktop matrix.
- **Symptom:** The second program's edit, and the colleague's that it had loaded, got no copy.
- **Cause:** Programs of one device share a load record, and SMB does not identify them.
- **Fix:** Partial. After a device with two versions has saved, its next save gets a copy if its content undoes both later changes. Requiring only the first made a copy when a user deleted a colleague's rows (edits1-6).
- **Test:** "a stale program does not replace the save of another on its device" in `test/scenarios/testdata/kept_evidence.txt`.
- **Cost and limits:** Up to two comparisons at that save. Still open for compressed formats, files over 8 MiB, several saves by the second program, and two programs that loaded the same version: their requests equal those of one program.
- **Expected failure:** `test/regression/conflicts/second_program_save_gets_no_copy.py`.

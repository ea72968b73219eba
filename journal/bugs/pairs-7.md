# pairs-7, pairs1-5: a returning member brought back deleted lock files and temporary files

- **Found by** the model tester of pairs.
- **Cause:** The successor stores nothing for a transient file that is deleted while pending, so the recovery stored it.
- **Fix:** The successor's timeline names the last change that it inherited. A recovery drops lock files up to there, and temporary names once the successor has stored what it inherited. Comparing journal IDs failed, since uploads rewrite their changes. The first landed version dropped temporary names as soon as the successor was alive, which lost documents (pairs1-5, found by the model tester of these fixes).
- **Test:** `TestReturningMemberUndoesNoDelete` and `TestReturningMemberStoresADocumentWithATemporaryName`.
- **Second fix:** A recovery that started before the successor had stored that backlog still stored the file. It now waits for the successor if it has such a file. `early_recovery_restores_temporary_file.py` shows it.
- **Cost:** The returning member's own saves are stored after the shared backlog.
- **Limit:** If the successor fails, or stores no change for 30 s although the store is reachable, the file is stored, since it may be the only copy of a document.
- **Third fix:** A former primary that found its successor down read the record, which learned that the inherited backlog was stored only at its renewal, up to a minute later. The successor now puts it at once, and `drain` waits for that put.
  Test: `TestReturningMemberUndoesNoDeleteOfASuccessorThatIsDown`, whose former primary uploads only in its recovery.
- **Wrong guess:** That this closed `interrupted_saves/failed_successor_restores_temporary_file.py`. It passed once and was marked as fixed, and then failed 3 of 7 runs. In those, the former primary had reached its sequencer before its term had ended.
- **Expected failure:** A primary that has run through the split resumes its uploads and reads the record at the same moment. The script now restores the sequencer's link first, and showed the bug in 6 of 6 runs.
  A fix must hold uploads, also those that are already being retried, until an isolated member has read the record. That was not built.

That script missed the bug in 3 of 6 loaded runs: the successor returned before the former primary had stored the temporary file. It now first waits up to 30 s for that file, and showed the bug in 16 of 16 runs.
Waiting for the former primary's `drain` instead gave harness errors, in 14 of 24 runs.

**Fourth fix:** Each attempt to put a lock file or temporary file now waits while the member may have been superseded: its peer is not known to be passive or ended, and it has not read the record since a start, a pause or 2 s of silence of the store.
Once it reads of a successor, its term ends with the put still held, and the recovery decides. `TestMayBeSuperseded` and `interrupted_saves/failed_successor_restores_temporary_file.py` show it.

- **Cost:** A member that reaches only its sequencer stores no such file, nor the changes that wait for it. After an outage they wait for one read of the record.
- **Limit:** A request that was sent before the member lost the store can still arrive.

**Fifth fix:** A successor whose user removes an inherited save now stores the tombstone, so a delayed put of the former primary fails. That costs one put for each such file.
`pairs/former_primary_stores_deleted_temporary_file.py` failed without it.

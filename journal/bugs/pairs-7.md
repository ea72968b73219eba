# pairs-7, pairs1-5: a returning member brought back deleted lock files and temporary files

- **Found by** the model tester of pairs.
- **Cause:** The successor stores nothing for a transient file that is deleted while pending, so the recovery stored it.
- **Fix:** The successor's timeline names the last change that it inherited. A recovery drops lock files up to there, and temporary names once the successor has stored what it inherited. Comparing journal IDs failed, since uploads rewrite their changes. The first landed version dropped temporary names as soon as the successor was alive, which lost documents (pairs1-5, found by the model tester of these fixes).
- **Test:** `TestReturningMemberUndoesNoDelete` and `TestReturningMemberStoresADocumentWithATemporaryName`.
- **Second fix:** A recovery that started before the successor had stored that backlog still stored the file. It now waits for the successor if it has such a file. `early_recovery_restores_temporary_file.py` shows it.
- **Cost:** The returning member's own saves are stored after the shared backlog.
- **Limit:** If the successor fails, or stores no change for 30 s although the store is reachable, the file is stored, since it may be the only copy of a document.
- **Expected failure:** `interrupted_saves/failed_successor_restores_temporary_file.py`, for a successor that is down when the former primary returns, even after a drain. In one run each with a successor that was killed or stalled before it had reached the store, the file was absent once both members had drained.

The expected failure missed the bug in 3 of 6 loaded runs: the successor returned before the former primary had stored the temporary file. The script now first waits up to 30 s for that file, and showed the bug in 16 of 16 runs.
Waiting for the former primary's `drain` instead gave harness errors, in 14 of 24 runs.

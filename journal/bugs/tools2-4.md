# tools2-4: a refused resolution blocked the other sites

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After `--keep copy` was refused at one site, the others refused `--keep both`. A regression from [other-4](other-4.md).
- **Cause:** The gateway stored its claim before it checked the choice.
- **Fix:** It runs the same checks before the claim.
- **Test:** `failed_resolve_blocks_other_sites.py`.
- **Cost and limits:** If the files change while the claim is being stored, the claim stays, and only its site can choose again.
- **Expected failure for what remains:** `resolution/change_during_claim_blocks_other_sites.py`. A proxy holds the claim's put while the original becomes a directory.

## Releasing the claim

- **Tried:** On paper only. A refused site would clear its claim. But another site may have repeated the same choice meanwhile, and still have it pending. A third could then choose the opposite, which is other-4 again.

# handles5-5: programs that take turns at a table get more needless copies

- **Found by:** a model tester of the fixes.
- **Showed as:** 42 copies and 163 notices in one generated run, against 36 and 124.
- **Cause:** the fix of [saves11-9](saves11-9.md), a silent loss, keeps a partial save partial after a scan. It stays, since a needless copy is the lesser harm.
- **Expected failure for what is open:** `databases_and_logs/rewrite_after_own_append_gets_notice.py`.

# journal-31: needless copies after an early outcome, or a reload through a cached handle (partly fixed)

- **Found by:** a model's reading of this journal.
- **The lock file on an early outcome** is [flake-1](flake-1.md), which is fixed.
- **Remains:** A program that reloads through a previewer's cached handle sends no request, or the same requests as the previewer. The copy stays, because the other intention would lose an edit.
- **Tried:** Counting a read beside an older handle as a load ends the copy, but loses it in two scenarios of stale editors, in `stale.txt` and `kept_evidence.txt`.
- **Test:** `test/regression/run.py journal-31`, an expected failure.

# history5-3: two writers that flush in turn cannot reclaim their handles

- **Found by:** A model tester with a history checker.
- **Symptom, cause and fix:** Those of [windows-4](windows-4.md). That also removes this case from journal-19, whose refused writes, 256 locks and directory streams remain.
- **Test:** `TestRestartChangesNoResult`, and the script of history5-2 with `--flushes`.

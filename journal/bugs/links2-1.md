# links2-1, links2-2: two repairs of needless copies lost edits

- **Found by** a model tester of the fixes to conflict verdicts, on real processes.
- **Symptom.** A stale device that made a server-side backup replaced a colleague's edit with no copy: after replacing the directory, or if it had ever read a file at the backup's name.
- **Cause.** The attempts at [saves2-1](saves2-1.md) and [saves2-2](saves2-2.md).
- **Fix.** Both were undone: a needless copy is better than a lost edit.
- **Test.** The two regression scripts.

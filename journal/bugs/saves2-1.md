# saves2-1: a file that was copied away returns as a conflict copy (open)

- **Found by** a model tester of the fixes to conflict verdicts, on real processes.
- **Symptom.** After `cp -r d x; rm -r d; mkdir d`, writing `d/file` brings the deleted file back as a copy.
- **Cause.** Since [clients1-7](clients1-7.md), a server-side copy is no load.
- **Fix.** None. Exempting a version that the device had copied was tried (8903a88) and undone, because it [lost an edit](links2-1.md).
- **Test.** Two regression scripts, expected failures.

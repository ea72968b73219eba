# access-12: `.sitefs-versions` listed the root of the volume

- **Found by** a model tester of users and ACLs, on real processes.
- **Symptom.** With a directory named `.ſitefs-versions` in a share, the listing had names from outside the share.
- **Cause.** The result of `CutVersionsPath` was not checked, so the empty path was resolved.
- **Fix.** The open fails.
- **Test.** `TestVersionsPathShowsNothingOfOtherPaths`, and the regression script.

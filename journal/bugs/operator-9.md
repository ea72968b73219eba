# operator-9: Previous Versions allocated without bound

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** After 26 nested directories were renamed and renamed back, one request never ended.
- **Cause.** A lineage listed the children of a directory once for each of its periods, so it doubled at each level.
- **Fix.** Each directory is listed once, in its last period.
- **Test.** `TestLineageDoesNotGrowWithTheDepthOfRenamedDirectories`, and the regression script.

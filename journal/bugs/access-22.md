# access-22: history followed a directory out of its share

- **Found by** a model tester of users and ACLs, on real processes.
- **Symptom.** The old path listed a later subdirectory, and served a later stream.
- **Cause.** A past directory has the current record, and children were filtered only by their move time.
- **Fix.** Directories made after the move are left out, and so are the streams of a directory that has left the path.
- **Test.** `TestVersionsPathShowsNothingOfOtherPaths`, and the regression script.

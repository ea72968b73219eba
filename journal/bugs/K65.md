# K65: gateways of commit d954f75 compute another state from the same bucket

- **Found by:** the developers' own notes.
- **Cause:** The apply function of format version 2 changed between that commit and the release.
- **State:** No code was changed. That commit is no release, and it supports only version 2. So it stops at the record that raises a volume to version 3, which every new volume has from its first batch. This was read from the code, and not run.
- **Still open:** It can join a volume that is still at version 1 or 2, where nothing in the bucket tells it from the release.

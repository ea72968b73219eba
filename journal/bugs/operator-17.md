# operator-17, access-5: history lacked a delete or rename that a new file followed

- **Found by** a model tester of the operator's tools, and one of users and ACLs, on real processes.
- **Symptom.** `restore` and Previous Versions brought back a file that was deleted in an outage. A revocation did not close the history of a file whose old name was reused at once.
- **Cause.** A put of several changes stored only their saves. The tombstone is the only record of the gap and of `moved_to`.
- **Fix.** `EntryHeader.tombstones` holds them, except those that are steps of a save. Timelines and the collector read them.
- **Test.** `TestRestoreSeesTheRenamesAndDeletesOfAnOutage`, `TestRevocationFollowsReusedBackupAndTemporaryNames`, and the regression script.
- **Cost.** A new field, which the apply function does not read and older releases ignore, so it needs no format version. Putting tombstones into `history` was rejected: older releases take every element of that list for a save.

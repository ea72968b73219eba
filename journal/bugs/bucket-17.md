# bucket-17: `gc` reopened revoked history

- **Found by** a model tester of the bucket and backups, on real processes.
- **Symptom.** After two collections a revoked user read a retained version.
- **Cause.** A file that a rename replaces has its last ACL only in the `parent` of the replacing object. The collector kept only tombstones as ends of files.
- **Fix.** `retention.EndsFile` marks each object that is the only record of a last ACL or a next name.
- **Test.** `TestCollectionKeepsTheLastACLOfAReplacedFile`, and the regression script.
- **Cost.** The first `gc` after the upgrade reads the headers of names with old versions again.

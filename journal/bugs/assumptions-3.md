# assumptions-3: suspended versioning destroyed replaced versions

- **Found by:** a model tester of the assumptions about S3.
- **Symptom:** Running gateways overwrote `null` versions and reported healthy.
- **Cause:** Versioning was checked only at a start.
- **Fix:** After a put without a version ID, `s3store.Put` sends no other until `GetBucketVersioning` says Enabled. Callers see an outage. The `lifecycle` health check reads the versioning status too.
- **Tests:** `TestPutsAreRefusedWhileVersioningIsSuspended`; `suspended_versioning_destroys_versions.py`.
- **Cost and limits:** No save is stored while versioning is suspended. Each process's puts in flight at the suspension still become `null` versions. One more request per gateway and minute.
- **Expected failure:** `uploads/puts_in_flight_at_suspension_destroy_version.py`, for two suspensions that each meet a put of one file. It uses the mock of Amazon S3.
- **Attempt, built and not kept:** repeating a put that became a `null` version, on its ETag, once the bucket reports versioning as enabled. The script still failed, since the repeat meets a suspension too. It could help with a single brief suspension, which was not measured, and would store one generation twice.

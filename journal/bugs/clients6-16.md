# clients6-16: a proxy's empty response ends a restarted gateway (open)

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** A gateway that restarts while its endpoint answers 200 with no body exits instead of serving its cache.
- **Cause:** `GetVersioningStatus` in `objectstore/s3store/bucket.go` returns an empty status, which `verifyVersioning` takes for a bucket without versioning.
- **Test:** `test/regression/run.py clients6-16`, as an expected failure.

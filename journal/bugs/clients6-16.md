# clients6-16: a proxy's empty response ends a restarted gateway

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** A gateway that restarts while its endpoint answers 200 with no body exits instead of serving its cache.
- **Cause:** `GetVersioningStatus` in `objectstore/s3store/bucket.go` returned an empty status, which `verifyVersioning` took for a bucket without versioning.
- **Fix:** An empty status without a request ID or an XML body is an incomplete response, which is retried. `TestResponseWithoutItsResultHasAnUnknownOutcome` covers a single endpoint.
- **Test:** `test/regression/run.py clients6-16`.

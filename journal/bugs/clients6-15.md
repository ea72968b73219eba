# clients6-15: an endpoint that answers 4xx is never left

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** If the preferred store endpoint answers every request with 403, 404 or 429, a gateway without a sequencer neither stores nor receives saves, although the next endpoint is healthy.
- **Cause:** `sendRequest` in `objectstore/s3store/request.go` took every 4xx for the store's answer, even one without an S3 error code.
- **Fix:** A 4xx without an S3 error code, request ID or XML body is a failure of the endpoint. Responses that may have no body, as to HEAD or a failed condition, still count as the store's.
- **Test:** `test/regression/run.py clients6-15`.

# assumptions-11: one 503 failed a history request

- **Found by** a model tester of assumptions about S3, on real processes.
- **Symptom.** With 3% of requests throttled, 7 of 30 `versions` commands failed.
- **Cause.** The SDK's retries are off, and history had none.
- **Fix.** Its requests are repeated up to six times, for a few seconds at most.
- **Test.** `TestThrottledRequestsAreRepeated`, and the regression script.

# operator11-5: one failed query of the bucket's settings fails `doctor`

- **Found by:** a model tester. df049876 has it too.
- **Shows as:** one connection reset or HTTP 500 of the GET of `?versioning` or `?lifecycle` gives an error and exit code 3 for a healthy bucket. The next run passes.
- **Cause:** `checkVersioning` and `checkLifecycle` in `doctor/bucket.go` report the first error. The put and delete of the permission check are retried once.
- **Test:** `object_store/doctor_fails_after_one_reset_of_bucket_query.py`, expected to fail.
- **Fix:** none was tried.

# assumptions-6: one refused plain object stopped `import` and `verify`

- **Found by:** a model tester of the assumptions about S3.
- **Symptom:** An object of another account, or with SSE-C, ended both for the whole bucket.
- **Cause:** Every denial was fatal, and the 400 of SSE-C was retried.
- **Fix:** A denial before and after a successful read of `volume` concerns only that object, and is a finding. The SSE-C refusal counts as a denial.
- **Tests:** `TestUnreadableObjectIsAFinding`; `unreadable_object_stops_commands.py`. Not run on Amazon S3.

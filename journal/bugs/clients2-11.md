# clients2-11: three refusals leave a gap of zeros

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** CLOSE saved the file after a WRITE with a wrong signature, or a server-side copy from a short or lost source.
- **Cause:** Those refusals were not recorded.
- **Fix:** They are, so FLUSH and CLOSE fail unless the range is written again.
- **Tests:** `test/regression/run.py clients2-11`.

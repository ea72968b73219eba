# bucket-6: an upgraded volume was taken for a copy

- **Found by:** a model tester of the bucket tools.
- **Symptom:** `doctor` warned, and a missing imported version was replaced by other bytes.
- **Cause:** `origin` was compared with the current version of `volume`, which a raise of the format writes again.
- **Fix:** A bucket is the original if it has the recorded version. In a copy, ETags stay comparable after a raise.
- **Tests:** `TestRaisedFormatVersionKeepsTheOrigin`; `upgraded_bucket_taken_for_copy.py`.

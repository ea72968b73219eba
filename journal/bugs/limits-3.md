# limits-3: a recent disk image loses load records unnoticed (open, now reported)

- **Found by:** A model's review of the limits of the promises.
- **Symptom:** A gateway is restored from an image that is newer than its last status in the bucket, as one from an outage is. A user who loaded a file after the image was taken replaces a colleague's version with no copy.
- **Cause:** That image has the same bytes as a disk that lost power at that moment, and nothing outside the disk has heard of the load.
- **Fix:** None is possible without treating every crash as a lost disk, which costs 30 days of needless copies each time. That was not built. The replaced version is marked, retained and now [reported](K16.md).
- **Test:** `test/regression/known/recent_disk_image_loses_load_records.py`, an expected failure.

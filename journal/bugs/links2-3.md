# links2-3, K33: a silent upload was given up too early on a slow link, and too late on a fast one

- **Found by:** a model tester of slow links, and the model that built the S3 client.
- **Symptom:** Behind a buffering proxy at 1 Mbit/s, 1 of 12 files of 500 KiB was stored after 100 s, although they need 50 s. On a fast link, a pack whose connection died beyond the proxy delayed its save by 67 s.
- **Cause:** An upload could be silent for its own size at 64 KiB/s, whatever the link's rate and however many uploads shared it. It was then cancelled or hedged. Also, each chain that started with a put in flight sent that put again, up to five at once.
- **Fix:** The allowance follows the bytes in flight and the rate of the last upload that succeeded (`s3store/drain.go`). It is at most 64 s as before, and 12 s for a pack on a fast link. A stall discards the rate, so the repetition gets the allowance of a slow link. A repeated large put waits for the first, and reads its result.
- **Tests:** `TestUploadAllowanceFollowsTheLink`, `TestLargePutThatSeveralCommitsShareIsSentOnce`; `slow_link_resends_direct_uploads.py`, `dead_upload_delays_save.py`.
- **Cost and limits:** Until an upload of 128 KiB has succeeded, after a stall, or after a start with several uploads that all die, a dead one can still take up to 67 s, since it cannot be told from a slow link.
- **Failed attempt (K33):** Giving a lone first upload the allowance of a fast link. The case "upload waiting in a buffer" of `TestStallDetectionAndBandwidthLimits` forbids that.
- **Second fix (K33):** The first pack of a process is hedged once after 15 s without progress, if it is the only one in flight. Behind a buffering proxy on a slow link it is then sent twice.
  Test: `uploads/first_dead_upload_delays_save.py`, which failed before.

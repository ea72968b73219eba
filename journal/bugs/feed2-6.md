# feed2-6: small saves kept a large file from being stored on a slow link

- **Found by:** a model tester of the feed and uploads.
- **Symptom:** At 4 Mbit/s, with a 140 KiB save every 3 s, a 12 MiB file was not stored after 90 s. A regression from [links2-3](links2-3.md).
- **Cause:** An upload that succeeded was credited with all bytes in flight. A small one that overtook the packs gave 25 times the real rate, so the packs timed out, and so did their repetitions.
- **Fix:** The credit is at most the upload's own size for each upload in flight. After a stall, only an upload of at least the stalled size sets the rate again.
- **Test:** `TestSmallUploadThatOvertakesPacksDoesNotShortenTheirAllowance`, `TestUploadAllowanceFollowsTheLink`; `small_saves_cancel_slow_uploads.py`.
- **Cost and limits:** Until then a dead upload can take up to 67 s to time out.

# assumptions-7: an empty page hid a gap in the feed

- **Found by:** a model tester of the assumptions about S3.
- **Symptom:** `export --delete` took a gap for the end of the feed, and deleted 40 exported files.
- **Cause:** `checkEnd` read one page and ignored its token. So did `HasTrimmed`.
- **Fix:** Both follow the token.
- **Tests:** `TestEmptyPageDoesNotHideAGap`; `empty_page_hides_feed_gap.py`.

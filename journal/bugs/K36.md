# K36: no takeover by a standby that joined during an outage

- **Found by** pair seed 50095513.
- **Cause:** The record still said that the primary served alone, and did not say before or after which session.
- **Fix:** Such a record names the last session that has ended, and a primary must write it before it goes on alone. So a standby that the primary has required may replace an older record, as if that named it.
- **Test:** `TestDecideAction` and `no_takeover_after_join_in_outage.py`.
- **Cost:** None. With a primary of 3c69b17 the standby still needs `--force`.
- **Second fix:** In seed 50139007 a takeover in a new volume waited for the feed, because an index at position 0 counted as lost. One that has followed the primary no longer does. `TestTakeoverOfAnEmptyFeedNeedsNoCatchUp` shows it.

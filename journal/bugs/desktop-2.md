# desktop-2: `drain` returned before the notices and copies of earlier saves

- **Found by:** the full desktop matrix at bc2e4f3b, under load. Two cells of `gateway-replaced-then-scanner` had no notice. That run kept no logs; a model reproduced it with a slow store.
- **Cause:** a save whose comparison needs a fetch gets its verdict from a later review, and reviews run one at a time. `drain` counted them, but took the first one's result for a later change, and ended.
- **Fix:** while a review is pending, no change counts as later.
- **Cost:** the reviews of later saves hold up `drain` too. With 2 s for each store request and 8 unread overwrites a second, it timed out after 75 s instead of returning in 10 s. Reviews have no recorded age that would tell them apart.
- **Remains:** on such a store the notices take about 7 s each, so the last can be minutes late. df049876 did not defer them.
- **Test:** `administration/drain_returns_before_pending_reviews.py`, which failed 3 of 3 runs without the fix. The cost and the remainder have no expected failure.

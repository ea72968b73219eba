# core1-3, K32: a slow put was fenced at every attempt

- **Found by:** a model tester of the feed.
- **Symptom:** At 1,700 kbit/s, a group's object of 15 MB took 71 s, lost to a fence and was sent again without end. A resolver on a slow link could likewise never fence a large entry.
- **Cause:** An intent was fenced 60 s after it opened, and a fence had a fixed timeout of 10 s.
- **Fix:** A commit of 256 KiB or more repeats its intents every 20 s, which restarts the resolvers' delay and changes no state. That alone took 150 to 165 s, because the gateway went on uploading embedded puts that another site had made, so such an upload is now cancelled. The timeout of a fence grows fourfold each time it expires.
- **Tests:** `TestPutThatOutlastsTheFenceDelayWins`, `TestSlowPutEndsOnceItsIntentIsDecided`, `TestFenceThatOutlastsItsFirstTimeoutSucceeds`; `slow_put_is_fenced_forever.py`.
- **Cost and limits:** Gateways of earlier releases ignore the repetition. [K32](K32.md) has the two other delays.

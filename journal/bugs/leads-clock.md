# leads-clock: a clock that was over 30 days ahead expired cut-off saves and load records

- **Found by** a model tester of the core, from the code.
- **Cause:** The daily expiry, which first runs 10 minutes after a start, trusted the local clock.
- **Fix:** It waits until the store answers with a time that is less than a day behind.
- **Test:** `TestClockThatIsAheadExpiresNothing`.
- **Cost:** One `HeadBucket` a day, and nothing expires in an outage.
- **Limits:** While the clock is that far ahead, load records count as absent, so a stale save is only [reported](K16.md). A cut-off save that was made while the clock was over 30 days behind expires early.
- **Expected failure:** `test/regression/stale_saves/clock_far_ahead_ignores_load_record.py` for the load records.
- **Later fix:** A record counted as expired by the local clock alone. Only the daily expiry, which checks the store's clock, now ends a record. Test: A scenario in `stale.txt` and `test/regression/run.py leads-clock`.

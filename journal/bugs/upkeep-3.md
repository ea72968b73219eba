# upkeep-3: a retired pair's standby takes over

- **Found by:** a tester (a model).
- **Showed as:** the standby served and published saves after its primary had exited with code 7.
- **Cause:** only a primary looked for the retirement in the feed.
- **Fix:** a member whose index has its site as retired asks the bucket before its term opens anything, and every term checks once in the background. Cost: one read for each term.
- **Test:** `administration/standby_serves_retired_site.py`.

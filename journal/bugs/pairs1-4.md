# pairs1-4: the search for cycles stalled a backlog

- **Found by** a model tester of the fix for clients-1. Of 400 saves that had lost races, 27 were stored after 37 s.
- **Cause:** Every waiting name searched its client's whole backlog every 2 s.
- **Fix:** After a search, no name searches for 0.5 ms per visited change.
- **Test:** `colliding_backlog_hardly_drains.py`.
- **Cost:** A cycle in a large backlog can take longer to find.

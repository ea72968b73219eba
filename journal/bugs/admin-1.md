# admin-1: Find a file was green while another office held a newer save

Found by a model tester.

- **Symptom:** No warning appeared for a connected office with a backlog.
- **Cause:** Only a disconnected office was named.
- **Fix:** The page and `status PATH` name each office that has reported a backlog or whose report is overdue, also for an unknown path. A backlog shows with the next report, within 15 s.
- **Test:** `TestBacklogOfAnotherSiteIsShownWithAFile`, in Chromium.

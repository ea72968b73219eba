# staff-15: a notice names the wrong office

- **Found by:** a model.
- **Showed as:** A notice about `Thumbs.db` had the user of the winning save and the site of the losing one, which made the report.
- **Fix:** A notice has the site of the user whose save replaced the version.
- **Cost:** its message waits 40 s if that site is unreachable.
- **Test:** `conflicts/notice_names_wrong_office.py`, which failed before.

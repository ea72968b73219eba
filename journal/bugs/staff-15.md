# staff-15: a notice names the wrong office

- **Found by:** a model.
- **Showed as:** A notice about `Thumbs.db` had the user of the winning save and the site of the losing one, which made the report.
- **Fix:** none was tried.
- **Expected failure:** `conflicts/notice_names_wrong_office.py`.

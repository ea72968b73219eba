# dashboard-4: restore succeeded beside another office's open writer

- **Found by:** a model tester of the dashboard.
- **Showed as:** exit code 0, although that writer's close could then displace the restored version.
- **Cause:** only local handles were checked.
- **Fix:** a restore also skips, and names, the files that presence lists as open for writing elsewhere.
- **Cost:** such a file needs a second restore. A writer that presence does not list, as in a cut-off office, still makes a conflict copy.
- **Test:** `administration/restore_beside_writer_of_other_office.py`, which fails with df049876.
- **Regression:** a restore just after the other office's close was refused, since that is announced every 200 ms. `TestTwoOfficesBrowseRestoreAndPin` showed it. A restore now waits up to 3 s for listed writers to close.

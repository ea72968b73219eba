# edits2-6, edits2-7: two stale saves whose content is not compared (open)

- **Found by:** A model tester of the fixes to conflict verdicts. No fix was tried.
- **edits2-6:** The check of [K19](K19.md) is skipped if the save first deletes the file or renames it aside, since removing one's own version replaces nothing. There is neither copy nor report.
- **edits2-7:** After a lost disk and one scan, a stale save of text gets only a [report](K16.md), probably because the older version is no longer cached.
- **Test:** `edits2/second_program_removing_save_gets_no_copy.py` and `edits2/scanned_text_after_lost_disk_gets_no_copy.py`, expected failures.

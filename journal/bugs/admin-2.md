# admin-2: the wrong version was current after a directory swap

Found by a model tester.

- **Symptom:** The top row was another directory's file, and a restore overwrote a file that the page had not shown.
- **Cause:** The newest version by time was taken for the current one.
- **Fix:** The version that the path shows is listed first, and is what the restore's guard compares. That also fixes staff-5.
- **Test:** `TestCurrentVersionAfterADirectorySwap`, in Chromium, and `portal/history_after_directory_swap.py`.

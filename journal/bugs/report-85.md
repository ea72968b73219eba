# report-85: the page searched by the stored name

- **Found by:** a model tester.
- **Showed as:** a search for a name with mu missed it beside one with the micro sign.
- **Cause:** the stored name has a spelling suffix.
- **Fix:** the search leaves that suffix out.
- **Cost:** none.
- **Test:** `portal/page_download_of_special_names.py`, which failed before.

# staff-12: a copy's download link gave a later author's bytes

- **Found by:** a model tester.
- **Showed as:** the link with one author's name gave what a colleague had saved over the copy since.
- **Cause:** the link named no version.
- **Fix:** it names the listed one.
- **Cost:** none.
- **Test:** `portal/copy_link_gives_later_save.py`, which failed before.

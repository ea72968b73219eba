# commit-4: renumbering files was serial

- **Found by:** a model tester of the uploader.
- **Cause:** Each name may be replaced only once the next is stored, and a commit held five such puts.
- **Fix:** In bulk, each waits up to 100 ms for its successor to carry it, so a commit holds 16. The script's 800 files appeared in 20 s instead of over 50, on a loaded machine.
- **Remains:** The puts are still serial, since the content would otherwise be only in history if one lost a race. By extrapolation, over about 1,200 files take more than 30 s at that distance.
- **Tests:** `TestRenumberedFilesAppearWithin30Seconds`, which failed without the fix, and `uploads/renumbering_files_is_serial.py`. `uploads/renumbering_thousands_of_files_is_late.py` is an expected failure.

## Built and not kept

Commits of 64 puts instead of 16. 2,000 files were then stored in time, and 6,000 were not. It only moves the limit, and such commits were not tested on a slow store or with an older sequencer.

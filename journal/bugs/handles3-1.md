# handles3-1, handles3-2, handles3-4: the early copy of a hidden version

- **Found by:** a tester (a model), in an unreleased fix of [lead-18](lead-18.md).
- **Showed as:** a stream that was written after the copy was lost (1), equal bytes got a copy (2), and the copy ignored a later revocation (4).
- **Cause:** the publication found a copy with the same data, and neither updated nor withdrew it.
- **Fix:** that change is undone, so lead-18 is open again.
- **Tests:** `open_files/early_copy_loses_later_stream.py`, `slow_save_of_equal_bytes_makes_copy.py` and `early_copy_ignores_later_revocation.py`, which the tester saw failing.

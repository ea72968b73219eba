# suspect-2: a size of 0 withdraws an answered flush

- **Found by:** a tester (a model).
- **Cause:** an overwrite, a FLUSH and a size of 0 are what Linux sends for `open(O_TRUNC)`, so that flush is withdrawn for an unrecognized client too.
- **Why it stays:** the control of [clients-2](clients-2.md)'s open script sends those three requests, disconnects, and demands the previous version. This script demands the empty file.
- **Test:** `open_files/size_of_zero_withdraws_answered_flush.py`, an expected failure.

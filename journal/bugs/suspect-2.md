# suspect-2: a size of 0 withdraws an answered flush

- **Found by:** a tester (a model).
- **Cause:** an overwrite, a FLUSH and a size of 0 are what Linux sends for `open(O_TRUNC)`, so that flush is withdrawn for an unrecognized client too.
- **Fix:** for such a client the gateway repeats the flush once 1 s has passed without a write.
- **Cost and limits:** one sync. A lost handle or a restart within 2 s, or a write and a cut-off, still leaves the previous version: the control of [clients-2](clients-2.md)'s open script sends those requests and demands that.
- **Test:** `open_files/size_of_zero_withdraws_answered_flush.py` and `TestWithdrawnFlushReturnsUnlessWriteFollows`, which failed before.
- **Expected failure:** `open_files/disconnect_after_size_of_zero_undoes_flush.py` shows what remains. It contradicts that control, so a fix must change one of them.

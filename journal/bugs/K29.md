# K29: one save gets two conflict copies

- **Found by** the history checker, in 4 of 87 runs with few files.
- **Cause:** The search for duplicates ran only when a copy was stored, and missed one that another pending copy was hiding. Whether that explains every recorded case is not known.
- **Fix:** The search also runs when a pending copy leaves a name.
- **Test:** `TestDuplicateIsRemovedWhenAPendingCopyStopsHidingIt`.

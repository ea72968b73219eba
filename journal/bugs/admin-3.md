# admin-3: Open files said "None" although an office was silent

Found by a model tester.

- **Symptom:** The page showed no editors and no warning.
- **Cause:** It did not consult the offices' states.
- **Fix:** The page and `open-files` name each office whose report is overdue. With a sequencer its editors are forgotten after 6 s, and the warning can take 20 s.
- **Test:** `TestEditorsOfASilentSiteAreShownAsUnknown`, in Chromium.

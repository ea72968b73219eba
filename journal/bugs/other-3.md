# other-3: *Find a file* hid that an office is disconnected

- **Found by** a model tester of the dashboard, on real processes.
- **Symptom.** A file showed as seen by every office while one of them was cut off with a newer save.
- **Cause.** The page showed only who has the current version.
- **Fix.** It names each office that may hold later saves.
- **Test.** `TestASilentSiteIsShownAsUnknown`.

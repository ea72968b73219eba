# journal-41: gc deletes the base of a retired site's unstored edit

- **Found by:** a model.
- **Showed as:** A site patched a file that it had not cached, and was retired. After `gc` and `reinstate`, the edit was a cut-off save with zeros for the rest. The collector does not hold a retired site's bases.
- **Fix:** none was tried.
- **Expected failure:** `collection/retired_site_loses_base_of_unstored_edit.py`.

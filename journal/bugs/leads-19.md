# leads-19: a vanished imported object was not repaired after a rename

- **Found by:** a model tester of open leads.
- **Symptom:** The file stayed unreadable although an office had it cached.
- **Cause:** A site tried a repair only if it had the manifest, which a rename of adopted content does not cache.
- **Fix:** A site without the manifest reads it, and tries if it names an adopted object.
- **Tests:** `TestVanishedObjectOfARenamedImportIsRepaired`; `renamed_import_is_not_repaired.py`.
- **Cost and limits:** One read per report at each site.

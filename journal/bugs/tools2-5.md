# tools2-5: `import` preferred a renamed directory to the one with the name

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A new key under `hr/` went into an open directory that had been named `hr` for a while, not into the restricted `hr`. A regression from the fix of operator2-2.
- **Cause:** The importer followed earlier replacements before it looked at the name.
- **Fix:** The directory that has the name comes first.
- **Test:** `import_prefers_renamed_replacement.py`.
- **Cost and limits:** The case without such a directory is [tools2-8](tools2-8.md).

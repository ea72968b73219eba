# operator1-1: `import` diverted the keys of a replaced directory

- **Found by:** a model tester of the operator's tools.
- **Symptom:** They went to an unreported `(conflict import)` directory with the old ACL.
- **Cause:** The importer preferred the removed directory to the live one with its name, and a save revived it.
- **Fix:** It uses the live one. A removed subdirectory is made again in it once a key beneath it is written.
- **Tests:** `TestKeysOfARemovedDirectoryGoToItsReplacement`; `import_diverts_keys_of_replaced_directory.py`.

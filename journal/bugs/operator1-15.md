# operator1-15: `gc` deleted versions of foreign objects under the prefix

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With a prefix that was in use, the earlier version of `sites/plan.dwg` was deleted.
- **Cause:** `init` accepted the prefix, and `gc` judged by the directory alone.
- **Fix:** `init` refuses a used prefix. `gc` requires the form of a random key, or the record encoding.
- **Tests:** `TestForeignObjectsUnderThePrefixAreKept`; `gc_deletes_foreign_objects_under_prefix.py`.
- **Cost and limits:** One read per bookkeeping key with versions to delete.

# operator2-5: `export` and `gc` refused a name as the share lists it

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `export --path` and `gc --release` found no `Acme Ltd.` or `aux` under the escaped name that clients see.
- **Cause:** Only the share and history undid the escape.
- **Fix:** Both try the unescaped name if the given one does not exist.
- **Test:** `export_refuses_listed_name.py`.

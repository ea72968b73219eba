# promises-2: a save waits up to 20 s for uploads while the journal is nearly full

- **Found by:** a model, from the promises.
- **Cause:** A write that finds no space waits while other saves are being uploaded and the store answers.
- **Failed attempt:** A wait of 5 s passes the script. It was undone, since each write that gets its space after 5 to 20 s would fail with a full disk instead.
- **Expected failure:** `object_store/save_waits_for_slow_store.py`.

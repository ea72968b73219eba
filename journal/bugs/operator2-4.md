# operator2-4: short pauses of a slow link restarted every relayed download

- **Found by:** a model tester of the operator's tools.
- **Symptom:** At 4 Mbit/s with a pause of 1.5 s every 7 s, a read of 9 MiB failed after a minute.
- **Cause:** The fix of [core1-6](core1-6.md) let only uploads wait out a pause.
- **Fix:** Downloads do so too. A reader still gives up in an outage, by the silence of the store.
- **Test:** `link_pauses_restart_downloads.py`.
- **Cost:** A long download leaves a hung relay up to 6 s later.
- **Intermittent:** The script failed in CI at ae41e1ff, and in 1 of 3 runs without f5b78481. In 16 parallel runs each, it then failed 1 times at that code and 0 times at 9e351ba. The cause is not traced.

# core1-6: short pauses of the link restarted every relayed transfer

- **Found by** the model tester core1.
- **Cause:** Each pause moved the request to the store and back, from byte 0.
- **Fix:** An upload waits out a pause about as long as it has run, and a request that has been moved waits 2 s or more; both at most 6 s. The second rule alone did not pass the script.
- **Test:** `test/regression/network/link_pauses_restart_transfers.py`.
- **Cost:** A long upload leaves a hung relay up to 6 s later.

# clients2-8: a durable handle ends early

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** A save in progress was aborted if its client reclaimed another handle first, another office tagged the file, or another office renamed its directory before the loss was noticed.
- **Cause:** Each broke the lease, which ends a disconnected handle.
- **Fix:** The break for publication waits for the reconnect. Another stream's change does not supersede the data. A revocation that was never acknowledged is withdrawn at the disconnect, if the data is unchanged and nobody else has it open, and repeated at the reconnect.
- **Tests:** `test/regression/run.py clients2-8`.
- **Costs and limits:** The script waited for the tag itself, which the surviving save hides. It now waits for a later file.

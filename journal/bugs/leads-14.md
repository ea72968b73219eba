# leads-14: a standby without access to the store counted as protection

- **Found by** the model tester of leads.
- **Cause:** The primary knew only its own access.
- **Fix:** Members announce their access and their disk space once either has been stable for 20 s (`pair/health.go`).
- **Test:** `TestMemberThatAloneLacksTheStore`.

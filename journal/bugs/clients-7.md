# clients-7, leads-5: a reopened Linux descriptor mixes two versions

- **Found by:** model testers of the areas `clients`, `leads`.
- **Symptom:** After a restart or a lost connection, a descriptor read half of each version, and its edit landed in the newer one.
- **Cause:** Linux opens the name again when its durable reconnect finds no handle.
- **Partly fixed:** The volatile half of an SMB file ID encodes the data that the handle opened (`smb/files/reopen.go`), so no state is needed. The reconnect fails with `FILE_INVALID` if the name has other data, unless that client wrote it in place. All empty data counts as equal; without that, three `smb2.durable-open` tests failed.
- **Tests:** `TestReconnectFailsAfterAnotherClientsSave`, and `test/regression/run.py clients-7 leads-5`.
- **Costs and limits:** A descriptor of a database that a colleague has written also fails after a reconnect; its locks were lost anyway. A client that reopens without a durable reconnect, such as Linux with `nolease`, cannot be told from a new open. Such a client can still mix two versions, as `test/regression/remaining/linux_reopen_without_lease_mixes_versions.py` shows. Refusing its first open after a restart would not help, since the kernel retries.

# clients6-2: an orderly stop loses writes that Linux has closed (open)

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** Writes whose `close()` succeeded just before a SIGTERM become cut-off saves, and the program gets no error. The interval is 100 ms, or 1 s if the kernel has reused the handle.
- **Cause:** The kernel defers CLOSE under handle caching. `Server.Close` in `smb/server.go` aborts the connections without breaking that caching or waiting for those requests.
- **Test:** `test/regression/run.py clients6-2`, as an expected failure.

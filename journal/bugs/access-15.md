# access-15: a lock makes a handle read the file that took its name

- **Found by:** a model tester of the area `access`.
- **Symptom:** A read handle that took a byte-range lock before its first read got another office's private file.
- **Cause:** The lock attached the handle to whatever the name showed. See [conflicts-1](conflicts-1.md).
- **Fix:** The name shows the handle only its own document, so it keeps its version.
- **Tests:** `TestHandleDoesNotReachFileThatTookItsName`, and `test/regression/run.py access-15`.

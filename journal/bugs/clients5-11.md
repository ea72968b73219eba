# clients5-11: two closed Linux writes stay invisible for a second

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** A program writes, closes, reopens at once, and writes and closes later. Another machine of the office then reads neither write. Samba passes.
- **Cause:** `breakForPublication` ends handle caching while the kernel has reused the handle, so its CLOSE waits for the kernel's timer. `mayDeferSave` in `smb/files/publication.go` is false by then, so the reader does not wait.
- **Fix:** That of [clients5-10](clients5-10.md): another machine's open also waits for such a handle if it has unflushed writes.
- **Test:** `test/regression/run.py clients5-11`.

# assumptions2-6: newer kernels are not recognized as Linux

- **Found by:** a tester (a model).
- **Showed as:** on a `nolease` mount, a reopened descriptor read half of each version.
- **Cause:** they omit `FILE_READ_ATTRIBUTES` beside `GENERIC_READ`.
- **Fix:** both forms count. Only the requests were tested, on no such kernel.
- **Test:** `linux_client/newer_linux_reopen_mixes_versions.py`.

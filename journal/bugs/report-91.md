# report-91: a directory's setting was accepted and had no effect

- **Found by:** a model tester.
- **Showed as:** a pasted UNC or mount path, or one with a trailing space, matched nothing.
- **Cause:** only commands understood those forms.
- **Fix:** the setting uses the same function.
- **Cost:** none.
- **Test:** `administration/directory_setting_as_typed.py`, which failed before.
- **What remains:** a path that does not exist gets no warning, since the directory may be made later.

# operator1-17: some invalid settings were accepted, or named no key

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** An unknown administrator exited with 1, `upload_limit = 100` named no key, and `appends_per_second = -1`, `"20 MBPS"` and `log.level = 99` were accepted.
- **Cause.** Missing checks, and the TOML library gives no position for an unquoted value.
- **Fix.** Validation covers accounts, rates, the append rate and the log level.
- **Test.** `TestErrorsNameKeyAndValue`, and the regression script.

# operator-14: `max_backlog_age = 300` meant 300 ns

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** Every save failed the backlog check.
- **Cause.** The TOML library assigns an integer without calling `UnmarshalText`.
- **Fix.** The value must be at least 1 s. A struct type was tried: the library's error for an integer then lacks the key.
- **Test.** `TestErrorsNameKeyAndValue`, and the regression script.

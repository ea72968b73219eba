# operator1-12: no prefetch after a snapshot load

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** New versions of recently used files were not fetched.
- **Cause.** That of [core1-5](core1-5.md): a snapshot sent no events for files.
- **Fix.** As there.
- **Test.** The regression script.

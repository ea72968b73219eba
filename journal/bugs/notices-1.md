# notices-1: a sole user gets a notice for nearly every file

- **Found by:** A model tester of [unproven saves](../unproven-saves.md).
- **Symptom:** One client created 25 files, and loaded and saved each twice, in 25 ways. `conflicts --auxiliary` listed 24 unproven saves, among which a real loss would not stand out.
- **Open.** One program and two send the same requests. No fix was tried, and there is no script.

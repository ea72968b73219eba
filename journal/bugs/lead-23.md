# lead-23: a fuzzer of imports and ACLs flagged one possible leak

- **Found by:** A model, as a lead. Its case was not kept.
- **Tried:** A new fuzzer that restricts an imported file or its directories, changes the tree at random, runs `gc` in some runs and imports the rewritten key: 900 cases, no leak. **Not reproduced.**
  Directed tests found [operator9-12](operator9-12.md), which may be the same.

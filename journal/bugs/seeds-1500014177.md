# seeds-1500014177: a rename appears before the earlier save of a file that is renamed next

- **Found by:** `simulate --seed 1500014177 --count 1` at bc2e4f3b.
- **Showed as:** A client saves `db`, renames `journal` onto `ref`, and renames `db` to `journal`. Another office showed the new `ref` while the save of `db` was under no name yet.
- **Cause,** inferred from the trace: That save is stored only at its later name, whose put waits for the put of `ref`. It is of the kind of [order-1](order-1.md), without bulk.
- **Test:** None but the seed.

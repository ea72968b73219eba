
The chunks that a save has written are now checked: see [operator7-12](operator7-12.md). A partial edit still inherits unnoticed damage in the parts that it has not written.

`damage/partial_edit_inherits_damage.py` is an expected failure for that. Checking those parts would read the whole file at each edit where no relay runs, and was not built.

- **Failed attempt:** Checking every chunk that an edit reuses. The script still failed: a failed check uploads only the chunks that the save has read. It also reads the whole file at each edit.

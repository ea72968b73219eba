
The chunks that a save has written are now checked: see [operator7-12](operator7-12.md). A partial edit still inherits unnoticed damage in the parts that it has not written.

# pairs7-4: a restored disk revived SQLite's deleted journal

It has the cause and the fix of [pairs7-1](pairs7-1.md).

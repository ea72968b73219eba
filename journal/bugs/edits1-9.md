# edits1-9: a listing of new versions makes cached files unreadable in an outage

A model found it. [history8-3](history8-3.md) has its cause, what was tried, the cost and the test.

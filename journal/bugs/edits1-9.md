# edits1-9: a listing of new versions makes cached files unreadable in an outage

A model found it. [outages2-1](outages2-1.md) has its cause, what was tried, the cost and the test.

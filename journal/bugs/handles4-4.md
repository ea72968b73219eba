# handles4-4: a reader under a new lock missed updates

A model found it. [handles4-1](handles4-1.md) has its cause, what was tried, the cost and the test.

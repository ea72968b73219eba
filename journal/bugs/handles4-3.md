# handles4-3: on a nolease mount, new programs got old bytes or errors

A model found it. [handles4-1](handles4-1.md) has its cause, what was tried, the cost and the test.

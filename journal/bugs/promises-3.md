# promises-3: requests wait behind stalled clients and slow reads

A model found it. [promises-1](promises-1.md) has its cause, what was tried, the cost and the test.

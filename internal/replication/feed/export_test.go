package feed

// NewModel lets the external benchmarks, which import package transport, use the test state machine.
var NewModel = newModel

package record

// ListOutcomes returns the heads that the record, which may be nil, publishes.
func (x *Record) ListOutcomes() []*Entry {
	if outcome := x.GetOutcome(); outcome != nil {
		return []*Entry{outcome}
	}
	return x.GetBatchProgress().GetHeads()
}

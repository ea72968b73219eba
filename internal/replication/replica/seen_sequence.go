package replica

// IsSavedBefore reports whether the site of the save with saveID is known to have accepted it before it had the batch with sequence.
func (v *View) IsSavedBefore(saveID, sequence uint64) bool {
	seenSequence, _ := v.replica.sequences.seenBySaveID.Get(saveID)
	return seenSequence != 0 && seenSequence < sequence
}

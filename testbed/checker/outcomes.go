package checker

import (
	"slices"
	"time"
)

const (
	// readFailureTimeout is the promised 5 s, including the open and close around the READ.
	readFailureTimeout = 5 * time.Second
	// maxQuickSaveTime is the longest save whose steps must reach other sites as one change.
	maxQuickSaveTime = 12 * time.Second
)

// checkOutcomes checks each operation's result: its content, and whether it was allowed to fail.
func (c *checker) checkOutcomes(file *fileHistory) {
	firstUses := file.findFirstUses()
	for _, operation := range file.operations {
		c.result.Coverage[string(operation.Kind)+": "+string(operation.Outcome)]++
		if operation.Outcome == OutcomeOK && c.timeline.computeDisconnectedTime(operation) > 0 && !c.timeline.isGatewayStopped(operation) {
			c.result.Coverage[string(operation.Kind)+": ok while cut off from the store"]++
		}
		switch {
		case operation.Outcome == OutcomeDisconnected:
			c.checkDisconnection(file, operation)
		case operation.Kind == KindRead:
			c.checkRead(file, operation, firstUses.isBefore(operation))
		case operation.Outcome != OutcomeOK && operation.Outcome != OutcomeDiskFull:
			c.addViolation(RuleSaveRefused, file.path, "%s", operation)
		}
	}
}

func (c *checker) checkDisconnection(file *fileHistory, operation *Operation) {
	switch {
	case !c.history.HasFaultLog || c.timeline.isGatewayStopped(operation):
	case c.timeline.isResetByPowerLoss(operation):
		c.result.Coverage["idle sessions reset by a power loss"]++
	default:
		c.addViolation(RuleUnavailable, file.path, "%s", operation)
	}
}

func (c *checker) checkRead(file *fileHistory, read *Operation, isCached bool) {
	switch read.Outcome {
	case OutcomeOK:
		if v := file.versions[read.Version]; v == nil || v.save.Start.After(read.End) {
			c.addViolation(RuleWrongContent, file.path, "%s returned a version that had not been saved to this file", read)
		}
	case OutcomeWrongContent:
		c.addViolation(RuleWrongContent, file.path, "%s", read)
	case OutcomeNotFound:
		if isCached && !file.mayBeMissing(read) {
			c.addViolation(RuleMissing, file.path, "%s, although no save was interrupted", read)
		}
	case OutcomeRefused:
		if isCached {
			c.addViolation(RuleCachedRead, file.path, "%s", read)
		}
	}
	// A read may take longer while it makes progress, but not while its site is cut off.
	hasFailedLate := read.Outcome == OutcomeRefused && read.End.Sub(read.Start) > readFailureTimeout
	isLate := hasFailedLate || c.timeline.computeDisconnectedTime(read) > readFailureTimeout
	if c.history.HasFaultLog && isLate && !c.timeline.isGatewayStopped(read) {
		c.addViolation(RuleSlowFailure, file.path, "%s", read)
	}
}

// mayBeMissing reports whether a save that removes the name was interrupted or
// stalled, and the reading site has seen no later save since, nor had to show that save or its retry.
func (f *fileHistory) mayBeMissing(read *Operation) bool {
	var newestSeen time.Time
	for _, operation := range f.operations {
		v := f.getObservedVersion(operation)
		if v != nil && operation.Site == read.Site && operation.End.Before(read.Start) && v.save.Start.After(newestSeen) {
			newestSeen = v.save.Start
		}
	}
	return slices.ContainsFunc(f.saves, func(v *version) bool {
		isInterrupted := v.save.Outcome != OutcomeOK || v.save.End.Sub(v.save.Start) > maxQuickSaveTime
		return isInterrupted && v.save.Style.RemovesName() && v.save.Start.Before(read.End) && !v.save.End.Before(newestSeen) && !f.isDue(v, read)
	})
}

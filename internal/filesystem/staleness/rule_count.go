package staleness

import "sitefs/internal/filesystem/conflict"

// decide is conflict.Decide. It counts the rule if the transaction commits, so an attempt that is repeated counts once.
func (t *Transaction) decide(evidence conflict.Evidence, compare conflict.Comparer) conflict.Decision {
	decision, rule := conflict.DecideWithRule(evidence, compare)
	t.countRule(rule)
	return decision
}

func (t *Transaction) countRule(rule *conflict.Rule) {
	count := &t.Tracker.ruleCounts[rule.Index]
	t.OnCommit(func() { count.Add(1) })
}

// GetRuleCounts returns how many verdicts each rule of conflict.ListRules has given since the start.
func (tracker *Tracker) GetRuleCounts() map[conflict.Rule]int64 {
	counts := map[conflict.Rule]int64{}
	for _, rule := range conflict.ListRules() {
		counts[rule] = tracker.ruleCounts[rule.Index].Load()
	}
	return counts
}

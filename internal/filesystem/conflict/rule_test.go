package conflict

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachRuleDecidesAndGivesItsVerdict(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	for range 300_000 {
		evidence := Evidence{Operation: Operation(random.IntN(2)), Handle: HandleState(random.IntN(4)), Name: NameClass(max(0, random.IntN(8)-5))}
		evidence.Record, evidence.Lock = RecordState(random.IntN(5)), LockState(random.IntN(3))
		evidence.Delete.Deferred = Verdict(random.IntN(3))
		randomizeFlags(random, reflect.ValueOf(&evidence).Elem())
		if evidence.Handle == HandleNone {
			evidence.KeepsOtherBytes, evidence.HasUnwrittenBytes = false, false
		} else {
			evidence.DiscardsBackup = false
		}
		var results comparisonResults
		for kind := range results {
			results[kind] = Origin(random.IntN(int(OriginUnpackedNewer) + 1))
		}
		decision, rule := DecideWithRule(evidence, func(kind Comparison) Origin { return results[kind] })
		if decision.Verdict != rule.Verdict {
			require.Failf(t, "wrong verdict", "rule %s gave %s for %+v", rule.Name, decision.Verdict, evidence)
		}
		counts[rule.Name]++
	}
	for _, rule := range ListRules() {
		assert.Positive(t, counts[rule.Name], rule.Name)
	}
	assert.Len(t, counts, len(ListRules()), "two rules share a name")
}

package checker

import "testing"

func TestCheckProbe(t *testing.T) {
	for name, test := range map[string]struct {
		probe    Probe
		faults   []Fault
		expected []Rule
	}{
		"versions survive":      {probe: Probe{Expected: map[uint64]string{7: "", 8: "x"}, Final: finalVersions{"x": 8, "y": 7}}},
		"version is lost":       {probe: Probe{Expected: map[uint64]string{7: ""}, Final: finalVersions{"x": 8}}, expected: []Rule{RuleLostSave}},
		"version is misplaced":  {probe: Probe{Expected: map[uint64]string{7: "x"}, Final: finalVersions{"x": 8, "y": 7}}, expected: []Rule{RuleWrongContent}},
		"error without a fault": {probe: Probe{Error: "refused"}, expected: []Rule{RuleUnavailable}},
		"error during a fault":  {probe: Probe{Error: "refused"}, faults: newFault("b", "kill", 11, 12)},
		"wrong read in a fault": {probe: Probe{Error: "refused", HasWrongRead: true}, faults: newFault("b", "kill", 11, 12), expected: []Rule{RuleWrongContent}},
	} {
		t.Run(name, func(t *testing.T) {
			test.probe.Sites, test.probe.Start, test.probe.End = []string{"a", "b"}, getTime(10), getTime(20)
			history := newHistory(nil, test.faults, finalVersions{documentPath: 1})
			history.Probes = []*Probe{&test.probe}
			assertRules(t, history, test.expected...)
		})
	}
}

package bench

import (
	"strings"
	"testing"
)

func TestAppendRoundsReportsTheMedianOfAllResults(t *testing.T) {
	var merged Result
	for _, value := range []float64{300, 100, 200} {
		single := &Result{Profile: "trio", CPUCount: 8, Systems: []string{"sitefs"}, Measurements: []Measurement{{SuiteSaveToOpen, metricStartToOpenP99, "sitefs", 1, value, false}}}
		if err := merged.AppendRounds(single); err != nil {
			t.Fatal(err)
		}
	}
	var text strings.Builder
	if merged.WriteText(&text); !strings.Contains(text.String(), "200 [100-300]") || merged.Measurements[2].Round != 3 {
		t.Fatalf("merged %v into the table %q, expected three rounds with a median of 200", merged.Measurements, text.String())
	}
	peer := &Result{Profile: "trio", CPUCount: 8, Systems: []string{"peer"}, Measurements: []Measurement{{SuiteSaveToOpen, metricStartToOpenP99, "peer", 1, 1000, false}}}
	if err := merged.AppendRounds(peer); err != nil {
		t.Fatal(err)
	}
	if merged.WriteText(&text); !strings.Contains(text.String(), "1000 5x") || merged.Measurements[3].Round != 1 {
		t.Fatalf("merged %v into the table %q, expected a first round of peer with the ratio 5", merged.Measurements, text.String())
	}
	if merged.AppendRounds(&Result{Profile: "firm", CPUCount: 8, Measurements: merged.Measurements}) == nil {
		t.Fatal("a result of another profile was accepted")
	}
}

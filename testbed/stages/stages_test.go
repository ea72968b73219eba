package stages

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sitefs/internal/replication/feed"
)

func TestListDurations(t *testing.T) {
	traces := Traces{}
	for node, log := range map[string]string{
		"near": `{"time":"2027-01-01T00:00:01Z","stage":"delivered","save_id":"a"}
not JSON
{"time":"2027-01-01T00:00:02Z","stage":"applied","save_id":"a"}`,
		"far": `{"time":"2027-01-01T00:00:04Z","stage":"delivered","save_id":"a"}
{"time":"2027-01-01T00:00:07Z","stage":"applied","save_id":"a"}`,
	} {
		if err := traces.ReadLog(node, strings.NewReader(log)); err != nil {
			t.Fatal(err)
		}
	}
	for _, test := range []struct {
		isPerNode bool
		window    time.Duration
		expected  []time.Duration
	}{
		{false, time.Hour, []time.Duration{time.Second}},
		{true, time.Hour, []time.Duration{time.Second, 3 * time.Second}},
		{true, 4 * time.Second, []time.Duration{3 * time.Second}},
	} {
		actual := traces.ListDurations(Interval{feed.StageDelivered, feed.StageApplied, test.isPerNode}, test.window)
		if slices.Sort(actual); !slices.Equal(actual, test.expected) {
			t.Errorf("%+v: durations are %v", test, actual)
		}
	}
}

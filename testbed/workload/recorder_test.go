package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestTimeAboveFloorIsComputedForEachProbe(t *testing.T) {
	r, acknowledgedAt := newRecorder(nil), time.Unix(1, 0)
	r.addProbe(save{acknowledgedAt: acknowledgedAt}, true, acknowledgedAt.Add(300*time.Millisecond), 100*time.Millisecond, 0)
	r.addProbe(save{acknowledgedAt: acknowledgedAt}, true, acknowledgedAt.Add(500*time.Millisecond), 450*time.Millisecond, 0)
	assert.Equal(t, Summary{Count: 2, P50: 50, P90: 200, P99: 200, Max: 200}, Summarize(r.samples[MetricAboveFloor]))
}

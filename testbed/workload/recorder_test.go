package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/testbed/cluster"
)

func TestTimeAboveFloorIsComputedForEachProbe(t *testing.T) {
	r, acknowledgedAt := newRecorder(nil), time.Unix(1, 0)
	r.addProbe(save{acknowledgedAt: acknowledgedAt}, 0, true, acknowledgedAt.Add(300*time.Millisecond), 100*time.Millisecond, 0)
	r.addProbe(save{acknowledgedAt: acknowledgedAt}, 0, true, acknowledgedAt.Add(500*time.Millisecond), 450*time.Millisecond, 0)
	assert.Equal(t, Summary{Count: 2, P50: 50, P90: 200, P99: 200, Max: 200}, Summarize(r.samples[MetricAboveFloor]))
}

func TestWorstSitesHaveTheHighestPercentile(t *testing.T) {
	r, acknowledgedAt := newRecorder(nil), time.Unix(1, 0)
	r.addProbe(save{siteIndex: 0, acknowledgedAt: acknowledgedAt}, 1, true, acknowledgedAt.Add(300*time.Millisecond), 0, 0)
	r.addProbe(save{siteIndex: 1, acknowledgedAt: acknowledgedAt}, 0, true, acknowledgedAt.Add(500*time.Millisecond), 0, 0)
	report := r.buildReport(cluster.Description{Sites: []cluster.Site{{Name: "near"}, {Name: "far"}}}, Options{}, Usage{})
	assert.Equal(t, []string{"far", "near"}, []string{report.WorstSource, report.WorstDestination})
	assert.Equal(t, Summary{Count: 1, P50: 500, P90: 500, P99: 500, Max: 500}, report.Latencies[MetricFromWorstSite])
}

func TestArrivalsAreTrackedByDirectoryAndSite(t *testing.T) {
	tracked, project := arrivals{files: map[arrivalKey][]*loadFile{}}, &Project{}
	saved, sibling, unrelated := &loadFile{project: project}, &loadFile{project: project}, &loadFile{project: &Project{}}
	getState := func(file *loadFile, siteIndex int) [2]bool {
		isInDirectory, isOfFile := tracked.getState(file, siteIndex)
		return [2]bool{isInDirectory, isOfFile}
	}
	tracked.addFile(saved, 1)
	assert.Equal(t, [][2]bool{{true, true}, {true, false}, {}, {}}, [][2]bool{getState(saved, 1), getState(sibling, 1), getState(unrelated, 1), getState(saved, 0)})
	tracked.removeFile(saved, 1)
	assert.Zero(t, getState(saved, 1))
}

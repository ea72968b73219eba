package e2e

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/scale"
)

// The commands check every answer themselves, and fail on a wrong one.
func TestScaleCommandsAtSmallSizes(t *testing.T) {
	t.Parallel()
	for arguments, lastMeasurement := range map[string]string{
		"scale-namespace --files 3000 --baseline-files 100 --lookups 20 --changes 60 --uniform": "after catch-up: index size",
		"scale-catchup --sites 2 --files 1000 --changes 60":                                     "trimmed feed: rate at the slowest site",
		"scale-commands --files 1100 --no-delay":                                                "verify --read-content: time",
		"scale-import --objects 50":                                                             "second import: rate",
		"scale-bulk --files 20 --collision":                                                     "shown at another site",
		"scale-tree --files 240":                                                                "delete: saves read inside the tree at every site",
	} {
		t.Run(strings.Fields(arguments)[0], func(t *testing.T) {
			t.Parallel()
			var report scale.Report
			require.NoError(t, json.Unmarshal(runTestbed(t, append(strings.Fields(arguments), "--json", "--dir", t.TempDir())...), &report))
			require.True(t, slices.ContainsFunc(report.Measurements, func(measurement scale.Measurement) bool {
				return measurement.Name == lastMeasurement && measurement.Value > 0
			}))
			for _, measurement := range report.Measurements {
				require.NotRegexp(t, `list\S* \.sitefs/entries`, measurement.Name)
			}
		})
	}
}

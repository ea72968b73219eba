package bench

import (
	"errors"
	"fmt"
	"slices"

	"sitefs/testbed/workload"
)

// AppendRounds adds the runs of other to r as later rounds of their systems. r may be the zero value.
func (r *Result) AppendRounds(other *Result) error {
	if len(other.Measurements) == 0 {
		return errors.New("the result has no measurements")
	}
	if r.Profile == "" {
		r.Profile, r.CPUCount, r.LoadReports = other.Profile, other.CPUCount, map[string][]*workload.Report{}
	}
	if other.Profile != r.Profile || other.CPUCount != r.CPUCount {
		return fmt.Errorf("the result is of profile %q on %d CPUs, expected %q on %d", other.Profile, other.CPUCount, r.Profile, r.CPUCount)
	}
	roundCounts := map[string]int{}
	for _, measurement := range r.Measurements {
		roundCounts[measurement.System] = max(roundCounts[measurement.System], measurement.Round)
	}
	for _, measurement := range other.Measurements {
		measurement.Round += roundCounts[measurement.System]
		r.Measurements = append(r.Measurements, measurement)
	}
	for _, note := range other.Notes {
		note.Round += roundCounts[note.System]
		r.Notes = append(r.Notes, note)
	}
	for _, system := range other.Systems {
		if !slices.Contains(r.Systems, system) {
			r.Systems = append(r.Systems, system)
		}
		r.LoadReports[system] = append(r.LoadReports[system], other.LoadReports[system]...)
	}
	return nil
}

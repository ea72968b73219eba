package scale

import (
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"

	"sitefs/testbed/workload"
)

// Measurement is one figure of a run.
type Measurement struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
}

// Report holds the figures of a run in which every check passed.
type Report struct {
	Measurements []Measurement `json:"measurements"`
	logger       *slog.Logger
}

func (r *Report) add(name string, value float64, unit string) {
	r.Measurements = append(r.Measurements, Measurement{name, value, unit})
	r.logger.Info("measured", "name", name, "value", fmt.Sprintf("%.2f", value), "unit", unit)
}

func (r *Report) addRequests(prefix string, usage workload.Usage) {
	for _, key := range slices.Sorted(maps.Keys(usage.StoreRequests)) {
		r.add(prefix+": "+key, float64(usage.StoreRequests[key]), "requests")
	}
}

// WriteText prints one figure per line.
func (r *Report) WriteText(output io.Writer) {
	for _, measurement := range r.Measurements {
		fmt.Fprintf(output, "%-60s %14.2f %s\n", measurement.Name, measurement.Value, measurement.Unit)
	}
}

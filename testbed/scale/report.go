package scale

import (
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"sitefs/internal/storage/record"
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

// addSnapshot adds the figures of the last layer of snapshot, whose writing began at start.
func (r *Report) addSnapshot(snapshot *record.Snapshot, start time.Time) {
	var storedBytes int64
	for _, shard := range snapshot.Layers[len(snapshot.Layers)-1].Shards {
		storedBytes += shard.StoredSize
	}
	name := fmt.Sprintf("snapshot layer %d", len(snapshot.Layers))
	r.add(name+": size", float64(storedBytes)/1e6, "MB")
	r.add(name+": time to write", time.Since(start).Seconds(), "s")
}

// WriteText prints one figure per line.
func (r *Report) WriteText(output io.Writer) {
	for _, measurement := range r.Measurements {
		fmt.Fprintf(output, "%-60s %14.2f %s\n", measurement.Name, measurement.Value, measurement.Unit)
	}
}

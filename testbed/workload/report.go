package workload

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Keys of Report.Latencies. Most take the suffix _small or _large, and _very_large for a part of the large;
// save-to-open and start-to-open take _warm or _cold before it.
const (
	// MetricAcknowledgement runs from a save's first request to its last response.
	MetricAcknowledgement = "acknowledgement"
	// MetricSaveToOpen runs from the acknowledgement until another site has read the whole file.
	MetricSaveToOpen = "save_to_open"
	// MetricFirstByte runs from the acknowledgement until another site's first read, of up to 1 MiB, is answered.
	MetricFirstByte = "first_byte"
	// MetricFromFarthestSite and MetricToFarthestSite are save-to-open of the saves and of the probes at the
	// site farthest from the store.
	MetricFromFarthestSite = "from_farthest_site"
	MetricToFarthestSite   = "to_farthest_site"
	// MetricFromWorstSite and MetricToWorstSite are the same for the sites with the highest p99.
	MetricFromWorstSite = "from_worst_site"
	MetricToWorstSite   = "to_worst_site"
	// MetricStartToOpen is save-to-open plus the acknowledgement.
	MetricStartToOpen = "start_to_open"
	// MetricFloor is ComputeFloor of each probe.
	MetricFloor = "floor"
	// MetricAboveFloor is each probe's save-to-open less its own floor. It depends less on the sizes that a run draws.
	MetricAboveFloor = "above_floor"
	MetricRead       = "read"
	MetricListing    = "listing"
	// These are the listings and reads that began while a version was on its way to their site: of the file itself,
	// or else of a file in that directory.
	MetricListingBesideArrival = "listing_beside_arrival"
	MetricReadBesideArrival    = "read_beside_arrival"
	MetricReadOfArrivingFile   = "read_of_arriving_file"
	// MetricPollPause is the pause before a probe's successful poll: the most that polling added.
	MetricPollPause = "client_poll_pause"
	// MetricArrivalLag is how late the client started each edit. It grows when the client is overloaded.
	MetricArrivalLag = "client_arrival_lag"
)

// ViolationKind classifies a failed check.
type ViolationKind string

// The checks of a load.
const (
	ViolationWrongContent ViolationKind = "wrong_content"
	ViolationBackwards    ViolationKind = "version_went_backwards"
	ViolationMissing      ViolationKind = "file_missing"
	ViolationLate         ViolationKind = "not_visible_in_time"
	ViolationConflictCopy ViolationKind = "needless_conflict_copy"
	ViolationFinalState   ViolationKind = "wrong_final_listing"
	ViolationError        ViolationKind = "operation_failed"
	ViolationCrash        ViolationKind = "node_crashed"
	ViolationCorruption   ViolationKind = "corruption_logged"
)

// Summary describes a set of durations, in milliseconds.
type Summary struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

// Summarize returns nearest-rank percentiles. It sorts samples.
func Summarize(samples []time.Duration) Summary {
	if len(samples) == 0 {
		return Summary{}
	}
	slices.Sort(samples)
	getPercentile := func(percent float64) float64 {
		return float64(samples[int(math.Ceil(percent*float64(len(samples))/100))-1].Microseconds()) / 1000
	}
	return Summary{Count: len(samples), P50: getPercentile(50), P90: getPercentile(90), P99: getPercentile(99), Max: getPercentile(100)}
}

// Report is the result of Run.
type Report struct {
	SiteCount         int                   `json:"site_count"`
	SessionCount      int                   `json:"session_count"`
	SitesPerProject   int                   `json:"sites_per_project"`
	DurationSeconds   float64               `json:"duration_seconds"`
	SaveCount         int                   `json:"save_count"`
	SavedBytes        int64                 `json:"saved_bytes"`
	ChangedBytes      int64                 `json:"changed_bytes"` // The part of SavedBytes that no earlier version has.
	ReadBytes         int64                 `json:"read_bytes"`    // Without probes and editors.
	RedrawCount       int64                 `json:"redraw_count"`  // See Options.MaxReadingBytes.
	Latencies         map[string]Summary    `json:"latencies"`
	WorstSource       string                `json:"worst_source"` // The site of MetricFromWorstSite.
	WorstDestination  string                `json:"worst_destination"`
	Notices           *NoticeCounts         `json:"notices,omitempty"`
	Usage             Usage                 `json:"usage"`
	ViolationCounts   map[ViolationKind]int `json:"violation_counts"`
	ViolationExamples []string              `json:"violation_examples"`
}

// Err returns an error if any check failed.
func (r *Report) Err() error {
	if len(r.ViolationCounts) > 0 {
		return fmt.Errorf("violations: %v", r.ViolationCounts)
	}
	return nil
}

// WriteText prints the report as tables.
func (r *Report) WriteText(output io.Writer) {
	saveCount := float64(max(r.SaveCount, 1))
	fmt.Fprintf(output, "%d sites, %d sessions, up to %d sites per project: %d saves in %.0f s (%.1f/s), mean %.1f KiB, %.1f of them new; reads of %.0f MiB/s, %d drawn again\n\n",
		r.SiteCount, r.SessionCount, r.SitesPerProject, r.SaveCount, r.DurationSeconds,
		float64(r.SaveCount)/r.DurationSeconds, float64(r.SavedBytes)/saveCount/1024, float64(r.ChangedBytes)/saveCount/1024, float64(r.ReadBytes>>20)/r.DurationSeconds, r.RedrawCount)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ms\tcount\tp50\tp90\tp99\tmax")
	for _, metric := range slices.Sorted(maps.Keys(r.Latencies)) {
		summary := r.Latencies[metric]
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\n", strings.ReplaceAll(metric, "_", " "), summary.Count, summary.P50, summary.P90, summary.P99, summary.Max)
	}
	_ = table.Flush()
	fmt.Fprintf(output, "\nWorst sites: from %s, to %s\n", r.WorstSource, r.WorstDestination)
	if r.Notices != nil {
		r.Notices.writeText(output, saveCount)
	}
	r.Usage.writeText(output, saveCount)
	for _, example := range r.ViolationExamples {
		fmt.Fprintln(output, example)
	}
	if err := r.Err(); err != nil {
		fmt.Fprintln(output, "FAILED:", err)
	} else {
		fmt.Fprintf(output, "OK: no wrong byte, no conflict copy, every change visible within %s\n", VisibilityTimeout)
	}
}

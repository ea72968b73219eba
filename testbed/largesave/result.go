package largesave

import (
	"fmt"
	"io"

	"sitefs/testbed/link"
	"sitefs/testbed/workload"
)

// Result describes one version of all files. The bytes of the links are counted until they are idle.
type Result struct {
	SizeMebibytes float64       `json:"size_mib"`
	Files         []FileResult  `json:"files"`
	ChangedBytes  int64         `json:"changed_bytes"`
	WriterLink    link.Counters `json:"writer_link"`
	ReaderLink    link.Counters `json:"reader_link"`
	// Listings has the durations of listings, and SmallSaves the save-to-open times of small files.
	Listings   workload.Summary `json:"listings,omitzero"`
	SmallSaves workload.Summary `json:"small_saves,omitzero"`
}

// FileResult has the times of one save. Save-to-open and its floor start at the acknowledgement, and the time to the
// first byte starts Options.OpenDelay later.
type FileResult struct {
	WriteSeconds      float64 `json:"write_seconds"`
	FirstByteSeconds  float64 `json:"first_byte_seconds"`
	SaveToOpenSeconds float64 `json:"save_to_open_seconds"`
	FloorSeconds      float64 `json:"floor_seconds"`
	OldOpenCount      int     `json:"old_open_count"`
}

// WriteText prints a line for each file, and the traffic.
func (r Result) WriteText(output io.Writer) {
	for _, file := range r.Files {
		fmt.Fprintf(output, "%v MiB: write %.2f s, first byte %.2f s, save to open %.2f s, floor %.2f s (%.2fx), %d opens got the old version\n",
			r.SizeMebibytes, file.WriteSeconds, file.FirstByteSeconds, file.SaveToOpenSeconds, file.FloorSeconds, file.SaveToOpenSeconds/file.FloorSeconds, file.OldOpenCount)
	}
	fmt.Fprintf(output, "  MiB: %.2f changed; the writer's site sent %.2f and received %.2f; the reader's received %.2f, or %.2f for each changed byte\n",
		float64(r.ChangedBytes)/mebibyte, float64(r.WriterLink.SentBytes)/mebibyte, float64(r.WriterLink.ReceivedBytes)/mebibyte,
		float64(r.ReaderLink.ReceivedBytes)/mebibyte, float64(r.ReaderLink.ReceivedBytes)/float64(r.ChangedBytes))
	writeSummary(output, "listings", r.Listings)
	writeSummary(output, "small saves", r.SmallSaves)
}

func writeSummary(output io.Writer, label string, summary workload.Summary) {
	if summary.Count > 0 {
		fmt.Fprintf(output, "  %d %s, ms: p50 %.1f, p99 %.1f, max %.1f\n", summary.Count, label, summary.P50, summary.P99, summary.Max)
	}
}

package workload

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"sitefs/testbed/cluster"
)

// messageDelay exceeds the time for which a gateway collects a burst of reports into one message.
const messageDelay = 25 * time.Second

// NoticeCounts counts what the gateways reported about a load, in which no edits collide.
type NoticeCounts struct {
	// Listed has the entries of `sitefs conflicts` by kind, and Auxiliary those that only --auxiliary lists.
	Listed    map[string]int `json:"listed"`
	Auxiliary map[string]int `json:"auxiliary"`
	// MessageCount is nil unless the cluster counts the messages to authors. It includes those about other loads.
	MessageCount *int64 `json:"message_count"`
}

// watchNotices returns a function that counts the notices beneath root, and the messages since this call.
// Its result is nil for a cluster that the testbed does not run.
func watchNotices(ctx context.Context, description cluster.Description, root string) func() (*NoticeCounts, error) {
	earlier, earlierError := description.ListNotices(ctx)
	countByKind := func(conflicts []cluster.Conflict) map[string]int {
		counts := map[string]int{}
		for _, conflict := range conflicts {
			if strings.HasPrefix(conflict.Path, root+"/") {
				counts[conflict.Kind]++
			}
		}
		return counts
	}
	return func() (*NoticeCounts, error) {
		notices, err := description.ListNotices(ctx)
		if notices.HasMessages && len(countByKind(notices.Conflicts)) > 0 && Sleep(ctx, messageDelay) {
			notices, err = description.ListNotices(ctx)
		}
		if err != nil || len(description.HostControlURLs) == 0 {
			return nil, err
		}
		counts := &NoticeCounts{Listed: countByKind(notices.Conflicts), Auxiliary: countByKind(notices.AuxiliaryNotices)}
		if notices.HasMessages && earlierError == nil {
			counts.MessageCount = new(notices.MessageCount - earlier.MessageCount)
		}
		return counts, nil
	}
}

func (c *NoticeCounts) writeText(output io.Writer, saveCount float64) {
	formatCounts := func(counts map[string]int) string {
		total, details := 0, ""
		for _, kind := range slices.Sorted(maps.Keys(counts)) {
			total, details = total+counts[kind], fmt.Sprintf("%s (%d %s)", details, counts[kind], strings.ReplaceAll(kind, "_", " "))
		}
		return fmt.Sprintf("%.2f%s", 100*float64(total)/saveCount, details)
	}
	messages := "not counted"
	if c.MessageCount != nil {
		messages = fmt.Sprintf("%.2f", 100*float64(*c.MessageCount)/saveCount)
	}
	fmt.Fprintf(output, "For each 100 saves: listed notices %s, auxiliary notices %s, messages %s\n", formatCounts(c.Listed), formatCounts(c.Auxiliary), messages)
}

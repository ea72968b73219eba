// Package stages breaks save-to-open into stages, from the JSON debug logs of a cluster on one machine.
package stages

import (
	"bufio"
	"encoding/json"
	"io"
	"time"

	"sitefs/internal/replication/feed"
)

// Interval is the time between two stages of a save.
type Interval struct {
	From, To feed.Stage
	// IsPerNode means that both stages are taken at each node, rather than at the first to reach them.
	IsPerNode bool
}

// ListIntervals returns the intervals that make up the path between two sites, in order.
func ListIntervals() []Interval {
	return []Interval{
		{From: feed.StageAcknowledged, To: feed.StageSent},
		{From: feed.StageSent, To: feed.StageReceived},
		{From: feed.StageReceived, To: feed.StageIntentDurable},
		{From: feed.StageIntentDurable, To: feed.StageStored},
		{From: feed.StageStored, To: feed.StageOutcomeDurable},
		{From: feed.StageDelivered, To: feed.StageApplied, IsPerNode: true},
		{From: feed.StageApplied, To: feed.StageContentCached, IsPerNode: true},
	}
}

// event is a stage of one save at one node. An empty node stands for the first.
type event struct {
	saveID, node string
	stage        feed.Stage
}

// Traces holds the first time of each event.
type Traces map[event]time.Time

// ReadLog adds the traces in the log of node, which must not be empty. It skips other lines.
func (t Traces) ReadLog(node string, log io.Reader) error {
	scanner := bufio.NewScanner(log)
	for scanner.Scan() {
		var line struct {
			Time   time.Time
			Stage  feed.Stage
			SaveID string `json:"save_id"`
		}
		if json.Unmarshal(scanner.Bytes(), &line) != nil || line.Stage == "" {
			continue
		}
		for _, key := range []event{{line.SaveID, node, line.Stage}, {line.SaveID, "", line.Stage}} {
			if known, isKnown := t[key]; !isKnown || line.Time.Before(known) {
				t[key] = line.Time
			}
		}
	}
	return scanner.Err()
}

// ListDurations returns the samples of interval that started in the last window of the traces.
func (t Traces) ListDurations(interval Interval, window time.Duration) []time.Duration {
	var last time.Time
	for _, instant := range t {
		if instant.After(last) {
			last = instant
		}
	}
	var durations []time.Duration
	for key, start := range t {
		end, hasEnded := t[event{key.saveID, key.node, interval.To}]
		if hasEnded && key.stage == interval.From && (key.node != "") == interval.IsPerNode && last.Sub(start) <= window {
			durations = append(durations, end.Sub(start))
		}
	}
	return durations
}

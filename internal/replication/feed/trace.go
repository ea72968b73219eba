package feed

import (
	"context"
	"log/slog"
	"strconv"

	"sitefs/internal/storage/record"
)

// Stage is a point on the path of a save between two sites.
type Stage string

// The stages of a save, in order.
const (
	StageAcknowledged   Stage = "acknowledged"
	StageSent           Stage = "sent"
	StageReceived       Stage = "received"
	StageIntentDurable  Stage = "intent_durable"
	StageStored         Stage = "stored"
	StageOutcomeDurable Stage = "outcome_durable"
	StageDelivered      Stage = "delivered"
	StageApplied        Stage = "applied"
	StageContentCached  Stage = "content_cached"
)

// Trace logs at debug level that a save has reached stage. The log's time is the measurement.
func Trace(logger *slog.Logger, stage Stage, saveID uint64, attributes ...any) {
	if isTracing(logger) {
		logger.Debug("save trace", append(attributes, "stage", string(stage), "save_id", strconv.FormatUint(saveID, 16))...)
	}
}

func isTracing(logger *slog.Logger) bool {
	return logger.Enabled(context.Background(), slog.LevelDebug)
}

func traceOutcomes(logger *slog.Logger, stage Stage, batches ...*record.Batch) {
	if !isTracing(logger) {
		return
	}
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			for _, change := range submission.Records {
				if outcome := change.GetOutcome(); outcome != nil {
					Trace(logger, stage, outcome.Version.GetSaveId())
				}
			}
		}
	}
}

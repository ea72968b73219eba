package staleness

import (
	"log/slog"

	"sitefs/internal/filesystem/conflict"
)

// loggedEvidence formats the evidence of a Check for the log, only if a line is written.
type loggedEvidence Check

var recordStateNames = map[conflict.RecordState]string{
	conflict.RecordNone: "none", conflict.RecordLost: "lost", conflict.RecordOther: "other", conflict.RecordBoth: "both", conflict.RecordCurrent: "current",
}

// LogValue implements slog.LogValuer. It omits the flags that are false.
func (e *loggedEvidence) LogValue() slog.Value {
	evidence := e.evidence
	attributes := []slog.Attr{slog.String("record", recordStateNames[evidence.Record])}
	addFlag := func(name string, isSet bool) {
		if isSet {
			attributes = append(attributes, slog.Bool(name, true))
		}
	}
	addFlag("is_inherited", e.Found.Record != nil && !e.Found.IsSameDevice)
	addFlag("has_older_lock", evidence.Lock == conflict.LockOlder)
	addFlag("has_outdated_handle", evidence.Handle == conflict.HandleOutdated)
	addFlag("has_raced", evidence.HasRaced)
	addFlag("was_scanned", evidence.WasScanned)
	addFlag("was_withheld", e.Found.Record.GetWithheldDataId() != 0)
	addFlag("is_partial_load", evidence.IsPartialLoad)
	addFlag("is_provisional", evidence.IsJudgedAgain)
	return slog.GroupValue(attributes...)
}

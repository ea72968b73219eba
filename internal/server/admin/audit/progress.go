package audit

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"sitefs/internal/platform"
	"sitefs/internal/server/admin/api"
)

const progressFileName = "stored.json"

// progress says how much of a Log the bucket has. Without its file, the whole log is stored again under a new ID.
type progress struct {
	LogID          uint64 `json:"log_id"`
	StoredSequence uint64 `json:"stored_sequence"`
}

// loadLocked reads the progress and the last sequence once. The caller holds writeMu.
func (l *Log) loadLocked() error {
	if l.progress.LogID != 0 {
		return nil
	}
	lastSequence, hasLines, err := l.findLastSequence()
	if err != nil {
		return err
	}
	if data, err := os.ReadFile(filepath.Join(l.directory, progressFileName)); err != nil || json.Unmarshal(data, &l.progress) != nil || l.progress.LogID == 0 {
		l.progress = progress{LogID: platform.NewID(platform.System{})}
	}
	// A power loss can take stored records from the log.
	if l.lastSequence = max(lastSequence, l.progress.StoredSequence); hasLines && lastSequence == 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.queued = append([]api.AuditRecord{{Time: l.openTime, Action: api.ActionGap, Detail: "the records of the earlier release can be searched only at this site"}}, l.queued...)
	}
	return nil
}

func (l *Log) getProgress() (progress, error) {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	err := l.loadLocked()
	return l.progress, err
}

// setStoredSequence takes effect in this process also after an error. Calls must not overlap.
func (l *Log) setStoredSequence(sequence uint64) error {
	l.writeMu.Lock()
	l.progress.StoredSequence = sequence
	data, _ := json.Marshal(l.progress)
	l.writeMu.Unlock()
	return renameio.WriteFile(filepath.Join(l.directory, progressFileName), data, 0o600, renameio.WithTempDir(l.directory))
}

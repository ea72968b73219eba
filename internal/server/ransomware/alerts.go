package ransomware

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

const (
	fileName = "ransomware-alerts"
	// maxAlertCount bounds a site's status. A further account's alert replaces the newest.
	maxAlertCount = 32
)

// Alerts is one gateway's undismissed alerts, and its dismissals of other sites' alerts. Both travel in its status.
// It is safe for concurrent use.
type Alerts struct {
	disk       platform.Disk
	logger     *slog.Logger
	mayPersist func() bool

	// writeMu serializes updates. A reader does not wait for the disk.
	writeMu sync.Mutex
	mu      sync.Mutex
	// state is immutable.
	state *record.RansomwareStatus
}

// OpenAlerts reads the file on disk, which is written only while mayPersist is true. A damaged one counts as empty.
func OpenAlerts(disk platform.Disk, mayPersist func() bool, logger *slog.Logger) *Alerts {
	state := &record.RansomwareStatus{}
	encoded, err := platform.ReadFile(disk, fileName)
	if err == nil {
		err = record.Decode(encoded, state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("cannot read the ransomware alerts; the audit log has them", "path", fileName, "error", err)
	}
	return &Alerts{disk: disk, logger: logger, mayPersist: mayPersist, state: state}
}

// GetStatus returns the current state, which the caller must not change.
func (a *Alerts) GetStatus() *record.RansomwareStatus {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.state
}

// update reports whether edit has changed the state. If the disk fails, the change still applies.
func (a *Alerts) update(edit func(*record.RansomwareStatus)) bool {
	a.writeMu.Lock()
	defer a.writeMu.Unlock()
	next := proto.CloneOf(a.GetStatus())
	if edit(next); proto.Equal(next, a.GetStatus()) {
		return false
	}
	a.mu.Lock()
	a.state = next
	a.mu.Unlock()
	if !a.mayPersist() {
		return true
	}
	if err := platform.ReplaceFile(a.disk, fileName, record.Encode(next)); err != nil {
		a.logger.Error("cannot save the ransomware alerts", "path", fileName, "error", err)
	}
	return true
}

// Add counts detection in its account's alert. isNews says that the alert is new, or that its account was first blocked now.
func (a *Alerts) Add(detection *Detection, wasBlocked bool) (alert *record.RansomwareAlert, isNews bool) {
	a.update(func(state *record.RansomwareStatus) {
		index := slices.IndexFunc(state.Alerts, func(existing *record.RansomwareAlert) bool { return existing.User == detection.User })
		if isNews = index < 0; isNews {
			index = min(len(state.Alerts), maxAlertCount-1)
			state.Alerts = append(state.Alerts[:index], &record.RansomwareAlert{
				Id: platform.NewID(platform.System{}), User: detection.User, Address: detection.Address,
				FirstTime: detection.FirstTime.UnixNano(), FirstPath: detection.Paths[0],
			})
		}
		alert = state.Alerts[index]
		isNews = isNews || wasBlocked && !alert.WasBlocked
		alert.FileCount, alert.WasBlocked = alert.FileCount+int64(len(detection.Paths)), alert.WasBlocked || wasBlocked
	})
	return alert, isNews
}

// Dismiss removes this site's alert with id, or else asks the site that has it to.
func (a *Alerts) Dismiss(id uint64) {
	a.update(func(state *record.RansomwareStatus) {
		count := len(state.Alerts)
		state.Alerts = slices.DeleteFunc(state.Alerts, func(alert *record.RansomwareAlert) bool { return alert.Id == id })
		if len(state.Alerts) == count && !slices.Contains(state.DismissedIds, id) {
			state.DismissedIds = append(state.DismissedIds, id)
		}
	})
}

// ApplyDismissals removes the alerts that others, the other sites' statuses, dismiss, and the dismissals that they no
// longer need. It reports whether that was a change.
func (a *Alerts) ApplyDismissals(others []*record.RansomwareStatus) bool {
	return a.update(func(state *record.RansomwareStatus) {
		state.Alerts = slices.DeleteFunc(state.Alerts, func(alert *record.RansomwareAlert) bool { return IsDismissed(others, alert.Id) })
		state.DismissedIds = slices.DeleteFunc(state.DismissedIds, func(id uint64) bool {
			return !slices.ContainsFunc(others, func(other *record.RansomwareStatus) bool {
				return slices.ContainsFunc(other.GetAlerts(), func(alert *record.RansomwareAlert) bool { return alert.Id == id })
			})
		})
	})
}

// IsDismissed reports whether one of statuses dismisses the alert with id.
func IsDismissed(statuses []*record.RansomwareStatus, id uint64) bool {
	return slices.ContainsFunc(statuses, func(status *record.RansomwareStatus) bool { return slices.Contains(status.GetDismissedIds(), id) })
}

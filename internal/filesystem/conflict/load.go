package conflict

import (
	"cmp"
	"slices"
	"time"

	"sitefs/internal/storage/record"
)

// NotificationWindow is how long after a change notification a read is attributed to a previewer or a
// virus scanner.
const NotificationWindow = 2 * time.Second

// maxReopenDelay is how soon a client that waits for a new version opens the file again.
const maxReopenDelay = 5 * time.Second

// GetLoadBytes returns how much of a file of sizeBytes an application reads before it can edit it.
// partialBytes is how much the device read of an earlier version, if that is positive and less than half.
func GetLoadBytes(sizeBytes, partialBytes int64) int64 {
	halfBytes := (sizeBytes + 1) / 2
	if partialBytes <= 0 {
		return halfBytes
	}
	return min(halfBytes, partialBytes)
}

// ReadEvidence holds the facts about a device's read of a version that its load record does not name.
type ReadEvidence struct {
	// IsLoad is set once one handle has read GetLoadBytes.
	IsLoad bool
	// Lock is LockCurrent for the first load under a lock file that is newer than the version.
	Lock LockState
	// HoldsOtherVersion is set if the device has used another version through a handle that is still open.
	HoldsOtherVersion bool
	// FollowsNotification is set if the read began within NotificationWindow of a notification.
	FollowsNotification bool
	// WasWithheld is set if the gateway answered the device's last open of this version with an older one.
	WasWithheld bool
	// ReopenDelay is, with WasWithheld, the time from that answer to this open.
	ReopenDelay time.Duration
}

// ReadEffect is what a read does to the device's load record.
type ReadEffect int

const (
	// ReadIgnored means that the read is no load, or that the device is editing another version.
	ReadIgnored ReadEffect = iota
	// ReadEndsLine means that the read is probably a previewer's or a virus scanner's. The record keeps its
	// version, but the device's next save no longer certainly continues that.
	ReadEndsLine
	// ReadLoads means that the read may be the user's own, so the record names the version from now on.
	ReadLoads
)

// ClassifyRead returns the effect of a read.
func ClassifyRead(evidence ReadEvidence) ReadEffect {
	// An old lock file alone is not certain, because a crash may have left it.
	isEditingOtherVersion := evidence.HoldsOtherVersion || evidence.Lock == LockOlder && evidence.FollowsNotification
	if !evidence.IsLoad || isEditingOtherVersion {
		return ReadIgnored
	}
	switch evidence.Lock {
	case LockCurrent:
		return ReadLoads
	case LockOlder:
		return ReadEndsLine
	}
	// A user who opened the file after this version was saved, and did not retry, believes that they have it.
	acceptedOlderVersion := evidence.WasWithheld && evidence.ReopenDelay > maxReopenDelay
	if evidence.FollowsNotification || acceptedOlderVersion {
		return ReadEndsLine
	}
	return ReadLoads
}

// Candidate is one of a user's load records for a path, as seen from one of the user's devices.
type Candidate struct {
	Record *record.LoadRecord
	// IsSameDevice, IsSameSite and IsSameAddress compare the record's origin with that device.
	IsSameDevice, IsSameSite, IsSameAddress bool
	// NamesCurrentVersion is set if the record is of the version that is being read or replaced.
	NamesCurrentVersion bool
}

// getRank is higher the more likely the record is to come from the same machine.
func (c Candidate) getRank() int {
	switch {
	case c.IsSameDevice:
		return 3
	case c.IsSameSite && c.IsSameAddress:
		return 2
	case c.IsSameSite:
		return 1
	}
	return 0
}

// SelectRecord returns the record that applies to a device: its own, or else the one that it inherits.
// The result's Record is nil if there is none. It may modify candidates.
func SelectRecord(candidates []Candidate) Candidate {
	// Offices share accounts, such as a plotter's. What another device has in another office may cause a
	// copy, but must not prevent one.
	candidates = slices.DeleteFunc(candidates, func(c Candidate) bool { return c.getRank() == 0 && c.NamesCurrentVersion })
	if len(candidates) == 0 {
		return Candidate{}
	}
	return slices.MaxFunc(candidates, func(a, b Candidate) int {
		// The save times of one name are ordered even if the gateways' clocks disagree.
		return cmp.Or(cmp.Compare(a.getRank(), b.getRank()), cmp.Compare(a.Record.SaveTime, b.Record.SaveTime), cmp.Compare(a.Record.Time, b.Record.Time))
	})
}

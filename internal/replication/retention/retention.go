// Package retention decides which old versions of a file name outlive the ordinary retention period.
// It weighs no evidence about what a client edited, and performs no I/O. The collector keeps what it
// selects, and history offers the same versions.
package retention

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// DefaultHandoffPeriod is how long a handoff version is kept after it was replaced or deleted.
const DefaultHandoffPeriod = 400 * 24 * time.Hour

// Object is one version of the entry object of a name.
type Object struct {
	// StoreTime is on the store's clock.
	StoreTime    time.Time
	ParentSaveID uint64
	// Versions is the result of ListVersions, so it is not empty.
	Versions []*record.Version
	// IsMoveTarget is set if the file arrived in this object from a name that still has old versions.
	IsMoveTarget bool
	// EndsFile is the result of EndsFile.
	EndsFile bool
}

// ListVersions returns the versions that would be lost with an entry object, oldest first.
func ListVersions(header *record.EntryHeader) (versions []*record.Version) {
	if header.Parent.GetContent().GetLocation().GetIsAdopted() { // It has no entry object of its own.
		versions = append(versions, header.Parent)
	}
	tombstones := header.Tombstones
	for _, save := range header.History {
		for ; len(tombstones) > 0 && tombstones[0].SaveTime < save.SaveTime; tombstones = tombstones[1:] {
			versions = append(versions, tombstones[0])
		}
		versions = append(versions, save)
	}
	return append(append(versions, tombstones...), header.Head)
}

// EndsFile reports whether an entry object is the only record of the next name or the last ACL of a file.
func EndsFile(header *record.EntryHeader) bool {
	previous := header.Parent
	for _, version := range ListVersions(header) {
		if version.IsTombstone {
			return true
		}
		if last := previous.GetMetadata(); previous != nil && last.GetFileId() != version.Metadata.GetFileId() {
			endsChangedACL := last.GetSecurityStamp() != 0 && !merge.IsSameDocument(last, version.Metadata)
			if endsChangedACL || !merge.HaveSameDACL(last, version.Metadata) {
				return true
			}
		}
		previous = version
	}
	return false
}

// Head returns the version that the object gave to the name.
func (o Object) Head() *record.Version { return o.Versions[len(o.Versions)-1] }

// Policy holds the limits for one name. The zero value retains every handoff version. A cutoff applies
// to the time at which a version was replaced, on the store's clock.
type Policy struct {
	HandoffCutoff time.Time
	// ReleaseCutoff is an administrator's, and also covers possibly overwritten versions.
	ReleaseCutoff time.Time
	// IsFileGone is set if the file was deleted before HandoffCutoff, under whichever name it had by then.
	IsFileGone bool
}

func (p Policy) retains(replacementTime time.Time, isPossiblyOverwritten bool) bool {
	isReleased := replacementTime.Before(p.ReleaseCutoff)
	isWithinPeriod := !replacementTime.Before(p.HandoffCutoff)
	isKeptWithFile := isPossiblyOverwritten && !p.IsFileGone
	return !isReleased && (isWithinPeriod || isKeptWithFile)
}

// Handoff describes a retained version.
type Handoff struct {
	IsPossiblyOverwritten bool
	// successorIndexes are those of the objects that show its replacement. A fence repeats such an object.
	successorIndexes []int
}

// FindRetained returns the retained versions of objects, which are newest first, by save ID.
//
// A head is judged only against the object that names it as its parent. The collector keeps that object
// with every retained version, so a head whose successor is missing has been judged before and not retained.
// An object that a repair rebuilt names no parent, and stands for the successor of the next older one.
func FindRetained(objects []Object, policy Policy) map[uint64]Handoff {
	retained := map[uint64]Handoff{}
	for index, object := range objects {
		retain := func(saveID uint64, isPossiblyOverwritten bool) {
			if handoff := retained[saveID]; policy.retains(object.StoreTime, isPossiblyOverwritten) {
				retained[saveID] = Handoff{handoff.IsPossiblyOverwritten || isPossiblyOverwritten, append(handoff.successorIndexes, index)}
			}
		}
		var replaced *record.Version
		repeatsParent := object.Head().SaveId == object.ParentSaveID // It only adds saves that lost a race.
		if older := objects[index+1:]; !repeatsParent && len(older) > 0 && (older[0].Head().SaveId == object.ParentSaveID || object.ParentSaveID == 0) {
			replaced = older[0].Head()
		}
		for _, successor := range object.Versions {
			if successor.IsTombstone && successor != object.Head() {
				continue // The next version has FollowsHandoff in its place.
			}
			if namespace.IsRetainedHandoff(replaced, successor) {
				retain(replaced.SaveId, repeatsParent && replaced.DataId == 0) // Nobody has built on an edit that lost.
			}
			if successor.PossiblyOverwrittenSaveId != 0 {
				retain(successor.PossiblyOverwrittenSaveId, true)
			}
			replaced = successor
		}
	}
	return retained
}

// SelectKept reports which of objects, newest first, the collector keeps whatever their age.
// Invariant: after any others are deleted, FindRetained still returns every version that they hold.
func SelectKept(objects []Object, policy Policy) []bool {
	retained, isKept := FindRetained(objects, policy), make([]bool, len(objects))
	for index, object := range objects {
		for _, version := range object.Versions {
			// The successor has the time of the replacement, its author and the version's last ACL.
			for _, successorIndex := range retained[version.SaveId].successorIndexes {
				isKept[index] = true
				isKept[successorIndex] = true
			}
		}
	}
	hasOlderKept := false
	for index, object := range slices.Backward(objects) {
		// Access to older versions needs the ACL that their file ended with, and its next name.
		endsKeptFile := hasOlderKept && (object.Head().IsTombstone || object.EndsFile)
		isKept[index] = isKept[index] || endsKeptFile || object.IsMoveTarget
		hasOlderKept = hasOlderKept || isKept[index]
	}
	return isKept
}

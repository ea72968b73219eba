package namespace

import (
	"cmp"

	"sitefs/internal/storage/record"
)

// A version has three times, in Unix nanoseconds. They are equal unless it has raced or was imported.
//
//   - The accept time is when its user saved it. Administrators see this one.
//   - The save time orders the saves of a name, and decides which side of a conflict keeps it.
//   - The shown time is when the name began to show it. A restore to an instant uses this one.

// GetAcceptTime returns when the user saved version, which may be nil.
func GetAcceptTime(version *record.Version) int64 {
	return cmp.Or(version.GetAcceptTime(), version.GetSaveTime())
}

// GetShownTime returns when the name of version, which may be nil, began to show it.
func GetShownTime(version *record.Version) int64 {
	return max(version.GetShownTime(), version.GetSaveTime())
}

// OrderSaveAfter makes head later than stored, the version that it replaces, which may be nil.
func OrderSaveAfter(head, stored *record.Version, formatVersion uint32) {
	if head.SaveTime > stored.GetSaveTime() {
		return
	}
	if formatVersion >= FormatVersion4 {
		head.AcceptTime = GetAcceptTime(head)
	}
	head.SaveTime = stored.GetSaveTime() + 1
}

// OrderCopyAfter is OrderSaveAfter for the versions of a conflict copy, which keep the save times of their contents.
func OrderCopyAfter(versions []*record.Version, stored *record.Version, formatVersion uint32) {
	for _, version := range versions {
		if formatVersion >= FormatVersion3 && GetShownTime(version) <= GetShownTime(stored) {
			version.ShownTime = GetShownTime(stored) + 1
		}
	}
}

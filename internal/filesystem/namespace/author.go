package namespace

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"sitefs/internal/storage/record"
)

// NewAuthor returns the author for user on the device with clientGUID, which is zero if unknown.
func NewAuthor(user string, clientGUID [16]byte, site string) *record.Author {
	author := &record.Author{User: user, Site: site}
	if clientGUID != [16]byte{} {
		hash := sha256.Sum256(clientGUID[:])
		author.DeviceId = binary.LittleEndian.Uint64(hash[:])
	}
	return author
}

// GetAuthor returns who last wrote the data of version or, for a tombstone, who deleted or renamed the
// file. A version in format 1 has only a user and a site.
func GetAuthor(version *record.Version) *record.Author {
	if author := version.GetAuthor(); author != nil {
		return author
	}
	return &record.Author{User: version.GetUser(), Site: version.GetSite()}
}

// CarryAuthor returns the author for a version in which user keeps the data of version.
func CarryAuthor(version *record.Version, user string) *record.Author {
	author := GetAuthor(version)
	if author.User == user {
		return author
	}
	return &record.Author{User: author.User, DeviceId: author.DeviceId, Site: author.Site, SaveTime: GetAuthorTime(version)}
}

// GetAuthorTime returns when the author of version saved its data, or else last changed the file.
func GetAuthorTime(version *record.Version) int64 {
	return cmp.Or(version.GetAuthor().GetSaveTime(), GetAcceptTime(version))
}

// IsSameAuthor reports whether user, device and site are all equal. An unknown device differs from
// every known one.
func IsSameAuthor(a, b *record.Author) bool {
	return a.GetUser() == b.GetUser() && a.GetDeviceId() == b.GetDeviceId() && a.GetSite() == b.GetSite()
}

// IsHandoff reports whether replaced is a handoff version: a live one that a different author replaced
// or deleted with successor, the next version of its name. Such a version is always stored and retained.
func IsHandoff(replaced, successor *record.Version) bool {
	if !IsLive(replaced) || successor == nil {
		return false
	}
	// A fence repeats a version. A conflict copy keeps its save ID too, but at another name.
	if IsLive(successor) && successor.SaveId == replaced.SaveId {
		return false
	}
	if replaced.ConflictOf != "" && successor.ConflictOf != "" {
		return true // A gateway superseded the conflict copy. Its author never wrote to that name.
	}
	if successor.FollowsHandoff {
		return true
	}
	author := GetAuthor(replaced)
	// A rename carries the author of its content, so a colleague can replace one of an author's files with another.
	isReplacedByAuthor := successor.User == author.User && successor.Site == author.Site
	return !isReplacedByAuthor || !IsSameAuthor(author, GetAuthor(successor))
}

// IsRetainedHandoff is IsHandoff, and also true if replaced has a colleague's named streams on its author's data, and
// successor is another user's than that colleague's.
func IsRetainedHandoff(replaced, successor *record.Version) bool {
	isStreamWrite := IsLive(replaced) && replaced.MovedFrom == nil && replaced.User != GetAuthor(replaced).User
	return IsHandoff(replaced, successor) || isStreamWrite && successor != nil && successor.SaveId != replaced.SaveId && successor.User != replaced.User
}

// GetDataID identifies the save that wrote the data of version. A write of named streams does not change it.
func GetDataID(version *record.Version) uint64 {
	return cmp.Or(version.GetDataId(), version.GetSaveId())
}

// GetLineID identifies the line of edits that the data of version belongs to.
func GetLineID(version *record.Version) uint64 {
	return cmp.Or(version.GetLineId(), GetDataID(version))
}

// GetAuthorKey identifies the user and the device of version, for sharing a link fairly.
func GetAuthorKey(version *record.Version) string {
	return string(binary.BigEndian.AppendUint64([]byte(version.GetUser()), version.GetAuthor().GetDeviceId()))
}

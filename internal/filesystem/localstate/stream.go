package localstate

import (
	"github.com/cespare/xxhash/v2"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
)

// StreamUse identifies a device's use of a named stream of the document or directory with OwnerID.
type StreamUse struct {
	Client  Client
	OwnerID uint64
	Name    string
}

func (u StreamUse) MakeKey() []byte {
	return append(MakeKey(StreamTable, u.OwnerID, namespace.FoldName(u.Name), u.Client.User), u.Client.GUID[:]...)
}

func (u StreamUse) IsMetadata() bool { return merge.IsSystemStream(namespace.FoldName(u.Name)) }

func HashStream(data []byte) uint64 { return xxhash.Sum64(data) }

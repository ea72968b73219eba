package record

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// The prefixes of the objects that hold content, of the gateways' acknowledgements, and of the records of pairs.
const (
	EntryPrefix           = "entries/"
	DraftPrefix           = "drafts/"
	PackPrefix            = "packs/"
	AcknowledgementPrefix = "gateways/"
	PairPrefix            = "pairs/"
)

// FormatPackKey returns the object key of a pack.
func FormatPackKey(packID []byte) string { return fmt.Sprintf("%s%x", PackPrefix, packID) }

// HashHold returns the element of Acknowledgement.Holds for one version of an entry object, or for a
// pack if versionID is empty. A collision only keeps an object longer.
func HashHold(key, versionID string) uint64 {
	hash := sha256.Sum256([]byte(key + "\x00" + versionID))
	return binary.LittleEndian.Uint64(hash[:])
}

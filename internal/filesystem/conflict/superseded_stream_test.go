package conflict

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

// The later save of a line can have a colleague's merged stream in place of its user's own.
func TestCopyWithAnotherStreamOfTheSameUserIsNotSuperseded(t *testing.T) {
	existing := &record.Version{SaveId: 1, LineId: 100, User: "ana", ConflictOf: "f", Streams: []*record.Stream{{Name: "notes", Size: 3, WriteId: 1}}}
	for writeID, isSuperseded := range map[uint64]bool{1: true, 2: false} {
		later := &record.Version{SaveId: 2, LineId: 101, User: "ana", Streams: []*record.Stream{{Name: "notes", Size: 3, WriteId: writeID}}}
		require.Equal(t, isSuperseded, SupersedesCopy(later, existing), "write ID %d", writeID)
	}
}

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

// newTaggedVersion returns a version with the data of save 1, and a stream that the save writeID wrote.
func newTaggedVersion(streamName string, saveID, writeID uint64) *record.Version {
	return &record.Version{SaveId: saveID, SaveTime: int64(saveID), DataId: 1, Streams: []*record.Stream{{Name: streamName, WriteId: writeID}}}
}

func TestIsOverridden(t *testing.T) {
	checkIsOverridden(t, "Zone.Identifier", true)
	checkIsOverridden(t, "tag", false) // The earlier write of a user's stream needs its conflict copy first.
}

func checkIsOverridden(t *testing.T, streamName string, isOverriddenByTag bool) {
	const generation = 5
	var queue []*record.Change
	for _, saveID := range []uint64{2, 3} {
		file := &record.FileChange{Version: newTaggedVersion(streamName, saveID, saveID), BaseSaveId: saveID - 1, BaseWasLive: true, SeenGeneration: generation}
		queue = append(queue, &record.Change{Kind: &record.Change_File{File: file}})
	}
	for name, test := range map[string]struct {
		head     *record.Version
		expected bool
	}{
		"a later tag": {newTaggedVersion(streamName, 4, 4), isOverriddenByTag},
		"a later version with the queue's first tag": {newTaggedVersion(streamName, 4, 2), false},
		"a delete that a pending save had hidden":    {&record.Version{SaveId: 4, SaveTime: 4, IsTombstone: true}, true},
	} {
		require.Equal(t, test.expected, IsOverridden(queue, &record.Entry{Version: test.head, Generation: generation}), name)
	}
}

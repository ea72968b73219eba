package uploader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

func TestFilterReachingExpandsEachChangeOnce(t *testing.T) {
	const changeCount, targetID = 1000, 600
	changes := make([]*record.Change, changeCount)
	for index := range changes {
		changes[index] = &record.Change{Id: uint64(index)}
	}
	callCount := 0
	listPrevious := func(change *record.Change) []*record.Change {
		callCount++
		return []*record.Change{nil, changes[max(change.Id, 1)-1]}
	}
	actual := filterReaching(changes, func(change *record.Change) bool { return change.Id == targetID }, listPrevious)
	require.Equal(t, changes[targetID:], actual)
	require.LessOrEqual(t, callCount, changeCount)
}

package history

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// newTreeReader returns a Reader of the tree that operations make, at the times 1, 2 and so on unless they have one.
func newTreeReader(t *testing.T, operations []*record.DirectoryOperation) *Reader {
	state, err := index.Open(index.Config{Runtime: platform.System{}, KV: kv.NewMemory()})
	require.NoError(t, err)
	records := []*record.Record{{Kind: &record.Record_FormatVersion{FormatVersion: namespace.FormatVersion2}}}
	lastMoveIDs := map[uint64]uint64{}
	for index, operation := range operations {
		operation.OperationId, operation.Time = uint64(index+1), cmp.Or(operation.Time, int64(index+1))
		if operation.Kind == record.DirectoryOperation_KIND_MOVE {
			operation.PreviousMoveId, lastMoveIDs[operation.DirectoryId] = lastMoveIDs[operation.DirectoryId], operation.OperationId
		}
		records = append(records, &record.Record{Kind: &record.Record_DirectoryOperation{DirectoryOperation: operation}})
	}
	update, err := state.Prepare([]*record.Batch{{Sequence: 1, Submissions: []*record.Submission{{Records: records}}}}, nil)
	require.NoError(t, err)
	update.Publish()
	return NewReader(Config{Runtime: platform.System{}, Index: state})
}

func TestLineageDoesNotGrowWithTheDepthOfRenamedDirectories(t *testing.T) {
	const depth = 8
	var makes, moves []*record.DirectoryOperation
	for id := namespace.RootID + 1; id <= namespace.RootID+depth; id++ {
		makes = append(makes, &record.DirectoryOperation{Kind: record.DirectoryOperation_KIND_MAKE, DirectoryId: id, ParentId: id - 1, Name: "d"})
		for _, name := range []string{"d", "renamed"} {
			moves = slices.Insert(moves, 0, &record.DirectoryOperation{Kind: record.DirectoryOperation_KIND_MOVE, DirectoryId: id, ParentId: id - 1, Name: name})
		}
	}
	components, err := newTreeReader(t, append(makes, moves...)).ResolvePath(strings.Repeat("d/", depth-1) + "d")
	require.NoError(t, err)
	require.Equal(t, 2, len(components[depth].Directories))
}

func TestDirectoriesThatWereInEachOtherFormAFiniteTree(t *testing.T) {
	const tower, archive = namespace.RootID + 1, namespace.RootID + 2
	reader := newTreeReader(t, []*record.DirectoryOperation{
		{Kind: record.DirectoryOperation_KIND_MAKE, DirectoryId: tower, ParentId: namespace.RootID, Name: "tower"},
		{Kind: record.DirectoryOperation_KIND_MAKE, DirectoryId: archive, ParentId: namespace.RootID, Name: "archive"},
		{Kind: record.DirectoryOperation_KIND_MOVE, DirectoryId: archive, ParentId: tower, Name: "archive", Time: 20},
		{Kind: record.DirectoryOperation_KIND_MOVE, DirectoryId: archive, ParentId: namespace.RootID, Name: "archive", Time: 30},
		{Kind: record.DirectoryOperation_KIND_MOVE, DirectoryId: tower, ParentId: archive, Name: "tower", Time: 10},
	})
	components, err := reader.ResolvePath("archive/tower/archive/tower")
	require.NoError(t, err)
	require.True(t, components[3].Exists())
	require.False(t, components[4].Exists())
}

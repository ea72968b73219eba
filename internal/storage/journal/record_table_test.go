package journal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordTableListsMaximalRanges(t *testing.T) {
	table := recordTable{pages: map[ID]*recordPage{}}
	for id := ID(1); id < 400; id++ {
		table.add(&liveRecord{entry: entry{id: id}})
	}
	for _, id := range []ID{5, 6, 63, 256, 398} {
		table.remove(id)
	}
	require.Equal(t, []idRange{{1, 5}, {7, 63}, {64, 256}, {257, 398}, {399, 400}}, table.listRanges())
}

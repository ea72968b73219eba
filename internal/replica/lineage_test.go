package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/record"
)

func TestIsVoidDelete(t *testing.T) {
	base, own, remote := &record.Version{SaveId: 1}, &record.Version{SaveId: 2}, &record.Version{SaveId: 4}
	newChange := func(version *record.Version, baseSaveID uint64) *record.Change {
		return &record.Change{Kind: &record.Change_File{File: &record.FileChange{Version: version, BaseSaveId: baseSaveID, SeenGeneration: 10}}}
	}
	newTombstone := func(replaced *record.Version, saveTime int64) *record.Version {
		return &record.Version{SaveId: 5, IsTombstone: true, Replaced: replaced, SaveTime: saveTime}
	}
	lineage := []*record.Change{newChange(own, base.SaveId), newChange(&record.Version{SaveId: 3, IsTombstone: true}, own.SaveId)}
	for name, test := range map[string]struct {
		head       *record.Version
		generation uint64
		expected   bool
	}{
		"base":                             {base, 10, false},
		"own save":                         {own, 11, false},
		"remote save":                      {remote, 11, true},
		"remote delete of the base":        {newTombstone(base, 1), 11, false},
		"remote delete of a remote save":   {newTombstone(remote, 1), 12, true},
		"collected tombstone":              {newTombstone(nil, 1), 13, true},
		"fence of an absent key":           {newTombstone(nil, 0), 11, false},
		"tombstone older than the lineage": {newTombstone(remote, 1), 10, false},
	} {
		entry := &record.Entry{Version: test.head, Generation: test.generation}
		require.Equal(t, test.expected, IsVoidDelete(lineage, entry), name)
		require.False(t, IsVoidDelete(lineage[:1], entry), name)
	}
}

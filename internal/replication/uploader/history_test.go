package uploader

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

func TestMarkHandoffs(t *testing.T) {
	// Each word is a change by user a or b after a version of a. The put omits those in parentheses.
	for sequence, expected := range map[string][]bool{
		"a":               {false},
		"(a) a":           {false},
		"(b) a":           {true},
		"(b) (b) a":       {true},
		"(a) (b) a":       {false},
		"a (b) (a) a a":   {false, true, false},
		"b (a) b (b) b a": {true, true, false, true},
	} {
		stored := []*record.Version{{User: "a"}}
		var changes []*record.Change
		for index, word := range strings.Fields(sequence) {
			version := &record.Version{SaveId: uint64(index + 1), User: strings.Trim(word, "()")}
			changes = append(changes, newFileChange(version))
			if word == version.User {
				stored = append(stored, version)
			}
		}
		markHandoffs(stored[0], stored[1:], changes)
		var actual []bool
		for index, version := range stored[1:] {
			actual = append(actual, namespace.IsHandoff(stored[index], version))
		}
		assert.Equal(t, expected, actual, sequence)
	}
}

func TestHandoffOfAFormat1RowIsMarked(t *testing.T) {
	author := &record.Author{User: "a", DeviceId: 1}
	row, inObject := &record.Version{SaveId: 1, User: "a"}, &record.Version{SaveId: 1, User: "a", Author: author}
	tombstone, head := &record.Version{SaveId: 2, User: "b", IsTombstone: true}, &record.Version{SaveId: 3, User: "a", Author: author}
	markHandoffs(row, []*record.Version{head}, []*record.Change{newFileChange(tombstone), newFileChange(head)})
	assert.True(t, namespace.IsHandoff(inObject, head))
}

func TestHistoryOmitsOnlyTheSaveThatATombstoneRenamed(t *testing.T) {
	save := &record.Version{SaveId: 2, Name: "x"}
	for renamedSaveID, expected := range map[uint64][]*record.Version{1: {save}, 2: nil} {
		tombstone := &record.Version{SaveId: 3, Name: "x", IsTombstone: true, IsRenamed: true, Replaced: &record.Version{SaveId: renamedSaveID}}
		assert.Equal(t, expected, listHistory([]*record.Change{newFileChange(save), newFileChange(tombstone)}, &record.Version{SaveId: 4}))
	}
}

func TestLacksEarlierSaves(t *testing.T) {
	first, second := &record.Version{SaveId: 1, ConflictOf: "x"}, &record.Version{SaveId: 2, ConflictOf: "x"}
	copies := []*record.Change{newFileChange(first), newFileChange(second)}
	assert.True(t, lacksEarlierSaves(nil, copies))
	assert.False(t, lacksEarlierSaves([]*record.Version{first}, copies))
	assert.False(t, lacksEarlierSaves(nil, copies[1:]))
	assert.False(t, lacksEarlierSaves(nil, append(copies, newFileChange(&record.Version{SaveId: 3}))), "only this site can store its own save")
}

func newFileChange(version *record.Version) *record.Change {
	return &record.Change{Kind: &record.Change_File{File: &record.FileChange{Version: version}}}
}

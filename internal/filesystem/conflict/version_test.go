package conflict

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/storage/record"
)

func TestGetReplaced(t *testing.T) {
	saver, edit := &record.Author{User: "ana", Site: "A"}, &record.Version{User: "bo", Site: "A"}
	assert.Same(t, edit, GetReplaced(edit, saver))
	assert.Nil(t, GetReplaced(nil, saver))
	for name, test := range map[string]struct {
		tombstone  *record.Version
		isReplaced bool
	}{
		"own delete":                   {&record.Version{User: "ana", Site: "A"}, true},
		"delete on another device":     {&record.Version{User: "ana", Site: "A", Author: &record.Author{User: "ana", Site: "A", DeviceId: 2}}, false},
		"colleague's rename":           {&record.Version{User: "cy", Site: "A", IsRenamed: true}, true},
		"backup in another office":     {&record.Version{User: "cy", Site: "B", IsRenamed: true, RenamedFrom: "x.dwg"}, true},
		"colleague's delete":           {&record.Version{User: "cy", Site: "A"}, false},
		"author's rename":              {&record.Version{User: "bo", Site: "A", IsRenamed: true}, false},
		"own delete in another office": {&record.Version{User: "ana", Site: "B"}, false},
	} {
		test.tombstone.IsTombstone, test.tombstone.Replaced = true, edit
		assert.Equal(t, test.isReplaced, GetReplaced(test.tombstone, saver) == edit, name)
	}
}

func TestSupersedesCopy(t *testing.T) {
	const firstID = math.MaxUint64 - 2
	first, third := &record.Version{SaveId: firstID, ConflictOf: "x"}, &record.Version{SaveId: 1 << 40, SaveTime: 6, LineId: firstID + 2}
	for name, test := range map[string]struct {
		version, existing *record.Version
		expected          bool
	}{
		"copy of the first save":     {third, first, true},
		"copy of the second save":    {third, &record.Version{SaveTime: 7, LineId: firstID + 1, ConflictOf: "x"}, true},
		"copy of a later save":       {third, &record.Version{SaveTime: 5, LineId: 1, ConflictOf: "x"}, false},
		"line ID wraps around":       {&record.Version{LineId: 1}, first, true},
		"two successors of one save": {third, &record.Version{SaveTime: 5, LineId: third.LineId, ConflictOf: "x"}, false},
		"another line":               {&record.Version{LineId: 1 << 50}, first, false},
		"first of another line":      {&record.Version{SaveId: firstID + 1}, first, false},
		"copy was edited":            {third, &record.Version{SaveId: firstID}, false},
		"no copy":                    {third, nil, false},
	} {
		assert.Equal(t, test.expected, SupersedesCopy(test.version, test.existing), name)
	}
}

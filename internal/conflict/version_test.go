package conflict

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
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

func TestGetRenameSource(t *testing.T) {
	source := &record.FileName{DirectoryId: 7, Name: "X.dwg"}
	assert.Equal(t, namespace.Key{DirectoryID: 1, Name: "x.dwg"}, GetRenameSource(1, &record.Version{RenamedFrom: "x.dwg"}))
	assert.Equal(t, namespace.Key{DirectoryID: 7, Name: "x.dwg"}, GetRenameSource(1, &record.Version{MovedFrom: source}))
	assert.Zero(t, GetRenameSource(1, &record.Version{MovedFrom: source, ConflictOf: "x.old"}))
}

func TestDiscardsBackup(t *testing.T) {
	backup, later := &record.Version{Site: "A", SaveTime: 2}, &record.Version{Site: "B", SaveTime: 3}
	for name, test := range map[string]struct {
		replaced, incoming      *record.Version
		hasLoadedFile, expected bool
	}{
		"any name":                   {backup, later, true, true},
		"save through a fixed name":  {backup, later, false, false},
		"own save to a backup name":  {&record.Version{Site: "A", SaveTime: 2, RenamedFrom: "x.dwg"}, later, false, true},
		"successor is not known yet": {backup, &record.Version{Site: "B", SaveTime: 1}, true, false},
		"stored before its rename":   {&record.Version{Site: "A", SaveTime: 4, RenamedFrom: "x.dwg", WasStoredWhenRenamed: true}, later, true, true},
		"no successor":               {backup, nil, true, false},
	} {
		assert.Equal(t, test.expected, DiscardsBackup(test.replaced, test.incoming, test.hasLoadedFile), name)
	}
}

func TestSupersedesCopy(t *testing.T) {
	first, second := &record.Version{SaveId: 1, SaveTime: 5, ConflictOf: "x"}, &record.Version{SaveId: 2, SaveTime: 6, LineId: 1}
	for name, test := range map[string]struct {
		version, existing *record.Version
		expected          bool
	}{
		"next save":       {second, first, true},
		"later save":      {second, &record.Version{SaveId: 3, SaveTime: 5, LineId: 1, ConflictOf: "x"}, true},
		"earlier save":    {second, &record.Version{SaveId: 3, SaveTime: 7, LineId: 1, ConflictOf: "x"}, false},
		"another line":    {&record.Version{SaveId: 2, SaveTime: 6}, first, false},
		"only a tag":      {&record.Version{SaveId: 3, SaveTime: 6, LineId: 1, DataId: 2}, first, false},
		"copy was edited": {second, &record.Version{SaveId: 1, SaveTime: 5}, false},
		"no copy":         {second, nil, false},
	} {
		assert.Equal(t, test.expected, SupersedesCopy(test.version, test.existing), name)
	}
}

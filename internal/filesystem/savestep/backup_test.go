package savestep

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

func TestGetRenameSource(t *testing.T) {
	source := &record.FileName{DirectoryId: 7, Name: "X.dwg"}
	assert.Equal(t, namespace.Key{DirectoryID: 1, Name: "x.dwg"}, GetRenameSource(1, &record.Version{RenamedFrom: "x.dwg"}))
	assert.Equal(t, namespace.Key{DirectoryID: 7, Name: "x.dwg"}, GetRenameSource(1, &record.Version{MovedFrom: source}))
	assert.Zero(t, GetRenameSource(1, &record.Version{MovedFrom: source, ConflictOf: "x.old"}))
}

func TestIsDerivedName(t *testing.T) {
	original := namespace.NewKey(1, "Site plan.cdr")
	for name, expected := range map[string]bool{
		"Backup_of_Site plan.cdr": true, "site plan.previous": true, "site plan.cdr.1": true, "site plans.cdr": false, "plan.cdr": false,
	} {
		assert.Equal(t, expected, IsDerivedName(namespace.NewKey(1, name), original), name)
	}
	assert.False(t, IsDerivedName(namespace.NewKey(2, original.Name), original))
}

func TestDiscardsBackup(t *testing.T) {
	backup := &record.Version{Site: "A", SaveTime: 2, Metadata: &record.Metadata{FileId: 7}}
	successor := &record.Version{Site: "B", SaveTime: 3, Metadata: &record.Metadata{FileId: 8, DocumentId: 7}}
	otherFile := &record.Version{Site: "B", SaveTime: 3, Metadata: &record.Metadata{FileId: 8}}
	knownName := &record.Version{Site: "A", SaveTime: 2, RenamedFrom: "x.dwg"}
	stored := &record.Version{Site: "A", SaveTime: 4, RenamedFrom: "x.dwg", WasStoredWhenRenamed: true}
	for name, test := range map[string]struct {
		evidence BackupEvidence
		expected bool
	}{
		"any name":                   {BackupEvidence{Backup: backup, Successor: otherFile, HasLoadedFile: true}, true},
		"save through a fixed name":  {BackupEvidence{Backup: backup, Successor: successor}, false},
		"save without a load":        {BackupEvidence{Backup: backup, Successor: successor, RenamesOthersSave: true}, true},
		"another file at the source": {BackupEvidence{Backup: backup, Successor: otherFile, RenamesOthersSave: true}, false},
		"own save to a backup name":  {BackupEvidence{Backup: knownName, Successor: successor}, true},
		"successor is not known yet": {BackupEvidence{Backup: backup, Successor: &record.Version{Site: "B", SaveTime: 1}, HasLoadedFile: true}, false},
		"tagged since its rename":    {BackupEvidence{Backup: &record.Version{Site: "B", SaveTime: 4, DataId: 1}, Successor: successor, HasLoadedFile: true}, true},
		"stored before its rename":   {BackupEvidence{Backup: stored, Successor: successor, HasLoadedFile: true}, true},
		"no successor":               {BackupEvidence{Backup: backup, HasLoadedFile: true}, false},
	} {
		assert.Equal(t, test.expected, DiscardsBackup(test.evidence), name)
	}
}

func TestAreRacingBackups(t *testing.T) {
	newBackup := func(source, name string, fileID uint64) *record.Version {
		return &record.Version{Name: name, MovedFrom: &record.FileName{DirectoryId: 1, Name: source}, Metadata: &record.Metadata{FileId: fileID}}
	}
	for name, test := range map[string]struct {
		a, b     *record.Version
		expected bool
	}{
		"known name":             {&record.Version{RenamedFrom: "x.dwg"}, &record.Version{RenamedFrom: "x.dwg"}, true},
		"derived name":           {newBackup("x.cdr", "old x.cdr", 7), newBackup("x.cdr", "old x.cdr", 7), true},
		"two new files":          {newBackup("x.new", "x", 7), newBackup("x.new", "x", 8), false},
		"saves through one name": {newBackup("x.new", "x", 8), newBackup("x.new", "x", 8), false},
		"temporary source":       {newBackup("x.tmp", "x.rvt", 7), newBackup("x.tmp", "x.rvt", 7), false},
		"restored backups":       {newBackup("x.bak", "x.dwg", 7), newBackup("x.bak", "x.dwg", 7), false},
		"conflict name":          {newBackup("x", "x (conflict a)", 7), newBackup("x", "x (conflict a)", 7), false},
		"unrelated name":         {newBackup("draft", "final", 7), newBackup("draft", "final", 7), false},
		"two sources":            {newBackup("x.a", "x.old", 7), newBackup("x.b", "x.old", 7), false},
		"no renames":             {&record.Version{}, &record.Version{}, false},
	} {
		assert.Equal(t, test.expected, AreRacingBackups(1, test.a, test.b, &record.Version{Metadata: &record.Metadata{FileId: 7}}), name)
	}
}

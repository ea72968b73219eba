package site

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

func TestSelectUnstoredFiles(t *testing.T) {
	var changes []*record.Change
	addChange := func(user, name string) *record.FileChange {
		file := &record.FileChange{Version: &record.Version{User: user, Name: name}}
		changes = append(changes, &record.Change{Id: uint64(len(changes)), Kind: &record.Change_File{File: file}})
		return file
	}
	for index := range maxUnstoredPathsPerUser + 7 {
		addChange("bulk", fmt.Sprint(index))
	}
	addChange("ana", "plan.dwg")
	addChange("ana", "save.tmp")
	addChange("ana", "save.tmp").Version.IsTombstone = true
	lastSave := addChange("ana", "PLAN.dwg")
	addChange("ana", "plan.dwg").IsMetadataOnly = true
	colleagueSave := addChange("ben", "plan.dwg")

	selected, omitted := selectUnstoredFiles(changes)
	require.Len(t, selected, maxUnstoredPathsPerUser+2)
	require.Same(t, lastSave, selected[maxUnstoredPathsPerUser].GetFile())
	require.Same(t, colleagueSave, selected[maxUnstoredPathsPerUser+1].GetFile())
	require.Equal(t, []*record.UnstoredChange{{User: "bulk", OmittedCount: 7}}, omitted)
}

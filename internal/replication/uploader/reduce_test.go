package uploader

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

func TestEntryObjectHoldsFewManifestsOfVeryLargeFiles(t *testing.T) {
	for sizeBytes, expectedCount := range map[int64]int{2 << 20: maxSavesPerPut, 1 << 30: 64, 16 << 30: 4, 1 << 40: 1} {
		version := &record.Version{Name: "survey.e57", Content: &record.Content{Size: sizeBytes}}
		queue := slices.Repeat([]*record.Change{{Kind: &record.Change_File{File: &record.FileChange{Version: version}}}}, maxSavesPerPut+8)
		require.Equal(t, expectedCount, countFitting(queue), "saves of %d bytes", sizeBytes)
	}
}

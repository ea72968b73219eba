package audit

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
)

func TestRotationBoundsTheSizeAndKeepsTheOrder(t *testing.T) {
	const maxBytes, recordCount = 10 << 20, 15_000
	directory := t.TempDir()
	log := New(directory, maxBytes, slog.New(slog.DiscardHandler))
	for index := range recordCount {
		log.Add(api.AuditRecord{Path: fmt.Sprint("a\n", index), Detail: strings.Repeat("x", 1000)})
	}
	require.NoError(t, log.Close())
	require.Eventually(t, func() bool { // Old files are deleted in the background.
		files, err := os.ReadDir(directory)
		return err == nil && len(files) <= minFileCount
	}, time.Minute, 10*time.Millisecond)
	records, err := log.Search(t.Context(), "", "", recordCount)
	require.NoError(t, err)
	require.InDelta(t, 9000, len(records), 800)
	for index, record := range records {
		require.Equal(t, fmt.Sprint("a\n", recordCount-len(records)+index), record.Path)
	}
}

func TestLostRecordsLeaveAGapRecord(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "audit")
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	log := New(directory, 10<<20, slog.New(slog.DiscardHandler))
	defer log.Close()
	for range maxQueuedCount + 5 {
		log.Add(api.AuditRecord{})
	}
	log.flush()
	require.NoError(t, os.Remove(directory))
	log.Add(api.AuditRecord{Action: "write"})
	records, err := log.Search(t.Context(), "", "", 10)
	require.NoError(t, err)
	require.Len(t, records, 2)
	require.Equal(t, fmt.Sprint(maxQueuedCount+5, " records were dropped"), records[1].Detail)
}

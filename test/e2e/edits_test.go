package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/checker"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/largesave"
	"sitefs/testbed/workload"
)

func newEditOptions(t *testing.T) workload.Options {
	t.Helper()
	profile, err := cluster.LookupProfile("trio")
	require.NoError(t, err)
	options := workload.NewOptions(profile, 2)
	options.Duration, options.SavesPerSecond, options.ReadsPerSave, options.HasEdits = time.Second, 30, 3, true
	options.SessionsPerSite, options.ProjectCount, options.FilesPerProject, options.NewFileFraction = 4, 2, 10, 0
	return options
}

func TestLoadWithEditsFailsOnlyOnNewReportsOfCorruption(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	running := clustertest.Launch(t, cluster.Options{Directory: directory, BinaryDirectory: binaryDirectory, SiteCount: 2, StoreNodeCount: 1, NoDelay: true})
	logCorruption := func(text string) {
		log, err := os.OpenFile(filepath.Join(directory, "sequencer2", "log"), os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		defer log.Close()
		_, err = fmt.Fprintf(log, "%s: corrupt record\n", text)
		require.NoError(t, err)
	}
	logCorruption("before the load")
	options := newEditOptions(t)
	options.OnSeeded, options.ClientBytesPerSecond = func() { logCorruption("during the load") }, workload.GigabitBytesPerSecond
	report, err := workload.Run(t.Context(), running.Description(), options)
	require.NoError(t, err)
	require.Equal(t, []string{"corruption_logged: sequencer2: during the load: corrupt record"}, report.ViolationExamples)
	require.Less(t, report.ChangedBytes, report.SavedBytes)
	require.Equal(t, report.SaveCount, report.Latencies[workload.MetricFirstByte].Count)
	require.Equal(t, report.Latencies[workload.MetricSaveToOpen].Max, report.Latencies[workload.MetricToWorstSite].Max)
}

func TestNoticesAndMessagesAreCounted(t *testing.T) {
	t.Parallel()
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, SiteCount: 2, StoreNodeCount: 1, NoDelay: true, CountsMessages: true})
	running.Apply(cluster.Partition, "site02")
	for siteIndex := range 2 {
		require.NoError(t, workload.Write(t.Context(), running.NewClient(siteIndex), "plan.dwg", workload.StyleRename, workload.NewVersion(1000).GenerateContent()))
	}
	running.Apply(cluster.Heal, "site02")
	require.NoError(t, workload.WaitUntil(t.Context(), workload.OperationTimeout, func() error {
		notices, err := running.Description().ListNotices(t.Context())
		if err == nil && (len(notices.Conflicts) != 1 || notices.MessageCount == 0) {
			err = fmt.Errorf("the notices are %+v, expected one conflict and a message", notices)
		}
		return err
	}))
}

func TestHistoryCheckWithEdits(t *testing.T) {
	t.Parallel()
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, SiteCount: 2, StoreNodeCount: 1, NoDelay: true})
	const maxLargeFileBytes = 3 << 20
	history, err := checker.Record(t.Context(), running.Description(), checker.Options{Load: newEditOptions(t), MaxLargeFileBytes: maxLargeFileBytes})
	require.NoError(t, err)
	require.Empty(t, checker.Check(history).Violations)
	largestBytes := int64(0)
	for _, file := range history.Final["site01"] {
		largestBytes = max(largestBytes, file.SizeBytes)
	}
	require.GreaterOrEqual(t, largestBytes, int64(512<<10))
}

func TestLargeSavesAreMeasured(t *testing.T) {
	t.Parallel()
	running := clustertest.Launch(t, cluster.Options{BinaryDirectory: binaryDirectory, SiteCount: 2, StoreNodeCount: 1, NoDelay: true})
	options := largesave.Options{
		SizeMebibytes: 5, EditPercent: 1, RangeCount: 3, Style: workload.StyleBackup, WriteMebibytesPerSecond: 20, ReadMebibytesPerSecond: 20,
		IsHeaderLast: true, FileCount: 2, HasListings: true, HasSmallSaves: true, VersionCount: 1,
	}
	var result largesave.Result
	require.NoError(t, largesave.Run(t.Context(), running.Description(), options, func(measured largesave.Result) { result = measured }))
	require.InDelta(t, 2*0.01*(5<<20), result.ChangedBytes, 4)
	require.Greater(t, result.ReaderLink.ReceivedBytes, result.ChangedBytes)
	require.Len(t, result.Files, 2)
	for _, file := range result.Files { // A slow machine cannot break these lower bounds.
		require.GreaterOrEqual(t, file.WriteSeconds, 0.249)
		require.GreaterOrEqual(t, file.FloorSeconds, 0.25)
		require.GreaterOrEqual(t, file.SaveToOpenSeconds-file.FirstByteSeconds, 0.249)
	}
}

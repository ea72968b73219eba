package bench

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	// serverCPUList holds the processors to which SuiteContention confines the first site's server.
	serverCPUList      = "0-3"
	popularPath        = "popular/model.rvt"
	popularBytes       = 200_000_000
	popularReaderCount = 50
	// Saves of largeSaveBytes, largeSavePause apart, fill about half of a 500 Mbit/s link.
	largeSaveBytes = 100 * mebibyte
	largeSavePause = 3 * time.Second
)

// bulkLoad is what some clients of the first site repeat during the profile's load.
type bulkLoad struct {
	label, durationName string
	clientCount         int
	run                 func(*smbclient.Client) (time.Duration, error)
}

func (t *trial) measureContention(ctx context.Context) error {
	confine := exec.CommandContext(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", serverCPUList, strconv.Itoa(t.serverProcessID))
	if output, err := confine.CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, output)
	}
	popular, author := workload.NewVersion(popularBytes), t.Description.NewClient(0)
	defer author.Close()
	colleague := t.Description.NewClient(1) // Once it has the file, the upload is over.
	defer colleague.Close()
	if err := distributeContent(ctx, []*smbclient.Client{author, colleague}, popularPath, popular.GenerateContent()); err != nil {
		return err
	}
	readPopularFile := func(client *smbclient.Client) (time.Duration, error) {
		start := time.Now()
		actual, err := workload.ReadVersion(ctx, client, popularPath)
		if err == nil && actual != popular {
			err = fmt.Errorf("%s holds version %d, expected %d", popularPath, actual.ID, popular.ID)
		}
		return time.Since(start), err
	}
	for _, bulk := range []bulkLoad{
		{label: "idle"},
		{"popular", "read of 200 MB", popularReaderCount, readPopularFile},
		{"large", "last write to acknowledgement", 1, func(client *smbclient.Client) (time.Duration, error) { return saveLargeFile(ctx, client) }},
	} {
		if err := t.measureBesideBulkLoad(ctx, bulk); err != nil {
			return fmt.Errorf("%s: %w", bulk.label, err)
		}
	}
	return nil
}

// saveLargeFile returns the time from the reply to the last write until the acknowledgement.
func saveLargeFile(ctx context.Context, client *smbclient.Client) (closeDuration time.Duration, err error) {
	defer workload.Sleep(ctx, largeSavePause)
	err = client.Run(ctx, workload.OperationTimeout, func(share *smb2.Share) error {
		version := workload.NewVersion(largeSaveBytes)
		file, err := share.Create(fmt.Sprintf("%d.psd", version.ID))
		if err != nil {
			return err
		}
		_, err = version.WriteTo(file)
		start := time.Now()
		err = errors.Join(err, file.Close())
		closeDuration = time.Since(start)
		return err
	})
	return closeDuration, err
}

func (t *trial) measureBesideBulkLoad(ctx context.Context, bulk bulkLoad) error {
	endpoint := t.Description.GetEndpoint(0)
	endpoint.RequireSigning = true
	running, stop := context.WithCancel(ctx)
	var clients errgroup.Group
	var mu sync.Mutex
	var durations []time.Duration
	repeatBulkLoad := func() error {
		client := smbclient.New(endpoint)
		defer client.Close()
		for running.Err() == nil {
			duration, err := bulk.run(client)
			if err != nil {
				return err
			}
			mu.Lock()
			durations = append(durations, duration)
			mu.Unlock()
		}
		return nil
	}
	options := t.options.buildLoadOptions()
	options.RootDirectory = loadDirectory + "-" + bulk.label
	options.OnSeeded = func() {
		for range bulk.clientCount {
			clients.Go(repeatBulkLoad)
		}
	}
	report, err := workload.Run(ctx, t.Description, options)
	stop()
	if err := errors.Join(err, clients.Wait()); err != nil {
		return err
	}
	addSummary := func(name string, summary workload.Summary) {
		if summary.Count > 0 {
			t.addValue(bulk.label+": "+name+" p50, ms", summary.P50)
			t.addValue(bulk.label+": "+name+" p99, ms", summary.P99)
		}
	}
	addSummary("small save-to-open", report.Latencies[workload.MetricSaveToOpen+"_small"])
	addSummary("small acknowledgement", report.Latencies[workload.MetricAcknowledgement+"_small"])
	addSummary(bulk.durationName, workload.Summarize(durations))
	return report.Err()
}

package bench

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	localClientCount = 32
	smallFileBytes   = 64 << 10
	largeFileBytes   = 256 * mebibyte
	listedFileCount  = 5000
	crowdedFileCount = 20000
	readFileCount    = 256

	// These tests have files of their own.
	listTestName      = "list 5,000"
	createTestName    = "create among 20,000"
	largeReadTestName = "read 256 MiB"
)

// LocalOptions selects the measurements of SuiteLocal. The zero value selects all that need no input.
type LocalOptions struct {
	// Pattern selects operations by name.
	Pattern *regexp.Regexp
	// ClientCounts are the numbers of concurrent clients. The default is 1 and 32.
	ClientCounts []int
	// TreeDirectory, if not empty, is copied into the share, out again, and deleted.
	TreeDirectory string
}

func (o LocalOptions) isSelected(name string) bool {
	return o.Pattern == nil || o.Pattern.MatchString(name)
}

// localOperation runs once and returns the time spent on SMB requests, without generating or checking content.
type localOperation func(share *smb2.Share, clientIndex, sequence int) (time.Duration, error)

// measureLocalOperations runs closed loops of signed requests against one site.
func (t *trial) measureLocalOperations(ctx context.Context) error {
	endpoint := t.Description.GetEndpoint(0)
	endpoint.RequireSigning = true
	options := t.options.Local
	if len(options.ClientCounts) == 0 {
		options.ClientCounts = []int{1, localClientCount}
	}
	if err := t.measureIdleServer(ctx); err != nil {
		return err
	}
	var clients []*smbclient.Client
	for range max(localClientCount, slices.Max(options.ClientCounts)) {
		client := smbclient.New(endpoint)
		defer client.Close()
		clients = append(clients, client)
	}
	versions, err := populateLocalShare(ctx, clients, options)
	if err != nil {
		return fmt.Errorf("populate the share: %w", err)
	}
	for _, test := range listLocalTests(versions, options.ClientCounts) {
		if !options.isSelected(test.name) {
			continue
		}
		for _, clientCount := range test.clientCounts {
			label := test.name
			if len(test.clientCounts) > 1 || clientCount > 1 {
				label = fmt.Sprintf("%s x%d", test.name, clientCount)
			}
			if err := t.measureLocalOperation(ctx, label, clients[:clientCount], test); err != nil {
				return fmt.Errorf("%s: %w", label, err)
			}
		}
	}
	if err := t.measurePipelinedTransfers(ctx, endpoint); err != nil || options.TreeDirectory == "" {
		return err
	}
	return t.measureTreeCopy(ctx, endpoint)
}

type localTest struct {
	name         string
	clientCounts []int
	isLarge      bool
	operation    localOperation
}

// listLocalTests returns the tests. versions[i] is the content of read/i, and the last one that of large.
func listLocalTests(versions []workload.Version, many []int) []localTest {
	one := []int{1}
	return []localTest{
		{"stat", many, false, func(share *smb2.Share, _, sequence int) (time.Duration, error) {
			start := time.Now()
			info, err := share.Stat(fmt.Sprintf("read/%d", sequence%readFileCount))
			if err == nil && info.Size() != smallFileBytes {
				err = fmt.Errorf("size is %d, expected %d", info.Size(), smallFileBytes)
			}
			return time.Since(start), err
		}},
		{"open and read 64 KiB", many, false, func(share *smb2.Share, _, sequence int) (time.Duration, error) {
			return timeRead(share, fmt.Sprintf("read/%d", sequence%readFileCount), versions[sequence%readFileCount])
		}},
		{listTestName, one, false, func(share *smb2.Share, _, _ int) (time.Duration, error) {
			start := time.Now()
			entries, err := share.ReadDir("listed")
			if err == nil && len(entries) != listedFileCount {
				err = fmt.Errorf("listed %d entries, expected %d", len(entries), listedFileCount)
			}
			return time.Since(start), err
		}},
		{largeReadTestName, one, true, func(share *smb2.Share, _, _ int) (time.Duration, error) {
			return timeRead(share, "large", versions[readFileCount])
		}},
		{createTestName, one, false, func(share *smb2.Share, _, sequence int) (time.Duration, error) {
			start := time.Now()
			err := share.WriteFile(fmt.Sprintf("crowded/new%d", sequence), nil, 0o666)
			return time.Since(start), err
		}},
		{"save 64 KiB", many, false, func(share *smb2.Share, clientIndex, sequence int) (time.Duration, error) {
			return timeSave(share, fmt.Sprintf("save%d/%d", clientIndex, sequence%61), smallFileBytes, sequence%100 == 0)
		}},
		{"save 256 MiB", one, true, func(share *smb2.Share, _, _ int) (time.Duration, error) {
			return timeSave(share, "large-save", largeFileBytes, false)
		}},
	}
}

func timeRead(share *smb2.Share, filePath string, expected workload.Version) (time.Duration, error) {
	start := time.Now()
	content, err := share.ReadFile(filePath)
	elapsed := time.Since(start)
	if err != nil {
		return 0, err
	}
	actual, err := workload.IdentifyContent(content)
	if err == nil && actual != expected {
		err = fmt.Errorf("%s holds version %d, expected %d", filePath, actual.ID, expected.ID)
	}
	return elapsed, err
}

func timeSave(share *smb2.Share, filePath string, sizeBytes int64, shouldReadBack bool) (time.Duration, error) {
	version := workload.NewVersion(sizeBytes)
	content := version.GenerateContent()
	start := time.Now()
	err := workload.SaveFile(share, filePath, workload.StyleRename, content)
	elapsed := time.Since(start)
	if err == nil && shouldReadBack {
		_, err = timeRead(share, filePath, version)
	}
	return elapsed, err
}

func populateLocalShare(ctx context.Context, clients []*smbclient.Client, options LocalOptions) ([]workload.Version, error) {
	versions := make([]workload.Version, readFileCount+1)
	files := map[string][]byte{}
	for index := range readFileCount {
		versions[index] = workload.NewVersion(smallFileBytes)
		files[fmt.Sprintf("read/%d", index)] = versions[index].GenerateContent()
	}
	if options.isSelected(largeReadTestName) {
		versions[readFileCount] = workload.NewVersion(largeFileBytes)
		files["large"] = versions[readFileCount].GenerateContent()
	}
	addEmptyFiles := func(testName, directory string, count int) {
		for index := 0; index < count && options.isSelected(testName); index++ {
			files[fmt.Sprintf("%s/drawing%05d.dwg", directory, index)] = nil
		}
	}
	addEmptyFiles(listTestName, "listed", listedFileCount)
	addEmptyFiles(createTestName, "crowded", crowdedFileCount)
	directories := []string{"read", "listed", "crowded"}
	for index := range clients {
		directories = append(directories, fmt.Sprintf("save%d", index))
	}
	if err := workload.CreateDirectories(ctx, clients[0], directories...); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(len(clients))
	for filePath, content := range files {
		group.Go(func() error {
			return workload.PickRandom(clients).Run(ctx, workload.OperationTimeout, func(share *smb2.Share) error { return share.WriteFile(filePath, content, 0o666) })
		})
	}
	return versions, group.Wait()
}

func (t *trial) measureLocalOperation(ctx context.Context, label string, clients []*smbclient.Client, test localTest) error {
	cpuBefore, err := t.waitForIdleServer(ctx)
	if err != nil {
		return err
	}
	samples := make([][]time.Duration, len(clients))
	var sequence atomic.Int64
	var group errgroup.Group
	start := time.Now()
	for clientIndex, client := range clients {
		group.Go(func() error {
			return client.Run(ctx, t.options.LocalDuration+workload.OperationTimeout, func(share *smb2.Share) error {
				for len(samples[clientIndex]) == 0 || time.Since(start) < t.options.LocalDuration {
					elapsed, err := test.operation(share, clientIndex, int(sequence.Add(1)))
					if err != nil {
						return err
					}
					samples[clientIndex] = append(samples[clientIndex], elapsed)
				}
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	elapsed, summary := time.Since(start), workload.Summarize(slices.Concat(samples...))
	cpuAfter, err := t.waitForIdleServer(ctx)
	if err != nil {
		return err
	}
	cpuMicroseconds := (cpuAfter - cpuBefore) * 1e6 / float64(summary.Count)
	if test.isLarge {
		t.addValue(label+": MiB/s", largeFileBytes/mebibyte/(summary.P50/1000))
		t.addValue(label+": server CPU, µs/MiB", cpuMicroseconds/(largeFileBytes/mebibyte))
		return nil
	}
	t.addValue(label+": p50, ms", summary.P50)
	t.addValue(label+": p99, ms", summary.P99)
	if len(clients) > 1 {
		t.addValue(label+": operations/s", float64(summary.Count)/elapsed.Seconds())
	}
	t.addValue(label+": server CPU, µs/operation", cpuMicroseconds)
	return nil
}

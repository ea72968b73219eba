package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
)

// BulkKind is a kind of traffic at the farthest site that competes with the load.
type BulkKind string

// The kinds of bulk traffic.
const (
	// BulkLargeCopy copies 40 GB, mostly in large files, from one device.
	BulkLargeCopy BulkKind = "large-copy"
	// BulkTreeCopy copies 100,000 small files from one device.
	BulkTreeCopy BulkKind = "tree-copy"
	// BulkColdReads reads a large uncached file on each of three devices.
	BulkColdReads BulkKind = "cold-reads"
)

var bulkKinds = []BulkKind{BulkLargeCopy, BulkTreeCopy, BulkColdReads}

const (
	largeCopyBytes  = 40e9
	copyThreadCount = 4
	// copyBytesPerSecond is what a desktop's gigabit network carries.
	copyBytesPerSecond = 110e6
	coldReaderCount    = 3
)

// copyLayout is a number of directories that each get files of the same sizes.
type copyLayout struct {
	directoryCount int64
	fileSizes      []int64
}

var treeLayout = copyLayout{directoryCount: 10_000, fileSizes: slices.Repeat([]int64{16 << 10}, 10)}

// newLargeLayout returns at least totalBytes in directories of one large and many small files.
func newLargeLayout(totalBytes int64) copyLayout {
	const largeBytes, smallBytes, smallCount = 128 << 20, 64 << 10, 128
	const directoryBytes = largeBytes + smallCount*smallBytes
	return copyLayout{
		directoryCount: (totalBytes + directoryBytes - 1) / directoryBytes,
		fileSizes:      append(slices.Repeat([]int64{smallBytes}, smallCount), largeBytes),
	}
}

func compareRoundTrips(a, b cluster.Site) int {
	return cmp.Compare(a.RoundTripMilliseconds, b.RoundTripMilliseconds)
}

func findSiteIndex(sites []cluster.Site, site cluster.Site) int {
	return slices.IndexFunc(sites, func(other cluster.Site) bool { return other.Name == site.Name })
}

// findFarthestSite returns the index of the site with the longest round trip to the store.
func findFarthestSite(description cluster.Description) int {
	return findSiteIndex(description.Sites, slices.MaxFunc(description.Sites, compareRoundTrips))
}

// addFarthestSiteSample records a probe a second time if it crossed the link that bulk traffic uses.
func (r *run) addFarthestSiteSample(saved save, probeSiteIndex int, saveToOpen time.Duration) {
	var metric string
	switch findFarthestSite(r.description) {
	case saved.siteIndex:
		metric = MetricFromFarthestSite
	case probeSiteIndex:
		metric = MetricToFarthestSite
	default:
		return
	}
	r.recorder.addSizedSample(metric, saved.version, saveToOpen)
}

// startBulkTraffic saves Options.BacklogBytes and starts Options.Bulk, which runs until stop or its own end.
func (r *run) startBulkTraffic(ctx context.Context) (stop func(), err error) {
	siteIndex := findFarthestSite(r.description)
	if r.options.BacklogBytes > 0 {
		if err := r.copyFiles(ctx, siteIndex, newLargeLayout(r.options.BacklogBytes), rate.Inf); err != nil {
			return nil, fmt.Errorf("save the backlog: %w", err)
		}
	}
	var transfer func(context.Context) error
	switch r.options.Bulk {
	case BulkLargeCopy, BulkTreeCopy:
		layout := treeLayout
		if r.options.Bulk == BulkLargeCopy {
			layout = newLargeLayout(largeCopyBytes)
		}
		transfer = func(ctx context.Context) error { return r.copyFiles(ctx, siteIndex, layout, copyBytesPerSecond) }
	case BulkColdReads:
		files, err := r.storeColdFiles(ctx, siteIndex)
		if err != nil {
			return nil, fmt.Errorf("store the files for the cold reads: %w", err)
		}
		transfer = func(ctx context.Context) error { return r.readColdFiles(ctx, siteIndex, files) }
	default:
		return func() {}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		if err := transfer(ctx); err != nil {
			r.addViolation(ctx, ViolationError, siteIndex, string(r.options.Bulk), err)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}, nil
}

// copyFiles saves the files of layout in a new top-level directory, from one new device.
func (r *run) copyFiles(ctx context.Context, siteIndex int, layout copyLayout, bytesPerSecond rate.Limit) error {
	device, root := r.description.NewClient(siteIndex), fmt.Sprintf("copy-%08x", rand.Uint32())
	defer device.Close()
	if err := CreateDirectories(ctx, device, root); err != nil {
		return err
	}
	idleClients := make(chan *smbclient.Client, copyThreadCount) // One connection of this client carries only 200 MB/s.
	for range copyThreadCount {
		client := device.Relocate(r.description.GetEndpoint(siteIndex).Address)
		defer client.Close()
		idleClients <- client
	}
	var fileCount, copiedBytes atomic.Int64
	limiter := rate.NewLimiter(bytesPerSecond, int(slices.Max(layout.fileSizes)))
	threads, threadContext := errgroup.WithContext(ctx)
	threads.SetLimit(copyThreadCount)
	for index := int64(0); index < layout.directoryCount && threadContext.Err() == nil; index++ {
		directory := fmt.Sprintf("%s/%05d", root, index)
		threads.Go(func() error {
			client := <-idleClients
			defer func() { idleClients <- client }()
			if err := CreateDirectories(threadContext, client, directory); err != nil {
				return err
			}
			for number, sizeBytes := range layout.fileSizes {
				if err := limiter.WaitN(threadContext, int(sizeBytes)); err != nil {
					return err
				}
				if err := writeVersion(threadContext, client, fmt.Sprintf("%s/%03d.dwg", directory, number), StyleInPlace, NewVersion(sizeBytes)); err != nil {
					return err
				}
				fileCount.Add(1)
				copiedBytes.Add(sizeBytes)
			}
			return nil
		})
	}
	err := threads.Wait()
	r.options.Logger.Info("copy ended", "files", fileCount.Load(), "mib", copiedBytes.Load()>>20)
	return err
}

// storeColdFiles saves files at the nearest site that need the link of siteIndex for the whole
// measurement, and returns their versions by path once siteIndex lists them.
func (r *run) storeColdFiles(ctx context.Context, siteIndex int) (map[string]Version, error) {
	sites := r.description.Sites
	writer, directory := r.sessions.PickClient(findSiteIndex(sites, slices.MinFunc(sites, compareRoundTrips))), fmt.Sprintf("archive-%08x", rand.Uint32())
	if err := CreateDirectories(ctx, writer, directory); err != nil {
		return nil, err
	}
	sizeBytes := int64(float64(sites[siteIndex].LinkBitsPerSecond) / 8 * r.options.Duration.Seconds() / coldReaderCount)
	files := map[string]Version{}
	for index := range coldReaderCount {
		filePath := fmt.Sprintf("%s/scan%d.e57", directory, index)
		files[filePath] = NewVersion(sizeBytes)
		if err := writeVersion(ctx, writer, filePath, StyleInPlace, files[filePath]); err != nil {
			return nil, err
		}
		if err := WaitForSize(ctx, r.sessions.PickClient(siteIndex), filePath, files[filePath].SizeBytes, OperationTimeout+r.options.Duration); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// readColdFiles reads all files at once, each from a new device, and checks every byte.
func (r *run) readColdFiles(ctx context.Context, siteIndex int, files map[string]Version) error {
	readers, ctx := errgroup.WithContext(ctx)
	for filePath, expected := range files {
		readers.Go(func() error {
			client := r.description.NewClient(siteIndex)
			defer client.Close()
			actual, err := ReadVersion(ctx, client, filePath)
			if err == nil && actual != expected {
				err = fmt.Errorf("%s holds version %d, expected %d", filePath, actual.ID, expected.ID)
			}
			return err
		})
	}
	return readers.Wait()
}

package largesave

import (
	"context"
	"fmt"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/testbed/workload"
)

const (
	listingsPerSecond, smallSavesPerSecond = 10, 2
	smallSaveBytes                         = 64 << 10
)

// startOtherClients starts the listings and small saves of the options. stop waits for those in progress, and adds their times to result.
func (r *run) startOtherClients(ctx context.Context, number int) (stop func(result *Result) error) {
	arrivalContext, stopArrivals := context.WithCancel(ctx)
	var group errgroup.Group
	var listings, smallSaves workload.Summary
	if r.options.HasListings {
		group.Go(func() (err error) {
			listings, err = r.measureListings(ctx, arrivalContext)
			return err
		})
	}
	if r.options.HasSmallSaves {
		group.Go(func() (err error) {
			smallSaves, err = r.measureSmallSaves(ctx, arrivalContext, fmt.Sprintf("%s-small%d", r.root, number))
			return err
		})
	}
	return func(result *Result) error {
		stopArrivals()
		err := group.Wait()
		result.Listings, result.SmallSaves = listings, smallSaves
		return err
	}
}

// measureOpenLoop calls operation at Poisson times until ctx ends, and summarizes the durations that it returns.
func measureOpenLoop(ctx context.Context, ratePerSecond float64, operation func(scheduledAt time.Time) (time.Duration, error)) (_ workload.Summary, lastError error) {
	var mu sync.Mutex
	var samples []time.Duration
	workload.RunOpenLoop(ctx, ratePerSecond, func(scheduledAt time.Time) {
		duration, err := operation(scheduledAt)
		mu.Lock()
		defer mu.Unlock()
		if samples = append(samples, duration); err != nil {
			lastError = err
		}
	})
	return workload.Summarize(samples), lastError
}

func (r *run) measureListings(ctx, arrivalContext context.Context) (workload.Summary, error) {
	client := r.description.NewClient(r.readerIndex)
	defer client.Close()
	directory := path.Dir(r.files[0].path)
	if _, err := workload.List(ctx, client, directory); err != nil {
		return workload.Summary{}, err
	}
	return measureOpenLoop(arrivalContext, listingsPerSecond, func(time.Time) (time.Duration, error) {
		start := time.Now()
		_, err := workload.List(ctx, client, directory)
		return time.Since(start), err
	})
}

// measureSmallSaves returns the save-to-open times of new files in directory.
func (r *run) measureSmallSaves(ctx, arrivalContext context.Context, directory string) (workload.Summary, error) {
	reader := r.description.NewClient(r.readerIndex)
	defer reader.Close()
	if err := workload.CreateDirectories(ctx, r.writer, directory); err != nil {
		return workload.Summary{}, err
	}
	return measureOpenLoop(arrivalContext, smallSavesPerSecond, func(scheduledAt time.Time) (time.Duration, error) {
		filePath, version := fmt.Sprintf("%s/%d.dwg", directory, scheduledAt.UnixNano()), workload.NewVersion(smallSaveBytes)
		if err := workload.WriteStream(ctx, r.writer, filePath, workload.StyleRename, version); err != nil {
			return 0, err
		}
		acknowledgedTime := time.Now()
		read, err := readVersion(ctx, reader, filePath, version, workload.Version{}, 0, true)
		return read.endTime.Sub(acknowledgedTime), err
	})
}

package scale

import (
	"context"
	"fmt"
	"time"

	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

// LargeSaveOptions configures MeasureLargeSaves.
type LargeSaveOptions struct {
	Cluster cluster.Options
	// Each size is saved once at each of the client's write rates. A rate of 0 is unlimited.
	SizesMebibytes, MebibytesPerSecond []int
}

// MeasureLargeSaves saves new files at the far site and reads them at the near one.
func MeasureLargeSaves(ctx context.Context, options LargeSaveOptions) (report *Report, err error) {
	d, err := launchDeployment(ctx, options.Cluster, "large-save", 3)
	if err != nil {
		return nil, err
	}
	defer d.stop(&err)
	report = &Report{logger: options.Cluster.Logger}
	// The first save opens the connections.
	if err := d.measureLargeSave(ctx, &Report{logger: report.logger}, newPayloadFile("warm-up", 40*mebibyte), 0); err != nil {
		return nil, err
	}
	for _, size := range options.SizesMebibytes {
		for _, rate := range options.MebibytesPerSecond {
			if size < 1 || rate < 0 {
				return nil, fmt.Errorf("size is %d MiB and rate %d MiB/s, expected at least 1 and 0", size, rate)
			}
			file := newPayloadFile(fmt.Sprintf("%d MiB at %d MiB per second", size, rate), int64(size)*mebibyte)
			if err := d.measureLargeSave(ctx, report, file, rate); err != nil {
				return nil, err
			}
		}
	}
	return report, nil
}

func (d *deployment) measureLargeSave(ctx context.Context, report *Report, file payloadFile, mebibytesPerSecond int) error {
	meter, err := d.startLinkMeter(ctx, farSite)
	if err != nil {
		return err
	}
	err = file.writeAtRate(ctx, d.clients[farSite], mebibytesPerSecond)
	acknowledgementTime := time.Now()
	if err == nil {
		err = workload.WaitForSize(ctx, d.clients[nearSite], file.path, file.size, readyTimeout)
	}
	if err != nil {
		return err
	}
	report.add(file.path+", write", acknowledgementTime.Sub(meter.startTime).Seconds(), "s")
	report.add(file.path+", acknowledgement to visible", time.Since(acknowledgementTime).Seconds(), "s")
	if err := file.verify(ctx, d.clients[nearSite]); err != nil {
		return err
	}
	report.add(file.path+", save-to-open", time.Since(acknowledgementTime).Seconds(), "s")
	counters, err := meter.readCounters(ctx)
	report.add(file.path+", bytes sent per file byte", float64(counters.SentBytes)/float64(file.size), "")
	return err
}

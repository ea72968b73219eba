package workload

import (
	"context"
	"fmt"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
)

// ComputePollInterval returns the pause between polls: 2% of the time waited so
// far, which bounds the relative error while the poll count grows only logarithmically.
func ComputePollInterval(elapsed time.Duration) time.Duration {
	return max(time.Millisecond, elapsed/50)
}

// ComputeFloor returns the physical minimum for sizeBytes to get from one site
// to another through the store: half of each round trip, one store write, and
// the bytes over the slower link once.
func ComputeFloor(description cluster.Description, sourceIndex, destinationIndex int, sizeBytes int64) time.Duration {
	return Transfer{SourceIndex: sourceIndex, DestinationIndex: destinationIndex, ChangedBytes: sizeBytes}.ComputeFloor(description)
}

// Transfer describes one save and its read at another site.
type Transfer struct {
	SourceIndex, DestinationIndex int
	// ChangedBytes must cross both links.
	ChangedBytes int64
	// WriteTime and ReadTime are what the whole file needs on the LAN of each site.
	WriteTime, ReadTime time.Duration
	// IsCold means that the destination is not pushed the content, and can request it only once it is stored.
	IsCold bool
}

// ComputeFloor returns the minimum from the acknowledgement to the end of the read. The changed bytes may cross the links
// during the write. The read begins once they are stored, and ends no sooner than they have arrived.
func (t Transfer) ComputeFloor(description cluster.Description) time.Duration {
	source, destination := description.Sites[t.SourceIndex].LinkConfig().GetUplink(), description.Sites[t.DestinationIndex].LinkConfig()
	storeLatency := time.Duration(description.StoreLatencyMilliseconds * float64(time.Millisecond))
	latency := storeLatency + source.RoundTrip/2 + destination.RoundTrip/2
	uploadTime := max(0, source.ComputeTransmitTime(t.ChangedBytes)-t.WriteTime)
	if t.IsCold {
		return latency + uploadTime + destination.RoundTrip + storeLatency + max(t.ReadTime, destination.ComputeTransmitTime(t.ChangedBytes))
	}
	return latency + max(uploadTime+t.ReadTime, destination.ComputeTransmitTime(t.ChangedBytes)-t.WriteTime)
}

// HasFileSize reports whether filePath exists with sizeBytes bytes. It opens the
// file for attributes only, so it neither fetches content nor counts as loading the file.
func HasFileSize(ctx context.Context, client *smbclient.Client, filePath string, sizeBytes int64) (hasSize bool, err error) {
	err = client.Run(ctx, OperationTimeout, func(share *smb2.Share) error {
		info, err := share.Stat(filePath)
		hasSize = err == nil && info.Size() == sizeBytes
		return err
	})
	return hasSize, err
}

// probeSave polls one site until it has read all of the saved version, and records the delay.
func (r *run) probeSave(ctx context.Context, saved save, siteIndex int, isWarm bool) (isVisible bool) {
	file, request := saved.file, r.newRequest(siteIndex, saved.file.path)
	request.Version, request.Timeout, request.MinPollInterval = saved.version, r.probeTimeout, r.options.MinPollInterval
	if !r.options.PollImmediately {
		propagation := (r.description.Sites[saved.siteIndex].LinkConfig().RoundTrip + r.description.Sites[siteIndex].LinkConfig().RoundTrip) / 2
		Sleep(ctx, time.Until(saved.startedAt.Add(propagation)))
	}
	request.BytesPerSecond = r.options.ClientBytesPerSecond
	lanTime := ComputeLANTime(saved.version.SizeBytes, request.BytesPerSecond)
	floor := Transfer{SourceIndex: saved.siteIndex, DestinationIndex: siteIndex, ChangedBytes: saved.changedBytes, WriteTime: lanTime, ReadTime: lanTime}.ComputeFloor(r.description)
	var poll Result
	for isViolationRecorded := false; ; {
		request.Elapsed = time.Since(saved.acknowledgedAt)
		if poll = r.workers.callMethod(siteIndex, "Poll", request); isWarm && poll.WasMissing && !isViolationRecorded {
			isViolationRecorded = true
			r.addViolation(ctx, ViolationMissing, siteIndex, file.path, fmt.Errorf("a stat did not find it after a remote save in style %s that took %s",
				file.style, saved.acknowledgedAt.Sub(saved.startedAt).Round(time.Millisecond)))
		}
		polledAt := time.Now()
		var read Result
		if poll.HasSize {
			read = r.readFile(ctx, request, file, siteIndex)
		}
		isVisible = read.Version == saved.version
		readAt := time.Now()
		elapsed := readAt.Sub(saved.acknowledgedAt)
		if isVisible || elapsed > r.probeTimeout {
			// A timeout enters the percentiles as a lower bound, so that it cannot improve them.
			r.recorder.addProbe(saved, siteIndex, isWarm, readAt, floor, poll.PollPause)
			firstByte := elapsed
			if isVisible {
				firstByte -= read.FirstByteLead
			}
			r.recorder.addSizedSample(MetricFirstByte, saved.version, firstByte)
			r.addFarthestSiteSample(saved, siteIndex, elapsed)
			r.options.ProbeLogger.Info("probe", "path", file.path, "style", file.style, "size_bytes", saved.version.SizeBytes, "changed_bytes", saved.changedBytes, "is_warm", isWarm,
				"is_measured", r.probeTimeout == VisibilityTimeout, "source", r.description.Sites[saved.siteIndex].Name, "destination", r.description.Sites[siteIndex].Name,
				"save_ns", saved.acknowledgedAt.Sub(saved.startedAt), "save_to_stat_ns", polledAt.Sub(saved.acknowledgedAt), "first_byte_ns", firstByte, "save_to_open_ns", elapsed, "floor_ns", floor)
			if elapsed <= r.probeTimeout {
				return true
			}
			break
		}
		if !Sleep(ctx, max(r.options.MinPollInterval, ComputePollInterval(elapsed))) {
			break
		}
	}
	r.addViolation(ctx, ViolationLate, siteIndex, file.path, fmt.Errorf("save of %d bytes at %s in style %s was not read within %s; last stat error: %q",
		saved.version.SizeBytes, r.description.Sites[saved.siteIndex].Name, file.style, r.probeTimeout, poll.FailureText))
	return false
}

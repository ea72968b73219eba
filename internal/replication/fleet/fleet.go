// Package fleet reads the objects with which gateways register in the bucket, and decides which of them a
// garbage collection or a new format version must wait for.
package fleet

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// ReplacedDiskTimeout is how long a silent disk is waited for although another disk of its site answers.
const ReplacedDiskTimeout = 30 * 24 * time.Hour

// Disk is one registered gateway.
type Disk struct {
	objectstore.ObjectInfo
	Site            string
	Acknowledgement *record.Acknowledgement
}

// ListDisks returns the registered disks. It reads only the objects that differ from those in known.
func ListDisks(ctx context.Context, runtime platform.Runtime, store objectstore.Store, known []Disk) (disks []Disk, err error) {
	err = objectstore.VisitVersions(ctx, runtime, store, record.AcknowledgementPrefix, func(keys [][]objectstore.ObjectInfo) error {
		for _, versions := range keys {
			disk := Disk{versions[0], path.Dir(strings.TrimPrefix(versions[0].Key, record.AcknowledgementPrefix)), &record.Acknowledgement{}}
			if disk.IsDeleteMarker {
				continue
			}
			if index := slices.IndexFunc(known, func(other Disk) bool { return other.Key == disk.Key && other.VersionID == disk.VersionID }); index >= 0 {
				disks = append(disks, known[index])
				continue
			}
			object, err := store.Get(ctx, disk.Key, objectstore.GetOptions{})
			if err == nil {
				err = record.Decode(object.Body, disk.Acknowledgement)
			}
			if err != nil {
				return fmt.Errorf("read %q: %w", disk.Key, err)
			}
			disks = append(disks, disk)
		}
		return nil
	})
	return disks, err
}

// Fleet is every gateway that the bucket or the feed knows.
type Fleet struct {
	Disks    []Disk
	Statuses []*record.SiteStatus
	// A disk that last answered before ReplacedCutoff counts as replaced once another of its site is ready.
	ReplacedCutoff time.Time
}

// ListAwaited describes the gateways that are neither ready, retired nor replaced.
func (f Fleet) ListAwaited(isReady func(*record.Acknowledgement) bool) (awaited []string) {
	isRetired, hasReadyDisk := map[string]bool{}, map[string]bool{}
	for _, disk := range f.Disks {
		hasReadyDisk[disk.Site] = hasReadyDisk[disk.Site] || isReady(disk.Acknowledgement)
	}
	for _, status := range f.Statuses {
		isRetired[status.Site] = status.IsRetired
		if _, hasDisk := hasReadyDisk[status.Site]; !status.IsRetired && !hasDisk {
			awaited = append(awaited, fmt.Sprintf("site %q has no object under %s", status.Site, record.AcknowledgementPrefix))
		}
	}
	for _, disk := range f.Disks {
		isReplaced := hasReadyDisk[disk.Site] && disk.LastModified.Before(f.ReplacedCutoff)
		if !isReady(disk.Acknowledgement) && !isRetired[disk.Site] && !isReplaced {
			awaited = append(awaited, fmt.Sprintf("site %q (disk %s) last answered at %s", disk.Site, path.Base(disk.Key), disk.LastModified.UTC().Format(time.RFC3339)))
		}
	}
	return awaited
}

// ListActiveSites returns the sorted names of the sites that have a disk and are not retired.
func (f Fleet) ListActiveSites() (sites []string) {
	for _, disk := range f.Disks {
		if !slices.ContainsFunc(f.Statuses, func(status *record.SiteStatus) bool { return status.Site == disk.Site && status.IsRetired }) {
			sites = append(sites, disk.Site)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// ListOutdated describes the gateways that keep the volume below namespace.FormatVersion.
func (f Fleet) ListOutdated() []string {
	return f.ListAwaited(func(acknowledgement *record.Acknowledgement) bool {
		return acknowledgement.SupportedFormatVersion >= namespace.FormatVersion
	})
}

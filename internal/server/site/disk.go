package site

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"sitefs/internal/platform"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A disk records the time of each status before it publishes it. If the site's last status in the
// feed has another time, it came from another disk, or from this one after the copy that it was
// restored from.

const (
	// statusTimesKey holds the latest times, oldest first. A disk of the first release has none.
	statusTimesKey = "\x00status-times"
	timeBytes      = 8
	// memberDisksKey holds the IDs of the disks that have had this local state, separated by spaces.
	memberDisksKey = "\x00member-disks"
	// maxStatusTimeCount allows for statuses that are sequenced late or never.
	maxStatusTimeCount = 32
)

type diskIdentity struct {
	// isChecked and hasCheckEnded are set once the site has caught up and has recorded any loss.
	isChecked     platform.Event
	hasCheckEnded atomic.Bool
	// isRetired is set once the gateway knows that its site is retired. Every later status says so.
	isRetired atomic.Bool
	// mu orders the updates of statusTimesKey.
	mu sync.Mutex
}

func encodeTime(unixNanoseconds int64) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(unixNanoseconds))
}

// checkDisk tells the volume if the site's clients have used a disk whose records this one lacks.
func (s *Site) checkDisk(ctx context.Context) error {
	if err := runAfter(s.Feed.WaitCaughtUp, s.waitForServedFormat)(ctx); err != nil {
		return err
	}
	last, err := s.getLastStatus(s.config.Name)
	if err != nil {
		return err
	}
	isReplaced, err := s.isDiskReplaced(ctx, last)
	if isReplaced && err == nil {
		err = s.recoverFromDiskLoss(ctx, last.GetTime())
	}
	if err == nil {
		err = s.recordStatusTime(last.GetTime())
	}
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	s.disk.hasCheckEnded.Store(true)
	s.disk.isChecked.Set()
	return nil
}

// checkDivergedDisk is checkDisk for Drain. The site's last status may be that of the peer, whose disk is not lost.
func (s *Site) checkDivergedDisk(ctx context.Context) error {
	if err := runAfter(s.Feed.WaitCaughtUp, s.Feed.RevealStoredPuts)(ctx); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	s.disk.hasCheckEnded.Store(true)
	s.disk.isChecked.Set()
	return nil
}

func (s *Site) recoverFromDiskLoss(ctx context.Context, lastUseTime int64) error {
	s.config.Logger.Warn("the state directory is new or an old copy: for 30 days, a save by a client that has not read the file since keeps a conflict copy")
	if err := s.Volume.RecordBaseLoss(ctx, lastUseTime); err != nil {
		return err
	}
	// The other disk's clients have seen its saves, also those stored without an outcome.
	if err := s.Feed.RevealStoredPuts(ctx); err != nil {
		return err
	}
	return s.ReportLostChanges(ctx, s.config.Name)
}

func (s *Site) isDiskReplaced(ctx context.Context, last *record.SiteStatus) (isReplaced bool, err error) {
	times, err := s.getState(statusTimesKey)
	if times == nil || err != nil {
		return false, err
	}
	if last != nil {
		isLast := func(value []byte) bool { return bytes.Equal(value, encodeTime(last.Time)) }
		return !slices.ContainsFunc(slices.Collect(slices.Chunk(times, timeBytes)), isLast), nil
	}
	// A disk can be lost before its first status, but it registers before it serves clients.
	members, err := s.getState(memberDisksKey)
	if err != nil {
		return false, err
	}
	isOtherDisk := func(versions []objectstore.ObjectInfo) bool {
		return versions[0].Key != s.acknowledgementKey && !slices.Contains(strings.Fields(string(members)), path.Base(versions[0].Key))
	}
	err = objectstore.VisitVersions(ctx, s.config.Runtime, s.Store, path.Dir(s.acknowledgementKey)+"/", func(keys [][]objectstore.ObjectInfo) error {
		isReplaced = isReplaced || slices.ContainsFunc(keys, isOtherDisk)
		return nil
	})
	return isReplaced, err
}

// recordMemberDisk must precede the first acknowledgement for a member of a pair.
func (s *Site) recordMemberDisk(id string) error {
	members, err := s.getState(memberDisksKey)
	if err != nil || id == "" || slices.Contains(strings.Fields(string(members)), id) {
		return err
	}
	return s.writeState(memberDisksKey, fmt.Appendf(nil, "%s %s", members, id))
}

func (s *Site) recordStatusTime(unixNanoseconds int64) error {
	s.disk.mu.Lock()
	times, err := s.getState(statusTimesKey)
	if err == nil {
		times = slices.Concat(times[max(0, len(times)-(maxStatusTimeCount-1)*timeBytes):], encodeTime(unixNanoseconds))
		err = s.writeState(statusTimesKey, times)
	}
	s.disk.mu.Unlock()
	if err != nil {
		return err
	}
	// The status of a full disk is needed most. If a crash loses its time, the disk counts as replaced.
	if err := s.Replica.SyncInBackground(context.Background()); !errors.Is(err, journal.ErrFull) {
		return err
	}
	return nil
}

package site

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"

	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Keys of the local state.
const (
	packCheckStartKey   = "\x00pack-check-start"
	republishRequestKey = "\x00republish-request"
	// With a directory's ID, mergedDirectoryKeyPrefix records that its merge has been tried.
	mergedDirectoryKeyPrefix = "\x00merged-directory/"
)

// feedRecovery implements feed.Recovery on the local state, which a pair's members share.
type feedRecovery struct{ *Site }

func (r feedRecovery) SavePackCheckStart(ctx context.Context, start feed.PackCheckStart) error {
	value, err := binary.Append(nil, binary.BigEndian, start)
	if err != nil {
		return err
	}
	return r.setStateContext(ctx, packCheckStartKey, value)
}

func (r feedRecovery) SaveRepublishRequest(ctx context.Context, isRequested bool) error {
	var value []byte
	if isRequested {
		value = []byte{1}
	}
	return r.setStateContext(ctx, republishRequestKey, value)
}

func (r feedRecovery) GetDrainedSequence() uint64 { return r.Replica.Statistics().DrainedSequence }

func (r feedRecovery) CompleteRepublish(ctx context.Context, makes []*record.DirectoryOperation) error {
	r.hasRepublished.Set()
	if len(makes) == 0 {
		return nil
	}
	if err := r.isRecovered.Wait(ctx); err != nil {
		return err
	}
	// Every later request finds the same makes, whose names may then belong to unrelated directories.
	for _, operation := range makes {
		key := fmt.Sprintf("%s%016x", mergedDirectoryKeyPrefix, operation.DirectoryId)
		state, err := r.getState(key)
		if err == nil && state == nil && r.mergeRepublishedDirectory(ctx, operation) && ctx.Err() == nil {
			err = r.setStateContext(ctx, key, []byte{1})
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *Site) resumeFeedRecovery() error {
	savedStart, startErr := s.getState(packCheckStartKey)
	request, requestErr := s.getState(republishRequestKey)
	if err := cmp.Or(startErr, requestErr); err != nil {
		return err
	}
	var start feed.PackCheckStart
	if savedStart != nil {
		if _, err := binary.Decode(savedStart, binary.BigEndian, &start); err != nil {
			return fmt.Errorf("decode local state %q: %w", packCheckStartKey, err)
		}
	}
	if s.config.Membership.isDiverged { // As a standby, its index may have passed a retirement.
		start.Time = s.config.Runtime.Now().UnixNano()
	}
	s.Feed.ResumeRecovery(start, request != nil)
	return nil
}

// waitForDisplacedDirectories delays the uploads while a pending change is in a directory that only a displaced batch
// may make. Its record would put that directory in the root.
func (s *Site) waitForDisplacedDirectories(ctx context.Context) error {
	if !s.Feed.IsRepublishing() {
		return nil
	}
	isMissing := false
	err := s.Replica.Read(func(view *replica.View) error {
		madeIDs := map[uint64]bool{}
		for _, change := range view.ListPending(math.MaxInt) {
			operation := change.GetDirectoryOperation()
			if operation.GetKind() == record.DirectoryOperation_KIND_MAKE {
				madeIDs[operation.DirectoryId] = true
			}
			for _, id := range []uint64{change.GetFile().GetDirectoryId(), operation.GetDirectoryId(), operation.GetParentId()} {
				if id == 0 || madeIDs[id] {
					continue
				}
				directory, err := s.Index.GetDirectory(id)
				if isMissing = directory == nil; isMissing || err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil || !isMissing {
		return err
	}
	return s.hasRepublished.Wait(ctx)
}

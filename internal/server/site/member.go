package site

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/continuity"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// Membership connects a site to the other gateway of its pair. A single gateway has the zero value.
type Membership struct {
	// DiskID replaces the ID in the local state, which the members share.
	DiskID string
	// IsIndexBehind says that the index may be older than what the journal and clients have seen.
	IsIndexBehind bool
	// IsCurrent says that the disk is no old copy, so that clients need not wait for the feed.
	IsCurrent bool
	// Provenance and WaitForStandby are those of continuity.Config.
	Provenance     continuity.Provenance
	WaitForStandby func(hasFileBytes bool) error
	// isDiverged is replica.Config.IsDiverged.
	isDiverged bool
	// ReplicateFeed is index.Config.Replicate.
	ReplicateFeed func(position uint64, batches []*record.Batch, lastHash []byte) (wait func() error)
	// GetStandby returns the disk that has the same journal as this one, or the zero value.
	GetStandby func() Disk
	// OnOpened ends a successful Open. OnClosed follows the last write to the journal.
	OnOpened func(*Site) error
	OnClosed func()
	// OnRebuilt follows the catch-up of a site that was opened with IsRebuilding, and precedes its first client.
	OnRebuilt func() error
	// MayLackPeerState is vfs.Config.MayLackPeerState.
	MayLackPeerState func() bool
	// GetSplitTime and GetSplitPosition are those of vfs.Config.
	GetSplitTime     func() int64
	GetSplitPosition func() uint64
	// IsInheritanceUnrecorded reports whether the changes up to storedThroughID include all that a takeover inherited,
	// and the bucket does not say so yet. The former primary would store the temporary files among them again.
	IsInheritanceUnrecorded func(storedThroughID uint64) bool
	// MayBeSuperseded, if set, reports whether the peer may have taken over without this member knowing the result.
	MayBeSuperseded func() bool
	// ReceiveState passes the parts of the peer's state to merge until ctx ends. MergeFile gets those that are files.
	ReceiveState func(ctx context.Context, merge MergeFunc) error
	MergeFile    func(name string, content []byte) error
}

// isPutHeld is feed.ClientConfig.IsPutHeld. A successor stores nothing for an inherited lock file or temporary file that
// its users delete, so a put by the former primary would bring it back.
func (m *Membership) isPutHeld(header *record.EntryHeader) bool {
	head := header.Head
	isTransient := namespace.IsLive(head) && (namespace.IsTemporary(head.Name) || namespace.IsDisposable(head.Name, head))
	return isTransient && m.MayBeSuperseded != nil && m.MayBeSuperseded()
}

// hasSeenPeerChanges reports whether the index has what a peer that took over has stored.
func (s *Site) hasSeenPeerChanges() bool {
	mayBeSuperseded := s.config.Membership.MayBeSuperseded
	return s.Feed.IsCurrent() && (mayBeSuperseded == nil || !mayBeSuperseded())
}

// IsInheritanceUnrecorded is that of the Membership, for the changes that are stored now.
func (s *Site) IsInheritanceUnrecorded() bool {
	storedThroughID, _ := s.Replica.GetChangeProgress()
	return s.config.Membership.IsInheritanceUnrecorded != nil && s.config.Membership.IsInheritanceUnrecorded(storedThroughID)
}

// Disk is a gateway as collectors know it.
type Disk struct {
	ID                     string
	SupportedFormatVersion uint32
}

// ReadDiskID returns the disk ID in a single gateway's local state, or "".
func ReadDiskID(state kv.Store) (string, error) {
	id, err := state.Get([]byte(diskIDKey))
	return string(id), err
}

// Drain stores the pending changes of a disk whose site another gateway may be serving. When none is left, it
// calls onDrained and returns nil. It also returns nil if ctx ends.
func Drain(ctx context.Context, config Config, onDrained func(context.Context, *Site)) (err error) {
	config.Membership.isDiverged = true
	s, err := Open(config)
	defer func() { err = errors.Join(err, s.Close()) }()
	if err != nil {
		return err
	}
	ctx, stop := config.Runtime.WithCancel(ctx)
	defer stop()
	waitUntilDrained := func(ctx context.Context) (err error) {
		s.Volume.DeletePublishedDrafts(ctx)
		for err == nil && (s.GetBacklog().PendingCount > 0 || s.Cache.HasLateCheck()) { // The journal is replaced afterwards.
			err = platform.Sleep(ctx, config.Runtime, readyCheckInterval)
		}
		if err == nil {
			onDrained(ctx, s)
		}
		stop()
		return err
	}
	return platform.RunTasks(ctx, config.Runtime,
		s.Cache.Run, s.Replica.Run, s.Volume.Run, s.checkDivergedDisk, s.finishRebuild, s.joinVolume, s.uploadChanges,
		runAfter(s.isRecovered.Wait, runAfter(s.finishStart, waitUntilDrained)),
	)
}

// Standby is the index and the cache of a gateway whose site another gateway serves.
type Standby struct {
	Index index.Follower
	Cache *cache.Standby
	log   *feed.Log
	disk  platform.Disk
}

// OpenStandby needs no journal and no local state in config.
func OpenStandby(c Config) (*Standby, error) {
	store := objectstore.WithPrefix(c.Bucket, c.Prefix)
	c.Cache.Runtime, c.Cache.Logger = c.Runtime, c.Logger
	items, err := cache.OpenStandby(c.Cache)
	if err != nil {
		return nil, fmt.Errorf("open cache: %w", err)
	}
	opened, err := openIndex(c, store)
	if err != nil {
		return nil, errors.Join(err, items.Items().Close())
	}
	return &Standby{index.Follower{Index: opened}, items, feed.NewLog(c.Runtime, store, c.Logger, c.Feed.Tuning), c.Cache.Disk}, nil
}

// CatchUp brings the index at least to position, from the bucket.
func (s *Standby) CatchUp(ctx context.Context, position uint64) error {
	if s.Index.Position() == 0 {
		if err := s.Index.LoadSnapshot(ctx); err != nil && !errors.Is(err, index.ErrNoSnapshot) {
			return err
		}
	}
	defer func() { recordIndexPosition(s.disk, s.Index.Position()) }()
	return s.log.CatchUp(ctx, s.Index, position)
}

// ApplyBatches applies the batches that follow the index's position.
func (s *Standby) ApplyBatches(ctx context.Context, batches []*record.Batch, lastHash []byte) error {
	defer func() { recordIndexPosition(s.disk, s.Index.Position()) }()
	return s.Index.ApplyBatches(ctx, batches, lastHash)
}

// Close releases what OpenStandby has opened.
func (s *Standby) Close() error { return errors.Join(s.Cache.Items().Close(), s.Index.Close()) }

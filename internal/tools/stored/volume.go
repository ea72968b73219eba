// Package stored reads a volume from the bucket alone, with no gateway and without writing to it.
package stored

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"path"
	"slices"
	"strings"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	listPageSize      = 1024
	intentConcurrency = 32
)

// Config holds the dependencies of a Volume.
type Config struct {
	// Bucket is the whole bucket, and Prefix the part of it that sitefs writes.
	Bucket objectstore.Store
	Prefix string
	// IndexKV is empty working space.
	IndexKV kv.Store
	Tuning  feed.Tuning
	Logger  *slog.Logger
	// DerivesDirectoryTimes is that of index.Config.
	DerivesDirectoryTimes bool
}

// Volume is a private copy of the shared state, and access to the content that it names.
type Volume struct {
	// Bucket is the whole bucket and Store its part under the prefix. Their Get retries.
	Bucket, Store objectstore.Store
	Index         *index.Index
	Log           *feed.Log

	transfers *platform.Semaphore
}

// Open returns a Volume at position 0. It sends no request.
func Open(config Config) (*Volume, error) {
	runtime, store := platform.System{}, objectstore.WithPrefix(config.Bucket, config.Prefix)
	state, err := index.Open(index.Config{Runtime: runtime, KV: config.IndexKV, Store: store, Logger: config.Logger, DerivesDirectoryTimes: config.DerivesDirectoryTimes})
	if err != nil {
		return nil, err
	}
	return &Volume{
		Bucket: &bucketcopy.Bucket{Store: objectstore.WithRetries(config.Bucket, runtime), Runtime: runtime, Prefix: config.Prefix, Index: state},
		Store:  objectstore.WithRetries(store, runtime), Index: state,
		Log: feed.NewLog(runtime, store, config.Logger, config.Tuning), transfers: platform.NewSemaphore(runtime, maxLargeTransfers),
	}, nil
}

// Close releases the index.
func (v *Volume) Close() error { return v.Index.Close() }

// IsDamage reports whether err means that something in the bucket is missing or wrong.
func IsDamage(err error) bool {
	return slices.ContainsFunc([]error{record.ErrCorrupt, objectstore.ErrNotFound, objectstore.ErrInvalidRange, objectstore.ErrArchived, bucketcopy.ErrObjectDenied, feed.ErrBrokenChain, feed.ErrTrimmed},
		func(class error) bool { return errors.Is(err, class) })
}

// LoadSnapshot loads the latest snapshot, if there is one after the position of the index.
func (v *Volume) LoadSnapshot(ctx context.Context) error {
	if err := (index.Follower{Index: v.Index}).LoadSnapshot(ctx); !errors.Is(err, index.ErrNoSnapshot) {
		return err
	}
	return nil
}

// CatchUp applies the feed to its end. After damage, the index is at the last intact batch.
func (v *Volume) CatchUp(ctx context.Context) error {
	return v.Log.CatchUp(ctx, index.Follower{Index: v.Index}, math.MaxUint64)
}

// ApplyUnpublishedSaves adds the saves whose gateway died between its put and the outcome. The index
// then differs from the feed, and cannot catch up again.
func (v *Volume) ApplyUnpublishedSaves(ctx context.Context) error {
	intents, err := v.Index.ListOpenIntents()
	if err != nil || len(intents) == 0 {
		return err
	}
	outcomes, damages := make([]*record.Record, len(intents)), make([]error, len(intents))
	err = platform.ForEach(ctx, platform.System{}, len(intents), intentConcurrency, func(ctx context.Context, index int) error {
		head, err := history.ReadEntry(ctx, v.Store, namespace.NewKey(intents[index].DirectoryId, intents[index].Name).ObjectKey(), "")
		switch {
		case err == nil:
			outcomes[index] = &record.Record{Kind: &record.Record_Outcome{Outcome: namespace.NewEntry(head.Header, head.ETag, head.VersionID)}}
		case errors.Is(err, record.ErrCorrupt):
			damages[index] = err
		case !errors.Is(err, objectstore.ErrNotFound):
			return err
		}
		return nil
	})
	if err == nil {
		batch := &record.Batch{Sequence: v.Index.Position() + 1, Submissions: []*record.Submission{{Records: outcomes}}}
		err = index.Follower{Index: v.Index}.ApplyBatches(ctx, []*record.Batch{batch}, nil)
	}
	if err != nil {
		return err
	}
	return errors.Join(damages...)
}

// Node is a live file or directory.
type Node struct {
	// Path is relative to the start of a walk, with forward slashes.
	Path string
	// Exactly one of Entry and Directory is set.
	Entry     *record.Entry
	Directory *record.Directory
}

// GetName returns the spelling of the node's name.
func (n Node) GetName() string { return n.Entry.GetVersion().GetName() + n.Directory.GetName() }

// FindNode resolves a path with either kind of slash. It returns fs.ErrNotExist if there is none.
func (v *Volume) FindNode(volumePath string) (node Node, err error) {
	node.Directory, err = v.Index.GetDirectory(namespace.RootID)
	for name := range strings.FieldsFuncSeq(volumePath, func(character rune) bool { return character == '/' || character == '\\' }) {
		if err != nil {
			break
		}
		if node, err = v.findChild(node.Directory.GetId(), name); err == nil && node.GetName() == "" {
			err = fmt.Errorf("path %q in the volume: %w", volumePath, fs.ErrNotExist)
		}
	}
	return node, err
}

// findChild returns the node that clients open as name, or the zero value.
func (v *Volume) findChild(directoryID uint64, name string) (Node, error) {
	storedName, err := namespace.SelectStoredName(name, func(name string) (string, error) {
		node, err := v.getChild(namespace.NewKey(directoryID, name))
		return node.GetName(), err
	})
	if err != nil {
		return Node{}, err
	}
	node, err := v.getChild(namespace.NewKey(directoryID, storedName))
	if unescaped := namespace.UnescapeName(name); err == nil && node.GetName() == "" && unescaped != name {
		return v.findChild(directoryID, unescaped)
	}
	return node, err
}

func (v *Volume) getChild(key namespace.Key) (Node, error) {
	if directory, err := v.Index.GetSubdirectory(key); directory != nil || err != nil {
		return Node{Directory: directory}, err
	}
	entry, err := v.Index.GetEntry(key)
	if !namespace.IsLive(entry.GetVersion()) {
		return Node{}, err
	}
	return Node{Entry: entry}, nil
}

// getListedName returns the node's name without the suffix of a variant, unless that would name another node.
func (v *Volume) getListedName(node Node) (string, error) {
	name := namespace.ParseVariantName(node.GetName())
	if name == node.GetName() {
		return name, nil
	}
	found, err := v.findChild(cmp.Or(node.Entry.GetDirectoryId(), node.Directory.GetParentId()), name)
	if found.GetName() != node.GetName() {
		return node.GetName(), err
	}
	return name, nil
}

// Walk visits what is beneath start, each directory before its children, or start itself if that is a
// file. visit may change the node's Path, which its children inherit, and may return fs.SkipDir.
func (v *Volume) Walk(ctx context.Context, start Node, visit func(*Node) error) error {
	if start.Entry != nil {
		name, err := v.getListedName(start)
		if err != nil {
			return err
		}
		return visit(&Node{Path: name, Entry: start.Entry})
	}
	for afterName := ""; ctx.Err() == nil; {
		children, err := v.Index.ListChildren(start.Directory.Id, afterName, listPageSize)
		if err != nil {
			return err
		}
		for _, child := range children {
			node := Node{Entry: child.Entry, Directory: child.Directory}
			// The apply function admits no such name, but a snapshot's rows do not pass through it.
			if err := namespace.ValidateName(node.GetName()); err != nil {
				return fmt.Errorf("%w: directory %q holds the name %q: %w", record.ErrCorrupt, start.Path, node.GetName(), err)
			}
			name, err := v.getListedName(node)
			if err != nil {
				return err
			}
			node.Path, afterName = path.Join(start.Path, name), child.FoldedName
			if err = visit(&node); err == nil && node.Directory != nil {
				err = v.Walk(ctx, node, visit)
			}
			if err != nil && !errors.Is(err, fs.SkipDir) {
				return err
			}
		}
		if len(children) < listPageSize {
			break
		}
	}
	return ctx.Err()
}

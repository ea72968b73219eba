// Package snapshotcopy stores the noncurrent objects that named snapshots need again as current ones, so that
// a tool which copies only current objects includes them. It copies each content once.
package snapshotcopy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// concurrency bounds the memory, because a copy holds an entry object or a part of a plain object.
const concurrency = 32

// Config holds the dependencies of a Copier.
type Config struct {
	// Volume is at position 0.
	Volume *stored.Volume
	// KV is empty working space.
	KV kv.Store
	// Upload stores an object of any size at a key under the sitefs prefix.
	Upload func(ctx context.Context, key string, content io.Reader, size int64) error
	// OnFinding may be called concurrently.
	OnFinding func(stored.Finding)
}

// Progress counts the work of a run.
type Progress struct {
	// FileCount counts the files of named snapshots that have changed since, and so may need a copy.
	FileCount    int64 `json:"changed_files"`
	CopiedCount  int64 `json:"copied_objects"`
	CopiedBytes  int64 `json:"copied_bytes"`
	FindingCount int64 `json:"findings"`
}

// Copier is one run.
type Copier struct {
	config                                            Config
	fileCount, copiedCount, copiedBytes, findingCount atomic.Int64
}

// New returns a Copier on which to call Run once.
func New(config Config) *Copier { return &Copier{config: config} }

// Progress returns the counts so far. It may be called during a run.
func (c *Copier) Progress() Progress {
	return Progress{c.fileCount.Load(), c.copiedCount.Load(), c.copiedBytes.Load(), c.findingCount.Load()}
}

// Run copies what was replaced before it started. An error means that it is incomplete; damage is a finding.
func (c *Copier) Run(ctx context.Context) error {
	volume := c.config.Volume
	for _, step := range []func(context.Context) error{volume.LoadSnapshot, volume.CatchUpWithSites, volume.ApplyUnpublishedSaves, c.listCopies} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return volume.ProcessPreservedFiles(ctx, concurrency, func(ctx context.Context, file index.PreservedFile) error {
		c.fileCount.Add(1)
		current, err := volume.Index.GetEntry(namespace.GetEntryKey(file.Entry))
		if err != nil || history.HaveSameObject(file.Entry, current) {
			return err
		}
		err = c.copyContent(ctx, namespace.LocateVersion(file.Entry).Content)
		if !stored.IsDamage(err) {
			return err
		}
		c.findingCount.Add(1)
		subject, describeErr := volume.DescribePreservedFile(file)
		c.config.OnFinding(stored.Finding{Kind: stored.KindNamedSnapshot, Subject: subject, Detail: err.Error()})
		return describeErr
	})
}

// listCopies fills Config.KV with the keys of the existing copies.
func (c *Copier) listCopies(ctx context.Context) error {
	return objectstore.VisitVersions(ctx, platform.System{}, c.config.Volume.Store, record.SnapshotCopyPrefix, func(keys [][]objectstore.ObjectInfo) error {
		var batch kv.Batch
		for _, versions := range keys {
			if !versions[0].IsDeleteMarker {
				batch.Set([]byte(versions[0].Key), []byte{1})
			}
		}
		return c.config.KV.Write(&batch)
	})
}

func (c *Copier) copyContent(ctx context.Context, content *record.Content) error {
	if content.GetSize() == 0 {
		return nil
	}
	volume, key := c.config.Volume, record.FormatSnapshotCopyKey(content)
	entryRow, entryErr := c.config.KV.Get([]byte(key))
	plainRow, plainErr := c.config.KV.Get([]byte(key + record.PlainCopySuffix))
	if err := errors.Join(entryErr, plainErr); err != nil || entryRow != nil || plainRow != nil {
		return err
	}
	source, err := volume.LoadSource(ctx, content)
	if err != nil {
		return err
	}
	adopted := source.Manifest.Adopted
	if adopted == nil {
		head := &record.Version{Content: &record.Content{Size: content.Size, Hash: content.Hash}}
		object := record.EncodeEntryObject(&record.EntryHeader{Head: head, Manifests: []*record.Manifest{source.Manifest}}, source.Payload)
		return c.upload(ctx, key, bytes.NewReader(object), int64(len(object)))
	}
	// A backup includes the current plain objects. A renamed file is copied anyway, because a noncurrent entry object names its key.
	if content.Location.IsAdopted {
		current, err := volume.Bucket.Get(ctx, adopted.Key, objectstore.GetOptions{Length: 1})
		if err == nil && current.VersionID == adopted.VersionId {
			return nil
		}
	}
	reader, err := volume.OpenContent(ctx, source, 0, content.Size)
	if err != nil {
		return err
	}
	defer reader.Close()
	return c.upload(ctx, key+record.PlainCopySuffix, reader, content.Size)
}

func (c *Copier) upload(ctx context.Context, key string, content io.Reader, size int64) error {
	if err := c.config.Upload(ctx, key, content, size); err != nil {
		return err
	}
	c.copiedCount.Add(1)
	c.copiedBytes.Add(size)
	return nil
}

package collector

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/platform"
	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A key of Config.KV is a table byte and an object key. Only summaries outlive a run.
const (
	tableEntries    = "e" // record.CondemnedEntry.
	tableListed     = "l" // record.EntrySummary, with only the generation of the current object.
	tableMissing    = "m" // record.Version, of a file whose entry object was not listed.
	tablePacks      = "p" // record.CondemnedVersion.
	tableSuperseded = "q" // record.SupersededPack.
	tableSummaries  = "s" // With a zero byte and the version ID: record.EntrySummary.
)

// planPageSize bounds the rows of a plan that are in memory.
const planPageSize = 1024

func (c *Collector) clearPlan() error {
	var batch kv.Batch
	batch.DeleteRange([]byte(tableEntries), []byte(tableSummaries))
	return c.config.KV.Write(&batch)
}

// setRow stores message, or deletes the row if message is nil.
func (c *Collector) setRow(key string, message proto.Message) error {
	var batch kv.Batch
	if message == nil {
		batch.Delete([]byte(key))
	} else {
		batch.Set([]byte(key), record.Encode(message))
	}
	return c.config.KV.Write(&batch)
}

// getRow leaves message unchanged if the row is absent.
func (c *Collector) getRow(key string, message proto.Message) error {
	value, err := c.config.KV.Get([]byte(key))
	if value == nil || err != nil {
		return err
	}
	return record.Decode(value, message)
}

// visitPlan calls visit concurrently for the rows of table, and then finishPage, a page at a time.
func (c *Collector) visitPlan(ctx context.Context, table string, visit func(ctx context.Context, objectKey string, value []byte) error, finishPage func() error) error {
	for start := []byte(table); ; {
		var keys, values [][]byte
		err := c.config.KV.Scan(start, kv.PrefixEnd([]byte(table)), func(key, value []byte) bool {
			keys, values = append(keys, bytes.Clone(key)), append(values, bytes.Clone(value))
			return len(keys) < planPageSize
		})
		if err != nil || len(keys) == 0 {
			return err
		}
		err = platform.ForEach(ctx, c.config.Runtime, len(keys), c.config.Concurrency, func(ctx context.Context, index int) error {
			return visit(ctx, string(keys[index][len(table):]), values[index])
		})
		if err == nil && finishPage != nil {
			err = finishPage()
		}
		if err != nil {
			return err
		}
		start = append(keys[len(keys)-1], 0)
	}
}

func formatSummaryKey(objectKey, versionID string) string {
	return tableSummaries + objectKey + "\x00" + versionID
}

// loadSummary reads the header of one version of an entry object, unless an earlier run has.
func (c *Collector) loadSummary(ctx context.Context, object objectstore.ObjectInfo) (*record.EntrySummary, error) {
	summary := &record.EntrySummary{}
	if err := c.getRow(formatSummaryKey(object.Key, object.VersionID), summary); len(summary.Versions) > 0 || err != nil {
		return summary, err
	}
	return c.readSummary(ctx, object)
}

func (c *Collector) readSummary(ctx context.Context, object objectstore.ObjectInfo) (*record.EntrySummary, error) {
	stored, err := history.ReadEntry(ctx, c.config.Store, object.Key, object.VersionID)
	if err != nil {
		return nil, err
	}
	c.updateProgress(func(progress *Progress) { progress.ReadCount++ })
	header := stored.Header
	summary := &record.EntrySummary{DirectoryId: header.DirectoryId, Name: header.Head.GetName(), IsTombstone: header.Head.GetIsTombstone()}
	summary.Generation = header.Generation
	summary.PackIds = listPackIDs(header)
	summary.ParentSaveId, summary.Versions = header.ParentSaveId, summarizeVersions(header)
	summary.EndsFile = new(retention.EndsFile(header))
	return summary, c.setRow(formatSummaryKey(object.Key, object.VersionID), summary)
}

// visitKeys calls visit concurrently with the versions of each key under prefix, newest first.
func (c *Collector) visitKeys(ctx context.Context, prefix string, visit func(context.Context, []objectstore.ObjectInfo) error) error {
	return objectstore.VisitKeys(ctx, c.config.Runtime, c.config.Store, prefix, c.config.Concurrency, func(ctx context.Context, versions []objectstore.ObjectInfo) error {
		c.updateProgress(func(progress *Progress) { progress.ListedCount += int64(len(versions)) })
		if err := visit(ctx, versions); err != nil {
			return fmt.Errorf("examine %q: %w", versions[0].Key, err)
		}
		return nil
	})
}

func listPackIDs(header *record.EntryHeader) (packIDs [][]byte) {
	for _, manifest := range header.Manifests {
		for _, chunk := range manifest.Chunks {
			if len(chunk.PackId) > 0 {
				packIDs = append(packIDs, chunk.PackId)
			}
		}
	}
	slices.SortFunc(packIDs, bytes.Compare)
	return slices.CompactFunc(packIDs, bytes.Equal)
}

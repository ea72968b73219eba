package scale

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	filesPerPart    = 50_000
	partsPerLogLine = 100
	// snapshotPosition is that of a generated namespace. All its files are as if saved by that batch.
	snapshotPosition = firstBuildPosition + 1
)

// namespacePart is a run of the generator's directories, with their files.
type namespacePart struct {
	index       int
	directories []*treeDirectory
	files       []treeFile
}

// generateParts visits the namespace of fileCount files in parts of about filesPerPart files.
func generateParts(ctx context.Context, fileCount int, visit func(namespacePart)) *generator {
	var part namespacePart
	tree := newGenerator(namespaceSeed)
	tree.visitDirectory = func(directory *treeDirectory) {
		if len(part.files) >= filesPerPart {
			visit(part)
			part = namespacePart{index: part.index + 1}
		}
		part.directories = append(part.directories, directory)
	}
	tree.visitFile = func(file treeFile) { part.files = append(part.files, file) }
	if tree.generateFiles(ctx, fileCount); len(part.directories) > 0 {
		visit(part)
	}
	return tree
}

// visitRecords visits the feed records that would create the part. Its files have no entry objects.
func (p namespacePart) visitRecords(visit func(*record.Record)) {
	maker := newRecordMaker(uint64(2 + p.index))
	for _, directory := range p.directories {
		visit(maker.makeDirectoryRecord(directory))
	}
	for _, file := range p.files {
		visit(maker.makeOutcomeRecord(file, 1))
	}
}

func (p namespacePart) store(ctx context.Context, builder *index.SnapshotBuilder) error {
	rows := builder.NewPart(p.directories[0].id)
	p.visitRecords(func(change *record.Record) {
		if entry := change.GetOutcome(); entry != nil {
			entry.Sequence = snapshotPosition
			rows.AddEntry(entry)
			return
		}
		made := change.GetDirectoryOperation()
		rows.AddDirectory(&record.Directory{Id: made.DirectoryId, ParentId: made.ParentId, Name: made.Name, Metadata: made.Metadata, Site: generatorSite})
	})
	return rows.Store(ctx)
}

// buildSnapshot stores the snapshot that the apply function would give for the generated namespace, encoding concurrency parts at a time.
func buildSnapshot(ctx context.Context, store objectstore.Store, formatVersion uint32, fileCount, concurrency int, report *Report) (*generator, *record.Snapshot, error) {
	builder := index.NewSnapshotBuilder(platform.System{}, store, snapshotPosition)
	parts, partsContext := errgroup.WithContext(ctx)
	parts.SetLimit(concurrency)
	tree := generateParts(partsContext, fileCount, func(part namespacePart) {
		parts.Go(func() error { return part.store(partsContext, builder) })
		if part.index%partsPerLogLine == partsPerLogLine-1 {
			report.logger.Info("generating", "percent", 100*part.index*filesPerPart/fileCount)
		}
	})
	if err := errors.Join(parts.Wait(), ctx.Err()); err != nil {
		return nil, nil, err
	}
	snapshot, err := builder.Finish(ctx, &record.Checkpoint{
		RowFormat: formatVersion, BatchHash: newRecordMaker(1).generateBytes(32), RecordCount: uint64(tree.fileCount + tree.directoryCount),
	})
	return tree, snapshot, err
}

// storeNamespace makes a generated namespace the snapshot of a new volume, and lets the feed continue from there.
// The volume keeps its format version, so that the programs that created it can read the snapshot.
func storeNamespace(ctx context.Context, store objectstore.Store, fileCount int, report *Report) (*generator, error) {
	start, log := time.Now(), feed.NewLog(platform.System{}, store, report.logger, feed.Tuning{})
	firstState, err := index.Open(index.Config{Runtime: platform.System{}, KV: kv.NewMemory(), Store: store, Logger: report.logger})
	if err != nil {
		return nil, err
	}
	defer firstState.Close()
	if err := log.Replay(ctx, index.Follower{Index: firstState}, 1); err != nil {
		return nil, err
	}
	// Half of the parts are being uploaded at any time.
	tree, snapshot, err := buildSnapshot(ctx, store, firstState.FormatVersion(), fileCount, 2*runtime.GOMAXPROCS(0), report)
	if err != nil {
		return nil, err
	}
	report.add("files", float64(tree.fileCount), "")
	report.add("directories", float64(tree.directoryCount), "")
	report.addSnapshot(snapshot, start)
	return tree, log.RaiseFloor(ctx, feed.Cursor{Position: snapshotPosition, Hash: snapshot.Checkpoint.BatchHash})
}

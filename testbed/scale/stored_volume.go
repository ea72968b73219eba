package scale

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/testbed/store"
)

// One file in each of these numbers has a second version, has its content in packs, was deleted
// instead of saved again, and is a conflict copy.
const (
	filesPerRevised  = 10
	filesPerPacked   = 25
	filesPerDeleted  = 1000
	filesPerConflict = 1001
)

// Both versions of a file, and every object, are older than the default retention of gc.
const (
	firstVersionAge  = 60 * 24 * time.Hour
	secondVersionAge = 40 * 24 * time.Hour
)

// storedFile is a generated file whose versions are objects in the bucket.
type storedFile struct {
	treeFile
	number int
}

func (f storedFile) isRevised() bool  { return f.number%filesPerRevised == 0 }
func (f storedFile) isPacked() bool   { return f.number%filesPerPacked == 0 }
func (f storedFile) isDeleted() bool  { return f.number%filesPerDeleted == 0 }
func (f storedFile) isConflict() bool { return f.number%filesPerConflict == 0 && !f.isRevised() }

// storedVolume describes a volume that storeVolume has written.
type storedVolume struct {
	// The counts are of live files, of names with two versions, and of the packs of replaced versions.
	fileCount, revisedCount, deletedCount, conflictCount, obsoletePackCount int64
	// project is the first project, and projectFiles holds its files, deleted ones too.
	project      *treeDirectory
	projectFiles []storedFile
}

func (v *storedVolume) addFile(file storedFile) {
	incrementIf := func(count *int64, isIncluded bool) {
		if isIncluded {
			*count++
		}
	}
	incrementIf(&v.fileCount, !file.isDeleted())
	incrementIf(&v.revisedCount, file.isRevised())
	incrementIf(&v.deletedCount, file.isDeleted())
	incrementIf(&v.conflictCount, file.isConflict())
	incrementIf(&v.obsoletePackCount, file.isRevised() && file.isPacked())
	if file.directory.projectIndex == 0 {
		v.projectFiles = append(v.projectFiles, file)
	}
}

// scatterID maps the generator's increasing directory IDs to uniform ones, as gateways draw them.
// Listings of entries/ are parallel by the first digit of the ID.
func scatterID(id uint64) uint64 {
	if id == namespace.RootID {
		return id
	}
	return id * 0x9e3779b97f4a7c15
}

// storeVolume writes the entry objects and packs of fileCount files, and their snapshot.
func (d *deployment) storeVolume(ctx context.Context, fileCount int, report *Report) (*storedVolume, error) {
	volume, tree, maker := new(storedVolume), newGenerator(namespaceSeed), newRecordMaker(2)
	generate := func(ctx context.Context, add func(*record.Record)) error {
		puts, ctx := errgroup.WithContext(ctx)
		puts.SetLimit(putConcurrency)
		tree.visitDirectory = func(directory *treeDirectory) {
			if directory.parentID != namespace.RootID && volume.project == nil {
				volume.project = directory
			}
			change := maker.makeDirectoryRecord(directory)
			change.GetDirectoryOperation().DirectoryId, change.GetDirectoryOperation().ParentId = scatterID(directory.id), scatterID(directory.parentID)
			add(change)
		}
		tree.visitFile = func(generated treeFile) {
			file := storedFile{generated, tree.fileCount}
			volume.addFile(file)
			versions := []*record.Version{maker.makeOutcomeRecord(generated, 1).GetOutcome().Version}
			if file.isRevised() {
				versions = append(versions, maker.makeOutcomeRecord(generated, 2).GetOutcome().Version)
			}
			puts.Go(func() (err error) {
				var entry *record.Entry
				for _, version := range versions {
					if entry, err = d.putVersion(ctx, file, version, entry); err != nil {
						return err
					}
				}
				add(&record.Record{Kind: &record.Record_Outcome{Outcome: entry}})
				return nil
			})
			if file.number%progressObjectStep == 0 {
				d.options.Logger.Info("filling the bucket", "files", file.number)
			}
		}
		tree.generateFiles(ctx, fileCount)
		return puts.Wait()
	}
	opened, err := d.buildVolume(ctx, func(b *builder) error {
		err := d.SetStoreFaults(ctx, store.Faults{BackdateSeconds: int64(secondVersionAge.Seconds())})
		if err == nil {
			err = b.applyGenerated(ctx, generate)
		}
		if err := cmp.Or(err, d.SetStoreFaults(ctx, store.Faults{})); err != nil {
			return err
		}
		return errors.Join(b.storeSnapshot(ctx, report), d.deleteFeed(ctx))
	})
	if err != nil {
		return nil, err
	}
	return volume, opened.close()
}

// deleteFeed removes the batches that the snapshot has replaced. gc would wait ten minutes before
// it deleted them, for the readers that might still rely on the old floor.
func (d *deployment) deleteFeed(ctx context.Context) error {
	return objectstore.VisitVersions(ctx, platform.System{}, d.store, "feed/", func(keys [][]objectstore.ObjectInfo) (err error) {
		for _, object := range slices.Concat(keys...) {
			err = errors.Join(err, d.store.Delete(ctx, object.Key, object.VersionID))
		}
		return err
	})
}

// putVersion completes version as the successor of parent, which may be nil, and stores it.
func (d *deployment) putVersion(ctx context.Context, file storedFile, version *record.Version, parent *record.Entry) (*record.Entry, error) {
	header := &record.EntryHeader{
		DirectoryId: scatterID(file.directory.id), Generation: parent.GetGeneration() + 1, Nonce: version.SaveId, Head: version,
		ParentSaveId: parent.GetVersion().GetSaveId(), Parent: namespace.LocateVersion(parent), Path: file.getPath(),
	}
	if version.SaveTime = time.Now().Add(-firstVersionAge).UnixNano(); parent != nil {
		version.SaveTime = time.Now().Add(-secondVersionAge).UnixNano()
		// With another author, gc would retain the first version.
		version.User, version.Site, version.Author = parent.Version.User, parent.Version.Site, parent.Version.Author
	}
	if isLast := parent != nil || !file.isRevised(); isLast && file.isConflict() {
		version.ConflictOf = "Original of " + file.name
	}
	var payload []byte
	if parent != nil && file.isDeleted() {
		version.IsTombstone, version.Metadata, version.Content, version.Replaced = true, nil, nil, header.Parent
	} else {
		payload = formatObjectContent(file.treeFile, int(header.Generation))
		hash := sha256.Sum256(payload)
		chunks := []*record.Chunk{{Hash: hash[:], Size: int64(len(payload)), StoredSize: int64(len(payload))}}
		if file.isPacked() {
			chunks[0].PackId = version.Content.Hash[:16] // It is random so far.
			if _, err := d.putOnce(ctx, volumePrefix+record.FormatPackKey(chunks[0].PackId), payload, ""); err != nil {
				return nil, err
			}
			payload = nil
		}
		version.Content = &record.Content{Size: chunks[0].Size, Hash: chunker.HashContent(chunks)}
		header.Manifests = []*record.Manifest{{Hash: version.Content.Hash, Size: version.Content.Size, Chunks: chunks}}
	}
	key := volumePrefix + namespace.NewKey(header.DirectoryId, file.name).ObjectKey()
	stored, err := d.putOnce(ctx, key, record.EncodeEntryObject(header, payload), parent.GetEtag())
	return namespace.NewEntry(header, stored.ETag, stored.VersionID), err
}

// putOnce replaces expectedETag, or creates the key of the whole bucket if that is empty. A repeated
// request adds no second version.
func (d *deployment) putOnce(ctx context.Context, key string, body []byte, expectedETag string) (version objectstore.Version, err error) {
	err = objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
		if version, err = d.bucket.Put(ctx, key, body, objectstore.ExpectETag(expectedETag)); errors.Is(err, objectstore.ErrPreconditionFailed) {
			var object objectstore.Object // An earlier attempt has stored it.
			object, err = d.bucket.Get(ctx, key, objectstore.GetOptions{})
			version = object.Version
		}
		return err
	})
	if err != nil {
		err = fmt.Errorf("put %q: %w", key, err)
	}
	return version, err
}

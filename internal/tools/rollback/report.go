package rollback

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/exporter"
	"sitefs/internal/tools/stored"
)

const (
	// ListName is the file in the output directory that has each Change as a line of JSON.
	ListName = "changes.jsonl"
	// copiesName is the subdirectory that has the cached saves, under their paths.
	copiesName = "files"
	// readBufferBytes is the size of one read from the cache.
	readBufferBytes = 1 << 20
)

// Config holds the inputs of a Report.
type Config struct {
	// Index is the gateway's, and Cache its cache or nil.
	Index *index.Index
	Cache *cache.Cache
	// Restored is the volume in the bucket, at its end.
	Restored *stored.Volume
	// OutputDirectory is created at the first change.
	OutputDirectory string
	OnChange        func(Change)
}

// Progress counts the work of a Report.
type Progress struct {
	NameCount   int64 `json:"name_count"` // Each is read twice.
	ChangeCount int64 `json:"change_count"`
	SaveCount   int64 `json:"save_count"`
	CopyCount   int64 `json:"copy_count"`
}

// Report lists the lost changes of one gateway. GetProgress is safe for concurrent use.
type Report struct {
	nameCount, changeCount, saveCount, copyCount atomic.Int64

	config Config
	output *exporter.Directory
	list   *renameio.PendingFile
}

// GetProgress returns the counts so far.
func (r *Report) GetProgress() Progress {
	return Progress{NameCount: r.nameCount.Load(), ChangeCount: r.changeCount.Load(), SaveCount: r.saveCount.Load(), CopyCount: r.copyCount.Load()}
}

// Run returns nil once the list and the copies are durable. A repetition keeps the copies that exist.
func (r *Report) Run(ctx context.Context, config Config) (err error) {
	r.config = config
	defer func() {
		if r.output != nil {
			err = errors.Join(err, r.output.Close())
		}
		if r.list != nil {
			err = errors.Join(err, r.list.Cleanup())
		}
	}()
	err = visitChanges(ctx, &stored.Volume{Index: config.Index}, config.Restored, func() { r.nameCount.Add(1) }, func(change Change) error {
		if err := r.addChange(ctx, &change); err != nil {
			return fmt.Errorf("write the lost %s of %q to %q: %w", change.Kind, change.Path, config.OutputDirectory, err)
		}
		config.OnChange(change)
		return nil
	})
	if err != nil || r.list == nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(r.list.Fd())), r.list.CloseAtomicallyReplace())
}

func (r *Report) addChange(ctx context.Context, change *Change) (err error) {
	if r.list == nil {
		if r.output, err = exporter.OpenDirectory(r.config.OutputDirectory); err != nil {
			return err
		}
		listPath := filepath.Join(r.config.OutputDirectory, ListName)
		if r.list, err = renameio.NewPendingFile(listPath, renameio.WithTempDir(r.config.OutputDirectory), renameio.WithPermissions(0o600)); err != nil {
			return err
		}
	}
	r.changeCount.Add(1)
	if change.saved != nil {
		r.saveCount.Add(1)
		if change.CopyPath, err = r.copySave(ctx, change.Path, change.saved); err != nil {
			return err
		}
	}
	return json.NewEncoder(r.list).Encode(change)
}

// copySave returns "" unless the cache has all of the data of version. It omits the named streams.
func (r *Report) copySave(ctx context.Context, volumePath string, version *record.Version) (string, error) {
	if r.config.Cache == nil || !r.config.Cache.IsCached(version.Content) {
		return "", nil
	}
	copyPath, size := ".", namespace.DataSize(version)
	for name := range strings.SplitSeq(path.Join(copiesName, volumePath), "/") {
		if _, err := r.output.MakeDirectory(ctx, copyPath); err != nil {
			return "", err
		}
		copyPath = path.Join(copyPath, r.output.ShortenName(name))
	}
	existing, err := r.output.Stat(ctx, copyPath)
	if err == nil && existing.Fingerprint == "" {
		content := bufio.NewReaderSize(io.NewSectionReader(cachedContent{r.config.Cache, version.Content}, 0, size), int(min(size, readBufferBytes)))
		modTime := namespace.ConvertFromFileTime(version.Metadata.GetWriteTime())
		_, err = r.output.WriteFile(ctx, copyPath, "", content, size, modTime, func(string) error { return nil })
	}
	if errors.Is(err, cache.ErrUnavailable) { // A cached chunk is damaged.
		return "", nil
	} else if err != nil {
		return "", err
	}
	r.copyCount.Add(1)
	return filepath.Join(r.config.OutputDirectory, copyPath), nil
}

type cachedContent struct {
	cache   *cache.Cache
	content *record.Content
}

func (c cachedContent) ReadAt(buffer []byte, offset int64) (int, error) {
	if !c.cache.ReadCachedAt(c.content, buffer, offset) {
		return 0, cache.ErrUnavailable
	}
	return len(buffer), nil
}

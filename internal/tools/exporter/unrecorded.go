package exporter

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// No path or sidecar has these keys of Config.State.
const (
	// unrecordedPrefix precedes the path of a file that had no record when the destination was listed. An export whose state is
	// lost may have written it.
	unrecordedPrefix = "::unrecorded/"
	// listedKey exists once that listing is complete.
	listedKey = "::listed"
)

// markUnrecordedFilesOfFirstRun calls markUnrecordedFiles if the first run with Config.State deletes. It must precede advancePosition.
func (e *Exporter) markUnrecordedFilesOfFirstRun(ctx context.Context) error {
	if position, err := e.getRecord(positionKey); position != nil || err != nil || !e.config.Deletes {
		return err
	}
	return e.markUnrecordedFiles(ctx)
}

// markUnrecordedFiles lists the destination, unless a run with Config.State has done so. It is safe for concurrent use.
func (e *Exporter) markUnrecordedFiles(ctx context.Context) error {
	e.listingMu.Lock()
	defer e.listingMu.Unlock()
	if listed, err := e.getRecord(listedKey); listed != nil || err != nil {
		return err
	}
	err := e.config.Destination.VisitFiles(ctx, func(filePath string) error {
		if exported, err := e.getRecord(filePath); exported != nil || err != nil {
			return err
		}
		return e.setRecord(unrecordedPrefix+filePath, &record.ExportedPath{PassId: 1}) // An empty value would read as no record.
	})
	if err != nil {
		return fmt.Errorf("%w: list the destination: %w", errState, err)
	}
	return e.setRecord(listedKey, &record.ExportedPath{PassId: 1})
}

// reportUnrecordedFile reports the file of key, which starts with unrecordedPrefix, once.
func (e *Exporter) reportUnrecordedFile(ctx context.Context, key string) error {
	filePath := strings.TrimPrefix(key, unrecordedPrefix)
	exported, err := e.getRecord(filePath)
	if err != nil {
		return err
	}
	info, err := e.config.Destination.Stat(ctx, filePath)
	if err != nil {
		return e.reportProblem(ctx, filePath, err)
	}
	if info.IsPlain && exported == nil {
		e.updateProgress(func(progress *Progress) {
			progress.ProblemCount++
			e.config.OnFinding(stored.Finding{
				Kind: KindUnrecorded, Subject: filePath,
				Detail: "the volume has no such file, and the work directory has no record of its export, so it was not deleted",
			})
		})
	}
	return e.setRecord(key, nil)
}

// VisitFiles implements Destination.
func (d *Directory) VisitFiles(ctx context.Context, visit func(path string) error) error {
	return d.visitDirectory(ctx, ".", visit)
}

func (d *Directory) visitDirectory(ctx context.Context, directoryPath string, visit func(path string) error) error {
	directory, err := d.root.Open(directoryPath)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) { // Export can read each directory that it makes.
		return nil
	} else if err != nil {
		return err
	}
	entries, err := directory.ReadDir(-1)
	if err := errors.Join(err, directory.Close(), ctx.Err()); err != nil {
		return err
	}
	for _, entry := range entries {
		if entryPath := path.Join(directoryPath, entry.Name()); entry.IsDir() {
			err = d.visitDirectory(ctx, entryPath, visit)
		} else if entry.Type().IsRegular() {
			err = visit(entryPath)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VisitFiles implements Destination.
func (b Bucket) VisitFiles(ctx context.Context, visit func(path string) error) error {
	for options := (objectstore.ListOptions{Prefix: b.Prefix}); ; {
		var page objectstore.Page
		err := retryRequest(ctx, func(ctx context.Context) (err error) {
			page, err = b.Store.List(ctx, options)
			return err
		})
		if err != nil {
			return err
		}
		for _, object := range page.Objects {
			if strings.HasSuffix(object.Key, "/") {
				continue
			}
			if err := visit(strings.TrimPrefix(object.Key, b.Prefix)); err != nil {
				return err
			}
		}
		if options.PageToken = page.NextPageToken; options.PageToken == "" {
			return nil
		}
	}
}

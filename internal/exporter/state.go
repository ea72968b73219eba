package exporter

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/kv"
	"sitefs/internal/record"
	"sitefs/internal/stored"
)

// getRecord returns nil if export has not written path.
func (e *Exporter) getRecord(path string) (*record.ExportedPath, error) {
	value, err := e.config.State.Get([]byte(path))
	if value == nil && err == nil {
		return nil, nil
	}
	exported := &record.ExportedPath{}
	if err == nil {
		err = record.Decode(value, exported)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: read %q: %w", errState, path, err)
	}
	return exported, nil
}

// setRecord forgets path if exported is nil.
func (e *Exporter) setRecord(path string, exported *record.ExportedPath) error {
	var batch kv.Batch
	if exported == nil {
		batch.Delete([]byte(path))
	} else {
		batch.Set([]byte(path), record.Encode(exported))
	}
	if err := e.config.State.Write(&batch); err != nil {
		return fmt.Errorf("%w: write %q: %w", errState, path, err)
	}
	return nil
}

// makeDirectory uses an existing directory, but records only one that export has made.
func (e *Exporter) makeDirectory(ctx context.Context, path string) error {
	exported, err := e.getRecord(path)
	if err != nil {
		return err
	}
	isNew, err := e.config.Destination.MakeDirectory(ctx, path)
	if err != nil || !isNew && !exported.GetIsDirectory() {
		return err
	}
	return e.setRecord(path, &record.ExportedPath{IsDirectory: true, PassId: e.passID})
}

// removeObsolete counts the recorded paths that the last pass did not find, and deletes them if asked
// to. After a failure it deletes nothing: an obsolete file may be the only copy of a renamed one.
func (e *Exporter) removeObsolete(ctx context.Context) error {
	e.updateProgress(func(progress *Progress) { progress.Phase = "delete" })
	deletes := e.config.Deletes && !e.hasDamage
	// directories is a stack of the obsolete ones whose content the scan has not passed yet.
	var directories []string
	var err error
	removeDirectories := func(isPassed func(directory string) bool) {
		for last := len(directories) - 1; err == nil && last >= 0 && isPassed(directories[last]); last-- {
			err, directories = e.reportProblem(ctx, directories[last], e.removeDirectory(ctx, directories[last])), directories[:last]
		}
	}
	scanErr := e.config.State.Scan(nil, nil, func(key, value []byte) bool {
		path, exported := string(key), &record.ExportedPath{}
		removeDirectories(func(directory string) bool { return path >= string(kv.PrefixEnd([]byte(directory+"/"))) })
		switch err = errors.Join(err, ctx.Err(), record.Decode(value, exported)); {
		case err != nil || exported.PassId == e.passID:
		case exported.IsDirectory && deletes:
			directories = append(directories, path)
		case deletes:
			err = e.reportProblem(ctx, path, e.removeFile(ctx, path, exported))
		case !exported.IsDirectory:
			e.updateProgress(func(progress *Progress) { progress.ObsoleteCount++ })
		}
		return err == nil
	})
	err = errors.Join(err, scanErr)
	removeDirectories(func(string) bool { return true })
	return err
}

func (e *Exporter) removeDirectory(ctx context.Context, path string) error {
	isRemoved, err := e.config.Destination.RemoveDirectory(ctx, path)
	if isRemoved {
		return e.setRecord(path, nil)
	}
	return err
}

func (e *Exporter) removeFile(ctx context.Context, path string, exported *record.ExportedPath) error {
	info, err := e.config.Destination.Stat(ctx, path)
	switch {
	case err != nil:
		return err
	case info.Fingerprint == exported.Fingerprint:
		if err := e.config.Destination.RemoveFile(ctx, path); err != nil {
			return err
		}
		e.updateProgress(func(progress *Progress) { progress.DeletedCount++ })
	case info.Fingerprint != "":
		e.updateProgress(func(progress *Progress) {
			progress.ProblemCount++
			e.config.OnFinding(stored.Finding{Kind: KindOccupied, Subject: path, Detail: "the file was changed since it was exported, so it was not deleted"})
		})
	}
	return e.setRecord(path, nil)
}

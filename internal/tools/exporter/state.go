package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// positionKey has the highest feed position that was exported, as the Fingerprint of a record. No path or sidecar has that name.
const positionKey = "::position"

// advancePosition returns feed.ErrBrokenChain if an earlier run exported a later state than that of the index.
func (e *Exporter) advancePosition(context.Context) error {
	previous, err := e.getRecord(positionKey)
	if err != nil || e.isOutdated {
		return err
	}
	position := e.config.Volume.Index.Position()
	if exported, _ := strconv.ParseUint(previous.GetFingerprint(), 10, 64); exported > position {
		return fmt.Errorf("%w: an earlier run exported batch %d, but the feed ends at %d", feed.ErrBrokenChain, exported, position)
	}
	return e.setRecord(positionKey, &record.ExportedPath{Fingerprint: strconv.FormatUint(position, 10)})
}

// announceWrite durably records a write before it takes effect, so that a later run knows the file as its own.
func (e *Exporter) announceWrite(path string, exported *record.ExportedPath, writeToken string, identity []byte) error {
	err := e.setRecord(path, &record.ExportedPath{
		Identity: exported.GetIdentity(), Fingerprint: exported.GetFingerprint(), PassId: e.passID, PendingWriteToken: writeToken, PendingIdentity: identity,
	})
	if err != nil {
		return err
	}
	return e.syncState()
}

func (e *Exporter) syncState() error {
	if err := e.config.State.Sync(); err != nil {
		return fmt.Errorf("%w: sync: %w", errState, err)
	}
	return nil
}

// resolvePendingWrite updates exported, which may be nil, if info shows that its announced write took effect.
func resolvePendingWrite(exported *record.ExportedPath, info FileInfo) {
	if info.WriteToken != "" && info.WriteToken == exported.GetPendingWriteToken() {
		if exported.Identity = exported.PendingIdentity; info.Fingerprint == exported.Fingerprint {
			exported.Identity = nil // The earlier file has that token too, so the content is unknown.
		}
		exported.Fingerprint = info.Fingerprint
	}
}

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
	if exported != nil && !exported.IsDirectory { // In a bucket both could exist, but the file would lose its record.
		if info, err := e.config.Destination.Stat(ctx, path); err != nil || info.IsPlain {
			return cmp.Or(err, errOccupied)
		}
	}
	if exported.GetIsDirectory() {
		err = e.setRecord(path, &record.ExportedPath{IsDirectory: true, PassId: e.passID})
	} else {
		err = e.announceDirectory(ctx, path)
	}
	if err == nil {
		_, err = e.config.Destination.MakeDirectory(ctx, path)
	}
	return err
}

// announceDirectory durably records a directory that does not exist yet, so that a later run knows it as its own.
func (e *Exporter) announceDirectory(ctx context.Context, path string) error {
	objectPath := path
	if !e.config.Destination.NeedsParents() {
		objectPath += "/"
	}
	if info, err := e.config.Destination.Stat(ctx, objectPath); err != nil || info.Fingerprint != "" {
		return err
	}
	if err := e.setRecord(path, &record.ExportedPath{IsDirectory: true, PassId: e.passID}); err != nil {
		return err
	}
	return e.syncState()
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
		case err != nil || exported.PassId == e.passID || path == positionKey || path == listedKey:
		case strings.HasPrefix(path, unrecordedPrefix):
			if deletes {
				err = e.reportUnrecordedFile(ctx, path)
			}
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
	switch resolvePendingWrite(exported, info); {
	case err != nil:
		return err
	case info.Fingerprint == "":
	case info.Fingerprint == exported.Fingerprint:
		if err := e.config.Destination.RemoveFile(ctx, path); err != nil {
			return err
		}
		e.updateProgress(func(progress *Progress) { progress.DeletedCount++ })
	default:
		e.updateProgress(func(progress *Progress) {
			progress.ProblemCount++
			e.config.OnFinding(stored.Finding{Kind: KindOccupied, Subject: path, Detail: "the file was changed since it was exported, so it was not deleted"})
		})
	}
	return e.setRecord(path, nil)
}

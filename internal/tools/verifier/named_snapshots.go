package verifier

import (
	"context"
	"errors"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/index"
	"sitefs/internal/tools/stored"
)

// damagedSnapshotFile is a finding that stands only if its snapshot has not been released meanwhile.
type damagedSnapshotFile struct {
	index.PreservedFile
	cause error
}

// checkNamedSnapshots checks the files that have changed since a snapshot. checkFiles has covered the others.
func (v *Verifier) checkNamedSnapshots(ctx context.Context) error {
	return v.volume.ProcessPreservedFiles(ctx, contentConcurrency, func(ctx context.Context, file index.PreservedFile) error {
		content, err := history.LocateSnapshotCopy(ctx, v.volume.Store, v.volume.Prefix, namespace.LocateVersion(file.Entry).Content)
		var source stored.Source
		if err == nil {
			source, err = v.volume.LoadSource(ctx, content)
		}
		if err == nil {
			err = v.checkSource(ctx, source)
		}
		if !stored.IsDamage(err) {
			return err
		}
		v.mu.Lock()
		defer v.mu.Unlock()
		v.damagedSnapshotFiles = append(v.damagedSnapshotFiles, damagedSnapshotFile{file, err})
		return nil
	})
}

// reportSnapshotFiles runs once the index has caught up again.
func (v *Verifier) reportSnapshotFiles(context.Context) error {
	for _, file := range v.damagedSnapshotFiles {
		if subject, err := v.volume.DescribePreservedFile(file.PreservedFile); err == nil {
			v.report(stored.KindNamedSnapshot, subject, "%v", file.cause)
		} else if !errors.Is(err, index.ErrReleased) {
			return err
		}
	}
	return nil
}

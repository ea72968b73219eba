package stored

import (
	"cmp"
	"context"
	"fmt"
	"path"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/index"
)

// KindNamedSnapshot is that of a Finding about a file of a named snapshot.
const KindNamedSnapshot = "named_snapshot"

// ProcessPreservedFiles calls process concurrently for the files of named snapshots that have changed since.
func (v *Volume) ProcessPreservedFiles(ctx context.Context, workerCount int, process func(context.Context, index.PreservedFile) error) error {
	return RunWorkers(ctx, workerCount, func(ctx context.Context, submit func(index.PreservedFile)) error {
		return v.Index.VisitPreservedFiles(func(file index.PreservedFile) error {
			submit(file)
			return ctx.Err()
		})
	}, process)
}

// DescribePreservedFile returns the path that file had, and the name of its snapshot. It returns index.ErrReleased if that is gone.
func (v *Volume) DescribePreservedFile(file index.PreservedFile) (string, error) {
	snapshot, err := v.Index.GetNamedSnapshot(file.SnapshotID)
	if snapshot == nil {
		return "", cmp.Or(err, index.ErrReleased)
	}
	relativePath := namespace.ParseVariantName(file.Version.Name)
	for id := file.DirectoryId; id != snapshot.DirectoryId; {
		directory, err := v.Index.OpenTree(snapshot).GetDirectory(id)
		if err != nil {
			return "", err
		}
		relativePath, id = path.Join(directory.Name, relativePath), directory.ParentId
	}
	return fmt.Sprintf("%s in %q", path.Join(snapshot.Path, relativePath), snapshot.Name), nil
}

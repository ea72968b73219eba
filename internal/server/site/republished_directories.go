package site

import (
	"cmp"
	"context"
	"errors"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A republished make takes a conflict name if the other side of a fork has made the same directory, because the keys of
// its files contain its ID. The site that made it then moves its children, as it would have done with pending ones.

const mergedChildPageSize = 1000

// mergeRepublishedDirectory leaves under the conflict name whatever it cannot move.
func (s *Site) mergeRepublishedDirectory(ctx context.Context, operation *record.DirectoryOperation) (hasConflictName bool) {
	var source *record.Directory
	var target replica.Node
	err := s.Replica.Read(func(view *replica.View) (err error) {
		if source, err = view.GetDirectory(operation.DirectoryId); err == nil {
			target, err = view.Lookup(namespace.NewKey(operation.ParentId, operation.Name))
		}
		return err
	})
	hasConflictName = source != nil && source.LastMoveId == 0 && source.ParentId == operation.ParentId && source.Id != target.Directory.GetId()
	if err == nil && hasConflictName && canMergeDirectory(operation.Name, source, target.Directory) {
		err = s.mergeDirectory(ctx, operation.User, source, target.Directory)
	}
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("a directory that both sides of a fork made was not merged", "name", operation.Name, "error", err)
	}
	return hasConflictName
}

func canMergeDirectory(name string, source, target *record.Directory) bool {
	return source != nil && target != nil && !namespace.AreDistinctNames(name, target.Name) && merge.HaveSameDACL(source.Metadata, target.Metadata)
}

func (s *Site) mergeDirectory(ctx context.Context, user string, source, target *record.Directory) error {
	var children []replica.Node
	var sourcePath string
	err := s.Replica.Read(func(view *replica.View) (err error) {
		sourcePath, err = view.GetPath(source.Id)
		return err
	})
	for afterName := ""; err == nil; afterName = getNodeName(children[len(children)-1]) {
		var page []replica.Node
		err = s.Replica.Read(func(view *replica.View) (err error) {
			page, err = view.List(source.Id, afterName, mergedChildPageSize)
			return err
		})
		if children = append(children, page...); len(page) < mergedChildPageSize {
			break
		}
	}
	for _, child := range children {
		err = cmp.Or(err, s.mergeChild(ctx, user, child, source.Id, target.Id))
	}
	if err != nil || len(source.Streams) > 0 {
		return err
	}
	return s.changePath(ctx, user, sourcePath, func(handle vfs.Handle) error { return handle.Remove(ctx) })
}

func (s *Site) mergeChild(ctx context.Context, user string, child replica.Node, sourceID, targetID uint64) error {
	name := getNodeName(child)
	var existing replica.Node
	var sourcePath, targetPath string
	err := s.Replica.Read(func(view *replica.View) (err error) {
		sourcePath, targetPath = view.GetChildPath(sourceID, name), view.GetChildPath(targetID, name)
		existing, err = view.Lookup(namespace.NewKey(targetID, name))
		return err
	})
	if err != nil {
		return err
	}
	if canMergeDirectory(name, child.Directory, existing.Directory) {
		return s.mergeDirectory(ctx, user, child.Directory, existing.Directory)
	}
	return s.changePath(ctx, user, sourcePath, func(handle vfs.Handle) error { return handle.Rename(ctx, targetPath, false) })
}

func (s *Site) changePath(ctx context.Context, user, path string, change func(vfs.Handle) error) error {
	handle, err := s.Volume.Open(ctx, vfs.Client{User: user}, path, vfs.OpenOptions{})
	if err != nil {
		return err
	}
	return errors.Join(change(handle), handle.Close(ctx))
}

func getNodeName(node replica.Node) string {
	return cmp.Or(node.Directory.GetName(), node.Version.GetName())
}

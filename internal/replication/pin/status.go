package pin

import (
	"context"
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

const pinPageSize = 512

// Status is the progress of one pin.
type Status struct {
	Path                       string
	FileCount, CachedFileCount int64
	TotalBytes, CachedBytes    int64
}

// List walks every pinned tree and returns its progress, by path.
func (p *Set) List(ctx context.Context) (statuses []Status, err error) {
	for _, pin := range sortPins(p.getPins()) {
		var status Status
		_ = p.config.Replica.Read(func(view *replica.View) error {
			status.Path = getPath(view, pin)
			return nil
		})
		err := p.walkPin(ctx, pin, func(_ namespace.Key, content *record.Content) {
			status.FileCount++
			status.TotalBytes += content.Size
			if p.config.Cache.IsCached(content) {
				status.CachedFileCount++
				status.CachedBytes += content.Size
			}
		})
		if err != nil {
			return nil, err
		}
		statuses = append(statuses, status)
	}
	slices.SortFunc(statuses, func(a, b Status) int { return strings.Compare(a.Path, b.Path) })
	return statuses, nil
}

// walkPin calls visit, with no lock held, for each file that pin covers.
func (p *Set) walkPin(ctx context.Context, pin *record.Pin, visit func(namespace.Key, *record.Content)) error {
	if pin.Name != "" {
		content, err := p.config.Replica.GetShownContent(getKey(pin))
		if content != nil {
			visit(getKey(pin), content)
		}
		return err
	}
	// Each element is a directory and the last name listed in it.
	for stack := []namespace.Key{{DirectoryID: pin.DirectoryId}}; len(stack) > 0 && ctx.Err() == nil; {
		cursor := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		p.config.Replica.PreloadChildren(cursor.DirectoryID, cursor.Name, pinPageSize)
		var page []replica.Node
		err := p.config.Replica.Read(func(view *replica.View) (err error) {
			page, err = view.List(cursor.DirectoryID, cursor.Name, pinPageSize)
			return err
		})
		if err != nil {
			return err
		}
		for _, child := range page {
			if child.Directory != nil {
				cursor.Name = namespace.FoldName(child.Directory.Name)
				stack = append(stack, namespace.Key{DirectoryID: child.Directory.Id})
			} else {
				cursor.Name = namespace.FoldName(child.Version.Name)
				visit(cursor, child.Version.Content)
			}
		}
		if len(page) == pinPageSize {
			stack = append(stack, cursor)
		}
	}
	return ctx.Err()
}

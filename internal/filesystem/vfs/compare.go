package vfs

import (
	"context"

	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// updateWithComparison is updateNode for a change that may call GetOrigin. It compares with no lock held
// and calls change again.
func (v *Volume) updateWithComparison(ctx context.Context, file *node, change func(*transaction) error) error {
	return v.repeatWithComparison(ctx, func(change func(*transaction) error) error { return v.updateNode(file, change) }, change)
}

// repeatWithComparison runs change through update, and again after each comparison that it asks for.
func (v *Volume) repeatWithComparison(ctx context.Context, update func(func(*transaction) error) error, change func(*transaction) error) error {
	return v.contents.Repeat(ctx, func(results comparison.Results) error {
		return update(func(t *transaction) error {
			t.staleness.Comparisons = results
			return change(t)
		})
	})
}

func (v *Volume) haveSameData(a, b *record.Version) bool { return v.contents.HaveSameData(a, b) }

func isSameVersion(a, b *record.Version) bool {
	return a.GetSaveId() == b.GetSaveId() || namespace.HaveSameContent(a, b)
}

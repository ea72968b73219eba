package scale

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"sitefs/testbed/workload"
)

// bulkCase is work that one device does to each sheet of a directory, from the last sheet to the first.
type bulkCase struct {
	// hasSheets means that the sheets exist and are stored beforehand.
	hasSheets bool
	// programCount is the number of the device's programs whose steps overlap.
	programCount int
	change       func(ctx context.Context, d *bulkDirectory, index int) error
}

const archiveDirectory = "archive"

var bulkCases = map[string]bulkCase{
	"copy": {false, 1, func(ctx context.Context, d *bulkDirectory, index int) error {
		return d.saveFile(ctx, formatSheetName(index), workload.StyleInPlace)
	}},
	"logged-copy": {false, 1, func(ctx context.Context, d *bulkDirectory, index int) error {
		return errors.Join(d.saveFile(ctx, formatSheetName(index), workload.StyleInPlace), d.saveFile(ctx, "plot.log", workload.StyleInPlace))
	}},
	"backups": {true, 2, func(ctx context.Context, d *bulkDirectory, index int) error {
		return d.saveFile(ctx, formatSheetName(index), workload.StyleBackup)
	}},
	"archive": {true, 4, func(ctx context.Context, d *bulkDirectory, index int) error {
		name := formatSheetName(index)
		return errors.Join(d.renameFile(ctx, name, path.Join(archiveDirectory, name)), d.saveFile(ctx, name, workload.StyleInPlace))
	}},
	"renumber": {true, 1, func(ctx context.Context, d *bulkDirectory, index int) error {
		return d.renameFile(ctx, formatSheetName(index), formatSheetName(index+1))
	}},
	"swap": {true, 1, func(ctx context.Context, d *bulkDirectory, index int) error {
		if index%2 == 0 {
			return nil
		}
		const temporaryName = "exchange.dwg"
		first, second := formatSheetName(index), formatSheetName(index-1)
		return errors.Join(d.renameFile(ctx, first, temporaryName), d.renameFile(ctx, second, first), d.renameFile(ctx, temporaryName, second))
	}},
}

// ListBulkCases returns the values of BulkOptions.Case.
func ListBulkCases() []string { return slices.Sorted(maps.Keys(bulkCases)) }

func formatSheetName(index int) string { return fmt.Sprintf("A%06d.dwg", index) }

package scale

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/cloudsoda/go-smb2"

	"sitefs/internal/platform"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	minSheetBytes        = 512
	sheetReadConcurrency = 64
)

// bulkDirectory is a directory that one device changes, with the files that it must then hold.
type bulkDirectory struct {
	root   string
	client *smbclient.Client

	mu       sync.Mutex
	expected map[string]workload.Version
	// saveCount gives each version its own size, so that a listing identifies it.
	saveCount int64
	// collidingEdit, if set, is another office's edit. It may have any name, and its base may be gone.
	collidingEdit, collidingBase workload.Version
}

func (d *bulkDirectory) newVersion() workload.Version {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.saveCount++
	return workload.NewVersion(minSheetBytes + d.saveCount)
}

func (d *bulkDirectory) saveFile(ctx context.Context, name string, style workload.SaveStyle) error {
	version := d.newVersion()
	d.mu.Lock()
	if style == workload.StyleBackup {
		d.expected[workload.ReplaceExtension(name, ".bak")] = d.expected[name]
	}
	d.expected[name] = version
	d.mu.Unlock()
	return workload.Write(ctx, d.client, path.Join(d.root, name), style, version.GenerateContent())
}

func (d *bulkDirectory) renameFile(ctx context.Context, source, destination string) error {
	d.mu.Lock()
	d.expected[destination] = d.expected[source]
	delete(d.expected, source)
	d.mu.Unlock()
	return d.client.Run(ctx, convergenceTimeout, func(share *smb2.Share) error {
		return share.Rename(path.Join(d.root, source), path.Join(d.root, destination))
	})
}

// editSheet makes the colliding edit through the client of another office.
func (d *bulkDirectory) editSheet(ctx context.Context, client *smbclient.Client, name string) (err error) {
	if d.collidingBase, err = workload.ReadVersion(ctx, client, path.Join(d.root, name)); err != nil {
		return err
	}
	d.collidingEdit = d.newVersion()
	return workload.Write(ctx, client, path.Join(d.root, name), workload.StyleInPlace, d.collidingEdit.GenerateContent())
}

// checkListing returns the version that each file at the site of client must have, or an error if its listing is not the final one.
func (d *bulkDirectory) checkListing(ctx context.Context, client *smbclient.Client) (map[string]workload.Version, error) {
	sizes := map[string]int64{}
	if err := listSizes(ctx, client, d.root, ".", sizes); err != nil {
		return nil, err
	}
	listed, missingBySize := map[string]workload.Version{}, map[int64]workload.Version{}
	for _, version := range d.expected {
		missingBySize[version.SizeBytes] = version
	}
	hasCollision := d.collidingEdit.ID != 0
	if hasCollision {
		missingBySize[d.collidingEdit.SizeBytes] = d.collidingEdit
	}
	misnamedCount := 0
	for name, size := range sizes {
		version, isExpected := missingBySize[size]
		if !isExpected {
			return nil, fmt.Errorf("%s/%s has %d bytes, expected the size of a current version that no other file has", d.root, name, size)
		}
		if version != d.expected[name] && version != d.collidingEdit && version != d.collidingBase {
			misnamedCount++
		}
		listed[name] = version
		delete(missingBySize, size)
	}
	delete(missingBySize, d.collidingBase.SizeBytes)
	// The sheet that was to take the edited one's name may become the conflict copy.
	if len(missingBySize) > 0 || misnamedCount > 1 || misnamedCount == 1 && !hasCollision {
		return nil, fmt.Errorf("%s lacks %d versions and has %d under other names than expected", d.root, len(missingBySize), misnamedCount)
	}
	return listed, nil
}

// verifyContents compares every byte of every file at the site of client.
func (d *bulkDirectory) verifyContents(ctx context.Context, client *smbclient.Client) error {
	listed, err := d.checkListing(ctx, client)
	if err != nil {
		return err
	}
	names := slices.Collect(maps.Keys(listed))
	return platform.ForEach(ctx, platform.System{}, len(names), sheetReadConcurrency, func(ctx context.Context, index int) error {
		actual, err := workload.ReadVersion(ctx, client, path.Join(d.root, names[index]))
		if expected := listed[names[index]]; err == nil && actual != expected {
			return fmt.Errorf("%s/%s has version %v, expected %v", d.root, names[index], actual, expected)
		}
		return err
	})
}

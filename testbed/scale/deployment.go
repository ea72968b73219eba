package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	volumePrefix     = ".sitefs/"
	operationTimeout = time.Minute
	// readyTimeout bounds a wait for a site, far beyond any target.
	readyTimeout = 30 * time.Minute
)

// deployment is a cluster of the firm profile with one store node by default, and direct access to its bucket.
type deployment struct {
	*cluster.Cluster
	options cluster.Options
	bucket  *s3store.Store
	store   objectstore.Store
	clients []*smbclient.Client
}

// launchDeployment starts a cluster in the new subdirectory name of options.Directory.
func launchDeployment(ctx context.Context, options cluster.Options, name string, siteCount int) (*deployment, error) {
	options.Directory = filepath.Join(options.Directory, name)
	options.Profile, options.SiteCount, options.StoreNodeCount = "firm", siteCount, cmp.Or(options.StoreNodeCount, 1)
	if err := errors.Join(os.MkdirAll(filepath.Dir(options.Directory), 0o700), os.Mkdir(options.Directory, 0o700)); err != nil {
		return nil, err
	}
	running, err := cluster.Launch(ctx, options)
	if err != nil {
		return nil, err
	}
	bucket, err := openBucket(ctx, running.Store())
	if err != nil {
		running.Stop()
		return nil, err
	}
	d := &deployment{Cluster: running, options: options, bucket: bucket, store: objectstore.WithPrefix(bucket, volumePrefix)}
	for siteIndex := range siteCount {
		d.clients = append(d.clients, running.Description().NewClient(siteIndex))
	}
	return d, nil
}

func openBucket(ctx context.Context, access cluster.StoreAccess) (*s3store.Store, error) {
	return s3store.New(ctx, s3store.Config{
		Endpoints: []string{"http://" + access.Addresses[0]}, Region: "us-east-1", Bucket: access.Bucket, PathStyle: true,
		AccessKeyID: access.AccessKey, SecretAccessKey: access.SecretKey, StallTimeout: operationTimeout,
	})
}

// stop ends the cluster. It removes the directory unless the run, whose error is in *result, failed.
func (d *deployment) stop(result *error) {
	*result = errors.Join(*result, d.CheckForCrashes())
	for _, client := range d.clients {
		client.Close()
	}
	d.bucket.Close()
	d.Stop()
	if *result == nil {
		*result = os.RemoveAll(d.options.Directory)
	} else {
		*result = fmt.Errorf("%w (logs and data are in %s)", *result, d.options.Directory)
	}
}

func (d *deployment) listSiteNames() (names []string) {
	for _, site := range d.Description().Sites {
		names = append(names, site.Name)
	}
	return names
}

func (d *deployment) applyToAll(ctx context.Context, action cluster.Action, names []string) error {
	for _, name := range names {
		if err := d.ApplyFault(ctx, action, name); err != nil {
			return err
		}
	}
	return nil
}

// startSite is cluster.Start for a site that may need longer than the cluster's start timeout.
func (d *deployment) startSite(ctx context.Context, siteIndex int, action cluster.Action, file treeFile) (time.Duration, error) {
	name, start := cluster.FormatSiteName(siteIndex), time.Now()
	if err := d.ApplyFault(ctx, action, name); err != nil && d.GetProcessID(name) == 0 {
		return 0, err
	}
	err := d.waitForFile(ctx, siteIndex, file)
	return time.Since(start), err
}

func (d *deployment) waitForFile(ctx context.Context, siteIndex int, file treeFile) error {
	return workload.WaitForSize(ctx, d.clients[siteIndex], file.getPath(), file.size, readyTimeout)
}

// checkFile looks file up over SMB and checks its size.
func checkFile(ctx context.Context, client *smbclient.Client, file treeFile) error {
	return client.Run(ctx, operationTimeout, func(share *smb2.Share) error {
		information, err := share.Stat(file.getPath())
		if err == nil && information.Size() != file.size {
			return fmt.Errorf("%s has %d bytes, expected %d", file.getPath(), information.Size(), file.size)
		}
		return err
	})
}

func (d *deployment) measureIndexBytes(siteIndex int) (sizeBytes int64, err error) {
	directory := filepath.Join(d.options.Directory, cluster.FormatSiteName(siteIndex), "data", "index")
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && path != directory {
			return fs.SkipDir // A snapshot that is being written has hard links to the same tables.
		}
		if information, err := entry.Info(); err == nil { // A compaction may have removed the file.
			sizeBytes += information.Size()
		}
		return nil
	})
	return sizeBytes, err
}

// readPeakResidentBytes returns the highest resident memory that the site's process has had.
func (d *deployment) readPeakResidentBytes(siteIndex int) (int64, error) {
	return readProcessPeakBytes(d.GetProcessID(cluster.FormatSiteName(siteIndex)))
}

func readProcessPeakBytes(processID int) (int64, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	if err != nil {
		return 0, err
	}
	var kibibytes int64
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(line, &kibibytes)
	return kibibytes << 10, err
}

// buildVolume calls build while no node follows the feed. The gateways are killed and stay so.
// The caller closes the builder.
func (d *deployment) buildVolume(ctx context.Context, build func(*builder) error) (*builder, error) {
	sequencers := d.listSequencerNames()
	if err := d.applyToAll(ctx, cluster.Kill, append(d.listSiteNames(), sequencers...)); err != nil {
		return nil, err
	}
	builder, err := openBuilder(filepath.Join(d.options.Directory, "builder"), d.store, d.options.Logger)
	if err != nil {
		return nil, err
	}
	if err = build(builder); err == nil {
		err = d.applyToAll(ctx, cluster.Start, sequencers)
	}
	if err != nil {
		return nil, errors.Join(err, builder.close())
	}
	return builder, nil
}

// storeNamespace is buildVolume for a generated namespace, which becomes the volume's snapshot.
func (d *deployment) storeNamespace(ctx context.Context, fileCount int, report *Report) (opened *builder, tree *generator, err error) {
	opened, err = d.buildVolume(ctx, func(b *builder) (err error) {
		tree, err = storeNamespace(ctx, b.store, fileCount, report)
		return err
	})
	return opened, tree, err
}

func (d *deployment) listSequencerNames() (names []string) {
	for index := range d.Description().Sequencers {
		names = append(names, fmt.Sprintf("sequencer%d", index+1))
	}
	return names
}

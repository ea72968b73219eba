// Package doctor checks a site's environment and says how to fix what is wrong.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"sitefs/internal/server/config"
)

const checkTimeout = 15 * time.Second

// Severity grades a Finding.
type Severity string

// Severities, from best to worst.
const (
	SeverityOK      Severity = "ok"
	SeverityWarning Severity = "warning"
	SeverityError   Severity = "error"
)

// Finding is the result of one check.
type Finding struct {
	Check    string   `json:"check"`
	Severity Severity `json:"severity"`
	Detail   string   `json:"detail"`
	Fix      string   `json:"fix,omitempty"`
}

type check struct {
	name string
	run  func(context.Context) Finding
}

func newPass(format string, arguments ...any) Finding {
	return Finding{Severity: SeverityOK, Detail: fmt.Sprintf(format, arguments...)}
}

func newProblem(severity Severity, fix, format string, arguments ...any) Finding {
	return Finding{Severity: severity, Fix: fix, Detail: fmt.Sprintf(format, arguments...)}
}

// Run runs every check at once. It changes nothing but a few probe objects and a probe file.
func Run(ctx context.Context, configuration *config.Config) ([]Finding, error) {
	bucket, store, err := configuration.OpenStore(ctx)
	if err != nil {
		return nil, err
	}
	defer bucket.Close()
	checker := bucketChecker{bucket, store, configuration.Store}
	checks := checker.listChecks()
	checks = append(checks, check{"disk", func(context.Context) Finding { return checkDisk(configuration) }})
	checks = append(checks, checker.listLinkChecks(configuration)...)
	if len(configuration.Feed.Sequencers) == 0 {
		checks = append(checks, check{"sequencer", func(context.Context) Finding {
			return newProblem(SeverityWarning, "run `sitefs sequencer` near the bucket and set feed.sequencers", "none is configured, so saves take seconds to reach other sites")
		}})
	}
	if len(configuration.SMB.Administrators) == 0 {
		checks = append(checks, check{"administrators", func(context.Context) Finding {
			return newProblem(SeverityWarning, "set smb.administrators", "none is configured, so nobody can restrict a new volume's root or recover a directory that a user has locked")
		}})
	}
	checkContext, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	findings := make([]Finding, len(checks))
	var group sync.WaitGroup
	for index, check := range checks {
		group.Go(func() {
			findings[index] = check.run(checkContext)
			findings[index].Check = check.name
		})
	}
	group.Wait()
	return findings, ctx.Err()
}

// Magic numbers of file systems whose sync does not make data durable on this machine.
var unsafeFileSystems = map[int64]string{
	unix.TMPFS_MAGIC: "tmpfs", unix.RAMFS_MAGIC: "ramfs", unix.NFS_SUPER_MAGIC: "NFS", unix.CIFS_SUPER_MAGIC: "CIFS", unix.SMB2_SUPER_MAGIC: "SMB",
}

// maxSyncDuration is the slowest sync that keeps a save's acknowledgement unnoticeable.
const maxSyncDuration = 20 * time.Millisecond

func checkDisk(configuration *config.Config) Finding {
	directory := configuration.StateDirectory
	var status unix.Statfs_t
	err := unix.Statfs(directory, &status)
	for errors.Is(err, unix.ENOENT) && directory != filepath.Dir(directory) { // The gateway creates it.
		directory = filepath.Dir(directory)
		err = unix.Statfs(directory, &status)
	}
	var syncDuration time.Duration
	if err == nil {
		syncDuration, err = measureSync(directory)
	}
	if err != nil {
		return newProblem(SeverityError, "make state_directory writable by the gateway's user", "%s: %v", directory, err)
	}
	if name, isUnsafe := unsafeFileSystems[status.Type]; isUnsafe {
		return newProblem(SeverityError, "move state_directory to a local disk", "%s is on %s, where unstored saves are not safe", directory, name)
	}
	totalBytes, freeBytes := status.Blocks*uint64(status.Bsize), status.Bavail*uint64(status.Bsize)
	if freeBytes < humanize.GiByte {
		return newProblem(SeverityError, "free space on the disk; do not delete anything in state_directory", "%s has %s free", directory, humanize.IBytes(freeBytes))
	}
	if limit := configuration.Cache.MaxSize + configuration.Journal.MaxSize; uint64(limit) > totalBytes {
		return newProblem(SeverityWarning, "lower cache.max_size, or use a larger disk", "cache and journal may take %s and the disk holds %s, so the cache will be smaller", limit, humanize.IBytes(totalBytes))
	}
	if syncDuration > maxSyncDuration {
		return newProblem(SeverityWarning, "use an SSD for state_directory", "a sync takes %v, and every save waits for one", syncDuration)
	}
	return newPass("%s free, a sync takes %v", humanize.IBytes(freeBytes), syncDuration)
}

func measureSync(directory string) (time.Duration, error) {
	file, err := os.CreateTemp(directory, ".sitefs-doctor-")
	if err != nil {
		return 0, err
	}
	const syncCount = 5
	start := time.Now()
	for count := 0; count < syncCount && err == nil; count++ {
		_, err = file.Write(make([]byte, 4096))
		err = errors.Join(err, file.Sync())
	}
	return (time.Since(start) / syncCount).Round(10 * time.Microsecond), errors.Join(err, file.Close(), os.Remove(file.Name()))
}

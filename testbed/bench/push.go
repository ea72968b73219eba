package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/testbed/workload"
)

// The suites of this file measure which later versions reach a site that has only read a file, and how soon.

const (
	pacedSaveBytes          = 300 * mebibyte
	pacedSaveBytesPerSecond = 30 * mebibyte
	largeSavePath           = "large-save/model.rvt"
	unopenedVersionCount    = 10
)

// measureLargeSave saves by temporary name at the last site, and opens the file at the first, which has read its last version.
func (t *trial) measureLargeSave(ctx context.Context) error {
	const temporaryPath = "large-save/4F1A9C.tmp"
	writer, reader := t.Description.NewClient(len(t.Description.Sites)-1), t.Description.NewClient(0)
	defer writer.Close()
	defer reader.Close()
	content, stopInvalidation := workload.NewVersion(pacedSaveBytes-1).GenerateContent(), t.keepCachesFresh(ctx)
	err := errors.Join(workload.CreateDirectories(ctx, writer, "large-save"), workload.Write(ctx, writer, largeSavePath, workload.StyleRename, content))
	if err == nil {
		err = workload.WaitForContent(ctx, reader, largeSavePath, content, uploadTimeout)
	}
	if stopInvalidation(); err != nil {
		return err
	}
	t.waitForIdleLinks(ctx)
	content = workload.NewVersion(pacedSaveBytes).GenerateContent()
	meter, start := workload.StartUsageMeter(ctx, t.Description), time.Now()
	if err := writer.Run(ctx, uploadTimeout, func(share *smb2.Share) error {
		return errors.Join(writeAtRate(ctx, share, temporaryPath, content), share.Rename(temporaryPath, largeSavePath))
	}); err != nil {
		return err
	}
	acknowledgedAt := time.Now()
	if err := workload.WaitForSize(ctx, reader, largeSavePath, pacedSaveBytes, uploadTimeout); err != nil {
		return err
	}
	t.addValue("acknowledgement, s", acknowledgedAt.Sub(start).Seconds())
	t.addValue("until the new size shows, s", time.Since(acknowledgedAt).Seconds())
	readAt, oldVersionCount, err := t.readLargeSave(ctx, content)
	if err != nil {
		return err
	}
	t.addValue("save-to-open, s", readAt.Sub(acknowledgedAt).Seconds())
	t.addValue("opens that got the old version", float64(oldVersionCount))
	start = time.Now()
	if readAt, _, err = t.readLargeSave(ctx, content); err != nil {
		return err
	}
	t.addValue("a second read, s", readAt.Sub(start).Seconds())
	receivedBytes, err := t.countReceivedBytes(ctx, meter, 0)
	t.addValue("received, MiB", float64(receivedBytes)/mebibyte)
	return err
}

// writeAtRate writes content at pacedSaveBytesPerSecond.
func writeAtRate(ctx context.Context, share *smb2.Share, filePath string, content []byte) error {
	file, err := share.Create(filePath)
	if err != nil {
		return err
	}
	for offset, start := 0, time.Now(); offset < len(content) && err == nil; offset += mebibyte {
		workload.Sleep(ctx, time.Until(start.Add(time.Duration(offset)*time.Second/pacedSaveBytesPerSecond)))
		_, err = file.Write(content[offset:min(offset+mebibyte, len(content))])
	}
	return errors.Join(err, file.Close())
}

// readLargeSave reads largeSavePath at the first site, with the smbclient program, until it has the expected bytes.
func (t *trial) readLargeSave(ctx context.Context, expected []byte) (readAt time.Time, oldVersionCount int, err error) {
	const outputName = "large-save"
	defer os.Remove(filepath.Join(t.directory, outputName))
	err = workload.WaitUntil(ctx, workload.OperationTimeout, func() error {
		_, err := t.Description.GetEndpoint(0).RunProgram(ctx, t.directory, "get "+largeSavePath+" "+outputName)
		if readAt = time.Now(); err != nil {
			return err
		}
		actual, err := os.ReadFile(filepath.Join(t.directory, outputName))
		if err == nil && !bytes.Equal(actual, expected) {
			oldVersionCount++
			err = fmt.Errorf("%s has %d bytes that differ from the %d saved", largeSavePath, len(actual), len(expected))
		}
		return err
	})
	return readAt, oldVersionCount, err
}

func (t *trial) countReceivedBytes(ctx context.Context, meter *workload.UsageMeter, siteIndex int) (int64, error) {
	t.waitForIdleLinks(ctx)
	usage := meter.Finish(ctx)
	if len(usage.Links) != len(t.Description.Sites) {
		return 0, fmt.Errorf("link counters are missing: %v", usage.Gaps)
	}
	return usage.Links[siteIndex].ReceivedBytes, nil
}

// measureUnopenedVersions counts what the last site receives of the later versions of a file that it has read once.
func (t *trial) measureUnopenedVersions(ctx context.Context) (err error) {
	for index, row := range []struct {
		label                string
		sizeBytes, readBytes int64
	}{
		{"700 kB file", 700_000, 700_000},
		{"12 MiB file", 12 * mebibyte, 12 * mebibyte},
		{"header of a 12 MiB file", 12 * mebibyte, 64 << 10},
	} {
		file := newProjectFile(fmt.Sprintf("unopened%d/plan.dwg", index), row.sizeBytes)
		err = errors.Join(err, t.countUnopenedVersions(ctx, row.label, file, row.readBytes))
	}
	return err
}

func (t *trial) countUnopenedVersions(ctx context.Context, label string, file projectFile, readBytes int64) error {
	if err := t.saveFiles(ctx, []projectFile{file}); err != nil {
		return err
	}
	writer, reader := t.Description.NewClient(0), t.Description.NewClient(t.getColdSiteIndex())
	defer writer.Close()
	defer reader.Close()
	content := file.version.GenerateContent()
	if err := reader.Run(ctx, uploadTimeout, func(share *smb2.Share) error { return readRanges(share, file.path, content, readBytes, 0) }); err != nil {
		return err
	}
	t.waitForIdleLinks(ctx)
	meter := workload.StartUsageMeter(ctx, t.Description)
	for range unopenedVersionCount {
		content = workload.NewVersion(int64(len(content)) + 1).GenerateContent()
		if err := workload.Write(ctx, writer, file.path, workload.StyleRename, content); err != nil {
			return err
		}
		workload.Sleep(ctx, time.Second)
	}
	receivedBytes, err := t.countReceivedBytes(ctx, meter, t.getColdSiteIndex())
	if err != nil {
		return err
	}
	t.addValue(fmt.Sprintf("%s: versions received, of %d", label, unopenedVersionCount), float64(receivedBytes)/float64(file.sizeBytes))
	return workload.WaitForContent(ctx, reader, file.path, content, workload.OperationTimeout)
}

package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const rewritePath = "rewrite/model.rvt"

// rewriteReader reads rewritePath at one site, checks it and returns the time at which the read ended.
type rewriteReader func(ctx context.Context, siteIndex int, expected []byte) (time.Time, error)

// measureRewrite saves a 100 MiB file again, with 1 MiB inserted at an unaligned offset, once for each
// of two clients: go-smb2 has one request in flight, and the smbclient program several, like Windows.
func (t *trial) measureRewrite(ctx context.Context) error {
	sessions, err := workload.ConnectSessions(ctx, t.Description, 1)
	if err != nil {
		return err
	}
	defer sessions.Close()
	clients := slices.Concat(sessions...)
	content := make([]byte, 100*mebibyte)
	_, _ = rand.Read(content)
	stopInvalidation := t.keepCachesFresh(ctx)
	err = distributeContent(ctx, clients, rewritePath, content)
	stopInvalidation()
	if err != nil {
		return err
	}
	t.waitForIdleLinks(ctx)
	readSerially := func(ctx context.Context, siteIndex int, expected []byte) (time.Time, error) {
		err := workload.WaitForContent(ctx, clients[siteIndex], rewritePath, expected, workload.VisibilityTimeout)
		return time.Now(), err
	}
	for index, reader := range []rewriteReader{readSerially, t.readWithProgram} {
		insertion := make([]byte, mebibyte+777)
		_, _ = rand.Read(insertion)
		content = slices.Insert(content, (50-20*index)*mebibyte+12345, insertion...)
		if err := t.measureInsertion(ctx, clients, content, []string{"go-smb2", "smbclient"}[index], reader); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) readWithProgram(ctx context.Context, siteIndex int, expected []byte) (readAt time.Time, err error) {
	outputName := "rewrite" + strconv.Itoa(siteIndex)
	err = workload.WaitUntil(ctx, workload.VisibilityTimeout, func() error {
		_, err := t.Description.GetEndpoint(siteIndex).RunProgram(ctx, t.directory, "get "+rewritePath+" "+outputName)
		if readAt = time.Now(); err != nil {
			return err
		}
		defer os.Remove(filepath.Join(t.directory, outputName))
		actual, err := os.ReadFile(filepath.Join(t.directory, outputName))
		if err == nil && !bytes.Equal(actual, expected) {
			err = fmt.Errorf("%s has the expected size but other content", rewritePath)
		}
		return err
	})
	return readAt, err
}

// measureInsertion saves content at the first site and reads it at all others.
func (t *trial) measureInsertion(ctx context.Context, clients []*smbclient.Client, content []byte, readerName string, read rewriteReader) error {
	meter, start := workload.StartUsageMeter(ctx, t.Description), time.Now()
	if err := workload.Write(ctx, clients[0], rewritePath, workload.StyleRename, content); err != nil {
		return err
	}
	acknowledgedAt := time.Now()
	listedTimes, readTimes := make([]time.Duration, len(clients)), make([]time.Duration, len(clients))
	var readers errgroup.Group
	for siteIndex := 1; siteIndex < len(clients); siteIndex++ {
		readers.Go(func() error {
			err := workload.WaitForSize(ctx, clients[siteIndex], rewritePath, int64(len(content)), workload.VisibilityTimeout)
			readAt := time.Now()
			if listedTimes[siteIndex] = readAt.Sub(acknowledgedAt); err == nil {
				readAt, err = read(ctx, siteIndex, content)
			}
			readTimes[siteIndex] = readAt.Sub(acknowledgedAt)
			return err
		})
	}
	err := readers.Wait()
	t.addBoundedValue(readerName+": save-to-open at the slowest site, s", slices.Max(readTimes).Seconds(), err != nil)
	t.addBoundedValue(readerName+": until the new size shows there, s", slices.Max(listedTimes).Seconds(), err != nil)
	if err == nil {
		rereadStart := time.Now()
		var readAt time.Time
		readAt, err = read(ctx, len(clients)-1, content)
		t.addBoundedValue(readerName+": a second read, s", readAt.Sub(rereadStart).Seconds(), err != nil)
	}
	if err != nil {
		t.addNote(err, false)
	}
	t.addValue("acknowledgement, s", acknowledgedAt.Sub(start).Seconds())
	t.waitForIdleLinks(ctx)
	usage := meter.Finish(ctx)
	if len(usage.Links) != len(clients) {
		return fmt.Errorf("link counters are missing: %v", usage.Gaps)
	}
	t.addValue("sent by the saving site, MiB", float64(usage.Links[0].SentBytes)/mebibyte)
	t.addValue("received per reading site, MiB", float64(usage.SumLinks().ReceivedBytes-usage.Links[0].ReceivedBytes)/float64(len(clients)-1)/mebibyte)
	return nil
}

// waitForIdleLinks waits, for at most a minute, for a second with under 256 KiB of traffic.
func (t *trial) waitForIdleLinks(ctx context.Context) {
	workload.WaitForIdleLinks(ctx, t.Description, 256<<10, time.Minute)
}

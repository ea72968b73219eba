package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/cluster"
	"sitefs/testbed/store"
	"sitefs/testbed/workload"
)

// In SuiteBytes the last site, which is the most distant, makes a change, and the first site reads the result.

// fileSet holds the content of files by path.
type fileSet map[string][]byte

// bytesCase is one change whose traffic SuiteBytes counts.
type bytesCase struct {
	// existing are saved beforehand at the saving site, or with isForeign at the reading site. The other
	// of the two then reads them, unless isUncached.
	existing              fileSet
	isForeign, isUncached bool
	// change runs at the saving site. Afterwards every site must have expected.
	change   func(ctx context.Context, share *smb2.Share) error
	expected fileSet
	// referenceBytes is what the traffic is compared with, and referenceName says what that is.
	referenceBytes int
	referenceName  string
}

// linkRates are bytes a second at the saving and the reading site.
type linkRates struct{ sent, receivedBySaver, received float64 }

func (t *trial) measureBytes(ctx context.Context) (err error) {
	defer t.keepCachesFresh(ctx)()
	t.waitForIdleLinks(ctx)
	meter := workload.StartUsageMeter(ctx, t.Description)
	workload.Sleep(ctx, 3*time.Second)
	usage := meter.Finish(ctx)
	if len(usage.Links) != len(t.Description.Sites) {
		return fmt.Errorf("link counters are missing: %v", usage.Gaps)
	}
	saver := usage.Links[t.getColdSiteIndex()]
	idle := linkRates{float64(saver.SentBytes) / usage.Seconds, float64(saver.ReceivedBytes) / usage.Seconds, float64(usage.Links[0].ReceivedBytes) / usage.Seconds}
	t.addValue("idle traffic, which is subtracted: sent, kB/s", idle.sent/1000)
	fileRows, err := listFileCases(t.options.BytesDirectory)
	if err != nil {
		return err
	}
	for index, row := range append(t.listBytesCases(), fileRows...) {
		if pattern := t.options.BytesPattern; pattern != nil && !pattern.MatchString(row.name) {
			continue
		}
		random := rand.New(rand.NewPCG(t.options.Seed, uint64(t.round)<<16+uint64(index)))
		if caseErr := t.measureBytesCase(ctx, row.name, row.generate(random, fmt.Sprintf("bytes%d", index)), idle); caseErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", row.name, caseErr))
		}
	}
	return err
}

func (t *trial) measureBytesCase(ctx context.Context, name string, c bytesCase, idle linkRates) error {
	saverIndex := t.getColdSiteIndex()
	if err := t.distributeFiles(ctx, c); err != nil {
		return err
	}
	t.waitForIdleLinks(ctx)
	meter, earlierStoredBytes := workload.StartUsageMeter(ctx, t.Description), t.countStoredBytes(ctx)
	if _, err := t.runPass(ctx, saverIndex, uploadTimeout, func(share *smb2.Share) error { return c.change(ctx, share) }); err != nil {
		return err
	}
	acknowledgedAt := time.Now()
	if err := t.waitForFiles(ctx, 0, c.expected); err != nil {
		return err
	}
	t.addValue(name+": save-to-open, s", time.Since(acknowledgedAt).Seconds())
	t.waitForIdleLinks(ctx)
	usage := meter.Finish(ctx)
	if len(usage.Links) != len(t.Description.Sites) {
		return fmt.Errorf("link counters are missing: %v", usage.Gaps)
	}
	addShare := func(quantity string, totalBytes int64, idleRate float64) {
		t.addValue(fmt.Sprintf("%s: %s, %%", name, quantity), 100*max(0, float64(totalBytes)-idleRate*usage.Seconds)/float64(c.referenceBytes))
	}
	t.addValue(fmt.Sprintf("%s: %s, kB", name, c.referenceName), float64(c.referenceBytes)/1000)
	addShare("sent", usage.Links[saverIndex].SentBytes, idle.sent)
	addShare("received", usage.Links[0].ReceivedBytes, idle.received)
	if c.isUncached {
		addShare("received by the saving site", usage.Links[saverIndex].ReceivedBytes, idle.receivedBySaver)
	}
	if t.system.IsSitefs {
		addShare("stored", t.countStoredBytes(ctx)-earlierStoredBytes, 0)
	}
	// Only a site that has cached nothing shows that the bucket has every byte.
	return errors.Join(t.waitForFiles(ctx, saverIndex, c.expected), t.waitForFiles(ctx, saverIndex/2, c.expected))
}

// distributeFiles creates the directories of c, and saves and caches c.existing.
func (t *trial) distributeFiles(ctx context.Context, c bytesCase) error {
	writerIndex, readerIndex := t.getColdSiteIndex(), 0
	if c.isForeign {
		writerIndex, readerIndex = readerIndex, writerIndex
	}
	if _, err := t.runPass(ctx, writerIndex, uploadTimeout, func(share *smb2.Share) (err error) {
		for _, filePath := range slices.Concat(c.existing.listPaths(), c.expected.listPaths()) {
			err = errors.Join(err, share.MkdirAll(path.Dir(filePath), 0o755))
		}
		return errors.Join(err, c.existing.write(share))
	}); err != nil {
		return err
	}
	if !c.isUncached {
		return t.waitForFiles(ctx, readerIndex, c.existing)
	}
	client := t.Description.NewClient(readerIndex)
	defer client.Close()
	for filePath, content := range c.existing {
		if err := workload.WaitForSize(ctx, client, filePath, int64(len(content)), uploadTimeout); err != nil {
			return err
		}
	}
	return nil
}

func (s fileSet) listPaths() []string { return slices.Sorted(maps.Keys(s)) }

func (s fileSet) write(share *smb2.Share) error {
	for _, filePath := range s.listPaths() {
		if err := share.WriteFile(filePath, s[filePath], 0o644); err != nil {
			return err
		}
	}
	return nil
}

// waitForFiles reads files at a site until every byte is the expected one.
func (t *trial) waitForFiles(ctx context.Context, siteIndex int, files fileSet) error {
	client := t.Description.NewClient(siteIndex)
	defer client.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for _, filePath := range files.listPaths() {
		group.Go(func() error {
			return workload.WaitForContent(ctx, client, filePath, files[filePath], workload.OperationTimeout)
		})
	}
	return group.Wait()
}

// countStoredBytes returns the size of all entry objects and packs that have been put.
func (t *trial) countStoredBytes(ctx context.Context) (totalBytes int64) {
	for _, address := range t.Description.StoreAddresses {
		var response store.Counts
		if err := cluster.FetchJSON(ctx, "http://"+address+"/_testbed/counts", &response); err != nil {
			t.addNote(err, true)
		}
		for _, count := range response.Counts {
			if strings.HasPrefix(count.Type, "put") && (strings.Contains(count.Prefix, "/entries") || strings.Contains(count.Prefix, "/packs")) {
				totalBytes += count.RequestBytes
			}
		}
	}
	return totalBytes
}

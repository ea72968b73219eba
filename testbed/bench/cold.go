package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

// In the suites of this file the first site saves, and the last, which is the most distant, reads what it has never cached.

// uploadTimeout bounds the saving of a generated project, and its arrival at the other sites.
const uploadTimeout = 10 * time.Minute

// readPass reads through share, one request after another, and checks every byte.
type readPass func(share *smb2.Share) error

// newRandom returns the same generator for every system in one round.
func (t *trial) newRandom() *rand.Rand { return rand.New(rand.NewPCG(t.options.Seed, uint64(t.round))) }

func (t *trial) getColdSiteIndex() int { return len(t.Description.Sites) - 1 }

func (t *trial) measureColdReferences(ctx context.Context) error {
	random := t.newRandom()
	files := generateEqualFiles(random, generateDirectories(random, "projects/references", 6), 300, 64<<10)
	if err := t.saveFiles(ctx, files); err != nil {
		return err
	}
	return t.measureColdPass(ctx, "", sumSizes(files), newFilesPass(shuffleFiles(random, files)))
}

func (t *trial) measureColdTree(ctx context.Context) error {
	const root = "projects/tree"
	random := t.newRandom()
	files := generateEqualFiles(random, generateDirectories(random, root, 50+random.IntN(100)), 2000, 64<<10)
	if err := t.saveFiles(ctx, files); err != nil {
		return err
	}
	return t.measureColdPass(ctx, "", sumSizes(files), func(share *smb2.Share) error {
		unread := map[string]projectFile{}
		for _, file := range files {
			unread[file.path] = file
		}
		err := readTree(share, root, unread)
		if err == nil && len(unread) > 0 {
			err = fmt.Errorf("the listings of %s lack %d files", root, len(unread))
		}
		return err
	})
}

// readTree reads directory in the order of its listings, and removes its files from unread.
func readTree(share *smb2.Share, directory string, unread map[string]projectFile) error {
	entries, err := share.ReadDir(directory)
	for index := 0; index < len(entries) && err == nil; index++ {
		entryPath := path.Join(directory, entries[index].Name())
		if file, isExpected := unread[entryPath]; isExpected {
			delete(unread, entryPath)
			err = readFile(share, file)
		} else {
			err = readTree(share, entryPath, unread)
		}
	}
	return err
}

// measureColdProject opens a document and its references. With wasOpened, the second site has done so before.
func (t *trial) measureColdProject(ctx context.Context, wasOpened bool) error {
	random, root := t.newRandom(), "projects/"+string(t.suite)
	files, references := generateProject(random, root, t.options.ProjectBytes, 0.1)
	library, libraryReferences := generateProject(random, "library/"+string(t.suite), t.options.ProjectBytes/10, 0.1)
	document := newProjectFile(path.Dir(references[0].path)+"/document.dwg", 2*mebibyte)
	if err := t.saveFiles(ctx, slices.Concat(files, library, []projectFile{document})); err != nil {
		return err
	}
	opened := slices.Insert(shuffleFiles(random, slices.Concat(references, libraryReferences)), 0, document)
	if wasOpened {
		if _, err := t.runPass(ctx, min(1, t.getColdSiteIndex()-1), uploadTimeout, newFilesPass(opened)); err != nil {
			return err
		}
		workload.Sleep(ctx, workload.VisibilityTimeout)
	}
	t.addValue("files opened", float64(len(opened)))
	return t.measureColdPass(ctx, "", sumSizes(opened), newFilesPass(opened))
}

func (t *trial) measureColdModel(ctx context.Context) error {
	const readCount, readBytes = 200, 64 << 10
	model := newProjectFile("projects/model/model.rvt", t.options.ProjectBytes/4)
	if err := t.saveFiles(ctx, []projectFile{model}); err != nil {
		return err
	}
	expected := model.version.GenerateContent()
	return t.measureColdPass(ctx, "", readCount*readBytes, func(share *smb2.Share) error {
		random, offsets := t.newRandom(), make([]int64, readCount)
		for index := range offsets {
			offsets[index] = random.Int64N(model.sizeBytes - readBytes)
		}
		return readRanges(share, model.path, expected, readBytes, offsets...)
	})
}

// measureColdBrowsing measures the downloads that reads cause which no others follow.
func (t *trial) measureColdBrowsing(ctx context.Context) error {
	const headerBytes = 32 << 10
	random := t.newRandom()
	files, _ := generateProject(random, "projects/stray", t.options.ProjectBytes/10, 0)
	photos := slices.Concat(generateEqualFiles(random, []string{"projects/photos"}, 20, 900<<10), generateEqualFiles(random, []string{"projects/photos"}, 20, 4*mebibyte))
	stray := newProjectFile(path.Dir(files[0].path)+"/stray.dwg", 100<<10)
	if err := t.saveFiles(ctx, slices.Concat(files, photos, []projectFile{stray})); err != nil {
		return err
	}
	if err := t.measureColdPass(ctx, "one open: ", stray.sizeBytes, newFilesPass([]projectFile{stray})); err != nil {
		return err
	}
	return t.measureColdPass(ctx, "headers: ", int64(len(photos))*headerBytes, func(share *smb2.Share) (err error) {
		for index := 0; index < len(photos) && err == nil; index++ {
			err = readRanges(share, photos[index].path, photos[index].version.GenerateContent(), headerBytes, 0)
		}
		return err
	})
}

func newFilesPass(files []projectFile) readPass {
	return func(share *smb2.Share) (err error) {
		for index := 0; index < len(files) && err == nil; index++ {
			err = readFile(share, files[index])
		}
		return err
	}
}

func readFile(share *smb2.Share, file projectFile) error {
	actual, err := share.ReadFile(file.path)
	if err == nil && !bytes.Equal(actual, file.version.GenerateContent()) {
		err = fmt.Errorf("%s has %d bytes that differ from the %d saved", file.path, len(actual), file.sizeBytes)
	}
	return err
}

// readRanges reads sizeBytes at each of offsets through one handle.
func readRanges(share *smb2.Share, filePath string, expected []byte, sizeBytes int64, offsets ...int64) error {
	file, err := share.Open(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	actual := make([]byte, sizeBytes)
	for _, offset := range offsets {
		if _, err := file.ReadAt(actual, offset); err != nil {
			return err
		}
		if !bytes.Equal(actual, expected[offset:offset+sizeBytes]) {
			return fmt.Errorf("%s differs from its save at offset %d", filePath, offset)
		}
	}
	return nil
}

// saveFiles saves files at the first site, and waits until the other sites show them all.
func (t *trial) saveFiles(ctx context.Context, files []projectFile) error {
	defer t.keepCachesFresh(ctx)()
	for siteIndex := range t.Description.Sites {
		if err := t.saveOrAwaitFiles(ctx, siteIndex, files); err != nil {
			return err
		}
	}
	t.waitForIdleLinks(ctx)
	return nil
}

func (t *trial) saveOrAwaitFiles(ctx context.Context, siteIndex int, files []projectFile) error {
	client := t.Description.NewClient(siteIndex)
	defer client.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	isCreated := map[string]bool{}
	for _, file := range files {
		if directory := path.Dir(file.path); siteIndex == 0 && !isCreated[directory] {
			if err := client.Run(ctx, uploadTimeout, func(share *smb2.Share) error { return share.MkdirAll(directory, 0o755) }); err != nil {
				return errors.Join(group.Wait(), err)
			}
			isCreated[directory] = true
		}
		group.Go(func() error {
			if siteIndex > 0 {
				return workload.WaitForSize(ctx, client, file.path, file.sizeBytes, uploadTimeout)
			}
			return client.Run(ctx, uploadTimeout, func(share *smb2.Share) error {
				return share.WriteFile(file.path, file.version.GenerateContent(), 0o644)
			})
		})
	}
	return group.Wait()
}

// runPass times pass on a new workstation, without its logon.
func (t *trial) runPass(ctx context.Context, siteIndex int, timeout time.Duration, pass readPass) (time.Duration, error) {
	client := t.Description.NewClient(siteIndex)
	defer client.Close()
	if err := client.Connect(ctx, startTimeout); err != nil {
		return 0, err
	}
	start := time.Now()
	err := client.Run(ctx, timeout, pass)
	return time.Since(start), err
}

// measureColdPass times pass, which reads neededBytes, twice. The download counts until the link is idle.
func (t *trial) measureColdPass(ctx context.Context, label string, neededBytes int64, pass readPass) error {
	siteIndex := t.getColdSiteIndex()
	meter := workload.StartUsageMeter(ctx, t.Description)
	coldDuration, err := t.runPass(ctx, siteIndex, t.options.ColdTimeout, pass)
	hasTimedOut := smbclient.IsConnectionError(err) && coldDuration >= t.options.ColdTimeout
	if err != nil && !hasTimedOut {
		return err
	}
	t.addBoundedValue(label+"cold, s", coldDuration.Seconds(), hasTimedOut)
	if t.waitForIdleLinks(ctx); hasTimedOut {
		return nil
	}
	usage := meter.Finish(ctx)
	if len(usage.Links) <= siteIndex {
		return fmt.Errorf("link counters are missing: %v", usage.Gaps)
	}
	warmDuration, err := t.runPass(ctx, siteIndex, uploadTimeout, pass)
	if err != nil {
		return err
	}
	site := t.Description.Sites[siteIndex]
	t.addValue(label+"warm, s", warmDuration.Seconds())
	t.addValue(label+"floor, s", site.RoundTripMilliseconds/1000+float64(8*neededBytes)/float64(site.LinkBitsPerSecond))
	t.addValue(label+"read, MiB", float64(neededBytes)/mebibyte)
	t.addValue(label+"received, MiB", float64(usage.Links[siteIndex].ReceivedBytes)/mebibyte)
	return nil
}

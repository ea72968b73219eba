package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cloudsoda/go-smb2"
)

const (
	projectsPerSite = 4
	sitesPerProject = 3
	filesPerProject = 20
	fillFileBytes   = 4 << 20
	retryInterval   = time.Second
	readIdleTime    = time.Second
)

type workloadOptions struct {
	duration, maxEditTime, settleTimeout time.Duration
	saveRate                             float64
	sessionCount, meanSize, bulkCount    int
	userPrefix, fillSite                 string
	fillAfter, fillFor                   time.Duration
	journalBytes                         int
}

type document struct {
	file, style string
	size        int
	// takesTurns documents are edited by one client at a time, from the last save, so they never collide.
	takesTurns bool
	turn       sync.Mutex
	lastSaved  uint64 // Guarded by turn.
}

type project struct {
	directory string
	sites     []*site
	documents []*document
	// permanentNames are in every listing: no client removes them, even for a moment.
	permanentNames []string
}

// workload decides which operations the recorder sends.
type workload struct {
	*recorder
	workloadOptions
	projects        []*project
	deadline        time.Time
	running         sync.WaitGroup
	skippedArrivals atomic.Int64
}

func newWorkload(cluster *clusterDescription, options workloadOptions) *workload {
	w := &workload{recorder: newRecorder(cluster, options.sessionCount, options.userPrefix), workloadOptions: options}
	styles := []string{styleRename, styleInPlace, styleBackup, styleRename, styleDelete, styleFlush, styleRename}
	for projectIndex := range projectsPerSite * len(w.sites) {
		added := &project{directory: fmt.Sprintf("project%02d", projectIndex)}
		candidates := w.sites
		if projectIndex == 1 { // The first site renames the large directory while others save in this project.
			added.directory, candidates = path.Join(largeDirectory, added.directory), w.sites[1:]
		}
		for _, siteIndex := range rand.Perm(len(candidates))[:min(sitesPerProject, len(candidates))] {
			added.sites = append(added.sites, candidates[siteIndex])
		}
		for fileIndex := range filesPerProject {
			next := &document{style: styles[(projectIndex+fileIndex)%len(styles)], size: w.drawSize(), takesTurns: fileIndex%2 == 0}
			name := fmt.Sprintf("plan%02d%s", fileIndex, documentExtension)
			if fileIndex%6 == 3 {
				name = deletablePrefix + name
			} else if !removesName(next.style) {
				added.permanentNames = append(added.permanentNames, name)
			}
			if fileIndex == filesPerProject-1 { // One file of each project is large enough for several chunks.
				next.size = 32 * options.meanSize
				if projectIndex%8 == 2 { // At the default mean size, each save of these has more than a pack of new bytes.
					next.size *= 5
				}
			}
			next.file = path.Join(added.directory, name)
			added.documents = append(added.documents, next)
		}
		w.projects = append(w.projects, added)
	}
	return w
}

// drawSize returns a log-normal size with the mean meanSize.
func (w *workload) drawSize() int {
	return 4*headerBytes + int(float64(w.meanSize)*math.Exp(rand.NormFloat64()-0.5))
}

// drawSkewed returns an element with a probability of about 1/(index+2).
func drawSkewed[T any](elements []T) T {
	return elements[int(2*math.Pow(float64(len(elements)+2)/2, rand.Float64()))-2]
}

// populate creates the files at the first site, and waits until every site shows them.
func (w *workload) populate() error {
	first := w.sites[0]
	directories := []string{bulkDirectory, fillDirectory}
	var documents []*document
	for _, each := range w.projects {
		directories, documents = append(directories, each.directory), append(documents, each.documents...)
	}
	for index := range w.bulkCount {
		documents = append(documents, &document{file: fmt.Sprintf("%s/%06d%s", bulkDirectory, index, documentExtension), size: 256})
	}
	var created operation
	first.runParallel(1, func(session *client, _ int) {
		session.execute(&created, func(share *smb2.Share) error {
			for _, directory := range directories {
				if err := share.MkdirAll(w.getOldPath(directory), 0o755); err != nil {
					return err
				}
			}
			return nil
		})
	})
	if created.Result != resultOK {
		return fmt.Errorf("create directories at %s: %s", first.name, created.Detail)
	}
	first.runParallel(len(documents), func(session *client, index int) {
		documents[index].lastSaved = w.recordCreate(first, session, documents[index].file, documents[index].size).Version
	})
	if trees, areEqual := w.waitForEqualTrees(5 * time.Minute); !areEqual || len(trees[first.name]) != len(documents) {
		return fmt.Errorf("the sites do not all list the %d initial files", len(documents))
	}
	for _, each := range w.sites {
		each.runParallel(w.sessionCount, func(session *client, _ int) { w.recordList(each, session, fillDirectory, nil) })
	}
	return nil
}

// run sends the load for the duration, and returns when every operation has ended.
func (w *workload) run() {
	w.deadline = time.Now().Add(w.duration)
	w.running.Go(func() { w.generateArrivals(w.saveRate, w.editFile) })
	w.running.Go(func() { w.generateArrivals(10*w.saveRate, w.browseProject) })
	w.running.Go(w.renameLargeDirectory)
	for _, each := range w.sites {
		if each.name == w.fillSite {
			w.running.Go(func() { w.fillJournal(each) })
		}
	}
	w.running.Wait()
}

// generateArrivals starts tasks as a Poisson process, whether or not earlier ones have ended.
func (w *workload) generateArrivals(rate float64, task func(*project, *site, *client)) {
	for next := time.Now(); next.Before(w.deadline); next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
		time.Sleep(time.Until(next))
		chosen := drawSkewed(w.projects)
		at := chosen.sites[rand.N(len(chosen.sites))]
		select {
		case session := <-at.idleClients:
			w.running.Go(func() {
				task(chosen, at, session)
				at.idleClients <- session
			})
		default:
			w.skippedArrivals.Add(1)
		}
	}
}

func (w *workload) browseProject(chosen *project, at *site, session *client) {
	switch draw := rand.N(100); {
	case draw < 10:
		w.recordList(at, session, chosen.directory, chosen.permanentNames)
	case draw < 12 && at != w.sites[0]: // Another project's file, which is probably not cached.
		w.recordRead(at, session, w.projects[rand.N(len(w.projects))].documents[rand.N(filesPerProject)].file, 0)
	case draw < 13: // Other sites' versions arrive while the handle is open.
		w.recordRead(at, session, drawSkewed(chosen.documents).file, readIdleTime)
	default:
		w.recordRead(at, session, drawSkewed(chosen.documents).file, 0)
	}
}

// editFile edits a document, or else creates a file.
func (w *workload) editFile(chosen *project, at *site, session *client) {
	for attemptCount := 0; attemptCount < 8 && rand.N(20) > 0; attemptCount++ {
		if w.tryEdit(at, session, drawSkewed(chosen.documents)) {
			return
		}
	}
	// Sites that create in the same 100 ms race for one name.
	file := fmt.Sprintf("%s/new%d%s", chosen.directory, time.Now().UnixMilli()/100, documentExtension)
	w.recordCreate(at, session, file, w.drawSize())
}

// tryEdit loads the document, then deletes or saves it. It reports whether it sent a change.
func (w *workload) tryEdit(at *site, session *client, edited *document) bool {
	if locks := at.getLocks(edited.file); isDeletable(edited.file) {
		if !locks.edit.TryLock() {
			return false
		}
		defer locks.edit.Unlock()
	}
	if edited.takesTurns {
		if !edited.turn.TryLock() {
			return false
		}
		defer edited.turn.Unlock()
	}
	loaded, sharePath := w.recordRead(at, session, edited.file, 0)
	change := operation{Kind: kindSave, File: edited.file, Style: edited.style, Loaded: loaded.Start, Size: edited.size + rand.N(64)}
	switch {
	case loaded.Result == resultNotFound && isDeletable(edited.file):
		w.recordCreate(at, session, edited.file, change.Size)
		return true
	case loaded.Result != resultOK, edited.takesTurns && loaded.Version != edited.lastSaved:
		return false
	}
	change.Parents = []uint64{loaded.Version}
	if isDeletable(edited.file) && rand.N(4) == 0 {
		change.Kind, change.Style = kindDelete, ""
		w.recordChange(at, session, sharePath, change)
		return true
	}
	if !edited.takesTurns && rand.N(25) == 0 { // A stale editor.
		time.Sleep(min(rand.N(w.maxEditTime), time.Until(w.deadline)))
	}
	for {
		change = w.recordChange(at, session, sharePath, change)
		if change.Result == resultOK || time.Since(w.deadline) > w.settleTimeout {
			break
		}
		change.Parents = append([]uint64{change.Version}, change.Parents...)
		time.Sleep(retryInterval)
	}
	if edited.takesTurns {
		edited.lastSaved = change.Version
	}
	return true
}

func (w *workload) renameLargeDirectory() {
	time.Sleep(w.duration / 2)
	w.sites[0].runParallel(1, func(session *client, _ int) {
		for w.recordDirectoryRename(w.sites[0], session).Result != resultOK && time.Now().Before(w.deadline) {
			time.Sleep(retryInterval)
		}
	})
}

// fillJournal creates files until the interval ends or the site has accepted twice its journal's size.
func (w *workload) fillJournal(at *site) {
	time.Sleep(w.fillAfter)
	end := time.Now().Add(w.fillFor)
	at.runParallel(1, func(session *client, _ int) {
		for index, acceptedBytes := 0, 0; time.Now().Before(end) && acceptedBytes < 2*w.journalBytes; index++ {
			file := fmt.Sprintf("%s/%05d%s", fillDirectory, index, documentExtension)
			if w.recordCreate(at, session, file, fillFileBytes).Result == resultOK {
				acceptedBytes += fillFileBytes
			} else {
				time.Sleep(retryInterval)
			}
		}
	})
}

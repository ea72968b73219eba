package checker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	// createRaceFraction of the editors create one new name at every site of a project at once.
	createRaceFraction = 0.02
	saveRetryInterval  = 500 * time.Millisecond
	saveRetryTimeout   = 5 * time.Minute
)

// document is a file that editors load and save.
type document struct {
	path    string
	style   workload.SaveStyle
	project *workload.Project
	// isSerialized documents have one editor at a time across all sites, who saves
	// only after loading the latest version. They must never get a conflict copy.
	isSerialized bool
	// latestVersion of a serialized document is guarded by its editor lock.
	latestVersion uint64
	// editorLocks holds a *sync.Mutex for each client, or one for all clients of a serialized document.
	editorLocks sync.Map
	// saveLocks keep a site's readers away from its own save, as an application's share mode would.
	saveLocks []sync.RWMutex
	// In a check with edits, initialBytes is the size of the first version, contents has each *workload.EditedContent
	// by its ID, and the keys of sizes are theirs.
	initialBytes    int64
	contents, sizes sync.Map
}

func (d *document) getEditorLock(client *smbclient.Client) *sync.Mutex {
	if d.isSerialized {
		client = nil
	}
	lock, _ := d.editorLocks.LoadOrStore(client, &sync.Mutex{})
	return lock.(*sync.Mutex)
}

func (r *recorder) seedDocuments(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(32)
	r.documents = make([][]*document, len(r.projects))
	for projectIndex := range r.projects {
		for fileIndex := range r.options.Load.FilesPerProject {
			d := &document{
				style: workload.PickRandom(r.options.Load.Styles), project: &r.projects[projectIndex], isSerialized: (projectIndex+fileIndex)%2 == 1,
				saveLocks: make([]sync.RWMutex, len(r.editors)),
			}
			d.path = path.Join(d.project.Directory, fmt.Sprintf("file%03d%s", fileIndex, d.style.Extension()))
			if r.options.Load.HasEdits {
				d.initialBytes = r.drawDocumentSize(fileIndex)
			}
			r.documents[projectIndex] = append(r.documents[projectIndex], d)
			group.Go(func() error {
				siteIndex := workload.PickRandom(d.project.SiteIndexes)
				r.saveUntilAcknowledged(ctx, r.editors.PickClient(siteIndex), siteIndex, d, 0)
				return nil
			})
		}
	}
	_ = group.Wait()
}

func (r *recorder) drawDocument() (d *document, siteIndex int) {
	d = r.documents[r.projectZipf.DrawIndex()][r.fileZipf.DrawIndex()]
	return d, workload.PickRandom(d.project.SiteIndexes)
}

func (r *recorder) runReader(ctx context.Context) {
	const listingFraction, outsideReadFraction = 0.3, 0.002
	d, siteIndex := r.drawDocument()
	if rand.Float64() < outsideReadFraction {
		siteIndex = rand.IntN(len(r.readers))
	}
	client := r.readers.PickClient(siteIndex)
	if rand.Float64() < listingFraction {
		_, _ = workload.List(ctx, client, d.project.Directory) // Load only; listings are checked after settling.
	} else if d.saveLocks[siteIndex].TryRLock() {
		defer d.saveLocks[siteIndex].RUnlock()
		r.recordRead(ctx, client, siteIndex, d.path)
	}
}

// runEditor makes one save, drawing other documents while the drawn one cannot be edited.
func (r *recorder) runEditor(ctx, arrivalContext context.Context) {
	const maxDrawCount = 20
	if rand.Float64() < createRaceFraction {
		r.raceToCreate(ctx)
		return
	}
	for range maxDrawCount {
		if d, siteIndex := r.drawDocument(); r.tryEdit(ctx, arrivalContext, d, siteIndex) {
			return
		}
	}
}

// tryEdit loads a document, closes it, waits and saves it. It returns false if it did not save.
func (r *recorder) tryEdit(ctx, arrivalContext context.Context, d *document, siteIndex int) bool {
	client := r.editors.PickClient(siteIndex)
	lock := d.getEditorLock(client)
	if !lock.TryLock() {
		return false
	}
	defer lock.Unlock()
	loaded := r.readDocument(ctx, client, siteIndex, d)
	if loaded.Outcome != OutcomeOK || (d.isSerialized && loaded.Version != d.latestVersion) {
		return false
	}
	if !d.isSerialized {
		if d.style == workload.StyleSwap {
			defer holdLockFile(ctx, client, d.path)()
		}
		workload.Sleep(arrivalContext, drawEditingTime())
	}
	r.saveUntilAcknowledged(ctx, client, siteIndex, d, loaded.Version)
	r.readDocument(ctx, r.readers.PickClient(siteIndex), siteIndex, d)
	return true
}

// readDocument waits for a colleague's save to end, and reads the document.
func (r *recorder) readDocument(ctx context.Context, client *smbclient.Client, siteIndex int, d *document) Operation {
	d.saveLocks[siteIndex].RLock()
	defer d.saveLocks[siteIndex].RUnlock()
	return r.recordRead(ctx, client, siteIndex, d.path)
}

// drawEditingTime mixes immediate saves, short edits, and edits that outlast the gateway's 30 s arrival window.
func drawEditingTime() time.Duration {
	switch draw := rand.Float64(); {
	case draw < 0.5:
		return 0
	case draw < 0.98:
		return rand.N(2 * time.Second)
	default:
		return 30*time.Second + rand.N(15*time.Second)
	}
}

// holdLockFile creates an Office owner file. Like Office, it ignores errors.
func holdLockFile(ctx context.Context, client *smbclient.Client, filePath string) (release func()) {
	lockPath := path.Join(path.Dir(filePath), lockFilePrefix+path.Base(filePath))
	_ = workload.Write(ctx, client, lockPath, workload.StyleInPlace, workload.NewVersion(0).GenerateContent())
	return func() {
		_ = client.Run(ctx, workload.OperationTimeout, func(share *smb2.Share) error { return share.Remove(lockPath) })
	}
}

// saveUntilAcknowledged repeats a failed save, as a person would. Each attempt
// is a new version and an edit of the attempt before, which may have taken effect.
func (r *recorder) saveUntilAcknowledged(ctx context.Context, client *smbclient.Client, siteIndex int, d *document, parent uint64) {
	for deadline := time.Now().Add(saveRetryTimeout); time.Now().Before(deadline); {
		d.saveLocks[siteIndex].Lock()
		var save Operation
		if r.options.Load.HasEdits {
			version, content := d.createEditedContent(parent)
			save = r.recordSaveOf(ctx, client, siteIndex, Operation{Path: d.path, Version: version.ID, Parent: parent, Style: d.style}, content)
		} else {
			save = r.recordSave(ctx, client, siteIndex, d.path, d.style, parent)
		}
		d.saveLocks[siteIndex].Unlock()
		if d.isSerialized {
			d.latestVersion = save.Version
		}
		if save.Outcome == OutcomeOK || !workload.Sleep(ctx, saveRetryInterval) {
			return
		}
		parent = save.Version
	}
	r.addNodeFailure(fmt.Errorf("%s accepted no save of %s for %s", r.description.Sites[siteIndex].Name, d.path, saveRetryTimeout))
}

// raceToCreate saves one new name at each site that finds it absent. It does not
// retry, because a much later save without a load is a deliberate overwrite.
func (r *recorder) raceToCreate(ctx context.Context) {
	project := workload.PickRandom(r.projects)
	filePath := path.Join(project.Directory, fmt.Sprintf("new%016x.pln", rand.Uint64()))
	var group sync.WaitGroup
	for _, siteIndex := range project.SiteIndexes {
		group.Go(func() {
			client := r.editors.PickClient(siteIndex)
			if r.recordRead(ctx, client, siteIndex, filePath).Outcome == OutcomeNotFound {
				r.recordSave(ctx, client, siteIndex, filePath, workload.StyleRename, 0)
			}
		})
	}
	group.Wait()
}

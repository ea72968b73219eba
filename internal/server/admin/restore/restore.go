// Package restore brings a file or directory back to an earlier state with ordinary new saves.
package restore

import (
	"cmp"
	"context"
	"net/http"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

const (
	// workerCount hides the latency of the store: a file costs one to four requests.
	workerCount = 512
	// maxPendingCount bounds the memory that a restore adds, and the backlog behind which users' saves wait.
	maxPendingCount = 5000
	pollInterval    = 20 * time.Millisecond
)

// Job is one restore. Request.Path is in the form that api.ParsePath returns.
type Job struct {
	History *history.Reader
	Replica *replica.Replica
	Request api.RestoreRequest
	// AuthorName is the user of the changes that the restore makes.
	AuthorName string
	// DamageReports are the open reports of damaged content.
	DamageReports []*record.Report
	// FlushedPaths are the open files whose flushed data is not a version yet, and would replace a restored one.
	FlushedPaths []string
	// ListOpenFiles returns the handles of this site's clients, and the editors that other sites have announced. It may be nil.
	ListOpenFiles func() []api.OpenFile
	// ClockOffsets holds how far the clock of a site is ahead of the local one, if they differ by MinClockOffset.
	ClockOffsets map[string]time.Duration
	// ClockErrors holds the past periods, near the time of the request, in which the clock of a site was wrong.
	ClockErrors map[string][]*record.ClockError
	// DescribeRevocation returns the detail of an item whose file loses the trustees revoked.
	DescribeRevocation func(revoked []security.SID) string
	// OnItem is called, by one goroutine at a time, for each path that differs.
	OnItem func(api.RestoreItem)

	// displacedDirectoryIDs has a key for each walked directory with isLiveDisplaced. The first walk completes it.
	displacedDirectoryIDs sync.Map
	// destinations maps the ID of each directory whose files are restored to its *directory. The first walk completes it too.
	destinations sync.Map
	writers      writerTable

	mu     sync.Mutex
	counts api.RestoreCounts
}

// task is one name that has changed since the time of the request.
type task struct {
	parent *directory
	child  *history.Child
	// roots holds the directories at Request.Path. It is empty in the task of that path itself.
	roots history.Lineage
	// isRequestedPath means that the versions under the file's earlier names count too.
	isRequestedPath bool
	// item, if it has an action, only needs to be reported.
	item api.RestoreItem
	// emptyDirectory, if set, must be made even if no file is restored into it.
	emptyDirectory *directory
}

// getCurrentEntry returns the entry of the task's name in the live directory, or nil.
func (t task) getCurrentEntry() *record.Entry {
	if t.child == nil {
		return nil
	}
	return t.child.GetEntry(t.parent.lineage.GetLive())
}

// GetCounts returns the progress so far.
func (j *Job) GetCounts() api.RestoreCounts {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.counts
}

// Run restores the stored state of the path. What it has done is durable on return, also after an
// error, and running it again does the rest.
func (j *Job) Run(ctx context.Context) error {
	// The delete of a file has to precede the restore of a directory that had its name.
	firstTasks := map[namespace.Key]task{}
	err := j.walkPath(ctx, func(t task) {
		if entry := t.getCurrentEntry(); namespace.IsLive(entry.GetVersion()) && len(t.child.Directories) > 0 {
			firstTasks[namespace.GetEntryKey(entry)] = t
		}
		j.mu.Lock()
		defer j.mu.Unlock()
		j.counts.TotalCount++
	})
	if err != nil {
		return err
	}
	err = j.runTasks(ctx, func(_ context.Context, start func(task)) error {
		for _, t := range firstTasks {
			start(t)
		}
		return nil
	})
	if err == nil {
		err = j.runTasks(ctx, func(ctx context.Context, start func(task)) error {
			return j.walkPath(ctx, func(t task) {
				if entry := t.getCurrentEntry(); entry == nil || firstTasks[namespace.GetEntryKey(entry)].child == nil {
					start(t)
				}
			})
		})
	}
	if syncErr := j.Replica.Sync(context.WithoutCancel(ctx)); syncErr != nil {
		return syncErr
	}
	return err
}

// runTasks runs the tasks that produce starts in parallel, and waits for them.
func (j *Job) runTasks(ctx context.Context, produce func(ctx context.Context, start func(task)) error) error {
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	err := produce(workerContext, func(t task) {
		workers.Go(func() error { return j.runTask(workerContext, t) })
	})
	return cmp.Or(workers.Wait(), err)
}

func (j *Job) walkPath(ctx context.Context, visit func(task)) error {
	components, err := j.History.ResolvePath(j.Request.Path)
	if err != nil {
		return err
	}
	last := components[len(components)-1]
	if !last.Exists() {
		return api.Errorf(http.StatusNotFound, "no stored file or directory has had the path %q", j.Request.Path)
	}
	for _, flushed := range j.FlushedPaths {
		if !namespace.IsEphemeral(path.Base(flushed)) {
			visit(task{item: api.RestoreItem{Action: api.ActionSkip, Path: flushed, Detail: "it is open with changes that are not a version yet; see `sitefs open-files`"}})
		}
	}
	var parent *directory
	for _, component := range components[:len(components)-1] {
		parent = j.newDirectory(ctx, parent, component.Directories, true)
	}
	if j.Request.VersionID != "" && len(last.Files) == 0 {
		return api.Errorf(http.StatusBadRequest, "%q is a directory, expected a file with version_id", j.Request.Path)
	}
	if j.Request.VersionID != "" || j.mayDiffer(parent, last) {
		visit(task{parent: parent, child: last, isRequestedPath: true})
	}
	if j.Request.VersionID != "" {
		return nil
	}
	lineage := last.Directories
	if j.Request.User != "" {
		if lineage, err = j.selectDirectories(parent, lineage, nil, visit); err != nil {
			return err
		}
	}
	if len(lineage) == 0 {
		return nil
	}
	if mayLackNames, err := j.History.MayLackNamesBeneath(ctx, lineage, j.Request.At); err != nil {
		return err
	} else if mayLackNames {
		detail := "that time is before the retention of gc, so files that were deleted since then may be gone without a trace"
		visit(task{item: api.RestoreItem{Action: api.ActionSkip, Path: j.Request.Path, Detail: detail}})
	}
	root := j.newDirectory(ctx, parent, lineage, true)
	return j.walkDirectory(ctx, root, lineage.GetLive(), func(t task) {
		t.roots = lineage
		visit(t)
	})
}

// walkDirectory visits the tasks at and beneath the directories of one path. root is the live directory at
// the path of the request, or nil. It reads only the index.
func (j *Job) walkDirectory(ctx context.Context, current *directory, root *history.Directory, visit func(task)) error {
	if current.isLiveDisplaced() {
		j.displacedDirectoryIDs.Store(current.lineage.GetLive().Id, true)
	}
	if current.past != nil {
		j.destinations.Store(current.past.Id, current)
	}
	if live := current.lineage.GetLive(); live != nil && j.hasAccessChangeOfUser(live.Metadata) || j.isMissing(current) && j.hasAccessChangeOfUser(current.past.Metadata) {
		visit(task{item: j.describeAccessChange(cmp.Or(current.path, "/"))})
	}
	if j.isMissing(current) {
		visit(task{emptyDirectory: current})
	}
	children, err := j.History.ListChildren(current.lineage)
	if err != nil {
		return err
	}
	for _, child := range children {
		if j.mayDiffer(current, child) {
			visit(task{parent: current, child: child})
		}
		subdirectories, err := j.selectDirectories(current, child.Directories, root, visit)
		if err == nil && len(subdirectories) > 0 {
			err = j.walkDirectory(ctx, j.newDirectory(ctx, current, subdirectories, false), root, visit)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// mayDiffer reports whether the file of child can be another than at the time of the request. Lock
// files are left alone, since a restored one would lock its document.
func (j *Job) mayDiffer(parent *directory, child *history.Child) bool {
	if len(child.Files) == 0 || child.IsDisposable() {
		return false
	}
	for _, file := range child.Files {
		if history.IsAfter(file.Version, j.getEarliestSaveTime()) || j.hasAccessChangeOfUser(file.Version.GetMetadata()) {
			return true
		}
	}
	// A directory with older files may have been renamed to the path or away from it.
	return parent.lineage.GetLive() != parent.past
}

// isMissing reports whether the request undoes the removal of a directory.
func (j *Job) isMissing(d *directory) bool {
	lineage, past := d.lineage, d.past
	return lineage.GetLive() == nil && past != nil && !past.WasCreatedAfter(j.Request.At) &&
		(j.Request.User == "" || j.isUser(lineage[0].RemovedBy))
}

func (j *Job) isUser(name string) bool { return api.IsSameUser(j.Request.User, name) }

func (j *Job) runTask(ctx context.Context, t task) (err error) {
	for !j.Request.DryRun && j.Replica.Statistics().PendingCount > maxPendingCount {
		if err := platform.Sleep(ctx, platform.System{}, pollInterval); err != nil {
			return err
		}
	}
	item := t.item
	if t.emptyDirectory != nil {
		item = api.RestoreItem{Action: api.ActionMakeDirectory, Path: t.emptyDirectory.path}
		var excluded []security.SID
		if _, excluded, err = j.History.RestrictDirectoryAccess(ctx, t.emptyDirectory.past); len(excluded) > 0 {
			item.Detail = j.DescribeRevocation(excluded)
		}
		if err == nil && !j.Request.DryRun {
			_, err = t.emptyDirectory.getID()
		}
	} else if t.child != nil {
		item, err = j.restoreFile(ctx, t)
		if entry := t.getCurrentEntry(); item.Action != api.ActionDelete && j.hasAccessChangeOfUser(entry.GetVersion().GetMetadata()) {
			j.recordItem(j.describeAccessChange(path.Join(t.parent.path, entry.Version.Name)))
		}
	}
	if isSkipped(err) {
		item.Action, item.Detail, err = api.ActionSkip, err.Error(), nil
	}
	if err == nil {
		j.recordItem(item)
	}
	return err
}

func (j *Job) recordItem(item api.RestoreItem) {
	j.mu.Lock()
	defer j.mu.Unlock()
	counts := &j.counts
	counts.DoneCount++
	counts.TotalCount = max(counts.TotalCount, counts.DoneCount)
	switch item.Action {
	case "":
		return
	case api.ActionRestore:
		counts.RestoredCount++
		counts.RestoredBytes += item.Version.Size
	case api.ActionMakeDirectory:
		counts.DirectoryCount++
	case api.ActionDelete:
		counts.DeletedCount++
	case api.ActionKeep:
		counts.KeptCount++
	case api.ActionSkip:
		counts.SkippedCount++
	}
	j.OnItem(item)
}

// directory is a destination, which is made when it is first needed.
type directory struct {
	lineage history.Lineage
	// past is the directory whose files are restored here, or nil.
	past  *history.Directory
	path  string
	getID func() (uint64, error)
}

// isLiveDisplaced reports whether the files of another directory are restored into the live one, so that its own are not.
func (d *directory) isLiveDisplaced() bool {
	live := d.lineage.GetLive()
	return live != nil && (d.past == nil || d.past.Id != live.Id)
}

// findPast returns the directory of lineage that was in the past directory of parent at the time of the request.
// Failing that, a live directory is restored where it is.
func (j *Job) findPast(parent *directory, lineage history.Lineage) *history.Directory {
	if parent == nil || parent.past == nil {
		return lineage.GetLive()
	}
	return cmp.Or(lineage.GetChildAt(parent.past, j.Request.At), lineage.GetLive())
}

// newDirectory takes a lineage that is not empty. isRequested means that it is a component of Request.Path.
func (j *Job) newDirectory(ctx context.Context, parent *directory, lineage history.Lineage, isRequested bool) *directory {
	newest := lineage[0]
	result := &directory{lineage: lineage, past: j.findPast(parent, lineage), getID: func() (uint64, error) { return newest.Id, nil }}
	if isRequested && result.past == nil {
		result.past = lineage.GetAt(j.Request.At)
	}
	if parent != nil {
		result.path = path.Join(parent.path, newest.Name)
	}
	if !newest.IsLive() {
		result.getID = sync.OnceValues(func() (uint64, error) { return j.makeDirectory(ctx, parent, cmp.Or(result.past, newest)) })
	}
	return result
}

func (j *Job) makeDirectory(ctx context.Context, parent *directory, past *history.Directory) (id uint64, err error) {
	parentID, err := parent.getID()
	if err != nil {
		return 0, err
	}
	metadata := merge.CopyMetadata(past.Metadata)
	if metadata.SecurityDescriptor, _, err = j.History.RestrictDirectoryAccess(ctx, past); err != nil {
		return 0, err
	}
	isMade := false
	err = j.Replica.Reconcile(func(r *replica.Reconciliation) error {
		node, err := r.Lookup(namespace.NewKey(parentID, past.Name))
		switch {
		case err != nil:
		case node.Directory != nil:
			id = node.Directory.Id
		case node.IsLive():
			err = newFileAtDirectoryNameError(past.Name)
		default:
			id, err = r.MakeDirectory(parentID, past.Name, metadata, j.AuthorName)
			isMade = true
		}
		return err
	})
	if err == nil && isMade && len(past.Streams) > 0 {
		err = j.Replica.Reconcile(func(r *replica.Reconciliation) error {
			made, err := r.GetDirectory(id)
			if made == nil {
				return err
			}
			return r.SetDirectoryMetadata(id, made.Metadata, past.Streams, j.AuthorName)
		})
	}
	return id, err
}

// Package exporter writes a volume, or a part of it, as plain files or plain objects. It remembers
// what it wrote, so a later run transfers only changes, and replaces or deletes nothing else.
package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
	"sitefs/internal/tools/stored"
)

// The kinds of findings. All but KindShortened mean that the export is incomplete.
const (
	KindDamaged    = "damaged"
	KindOccupied   = "occupied"
	KindFailed     = "failed"
	KindUnstored   = "unstored"
	KindUnrecorded = "unrecorded"
	KindShortened  = "shortened"
)

// concurrency files are transferred at once. One that is not large holds up to 8 MiB.
const concurrency = 128

// errOccupied means that a path holds something that export did not write.
var errOccupied = errors.New("the destination has something else at this path, which was left as it is")

// FileInfo describes a path of a Destination. The zero value means that nothing is there.
type FileInfo struct {
	// Fingerprint changes when the file does.
	Fingerprint string
	// WriteToken is the one that WriteFile announced, if that wrote the file.
	WriteToken string
	Size       int64
	// IsPlain is false for a directory, a link or a device.
	IsPlain bool
	ModTime time.Time
}

// Destination is a directory or a prefix of a bucket. Paths are relative and use forward slashes.
type Destination interface {
	// ShortenName returns name, or a unique replacement if it is too long.
	ShortenName(name string) string
	Stat(ctx context.Context, path string) (FileInfo, error)
	Open(ctx context.Context, path string) (io.ReadCloser, error)
	// WriteFile atomically replaces what has expectedFingerprint with size bytes of content. Before
	// that can take effect, it passes the new file's WriteToken to announce.
	WriteFile(ctx context.Context, path, expectedFingerprint string, content io.Reader, size int64, modTime time.Time, announce func(writeToken string) error) (fingerprint string, err error)
	RemoveFile(ctx context.Context, path string) error
	// VisitFiles calls visit with the path of every plain file.
	VisitFiles(ctx context.Context, visit func(path string) error) error
	// NeedsParents reports whether a directory must be made before anything is written beneath it.
	NeedsParents() bool
	// MakeDirectory reports whether it created the directory.
	MakeDirectory(ctx context.Context, path string) (isNew bool, err error)
	SetDirectoryTime(path string, modTime time.Time) error
	// RemoveDirectory removes the directory if that loses no file.
	RemoveDirectory(ctx context.Context, path string) (isRemoved bool, err error)
}

// Config configures an Exporter.
type Config struct {
	// Volume is at position 0.
	Volume *stored.Volume
	// Path is the file or directory to export.
	Path        string
	Destination Destination
	// State must be kept between runs, and used for only one Path and Destination.
	State kv.Store
	// Deletes selects removing what earlier runs wrote and the volume no longer has.
	Deletes bool
	// WritesDescriptors selects a sidecar file for each security descriptor.
	WritesDescriptors bool
	// OmitsStreams counts the named streams in Progress.OmittedStreamCount instead of writing a sidecar file for each.
	OmitsStreams bool
	// OnFinding is called by one task at a time.
	OnFinding func(stored.Finding)
}

// Progress counts the work of a run. The counts include sidecars.
type Progress struct {
	Phase          string `json:"phase"`
	Position       uint64 `json:"position"`
	TotalBytes     int64  `json:"total_bytes"`
	ProcessedBytes int64  `json:"processed_bytes"`
	WrittenCount   int64  `json:"written_files"`
	WrittenBytes   int64  `json:"written_bytes"`
	UnchangedCount int64  `json:"unchanged_files"`
	// ObsoleteCount counts the exported files that the volume no longer has, and that were kept.
	ObsoleteCount      int64 `json:"obsolete_files"`
	DeletedCount       int64 `json:"deleted_files"`
	OmittedStreamCount int64 `json:"omitted_streams"`
	ProblemCount       int64 `json:"problems"`
}

// Exporter is one run.
type Exporter struct {
	// startTime is in Unix nanoseconds, and 0 until the volume is loaded.
	startTime int64
	// unstoredSubjects has a key for each call of reportUnstored.
	unstoredSubjects sync.Map
	// listingMu serializes markUnrecordedFiles.
	listingMu sync.Mutex

	config Config
	start  stored.Node
	passID uint64
	// defersOccupied is set in a pass after which obsolete files may free their paths.
	defersOccupied bool
	// isOutdated means that damage hides the end of the feed, so exported files may be newer than the index.
	isOutdated bool

	mu                     sync.Mutex
	progress               Progress
	hasDeferred, hasDamage bool
}

// New returns an Exporter on which to call Run once.
func New(config Config) *Exporter { return &Exporter{config: config} }

// Progress returns the counts so far. It may be called during a run.
func (e *Exporter) Progress() Progress {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.progress
}

func (e *Exporter) updateProgress(update func(*Progress)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	update(&e.progress)
}

// reportProblem turns the error of one path into a finding, so that the other paths are still exported.
func (e *Exporter) reportProblem(ctx context.Context, subject string, err error) error {
	if err == nil || ctx.Err() != nil || isFatal(err) {
		return err
	}
	e.updateProgress(func(progress *Progress) {
		kind := KindFailed
		if errors.Is(err, errOccupied) {
			if kind = KindOccupied; e.defersOccupied {
				e.hasDeferred = true
				return
			}
		} else if e.hasDamage = true; stored.IsDamage(err) {
			kind = KindDamaged
		}
		progress.ProblemCount++
		e.config.OnFinding(stored.Finding{Kind: kind, Subject: subject, Detail: err.Error()})
	})
	return nil
}

// Run exports. An error ends it early; a path that cannot be exported is a finding.
func (e *Exporter) Run(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, e.config.State.Sync()) }()
	if err := e.markUnrecordedFilesOfFirstRun(ctx); err != nil {
		return err
	}
	startTime := time.Now().UnixNano()
	if err := e.loadVolume(ctx); err != nil {
		return err
	}
	e.startTime = startTime
	e.defersOccupied = e.config.Deletes
	if err := e.exportTree(ctx); err != nil {
		return err
	}
	e.defersOccupied = false
	if err := e.removeObsolete(ctx); err != nil {
		return err
	}
	// On a file system that ignores case, an obsolete path may have been another spelling of a current one.
	if first := e.Progress(); e.hasDeferred || first.DeletedCount > 0 {
		if err := e.exportTree(ctx); err != nil {
			return err
		}
		e.updateProgress(func(progress *Progress) { progress.UnchangedCount = first.UnchangedCount })
	}
	if err := e.checkListings(ctx); err != nil {
		return err
	}
	if err := e.reportFlushedSaves(ctx); err != nil {
		return err
	}
	if err := e.reportUnstoredChanges(ctx); err != nil {
		return err
	}
	return e.setDirectoryTimes(ctx)
}

func (e *Exporter) loadVolume(ctx context.Context) (err error) {
	e.updateProgress(func(progress *Progress) { progress.Phase = "load" })
	volume := e.config.Volume
	for _, step := range []func(context.Context) error{volume.LoadSnapshot, volume.CatchUpWithSites, e.advancePosition, volume.ApplyUnpublishedSaves} {
		if err := step(ctx); stored.IsDamage(err) {
			e.isOutdated = true
			_ = e.reportProblem(ctx, "/", fmt.Errorf("the exported tree may be out of date: %w", err))
		} else if err != nil {
			return err
		}
		e.updateProgress(func(progress *Progress) { progress.Position = volume.Index.Position() })
	}
	if e.start, err = volume.FindNode(e.config.Path); err != nil {
		return err
	}
	if err := e.reportUnstoredChanges(ctx); err != nil {
		return err
	}
	return e.walk(ctx, func(node *stored.Node, isShortened bool) error {
		e.updateProgress(func(progress *Progress) {
			progress.TotalBytes += node.Entry.GetVersion().GetContent().GetSize()
			if e.config.OmitsStreams {
				progress.OmittedStreamCount += int64(len(node.Entry.GetVersion().GetStreams()) + len(node.Directory.GetStreams()))
			}
			if isShortened {
				e.config.OnFinding(stored.Finding{Kind: KindShortened, Subject: node.Path, Detail: fmt.Sprintf("the name %q is too long for the destination", node.GetName())})
			}
		})
		return nil
	})
}

// walk visits the nodes with their paths in the destination.
func (e *Exporter) walk(ctx context.Context, visit func(node *stored.Node, isShortened bool) error) error {
	return e.config.Volume.Walk(ctx, e.start, func(node *stored.Node) error {
		original := node.Path
		node.Path = e.shortenPath(original)
		return visit(node, node.Path != original)
	})
}

func (e *Exporter) exportTree(ctx context.Context) error {
	e.passID = platform.NewID(platform.System{})
	e.updateProgress(func(progress *Progress) { progress.Phase, progress.ProcessedBytes = "transfer", 0 })
	return stored.RunWorkers(ctx, concurrency, func(ctx context.Context, submit func(stored.Node)) error {
		if e.start.Directory != nil { // Its sidecars have an empty name before the colon.
			submit(e.start)
		}
		return e.walk(ctx, func(node *stored.Node, _ bool) error {
			if node.Directory != nil && e.config.Destination.NeedsParents() {
				if err := e.makeDirectory(ctx, node.Path); err != nil {
					return cmp.Or(e.reportProblem(ctx, node.Path, err), fs.SkipDir)
				}
			}
			submit(*node)
			return nil
		})
	}, e.exportNode)
}

func (e *Exporter) exportNode(ctx context.Context, node stored.Node) error {
	if node.Directory != nil && node.Path != "" && !e.config.Destination.NeedsParents() {
		if err := e.reportProblem(ctx, node.Path, e.makeDirectory(ctx, node.Path)); err != nil {
			return err
		}
	}
	for _, file := range e.listFiles(node) {
		if err := e.reportProblem(ctx, file.path, e.exportFile(ctx, file)); err != nil {
			return err
		}
	}
	e.updateProgress(func(progress *Progress) { progress.ProcessedBytes += node.Entry.GetVersion().GetContent().GetSize() })
	return nil
}

// setDirectoryTimes comes last, because writing in a directory changes its time.
func (e *Exporter) setDirectoryTimes(ctx context.Context) error {
	return e.walk(ctx, func(node *stored.Node, _ bool) error {
		if node.Directory == nil {
			return nil
		}
		times, err := e.config.Volume.Index.GetDirectoryTimes(node.Directory.Id)
		writeTime := times.DeriveTime(node.Directory.Metadata.GetWriteTime())
		if writeTime == 0 || err != nil {
			return err
		}
		exported, err := e.getRecord(node.Path)
		if !exported.GetIsDirectory() || exported.PassId != e.passID {
			return err
		}
		return e.reportProblem(ctx, node.Path, e.config.Destination.SetDirectoryTime(node.Path, namespace.ConvertFromFileTime(writeTime)))
	})
}

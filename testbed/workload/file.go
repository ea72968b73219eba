package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
)

// maxDrawCount bounds the files that one arrival draws.
const maxDrawCount = 50

// loadFile is the expected state of one file.
type loadFile struct {
	path    string
	style   SaveStyle
	project *Project
	// isBusy is set from the start of a save until every probe has seen it, so
	// edits never collide. It stays set after a failure, which retires the file.
	isBusy atomic.Bool
	// siteLocks, by site index, keep a site's readers away from its own save,
	// as an application's share mode would.
	siteLocks []sync.RWMutex
	// readingBytes, by site index, is the size of the ordinary reads in progress.
	readingBytes []atomic.Int64
	// initialBytes, unless 0, is the size of the first version in a load with edits.
	initialBytes int64
	// content is the last version in a load with edits. Only the holder of isBusy uses it.
	content *EditedContent

	mu sync.Mutex
	// versions holds every attempted save, oldest first.
	versions []Version
	// seenCounts, by site index, is 1 + the index in versions of the newest one that the site has served or saved.
	seenCounts []int
}

// getSeenCount returns 0 if the site has never used the file.
func (f *loadFile) getSeenCount(siteIndex int) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.seenCounts[siteIndex]
}

// addVersion appends a version whose size differs from the two before it, so that a stat detects it.
func (f *loadFile) addVersion(sizeBytes int64) Version {
	f.mu.Lock()
	defer f.mu.Unlock()
	version := NewVersion(sizeBytes)
	for f.hasRecentSize(version.SizeBytes) {
		version.SizeBytes++
	}
	f.versions = append(f.versions, version)
	return version
}

// addEditedVersion is addVersion for an edit of the last version. sizeBytes applies to the first, unless the file has initialBytes.
func (f *loadFile) addEditedVersion(sizeBytes int64) *EditedContent {
	if f.content == nil {
		f.content = NewEditedContent(cmp.Or(f.initialBytes, sizeBytes))
	} else {
		f.content = f.content.DrawEdit()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.hasRecentSize(f.content.Version.SizeBytes) {
		f.content.AppendNewBytes(1)
	}
	f.versions = append(f.versions, f.content.Version)
	return f.content
}

// hasRecentSize requires f.mu.
func (f *loadFile) hasRecentSize(sizeBytes int64) bool {
	return slices.ContainsFunc(f.versions[max(0, len(f.versions)-2):], func(v Version) bool { return v.SizeBytes == sizeBytes })
}

// markSeen records that a site served version, and returns 1 + its index, or 0 if it was never saved to this file.
func (f *loadFile) markSeen(siteIndex int, version Version) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	count := slices.Index(f.versions, version) + 1
	f.seenCounts[siteIndex] = max(f.seenCounts[siteIndex], count)
	return count
}

func (f *loadFile) getVersions() []Version {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.versions
}

// fileSet holds the files of a run.
type fileSet struct {
	options               Options
	siteCount             int
	projects              []Project
	projectZipf, fileZipf Zipf
	// seeded is indexed by project, then by popularity.
	seeded [][]*loadFile

	mu  sync.Mutex
	all []*loadFile
}

func newFileSet(options Options, projects []Project, siteCount int) *fileSet {
	set := &fileSet{
		options: options, siteCount: siteCount, projects: projects, seeded: make([][]*loadFile, len(projects)),
		projectZipf: NewZipf(len(projects)), fileZipf: NewZipf(options.FilesPerProject),
	}
	for projectIndex := range projects {
		for range options.FilesPerProject {
			set.seeded[projectIndex] = append(set.seeded[projectIndex], set.addFile(projectIndex))
		}
	}
	if options.HasEdits {
		for index, sizeBytes := range options.drawLastingSizes(set.projectZipf, set.fileZipf) {
			set.all[index].initialBytes = sizeBytes
		}
	}
	return set
}

// addFile returns a new, busy file.
func (s *fileSet) addFile(projectIndex int) *loadFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	file := &loadFile{
		style: PickRandom(s.options.Styles), project: &s.projects[projectIndex],
		siteLocks: make([]sync.RWMutex, s.siteCount), readingBytes: make([]atomic.Int64, s.siteCount), seenCounts: make([]int, s.siteCount),
	}
	file.path = path.Join(file.project.Directory, fmt.Sprintf("file%06d%s", len(s.all), file.style.Extension()))
	file.isBusy.Store(true)
	s.all = append(s.all, file)
	return file
}

func (s *fileSet) drawFile() *loadFile {
	return s.seeded[s.projectZipf.DrawIndex()][s.fileZipf.DrawIndex()]
}

// drawFileToRead returns a file and a site of its project, and how many draws exceeded Options.MaxReadingBytes.
func (s *fileSet) drawFileToRead() (file *loadFile, siteIndex, redrawCount int) {
	for ; ; redrawCount++ {
		file = s.drawFile()
		siteIndex = s.options.drawSite(file.project.SiteIndexes)
		if limit := s.options.MaxReadingBytes; limit == 0 || file.readingBytes[siteIndex].Load() < limit || redrawCount == maxDrawCount {
			return file, siteIndex, redrawCount
		}
	}
}

// acquireFile returns a file to save, marked busy. It never waits: if the drawn
// files are all busy it returns a new one, which keeps the arrivals open-loop.
func (s *fileSet) acquireFile() *loadFile {
	if rand.Float64() >= s.options.NewFileFraction {
		for range maxDrawCount {
			if file := s.drawFile(); file.isBusy.CompareAndSwap(false, true) {
				return file
			}
		}
	}
	return s.addFile(rand.IntN(len(s.projects)))
}

package workload

import (
	"slices"
	"sync"
)

// arrivals holds the files whose next version is on its way to a site: from the start of the save until that site has read it.
type arrivals struct {
	mu    sync.Mutex
	files map[arrivalKey][]*loadFile
}

type arrivalKey struct {
	project   *Project
	siteIndex int
}

func (a *arrivals) addFile(file *loadFile, siteIndex int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	key := arrivalKey{file.project, siteIndex}
	a.files[key] = append(a.files[key], file)
}

func (a *arrivals) removeFile(file *loadFile, siteIndex int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	key := arrivalKey{file.project, siteIndex}
	a.files[key] = slices.DeleteFunc(a.files[key], func(other *loadFile) bool { return other == file })
}

// getState reports whether a version of any file in the directory of file is arriving, and whether one of file itself is.
func (a *arrivals) getState(file *loadFile, siteIndex int) (isInDirectory, isOfFile bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	files := a.files[arrivalKey{file.project, siteIndex}]
	return len(files) > 0, slices.Contains(files, file)
}

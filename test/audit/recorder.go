package main

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cloudsoda/go-smb2"
)

// clusterDescription is the part of cluster.json that the recorder needs.
type clusterDescription struct {
	Share, User, Password string
	Sites                 []struct {
		Name       string
		SMBAddress string `json:"smb_address"`
	}
}

type site struct {
	name        string
	idleClients chan *client
	// fileLocks maps a file to its *fileLocks.
	fileLocks sync.Map
}

// fileLocks keep one site's clients from violating each other's share modes, and from deleting each
// other's unread saves, which are then only retained. Nothing is locked between sites.
type fileLocks struct {
	edit   sync.Mutex
	access sync.RWMutex
}

func (s *site) getLocks(file string) *fileLocks {
	locks, _ := s.fileLocks.LoadOrStore(file, &fileLocks{})
	return locks.(*fileLocks)
}

// recorder sends single operations and logs them.
type recorder struct {
	rootDirectory string
	sites         []*site
	lastVersion   atomic.Uint64

	mutex      sync.Mutex
	operations []operation
}

func newRecorder(cluster *clusterDescription, sessionCount int, userPrefix string) *recorder {
	r := &recorder{rootDirectory: "audit-" + cryptorand.Text()[:8]}
	for _, described := range cluster.Sites {
		added := &site{name: described.Name, idleClients: make(chan *client, sessionCount)}
		for index := range sessionCount {
			session := &client{address: described.SMBAddress, cluster: cluster, id: index + 1, user: cluster.User}
			if userPrefix != "" {
				session.user = userPrefix + strconv.Itoa(session.id)
			}
			_, _ = cryptorand.Read(session.guid[:])
			added.idleClients <- session
		}
		r.sites = append(r.sites, added)
	}
	return r
}

func (r *recorder) appendOperation(record operation) operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, record)
	return record
}

// getOldPath returns the share's path of file before the large directory is renamed.
func (r *recorder) getOldPath(file string) string {
	if rest, isInside := strings.CutPrefix(file, largeDirectory+"/"); isInside {
		file = largeDirectoryOld + "/" + rest
	}
	return path.Join(r.rootDirectory, file)
}

// tryPaths calls request with each path that file can have, and returns the last one tried.
// The new path comes twice because the rename can arrive between two requests.
func (r *recorder) tryPaths(file string, request func(string) error) (string, error) {
	newPath, oldPath := path.Join(r.rootDirectory, file), r.getOldPath(file)
	var err error
	for _, candidate := range slices.Compact([]string{newPath, oldPath, newPath}) {
		if err = request(candidate); !errors.Is(err, os.ErrNotExist) {
			return candidate, err
		}
	}
	return oldPath, err
}

// recordRead loads file, and also returns the path at which it was found.
func (r *recorder) recordRead(at *site, session *client, file string, idleTime time.Duration) (operation, string) {
	locks := at.getLocks(file)
	locks.access.RLock()
	defer locks.access.RUnlock()
	record := operation{Kind: kindRead, Site: at.name, File: file, IdleTime: idleTime}
	var content []byte
	var foundPath string
	session.execute(&record, func(share *smb2.Share) (err error) {
		foundPath, err = r.tryPaths(file, func(name string) (err error) {
			content, err = readFile(share, name, idleTime)
			return err
		})
		return err
	})
	if record.Result == resultOK {
		record.Version, record.Result = identifyContent(file, content)
		record.Size = len(content)
	}
	return r.appendOperation(record), foundPath
}

// recordList lists a directory. The result is resultNotFound if one of expectedNames is absent.
func (r *recorder) recordList(at *site, session *client, directory string, expectedNames []string) {
	record := operation{Kind: kindList, Site: at.name, File: directory}
	session.execute(&record, func(share *smb2.Share) error {
		var entries []os.FileInfo
		foundPath, err := r.tryPaths(directory, func(name string) (err error) {
			entries, err = share.ReadDir(name)
			return err
		})
		record.HasOldPath = foundPath != path.Join(r.rootDirectory, directory)
		for _, name := range expectedNames {
			if err == nil && !slices.ContainsFunc(entries, func(entry os.FileInfo) bool { return entry.Name() == name }) {
				err = fmt.Errorf("listing lacks %s: %w", name, os.ErrNotExist)
			}
		}
		return err
	})
	r.appendOperation(record)
}

// recordChange gives a save or delete its version ID and sends it to sharePath.
func (r *recorder) recordChange(at *site, session *client, sharePath string, record operation) operation {
	locks := at.getLocks(record.File)
	locks.access.Lock()
	defer locks.access.Unlock()
	record.Site, record.Version, record.Detail = at.name, r.lastVersion.Add(1), ""
	session.execute(&record, func(share *smb2.Share) error {
		if record.Kind == kindDelete {
			return share.Remove(sharePath)
		}
		return saveFile(share, sharePath, record.Style, record.Version, generateContent(record.File, record.Version, record.Size))
	})
	return r.appendOperation(record)
}

func (r *recorder) recordCreate(at *site, session *client, file string, size int) operation {
	return r.recordChange(at, session, r.getOldPath(file), operation{Kind: kindSave, File: file, Style: styleCreate, Size: size})
}

// recordDirectoryRename renames the large directory. After an unanswered attempt, it may be done already.
func (r *recorder) recordDirectoryRename(at *site, session *client) operation {
	record := operation{Kind: kindRenameDirectory, Site: at.name, File: largeDirectory}
	newPath := path.Join(r.rootDirectory, largeDirectory)
	session.execute(&record, func(share *smb2.Share) error {
		if _, err := share.Stat(newPath); err == nil {
			return nil
		}
		return share.Rename(path.Join(r.rootDirectory, largeDirectoryOld), newPath)
	})
	return r.appendOperation(record)
}

// runParallel calls task for each index below count, on the site's sessions, and waits for all calls.
func (s *site) runParallel(count int, task func(session *client, index int)) {
	var group sync.WaitGroup
	for index := range count {
		session := <-s.idleClients
		group.Go(func() {
			task(session, index)
			s.idleClients <- session
		})
	}
	group.Wait()
}

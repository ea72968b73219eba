package main

import (
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cloudsoda/go-smb2"
)

func listRecursively(share *smb2.Share, rootDirectory, directory string, tree map[string]finalFile) error {
	entries, err := share.ReadDir(path.Join(rootDirectory, directory))
	for _, entry := range entries {
		if name := path.Join(directory, entry.Name()); !entry.IsDir() {
			tree[name] = finalFile{Size: entry.Size()}
		} else if err := listRecursively(share, rootDirectory, name, tree); err != nil {
			return err
		}
	}
	return err
}

// waitForEqualTrees lists every site until all have had the same names and sizes twice in a row.
func (r *recorder) waitForEqualTrees(timeout time.Duration) (trees map[string]map[string]finalFile, areEqual bool) {
	var previous map[string]finalFile
	for deadline := time.Now().Add(timeout); ; time.Sleep(3 * time.Second) {
		trees = map[string]map[string]finalFile{}
		var group sync.WaitGroup
		for _, each := range r.sites {
			tree := map[string]finalFile{}
			trees[each.name] = tree
			group.Go(func() {
				each.runParallel(1, func(session *client, _ int) {
					session.execute(&operation{}, func(share *smb2.Share) error { return listRecursively(share, r.rootDirectory, "", tree) })
				})
			})
		}
		group.Wait()
		areEqual = true
		for _, tree := range trees {
			areEqual = areEqual && maps.Equal(tree, previous)
		}
		if areEqual || time.Now().After(deadline) {
			return trees, areEqual
		}
		previous = trees[r.sites[0].name]
	}
}

// readFinalTrees reads every document and conflict copy at every site. The bulk and fill files are
// listed at every site, and each is read at one.
func (r *recorder) readFinalTrees(settleTimeout time.Duration) map[string]map[string]finalFile {
	trees, _ := r.waitForEqualTrees(settleTimeout)
	var group sync.WaitGroup
	var mutex sync.Mutex
	for siteIndex, each := range r.sites {
		tree := trees[each.name]
		var names []string
		for index, name := range slices.Sorted(maps.Keys(tree)) {
			isSampled := path.Dir(name) == bulkDirectory || path.Dir(name) == fillDirectory
			if strings.HasSuffix(name, documentExtension) && (!isSampled || index%len(r.sites) == siteIndex) {
				names = append(names, name)
			}
		}
		group.Go(func() {
			each.runParallel(len(names), func(session *client, index int) {
				var record operation
				var content []byte
				session.execute(&record, func(share *smb2.Share) (err error) {
					content, err = readFile(share, path.Join(r.rootDirectory, names[index]), 0)
					return err
				})
				if original, _ := parseConflictCopy(names[index]); record.Result == resultOK {
					record.Version, record.Result = identifyContent(original, content)
				}
				mutex.Lock()
				defer mutex.Unlock()
				tree[names[index]] = finalFile{Size: tree[names[index]].Size, Result: record.Result, Version: record.Version}
			})
		})
	}
	group.Wait()
	return trees
}

package importer

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
)

// An object's inventory key is objectPrefix, each folded directory name after directorySeparator,
// the folded file name after fileSeparator, 0, a rank, and the object key. So the order is depth
// first, a directory gets its name before a file does, and colliding names are adjacent.
const (
	objectPrefix       = "o"
	directorySeparator = "\x01"
	fileSeparator      = "\x02"
)

// splitKey returns the directory names and the file name of object. An empty object whose key ends
// in a slash only marks a directory, and has no file.
func splitKey(object listedObject) (directories []string, file string, hasFile bool) {
	components := strings.Split(object.Key, "/")
	file = components[len(components)-1]
	return components[:len(components)-1], file, file != "" || object.Size > 0
}

// listedObject is the current version of a key.
type listedObject struct {
	objectstore.ObjectInfo
	hasOlderVersion bool
}

func addObject(batch *kv.Batch, object listedObject) {
	directories, file, hasFile := splitKey(object)
	key, rank := []byte(objectPrefix), byte('0') // A key that needs no renaming keeps its name.
	appendName := func(separator, component string) {
		name := sanitizeName(component)
		if key = append(append(key, separator...), namespace.FoldName(name)...); name != component {
			rank = '1'
		}
	}
	for _, directory := range directories {
		appendName(directorySeparator, directory)
	}
	if hasFile {
		appendName(fileSeparator, file)
	}
	// An object that was written before versioning has the version ID "null".
	batch.Set(append(append(key, 0, rank), object.Key...),
		fmt.Appendf(nil, "%d %d %s %t %s %s", object.Size, object.LastModified.UnixNano(), object.StorageClass, object.hasOlderVersion, object.ETag, cmp.Or(object.VersionID, "null")))
}

func parseObject(key, value string) (object listedObject, err error) {
	_, rankedKey, _ := strings.Cut(key, "\x00")
	fields := strings.SplitN(value, " ", 6)
	if len(fields) != 6 || rankedKey == "" {
		return object, fmt.Errorf("inventory row %q is malformed; remove the work directory", key)
	}
	size, sizeErr := strconv.ParseInt(fields[0], 10, 64)
	modified, timeErr := strconv.ParseInt(fields[1], 10, 64)
	object.ObjectInfo = objectstore.ObjectInfo{Key: rankedKey[1:], Size: size, LastModified: time.Unix(0, modified), StorageClass: fields[2]}
	object.hasOlderVersion = fields[3] == "true"
	object.Version = objectstore.Version{ETag: fields[4], VersionID: fields[5]}
	return object, cmp.Or(sizeErr, timeErr)
}

// directory is a directory on the path of the current object.
type directory struct {
	// path is folded, with a trailing slash.
	path, foldedName string
	// component is the first spelling in a key, and otherComponents those that were reported.
	component       string
	otherComponents map[string]bool
	subdirectories  map[string]bool
	// previousFile is the folded name of the last file, and previousKey the first key with that name.
	previousFile, previousKey string

	target targetDirectory
}

// walker visits the inventory in order and reports findings. adopter is nil in a dry run.
type walker struct {
	*Importer
	adopter *adopter
	stack   []*directory
}

func (m *Importer) walkInventory(ctx context.Context, adopter *adopter) (err error) {
	w := walker{Importer: m, adopter: adopter, stack: []*directory{{}}}
	if adopter != nil {
		if w.stack[0].target, err = adopter.loadDirectory(namespace.RootID); err != nil {
			return err
		}
	}
	scanErr := m.config.Inventory.Scan([]byte(objectPrefix), kv.PrefixEnd([]byte(objectPrefix)), func(key, value []byte) bool {
		var object listedObject
		if object, err = parseObject(string(key), string(value)); err == nil {
			err = cmp.Or(w.visitObject(ctx, object), ctx.Err())
		}
		return err == nil
	})
	return cmp.Or(err, scanErr)
}

func (w *walker) visitObject(ctx context.Context, object listedObject) error {
	w.processedCount.Add(1)
	w.processedBytes.Add(object.Size)
	components, file, hasFile := splitKey(object)
	for depth := range components {
		if err := w.enterDirectory(ctx, components[:depth+1], object.LastModified); err != nil {
			return err
		}
	}
	if w.stack = w.stack[:len(components)+1]; !hasFile {
		return nil
	}
	parent, name := w.stack[len(components)], sanitizeName(file)
	if name != file {
		w.reportFinding(FindingIllegalName, object.Key, "the file is named %q", name)
	}
	if s3store.IsArchiveClass(object.StorageClass) {
		w.reportFinding(FindingArchived, object.Key, "storage class %s: the file cannot be read until it is restored", object.StorageClass)
	}
	switch foldedName := namespace.FoldName(name); {
	case parent.subdirectories[foldedName]:
		w.reportFinding(FindingKeyIsPrefix, object.Key, "a directory has the same name; the file gets a conflict name")
	case foldedName == parent.previousFile:
		w.reportFinding(FindingCollision, object.Key, "same name as %q; one of the files gets a conflict name", parent.previousKey)
	default:
		parent.previousFile, parent.previousKey = foldedName, object.Key
	}
	if w.adopter == nil {
		return nil
	}
	return w.adopter.adoptObject(ctx, parent.target, name, object)
}

// enterDirectory makes the stack cover components. It covers all but the last already.
func (w *walker) enterDirectory(ctx context.Context, components []string, modified time.Time) (err error) {
	depth, component := len(components), components[len(components)-1]
	if depth < len(w.stack) && w.stack[depth].component == component {
		return nil
	}
	prefix, name := strings.Join(components, "/")+"/", sanitizeName(component)
	foldedName := namespace.FoldName(name)
	if depth < len(w.stack) && w.stack[depth].foldedName == foldedName {
		if current := w.stack[depth]; !current.otherComponents[component] {
			addToSet(&current.otherComponents, component)
			w.reportFinding(FindingCollision, prefix, "same name as the directory %q; the two are merged", current.component)
		}
		return nil
	}
	if name != component {
		w.reportFinding(FindingIllegalName, prefix, "the directory is named %q", name)
	}
	parent := w.stack[depth-1]
	addToSet(&parent.subdirectories, foldedName)
	child := &directory{path: parent.path + foldedName + "/", foldedName: foldedName, component: component}
	w.stack = append(w.stack[:depth], child)
	if w.adopter != nil {
		child.target, err = w.adopter.findOrMakeDirectory(ctx, parent.target, child.path, name, modified)
	}
	return err
}

func addToSet(set *map[string]bool, member string) {
	if *set == nil {
		*set = map[string]bool{}
	}
	(*set)[member] = true
}

package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"sitefs/internal/server/smb/wire"
	"sitefs/internal/tools/migration/remote"
)

// Samba omits vetoed names, names outside its charset and some links from its listings, and shows a symbolic link as its target.
// No reply reveals that. So a run on the server's host compares each listing with the disk, and any other run has a problem.

var (
	errNoLocalShare = errors.New("no smbd of this host serves it")
	errClosedTarget = errors.New("it is a symbolic link into a closed directory that the share does not list, and is not followed")
)

// localShare is a Samba share of this host.
type localShare struct {
	options shareOptions
	// rootPath is the share's directory, and sourcePath that of Config.Source. Neither contains a symbolic link.
	rootPath, sourcePath string
}

// findLocalShare returns the share of this host that w.source is connected to.
func (w *worker) findLocalShare(ctx context.Context) (*localShare, error) {
	var failure error
	for _, configPath := range listSambaConfigPaths() {
		options, err := readShareOptions(ctx, configPath, w.config.Source.Share)
		if err == nil && options != nil {
			share := &localShare{options: options}
			if err = w.resolveLocalPaths(share); err == nil {
				return share, nil
			}
		}
		failure = cmp.Or(failure, err)
	}
	return nil, cmp.Or(failure, errNoLocalShare)
}

// resolveLocalPaths sets the paths of share. It fails unless the source's directory has the inode and write time of the local one.
func (w *worker) resolveLocalPaths(share *localShare) (err error) {
	if share.rootPath, err = filepath.EvalSymlinks(share.options["path"]); err != nil {
		return err
	}
	share.sourcePath = share.rootPath
	for name := range strings.SplitSeq(w.config.Source.Path, "/") {
		if share.sourcePath, err = filepath.EvalSymlinks(joinIgnoringCase(share.sourcePath, name)); err != nil {
			return err
		}
	}
	before, err := os.Stat(share.sourcePath)
	if err != nil {
		return err
	}
	file, metadata, err := w.source.OpenForReading(w.config.Source.Path)
	if err != nil {
		return err
	}
	writeTime := file.Info.WriteTime
	after, err := os.Stat(share.sourcePath)
	if err := cmp.Or(err, file.Close()); err != nil {
		return err
	}
	if !hasFileID(after, metadata.FileID) || writeTime < wire.FileTime(before.ModTime()) || writeTime > wire.FileTime(after.ModTime()) {
		return fmt.Errorf("%s is another directory than the source", share.sourcePath)
	}
	return nil
}

// joinIgnoringCase returns the path of the entry of directoryPath that Samba opens for name.
func joinIgnoringCase(directoryPath, name string) string {
	if _, err := os.Lstat(filepath.Join(directoryPath, name)); err != nil {
		entries, _ := os.ReadDir(directoryPath) // The caller's use of the result fails too.
		if index := slices.IndexFunc(entries, func(entry fs.DirEntry) bool { return strings.EqualFold(entry.Name(), name) }); index >= 0 {
			name = entries[index].Name()
		}
	}
	return filepath.Join(directoryPath, name)
}

// hasFileID reports whether Samba derives fileID from the inode of info. It puts the device of another file system into the high bits.
func hasFileID(info fs.FileInfo, fileID uint64) bool {
	status, isUnix := info.Sys().(*syscall.Stat_t)
	return isUnix && uint32(status.Ino) == uint32(fileID)
}

// localDirectory is a source directory as its host has it.
type localDirectory struct {
	// path contains no symbolic link.
	path string
	// isLinked is set if the source reaches it through a symbolic link.
	isLinked bool
	// entries precedes the source's listing.
	entries []fs.DirEntry
	// localNames holds the name on the disk for each listed name that differs from it, such as an 8.3 name.
	localNames map[string]string
	// hiddenEntries holds what the listing lacks, by name on the disk.
	hiddenEntries map[string]fs.FileInfo
}

// getLocalPath returns the path of subject on the disk. Only its last component can be a symbolic link.
func (s *localShare) getLocalPath(subject *item) (path string, isParentLinked bool) {
	parent := subject.parent.local
	if parent == nil {
		return s.sourcePath, s.sourcePath != filepath.Join(s.rootPath, subject.getSourcePath())
	}
	return filepath.Join(parent.path, cmp.Or(parent.localNames[subject.entry.Name], subject.entry.Name)), parent.isLinked
}

func (s *localShare) readDirectory(subject *item) (*localDirectory, error) {
	path, isParentLinked := s.getLocalPath(subject)
	realPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(realPath)
	return &localDirectory{path: realPath, isLinked: isParentLinked || realPath != path, entries: entries}, err
}

// compareListing sets localNames and hiddenEntries of local from listing.
func (s *localShare) compareListing(local *localDirectory, listing []remote.Entry) error {
	listedNames, existingNames := map[string]bool{}, map[string]bool{}
	for _, entry := range local.entries {
		existingNames[entry.Name()] = true
	}
	var translated []remote.Entry
	for _, entry := range listing {
		if listedNames[entry.Name] = true; !existingNames[entry.Name] {
			translated = append(translated, entry)
		}
	}
	local.localNames, local.hiddenEntries = map[string]string{}, map[string]fs.FileInfo{}
	for _, entry := range local.entries {
		name := entry.Name()
		dataName, isResourceFork := strings.CutPrefix(name, "._")
		isSpecial := entry.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0
		if listedNames[name] || isSpecial || isResourceFork && listedNames[dataName] && s.options.storesResourceForksInFiles() {
			continue
		}
		info, err := os.Stat(filepath.Join(local.path, name))
		if err != nil {
			info, err = entry.Info()
		}
		if errors.Is(err, fs.ErrNotExist) { // It was deleted before the listing.
			continue
		} else if err != nil {
			return err
		}
		if index := slices.IndexFunc(translated, func(listed remote.Entry) bool { return hasFileID(info, listed.FileID) }); index >= 0 {
			local.localNames[translated[index].Name] = name
			translated = slices.Delete(translated, index, index+1)
		} else {
			local.hiddenEntries[name] = info
		}
	}
	local.entries = nil
	return nil
}

// hidesFile reports whether the disk has the file of copied, which the listing lacks under name. d may be nil.
func (d *localDirectory) hidesFile(name string, copied *copyRecord) bool {
	if d == nil {
		return false
	}
	for hiddenName, info := range d.hiddenEntries {
		if hiddenName == name || hasFileID(info, copied.Identity.FileID) {
			return true
		}
	}
	return false
}

// reportHiddenEntries reports each name that the disk has in opened, and its listing lacks.
func (m *Migration) reportHiddenEntries(opened *directory) {
	if opened.local == nil {
		return
	}
	for name := range opened.local.hiddenEntries {
		m.reportProblem(findingHidden, &item{parent: opened, entry: remote.Entry{Name: strings.ToValidUTF8(name, "\uFFFD")}},
			"the server's disk has %q, but Samba does not list it, so it is not copied", filepath.Join(opened.local.path, name))
	}
}

// inspectLocalLink finds out whether subject, which was opened with fileID, is reached without a symbolic link. It fails if subject
// is a link whose target lies in a closed directory that m.closedParents cannot account for.
func (m *Migration) inspectLocalLink(subject *item, fileID uint64) (isDirect bool, err error) {
	if m.localShare == nil {
		return false, nil
	}
	path, isParentLinked := m.localShare.getLocalPath(subject)
	info, err := os.Lstat(path)
	if err != nil {
		return false, errors.Join(errChangedDuringRead, err)
	}
	if info.Mode()&fs.ModeSymlink == 0 && subject.parent.local != nil {
		return !isParentLinked && hasFileID(info, fileID), nil
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return false, errors.Join(errChangedDuringRead, err)
	}
	if info.Mode()&fs.ModeSymlink == 0 && !isParentLinked {
		return true, nil
	}
	if isWithinPath(target, m.localShare.rootPath) && m.closedParents.getFirstParent(fileID) != nil {
		return false, nil
	}
	// Every user of the share can enter its root and the directories above that.
	for parent := filepath.Dir(target); !isWithinPath(m.localShare.rootPath, parent); parent = filepath.Dir(parent) {
		if !admitsAllUsers(parent) {
			return false, errClosedTarget
		}
	}
	return false, nil
}

// isWithinPath reports whether path is directoryPath or lies beneath it. Both are clean and absolute.
func isWithinPath(path, directoryPath string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(directoryPath, "/")+"/")
}

// admitsAllUsers reports whether every user can enter the local directory at path. Any ACL may keep someone out.
func admitsAllUsers(path string) bool {
	const searchBits = 0o011
	info, err := os.Stat(path)
	_, aclErr := unix.Getxattr(path, "system.posix_acl_access", nil)
	return err == nil && info.Mode()&searchBits == searchBits && aclErr != nil
}

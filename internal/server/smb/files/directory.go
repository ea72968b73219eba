package files

import (
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

// Flags of QUERY_DIRECTORY.
const (
	searchRestart     = 0x01
	searchSingleEntry = 0x02
	searchReopen      = 0x10
)

// maxListPageSize bounds the entries that one List call holds in memory.
const maxListPageSize = 1024

// MaxListingSize bounds the output of one QUERY_DIRECTORY. Clients ask for far more than most listings need.
const MaxListingSize = 1 << 20

// search is the position of a directory enumeration. It is a name, so that creating and deleting files
// meanwhile neither repeats nor skips another entry.
type search struct {
	pattern *names.Pattern
	// dotCount is how many of "." and ".." have been passed.
	dotCount    int
	lastName    string
	hasStarted  bool
	isExhausted bool
}

// listing collects the entries of one response.
type listing struct {
	chain         fscc.Chain
	layout        fscc.DirectoryLayout
	end           int // Limit of len(chain.Buffer).
	isSingleEntry bool
	isFull        bool
}

// addEntry reports false if the response has no space for info.
func (l *listing) addEntry(info *vfs.Info) bool {
	if l.isFull {
		return false
	}
	l.layout.AppendEntry(&l.chain, info)
	if len(l.chain.Buffer) > l.end {
		l.chain.DiscardEntry()
		l.isFull = true
		return false
	}
	l.isFull = l.isSingleEntry
	return true
}

func (s *Server) executeQueryDirectory(request *Request, o *open) wire.Status {
	body := request.getBody()
	class, flags, maxLength := body[2], body[3], wire.Uint32(body, 28)
	encodedPattern, ok := wire.Slice(request.Message, wire.Uint16(body, 24), wire.Uint16(body, 26))
	if !ok || !o.isDirectory || maxLength > request.getIdentity().MaxTransactSize {
		return wire.StatusInvalidParameter
	}
	pattern, ok := wire.DecodeUTF16(encodedPattern)
	if !ok || len(encodedPattern) > 2*names.MaxNameLength || strings.ContainsAny(pattern, `\/`) {
		return wire.StatusObjectNameInvalid
	}
	layout, ok := fscc.GetDirectoryLayout(class)
	switch {
	case !ok:
		s.unknown.record("directory class %d", class)
		return wire.StatusInvalidInfoClass
	case o.access&security.FileReadData == 0:
		return wire.StatusAccessDenied
	case int(maxLength) < layout.NameOffset:
		return wire.StatusInfoLengthMismatch
	}
	if o.isPreviousVersion() {
		request.Exchange.PrepareToBlock()
	}
	o.cursorMu.Lock(o.node.runtime)
	defer o.cursorMu.Unlock()
	if o.search == nil && o.isPreviousVersion() {
		if status := s.reserveHistoryListing(o); status != wire.StatusSuccess {
			return status
		}
	}
	if o.search == nil || flags&(searchReopen|searchRestart) != 0 && pattern != "" {
		o.search = &search{pattern: names.NewPattern(pattern)}
	} else if flags&(searchReopen|searchRestart) != 0 {
		o.search = &search{pattern: o.search.pattern}
	}
	start := request.beginOutput()
	l := listing{
		chain: fscc.Chain{Buffer: request.Reply, Alignment: 8}, layout: layout,
		end: start + int(min(maxLength, MaxListingSize)), isSingleEntry: flags&searchSingleEntry != 0,
	}
	saved := *o.search
	err := s.fillListing(request, o, &l)
	request.Reply = l.chain.Buffer
	status := wire.StatusSuccess
	switch {
	case err != nil:
		*o.search = saved
		return request.endOutput(start, s.convertError(err))
	case l.chain.Count > 0:
	case l.isFull:
		return request.endOutput(start, wire.StatusInfoLengthMismatch)
	case saved.hasStarted:
		status = wire.StatusNoMoreFiles
	default:
		status = wire.StatusNoSuchFile
	}
	o.search.hasStarted = true
	return request.endOutput(start, status)
}

func (s *Server) fillListing(request *Request, o *open, l *listing) error {
	if directory, isLive := o.handle.(vfs.DirectoryHandle); isLive && !o.search.hasStarted {
		directory.WaitForArrivals(request.Context, o.search.pattern.Match, request.Exchange.PrepareToBlock)
	}
	search, pinned := o.search, request.Tree.session.listPinnedVersions(o)
	if name, isLiteral := search.pattern.GetLiteral(); isLiteral && !search.isExhausted && !o.isPreviousVersion() && !s.isRemovedDirectory(o) {
		info, err := s.fileSystem.Stat(o.client, names.Join(o.handle.Path(), name))
		if err == nil {
			page := []vfs.Info{info}
			err = o.recordListing(request, page)
			info = page[0]
		}
		s.hideDeniedFallback(request, o, &info)
		pinned.applyTo(&info)
		info.Name = info.ListedName
		search.isExhausted = err != nil || l.addEntry(&info)
		return ignoreNotFound(err)
	}
	for ; search.dotCount < 2 && !search.isExhausted; search.dotCount++ {
		name := ".."[:search.dotCount+1]
		if !search.pattern.Match(name) {
			continue
		}
		info, err := s.describeDotEntry(o, name)
		if err != nil || !l.addEntry(&info) {
			return err
		}
	}
	for pageCount := 0; !search.isExhausted && !l.isFull; pageCount++ {
		if pageCount == 8 {
			request.Exchange.PrepareToBlock()
		}
		pageSize := l.estimatePageSize(search.pattern)
		page, err := o.handle.List(search.lastName, pageSize)
		if err == nil {
			err = o.recordListing(request, page)
		}
		if err != nil {
			return err
		}
		for index := range page {
			s.hideDeniedFallback(request, o, &page[index])
			pinned.applyTo(&page[index])
			storedName := page[index].Name
			if page[index].Name = page[index].ListedName; o.isPreviousVersion() {
				page[index].Name = namespace.EscapeName(storedName, 1)
			}
			if search.pattern.Match(page[index].Name) && !l.addEntry(&page[index]) {
				return nil
			}
			search.lastName = storedName
		}
		search.isExhausted = len(page) < pageSize
	}
	return nil
}

// recordListing precedes the delivery of the entries of page that match the search of o.
func (o *open) recordListing(request *Request, page []vfs.Info) error {
	directory, isLive := o.handle.(vfs.DirectoryHandle)
	if !isLive {
		return nil
	}
	return directory.RecordListing(request.Context, page, o.search.pattern.Match, request.Exchange.PrepareToBlock)
}

// estimatePageSize returns how many entries are likely to fill the response.
func (l *listing) estimatePageSize(pattern *names.Pattern) int {
	const typicalNameSize = 24
	switch {
	case !pattern.MatchesAll():
		return maxListPageSize / 4
	case l.isSingleEntry:
		return 1
	}
	return min((l.end-len(l.chain.Buffer))/(l.layout.NameOffset+typicalNameSize)+1, maxListPageSize)
}

// describeDotEntry describes "." or "..". In the root of a share, both are the root.
func (s *Server) describeDotEntry(o *open, name string) (vfs.Info, error) {
	info, err := o.handle.Info()
	if name == ".." && !o.isPreviousVersion() && o.getRelativePath() != "" {
		if parent, err := s.fileSystem.Stat(o.client, names.GetParent(o.handle.Path())); err == nil {
			info = parent
		}
	}
	info.Name = name
	return info, err
}

// checkEmpty fails with StatusDirectoryNotEmpty if the directory has an entry.
func (s *Server) checkEmpty(directory vfs.Handle) wire.Status {
	children, err := directory.List("", 1)
	if len(children) > 0 {
		return wire.StatusDirectoryNotEmpty
	}
	return s.convertError(err)
}

package prefetch

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
)

const (
	// minRunLength files in the order of their listings start the prediction.
	minRunLength = 3
	// The prediction leads by up to leadFactor times the cost of the run so far, and at most maxLeadBytes.
	leadFactor   = 32
	maxLeadBytes = 64 << 20
	pageSize     = 64
	// maxAncestorCount bounds the walk from a file to the root.
	maxAncestorCount       = 32
	maxRememberedNameCount = 1024
)

// orderPredictor follows a reader that takes files in the order of their listings, as a copy does. It traverses the tree
// depth first ahead of the reader, with state in proportion to the depth alone.
type orderPredictor struct {
	session *session
	// lastNames has the last file read in each directory.
	lastNames map[uint64]string
	runLength int
	runBytes  int64
	// rootPath leads from the lowest directory that contains the whole run to the root.
	rootPath []uint64
	// stack has a cursor for each open directory of the traversal, innermost last.
	stack []cursor
	// lead has the predictions that the reader has not reached, in order, and leadBytes their cost.
	lead      []request
	leadBytes int64
}

type cursor struct {
	directoryID uint64
	// page has the entries after afterName that are listed already.
	afterName string
	page      []Entry
	isAtEnd   bool
}

func newOrderPredictor(s *session) *orderPredictor {
	return &orderPredictor{session: s, lastNames: map[uint64]string{}}
}

func (p *orderPredictor) recordRead(read Read) {
	key := read.Key
	index := slices.IndexFunc(p.lead, func(predicted request) bool { return predicted.key == key })
	for _, passed := range p.lead[:index+1] {
		p.leadBytes -= passed.getCostBytes()
	}
	p.lead = p.lead[index+1:]
	isInOrder := index == 0 || p.isNextFile(key)
	if !isInOrder {
		p.runLength, p.runBytes, p.rootPath = 0, 0, nil
	}
	if !isInOrder || index < 0 {
		p.stack, p.lead, p.leadBytes = []cursor{{directoryID: key.DirectoryID, afterName: key.Name}}, nil, 0
	}
	if len(p.lastNames) >= maxRememberedNameCount {
		clear(p.lastNames)
	}
	p.lastNames[key.DirectoryID] = key.Name
	p.runLength, p.runBytes = p.runLength+1, p.runBytes+read.SizeBytes+requestCostBytes
	p.extendRoot(key.DirectoryID)
}

// isNextFile reports whether key is the first file of its directory after the last one read there.
func (p *orderPredictor) isNextFile(key namespace.Key) bool {
	for _, entry := range p.session.listChildren(key.DirectoryID, p.lastNames[key.DirectoryID], pageSize) {
		if entry.DirectoryID == 0 && entry.SizeBytes > 0 {
			return entry.Name == key.Name
		}
	}
	return false
}

// extendRoot makes rootPath start at an ancestor of directoryID.
func (p *orderPredictor) extendRoot(directoryID uint64) {
	var path []uint64
	for ; directoryID != 0 && len(path) < maxAncestorCount; directoryID = p.session.tree.GetDirectoryKey(directoryID).DirectoryID {
		if index := slices.Index(p.rootPath, directoryID); index >= 0 {
			p.rootPath = p.rootPath[index:]
			return
		}
		path = append(path, directoryID)
	}
	p.rootPath = path
}

// getMaxLeadBytes is small once the traversal has left the directory that contains the run, because the copy may end there.
func (p *orderPredictor) getMaxLeadBytes() int64 {
	if slices.Index(p.rootPath, p.stack[0].directoryID) > 0 {
		return min(2*p.runBytes, p.session.getMissBytes()/2)
	}
	return min(leadFactor*p.runBytes, int64(p.runLength-minRunLength+1)*p.session.getMissBytes(), maxLeadBytes)
}

func (p *orderPredictor) predictNext() (request, bool) {
	for p.runLength >= minRunLength && len(p.stack) > 0 && p.leadBytes < p.getMaxLeadBytes() {
		top := &p.stack[len(p.stack)-1]
		if len(top.page) == 0 {
			if p.session.listCredit <= 0 {
				break
			}
			p.advanceCursor(top)
			continue
		}
		entry := top.page[0]
		top.page, top.afterName = top.page[1:], entry.Name
		if entry.DirectoryID != 0 {
			p.stack = append(p.stack, cursor{directoryID: entry.DirectoryID})
		} else if entry.SizeBytes > 0 && entry.SizeBytes <= p.session.getMaxFileBytes() {
			next := newFileRequest(top.directoryID, entry)
			p.lead, p.leadBytes = append(p.lead, next), p.leadBytes+next.getCostBytes()
			return next, true
		}
	}
	return request{}, false
}

// advanceCursor lists the next page of top, or continues in its parent.
func (p *orderPredictor) advanceCursor(top *cursor) {
	switch {
	case !top.isAtEnd:
		top.page = p.session.listChildren(top.directoryID, top.afterName, pageSize)
		top.isAtEnd = len(top.page) < pageSize
	case len(p.stack) > 1:
		p.stack = p.stack[:len(p.stack)-1]
	default:
		key := p.session.tree.GetDirectoryKey(top.directoryID)
		if *top = (cursor{directoryID: key.DirectoryID, afterName: key.Name}); key.DirectoryID == 0 {
			p.stack = nil
		}
	}
}

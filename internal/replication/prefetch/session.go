package prefetch

import (
	"time"

	"sitefs/internal/filesystem/namespace"
)

// journal/pattern-prefetch.md has the measurements behind these values.
const (
	// HeaderBytes of a larger file may be read without that counting as a read of the file.
	HeaderBytes = 256 << 10
	// A miss is worth the bytes that a link of referenceBytesPerSecond carries meanwhile, up to maxMissBytes.
	referenceBytesPerSecond = 500e6 / 8
	maxMissBytes            = 16 << 20
	// latencySampleCount misses give the latency of a session. Later ones wait behind its prefetches.
	latencySampleCount = 3
	// requestCostBytes is added to each size, for the store's fee and the processor time of a request.
	requestCostBytes = 16 << 10
	maxCreditBytes   = 256 << 20
	// maxRequestBytes is the most that is prefetched of a file that nobody has opened.
	maxRequestBytes = 16 << 20
	// Each read lets its session list listedEntriesPerRead more entries, and at most maxListCredit at once.
	listedEntriesPerRead = 1024
	maxListCredit        = 4096
	// listCostEntries is what a listing costs besides its entries.
	listCostEntries = 4
)

// Entry is a child of a directory.
type Entry struct {
	// Name is folded.
	Name string
	// DirectoryID is 0 for a file.
	DirectoryID uint64
	SizeBytes   int64
}

// Tree is the namespace that predictions are made from.
type Tree interface {
	// ListChildren returns up to limit children whose names sort after afterName, in order.
	ListChildren(directoryID uint64, afterName string, limit int) []Entry
	// GetDirectoryKey returns the parent and the name of a directory, or the zero Key for the root or a removed one.
	GetDirectoryKey(directoryID uint64) namespace.Key
}

// Read says that a client has read more than the header of a file that was uncached or prefetched.
type Read struct {
	Key       namespace.Key
	SizeBytes int64
	// Latency is the duration of the first read that missed, or 0 if none did.
	Latency time.Duration
}

// IsFileRead reports whether a handle that has read readBytes of sizeBytes is reading the file, and not only its header.
func IsFileRead(readBytes, sizeBytes int64) bool {
	return readBytes >= sizeBytes || readBytes > max(HeaderBytes, min(sizeBytes/2, maxRequestBytes/2))
}

// request is a predicted range of a file. An empty one is for its manifest, which saves a large file's first round trip.
type request struct {
	key        namespace.Key
	start, end int64
}

func newFileRequest(directoryID uint64, file Entry) request {
	return request{key: namespace.Key{DirectoryID: directoryID, Name: file.Name}, end: min(file.SizeBytes, maxRequestBytes)}
}

func (r request) getCostBytes() int64 { return r.end - r.start + requestCostBytes }

// predictor is one policy. It uses no clock and no I/O besides session.listChildren, so a trace can be replayed.
type predictor interface {
	recordRead(read Read)
	// predictNext returns the most valuable request that it has not returned yet, if any is worth its bytes.
	predictNext() (next request, exists bool)
}

// session predicts from one burst of reads by one user on one device. It is not safe for concurrent use.
type session struct {
	tree Tree
	// predictors are in the order of their precedence.
	predictors []predictor
	ranges     rangePredictor

	latencySum   time.Duration
	latencyCount int
	// largestReadBytes is the size of the largest file read.
	largestReadBytes int64
	// creditBytes and listCredit are earned by reads. The last request or listing may overdraw them.
	creditBytes int64
	listCredit  int
}

func newSession(tree Tree) *session {
	s := &session{tree: tree}
	s.predictors = []predictor{newOrderPredictor(s), newDensityPredictor(s)}
	return s
}

func (s *session) recordLatency(latency time.Duration) {
	if latency > 0 && s.latencyCount < latencySampleCount {
		s.latencySum, s.latencyCount = s.latencySum+latency, s.latencyCount+1
	}
}

func (s *session) getLatency() time.Duration {
	return s.latencySum / time.Duration(max(s.latencyCount, 1))
}

// getMissBytes returns how many bytes it is worth downloading to avoid one miss.
func (s *session) getMissBytes() int64 {
	return min(int64(s.getLatency().Seconds()*referenceBytesPerSecond), maxMissBytes)
}

func (s *session) recordRead(read Read) {
	s.recordLatency(read.Latency)
	s.largestReadBytes = max(s.largestReadBytes, read.SizeBytes)
	s.creditBytes = min(s.creditBytes+s.getMissBytes()+read.SizeBytes, maxCreditBytes)
	s.listCredit = min(s.listCredit+listedEntriesPerRead, maxListCredit)
	for _, p := range s.predictors {
		p.recordRead(read)
	}
}

// getMaxFileBytes returns the size of the largest file to predict. A reader of headers reads the smallest files whole,
// so those say nothing about larger ones.
func (s *session) getMaxFileBytes() int64 {
	if s.largestReadBytes <= HeaderBytes {
		return max(2*s.largestReadBytes, HeaderBytes/4)
	}
	return 16 * s.largestReadBytes
}

func (s *session) listChildren(directoryID uint64, afterName string, limit int) []Entry {
	entries := s.tree.ListChildren(directoryID, afterName, limit)
	s.listCredit -= len(entries) + listCostEntries
	return entries
}

// predictNext returns the next request within the credit. The caller calls chargeRequest if it downloads that.
// With isBudgetLow only the first of the predictors is asked, which wastes least.
func (s *session) predictNext(isBudgetLow bool) (next request, exists bool) {
	if s.creditBytes <= 0 {
		return request{}, false
	}
	next, exists = s.ranges.predictNext()
	predictors := s.predictors
	if isBudgetLow {
		predictors = predictors[:1]
	}
	for index := 0; index < len(predictors) && !exists; index++ {
		next, exists = predictors[index].predictNext()
	}
	return next, exists
}

func (s *session) chargeRequest(started request) { s.creditBytes -= started.getCostBytes() }

package prefetch

import (
	"cmp"
	"path"
	"slices"

	"github.com/google/btree"

	"sitefs/internal/storage/cache"
)

const (
	// A directory with maxDirectoryEntryCount entries or more is left to the orderPredictor.
	maxDirectoryEntryCount = 2048
	// The predictor starts again once it holds maxHeldEntryCount entries. It lists trees only up to half of that.
	maxHeldEntryCount = 16384
	// unlistedFileCount is the assumed size of a directory that has not been listed.
	unlistedFileCount = 16
	// priorReadCount is the weight of a tree's density in the estimate for one of its directories.
	priorReadCount = 1
	// The horizon is how many more reads are expected for each one so far. Most bursts end after a few files, and one that
	// goes on is a program opening hundreds. So it grows by 1 with each read after shortBurstReadCount.
	minHorizon, maxHorizon, shortBurstReadCount = 0.5, 8, 6
)

// densityPredictor serves a reader that takes part of a tree in any order, as a document opens its references. It estimates
// each file's probability from the share of files read in its directory, in the trees around that, and with its extension.
// It predicts the files whose expected gain exceeds their size, in the order of that ratio.
type densityPredictor struct {
	session *session
	// minHorizon and maxHorizon are the constants, unless a replay varies them.
	minHorizon, maxHorizon float64
	byID                   map[uint64]*directory
	// directories has each parent before its children.
	directories []*directory
	extensions  map[string]*sample
	total       sample
	entryCount  int
	// ranking has the groups with a file to predict. It is nil after a read.
	ranking *btree.BTreeG[*fileGroup]
}

type sample struct{ readCount, fileCount float64 }

type directory struct {
	id       uint64
	parent   *directory
	isListed bool
	own      sample
	groups   []*fileGroup
	// subtree includes own. largestBranch is the part of it with the most reads: own, or the subtree of a child.
	subtree, largestBranch sample
	// prior is the density that the trees around the directory suggest.
	prior float64
}

// fileGroup has the files of one extension in one directory that have not been predicted, smallest first.
type fileGroup struct {
	directoryID uint64
	files       []Entry
	// isForManifests is set if only the manifests of files are predicted, which costs far less than their content.
	isForManifests bool
	extension      *sample
	probability    float64
	// number orders the groups of equal scores.
	number int
}

// getScore returns the probability per byte of the first file.
func (g *fileGroup) getScore() float64 {
	if g.isForManifests {
		return g.probability / float64(cache.EstimateManifestBytes(g.files[0].SizeBytes)+requestCostBytes)
	}
	return g.probability / float64(g.files[0].SizeBytes+requestCostBytes)
}

func newDensityPredictor(s *session) *densityPredictor {
	return &densityPredictor{session: s, minHorizon: minHorizon, maxHorizon: maxHorizon, byID: map[uint64]*directory{}, extensions: map[string]*sample{}}
}

func (p *densityPredictor) recordRead(read Read) {
	if p.entryCount >= maxHeldEntryCount {
		*p = *newDensityPredictor(p.session)
	}
	p.getDirectory(read.Key.DirectoryID, maxAncestorCount).own.readCount++
	p.getExtension(read.Key.Name).readCount++
	p.total.readCount++
	p.ranking = nil
}

func (p *densityPredictor) getHorizon() float64 {
	return min(max(p.total.readCount-shortBurstReadCount, p.minHorizon), p.maxHorizon)
}

// getDirectory adds the directory if necessary, with up to ancestorCount ancestors.
func (p *densityPredictor) getDirectory(id uint64, ancestorCount int) *directory {
	if d := p.byID[id]; d != nil {
		return d
	}
	var parent *directory
	if parentID := p.session.tree.GetDirectoryKey(id).DirectoryID; parentID != 0 && ancestorCount > 0 {
		parent = p.getDirectory(parentID, ancestorCount-1)
	}
	return p.addDirectory(id, parent)
}

func (p *densityPredictor) addDirectory(id uint64, parent *directory) *directory {
	d := &directory{id: id, parent: parent}
	p.byID[id], p.directories, p.entryCount = d, append(p.directories, d), p.entryCount+1
	return d
}

func (p *densityPredictor) getExtension(name string) *sample {
	extension := path.Ext(name)
	if p.extensions[extension] == nil {
		p.extensions[extension], p.entryCount = &sample{}, p.entryCount+1
	}
	return p.extensions[extension]
}

func (p *densityPredictor) listDirectory(d *directory) {
	entries := p.session.listChildren(d.id, "", maxDirectoryEntryCount)
	if d.isListed = true; len(entries) == maxDirectoryEntryCount {
		d.own.fileCount = maxHeldEntryCount
		return
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.SizeBytes, b.SizeBytes) })
	type groupKey struct {
		extension      *sample
		isForManifests bool
	}
	groups := map[groupKey]*fileGroup{}
	addToGroup := func(key groupKey, entry Entry) {
		if p.entryCount++; groups[key] == nil {
			groups[key] = &fileGroup{directoryID: d.id, extension: key.extension, isForManifests: key.isForManifests, number: p.entryCount}
			d.groups = append(d.groups, groups[key])
		}
		groups[key].files = append(groups[key].files, entry)
	}
	for _, entry := range entries {
		if entry.DirectoryID != 0 && p.byID[entry.DirectoryID] == nil {
			p.addDirectory(entry.DirectoryID, d)
		}
		if entry.SizeBytes == 0 {
			continue
		}
		extension := p.getExtension(entry.Name)
		if addToGroup(groupKey{extension, false}, entry); entry.SizeBytes > maxSingleRequestBytes {
			addToGroup(groupKey{extension, true}, entry)
		}
		d.own.fileCount++
		extension.fileCount++
		p.total.fileCount++
	}
}

// estimatePriors sets subtree, largestBranch and prior. Reads in one branch of a tree say nothing about its other
// branches, so the density of a tree omits its largest.
func (p *densityPredictor) estimatePriors() {
	for _, d := range p.directories {
		if d.subtree = d.own; !d.isListed {
			d.subtree.fileCount = unlistedFileCount
		}
		d.largestBranch = d.subtree
	}
	for _, d := range slices.Backward(p.directories) {
		if parent := d.parent; parent != nil {
			parent.subtree.readCount += d.subtree.readCount
			parent.subtree.fileCount += d.subtree.fileCount
			if d.subtree.readCount > parent.largestBranch.readCount {
				parent.largestBranch = d.subtree
			}
		}
	}
	for _, d := range p.directories {
		d.prior = (d.subtree.readCount - d.largestBranch.readCount) / max(d.subtree.fileCount, 1)
		if d.parent != nil {
			d.prior = max(d.prior, d.parent.prior)
		}
	}
}

// listLikelyDirectories lists those with reads, and then those in which a small file would be predicted. It reports
// whether it has listed any.
func (p *densityPredictor) listLikelyDirectories() (hasListed bool) {
	var unlisted []*directory
	minPrior := 4 * requestCostBytes / (p.getHorizon() * float64(p.session.getMissBytes()))
	for _, d := range p.directories {
		if !d.isListed && (d.own.readCount > 0 || d.prior >= minPrior) {
			unlisted = append(unlisted, d)
		}
	}
	slices.SortStableFunc(unlisted, func(a, b *directory) int {
		return cmp.Or(cmp.Compare(b.own.readCount, a.own.readCount), cmp.Compare(b.prior, a.prior))
	})
	for _, d := range unlisted {
		if hasRoom := d.own.readCount > 0 || p.entryCount < maxHeldEntryCount/2; hasRoom && p.session.listCredit > 0 {
			p.listDirectory(d)
			hasListed = true
		}
	}
	return hasListed
}

// estimateDensity returns the share of the directory's files that a reader like this one has read so far. The read that
// has drawn attention to a directory is no evidence by itself.
func (d *directory) estimateDensity() float64 {
	density := (d.own.readCount - 1) / max(d.own.fileCount, 1)
	if d.prior > 0 { // The mean of a gamma-Poisson posterior.
		density = max(density, (d.own.readCount+priorReadCount)/(d.own.fileCount+priorReadCount/d.prior))
	}
	return density
}

func (p *densityPredictor) rankGroups() {
	for p.estimatePriors(); p.listLikelyDirectories(); {
		p.estimatePriors()
	}
	p.ranking = btree.NewG(16, func(a, b *fileGroup) bool {
		return cmp.Or(cmp.Compare(b.getScore(), a.getScore()), cmp.Compare(a.number, b.number)) < 0
	})
	meanDensity := p.total.readCount / max(p.total.fileCount, 1)
	for _, d := range p.directories {
		density := d.estimateDensity()
		for _, group := range d.groups {
			extensionFactor := (group.extension.readCount + 1) / (group.extension.fileCount*meanDensity + 1)
			group.probability = min(p.getHorizon()*density*extensionFactor, 1)
			p.rankGroup(group)
		}
	}
}

func (p *densityPredictor) rankGroup(group *fileGroup) {
	if len(group.files) > 0 && group.files[0].SizeBytes <= p.session.getMaxFileBytes() && group.getScore()*float64(p.session.getMissBytes()) >= 1 {
		p.ranking.ReplaceOrInsert(group)
	}
}

func (p *densityPredictor) predictNext() (request, bool) {
	if p.total.readCount < 2 {
		return request{}, false
	}
	if p.ranking == nil {
		p.rankGroups()
	}
	group, exists := p.ranking.DeleteMin()
	if !exists {
		return request{}, false
	}
	next := newFileRequest(group.directoryID, group.files[0])
	if group.isForManifests {
		next.end = 0
	}
	group.files = group.files[1:]
	p.rankGroup(group)
	return next, true
}

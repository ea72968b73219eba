package prefetch

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
)

// A workload adds its files to a site, and returns the function that reads them.
type workload func(*modelSite, *rand.Rand) (read func())

func drawName(random *rand.Rand, extension string) string {
	return fmt.Sprintf("%016x%s", random.Uint64(), extension)
}

// generateTree returns the root of a new tree, followed by count directories beneath it.
func generateTree(m *modelSite, random *rand.Rand, count int) []uint64 {
	ids, skew := []uint64{m.addDirectory(namespace.RootID, drawName(random, ""))}, 1+3*random.Float64()
	for range count {
		ids = append(ids, m.addDirectory(ids[int(math.Pow(random.Float64(), skew)*float64(len(ids)))], drawName(random, "")))
	}
	return ids
}

func generateEqualFiles(m *modelSite, random *rand.Rand, directoryIDs []uint64, count int, sizeBytes int64) (keys []namespace.Key) {
	for range count {
		keys = append(keys, m.addFile(directoryIDs[random.IntN(len(directoryIDs))], drawName(random, ".dwg"), sizeBytes))
	}
	return keys
}

// generateProject returns files of log-normal sizes. Their order is a weighted draw: directories and extensions differ in
// how likely a document is to refer to them.
func generateProject(m *modelSite, random *rand.Rand, totalBytes int64) (rootID uint64, keys []namespace.Key) {
	kinds := []struct {
		extension           string
		medianBytes, weight float64
	}{{".dwg", 400e3, 4}, {".rfa", 300e3, 3}, {".jpg", 700e3, 1.5}, {".pdf", 500e3, 0.5}, {".docx", 60e3, 0.1}, {".shx", 20e3, 3}}
	ids, spread := generateTree(m, random, int(totalBytes/40e6)+4+random.IntN(20)), 1+random.Float64()
	weights, ranks := make([]float64, len(ids)), map[namespace.Key]float64{}
	for index := range weights {
		weights[index] = math.Exp(spread * random.NormFloat64())
	}
	for sumBytes := int64(0); sumBytes < totalBytes; {
		index := int(math.Pow(random.Float64(), 2) * float64(len(ids)))
		kind := kinds[index%len(kinds)]
		if random.IntN(4) == 0 {
			kind = kinds[random.IntN(len(kinds))]
		}
		sizeBytes := min(1024+int64(kind.medianBytes*math.Exp(1.2*random.NormFloat64())), totalBytes/32)
		key := m.addFile(ids[index], drawName(random, kind.extension), sizeBytes)
		keys, ranks[key], sumBytes = append(keys, key), random.ExpFloat64()/(kind.weight*weights[index]), sumBytes+sizeBytes
	}
	slices.SortFunc(keys, func(a, b namespace.Key) int { return cmp.Compare(ranks[a], ranks[b]) })
	return ids[0], keys
}

// listTree returns the files beneath directoryID in the order of a copy. With areFilesFirst it is that of robocopy.
func listTree(m *modelSite, directoryID uint64, areFilesFirst bool) (keys []namespace.Key) {
	var deferred []namespace.Key
	for _, entry := range m.children[directoryID] {
		switch {
		case entry.DirectoryID == 0:
			keys = append(keys, namespace.Key{DirectoryID: directoryID, Name: entry.Name})
		case areFilesFirst:
			deferred = append(deferred, listTree(m, entry.DirectoryID, true)...)
		default:
			keys = append(keys, listTree(m, entry.DirectoryID, false)...)
		}
	}
	return append(keys, deferred...)
}

func generateReferences(m *modelSite, random *rand.Rand) func() {
	keys := generateEqualFiles(m, random, generateTree(m, random, 6)[1:], 300, 64<<10)
	return func() { m.readFiles(keys) }
}

func newCopyWorkload(areFilesFirst bool) workload {
	return func(m *modelSite, random *rand.Rand) func() {
		ids := generateTree(m, random, 50+random.IntN(100))
		generateEqualFiles(m, random, ids[1:], 2000, 64<<10)
		return func() { m.readFiles(listTree(m, ids[0], areFilesFirst)) }
	}
}

func generateProjectCopy(m *modelSite, random *rand.Rand) func() {
	rootID, _ := generateProject(m, random, 300e6)
	return func() { m.readFiles(listTree(m, rootID, false)) }
}

func generateDocument(m *modelSite, random *rand.Rand) func() {
	_, project := generateProject(m, random, 2e9)
	_, library := generateProject(m, random, 200e6)
	keys := slices.Concat(project[:len(project)/10], library[:len(library)/10])
	random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
	return func() { m.readFiles(keys) }
}

// generateFewOpens reads two to eight files of a project.
func generateFewOpens(m *modelSite, random *rand.Rand) func() {
	_, keys := generateProject(m, random, 200e6)
	return func() { m.readFiles(keys[:2+random.IntN(7)]) }
}

func generateModel(m *modelSite, random *rand.Rand) func() {
	key := m.addFile(generateTree(m, random, 0)[0], "model.rvt", 500e6)
	return func() {
		for range 200 {
			offset := 1 + random.Int64N(500e6-blockBytes)
			m.readRange(m.reader, key, offset, offset+blockBytes)
		}
	}
}

func generateHeaderReads(m *modelSite, random *rand.Rand) func() {
	rootID, _ := generateProject(m, random, 200e6)
	return func() {
		for _, key := range listTree(m, rootID, false) {
			m.readRange(m.reader, key, 0, 32<<10)
		}
	}
}

// generateMixedLoad runs the other workloads in random order, with pauses that end their sessions.
func generateMixedLoad(m *modelSite, random *rand.Rand) func() {
	var reads []func()
	for _, generate := range append(slices.Repeat([]workload{generateFewOpens}, 10),
		generateReferences, newCopyWorkload(true), generateProjectCopy, generateDocument, generateHeaderReads) {
		reads = append(reads, generate(m, random))
	}
	return func() {
		for _, index := range random.Perm(len(reads)) {
			reads[index]()
			time.Sleep(sessionTimeout)
		}
	}
}

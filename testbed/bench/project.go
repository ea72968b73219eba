package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path"

	"sitefs/testbed/workload"
)

// projectFile is a generated file.
type projectFile struct {
	path      string
	sizeBytes int64
	version   workload.Version
}

func newProjectFile(filePath string, sizeBytes int64) projectFile {
	return projectFile{filePath, sizeBytes, workload.NewVersion(sizeBytes)}
}

func sumSizes(files []projectFile) (totalBytes int64) {
	for _, file := range files {
		totalBytes += file.sizeBytes
	}
	return totalBytes
}

// generateDirectories returns count directories of a random tree below root.
func generateDirectories(random *rand.Rand, root string, count int) []string {
	directories := []string{root}
	for range count {
		parent := directories[int(math.Pow(random.Float64(), 3)*float64(len(directories)))] // Most are near the root.
		directories = append(directories, path.Join(parent, fmt.Sprintf("%08x", random.Uint32())))
	}
	return directories[1:]
}

// generateEqualFiles spreads count files of sizeBytes evenly over directories.
func generateEqualFiles(random *rand.Rand, directories []string, count int, sizeBytes int64) (files []projectFile) {
	for index := range count {
		files = append(files, newProjectFile(fmt.Sprintf("%s/%08x.dwg", directories[index%len(directories)], random.Uint32()), sizeBytes))
	}
	return files
}

// fileKinds gives the median of each kind's log-normal size, and how likely a document is to refer to such a file.
var fileKinds = []struct {
	extension           string
	medianBytes, weight float64
}{{"dwg", 400 << 10, 4}, {"rfa", 300 << 10, 3}, {"jpg", 700 << 10, 1.5}, {"pdf", 500 << 10, 0.5}, {"docx", 60 << 10, 0.1}, {"shx", 20 << 10, 3}}

// generateProject returns files of mixed kinds with about totalBytes, and those among them, with referencedShare of the
// bytes, that one document refers to. Directories differ in their size, their usual kind and their share of references.
func generateProject(random *rand.Rand, root string, totalBytes int64, referencedShare float64) (files, references []projectFile) {
	var weights []float64
	directories := generateDirectories(random, root, int(totalBytes/(40*mebibyte))+4+random.IntN(20))
	directoryWeights := make([]float64, len(directories))
	for index := range directoryWeights {
		directoryWeights[index] = math.Exp(1.5 * random.NormFloat64())
	}
	for sumBytes := int64(0); sumBytes < totalBytes; {
		index := int(math.Pow(random.Float64(), 2) * float64(len(directories)))
		kind := fileKinds[index%len(fileKinds)]
		if random.IntN(4) == 0 {
			kind = fileKinds[random.IntN(len(fileKinds))]
		}
		sizeBytes := min(max(int64(kind.medianBytes*math.Exp(1.2*random.NormFloat64())), 1<<10), totalBytes/32)
		files = append(files, newProjectFile(fmt.Sprintf("%s/%08x.%s", directories[index], random.Uint32(), kind.extension), sizeBytes))
		weights, sumBytes = append(weights, kind.weight*directoryWeights[index]), sumBytes+sizeBytes
	}
	for float64(sumSizes(references)) < referencedShare*float64(totalBytes) {
		index := drawWeighted(random, weights)
		references, weights[index] = append(references, files[index]), 0
	}
	return files, references
}

// drawWeighted returns an index of weights, with a probability in proportion to its value.
func drawWeighted(random *rand.Rand, weights []float64) (drawnIndex int) {
	total := 0.0
	for index, weight := range weights {
		if total += weight; random.Float64()*total < weight {
			drawnIndex = index
		}
	}
	return drawnIndex
}

func shuffleFiles(random *rand.Rand, files []projectFile) []projectFile {
	random.Shuffle(len(files), func(a, b int) { files[a], files[b] = files[b], files[a] })
	return files
}

package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cloudsoda/go-smb2"
	"github.com/klauspost/compress/zstd"

	"sitefs/testbed/workload"
)

// bytesRow generates a bytesCase whose files are in directory.
type bytesRow struct {
	name     string
	generate func(random *rand.Rand, directory string) bytesCase
}

func (t *trial) listBytesCases() []bytesRow {
	withSize := func(generate func(*rand.Rand, string, int) bytesCase, size int) func(*rand.Rand, string) bytesCase {
		return func(random *rand.Rand, directory string) bytesCase { return generate(random, directory, size) }
	}
	return []bytesRow{
		{"Save As, 500 kB", withSize(generateSaveAs, 500_000)},
		{"Save As, 2 MB", withSize(generateSaveAs, 2_000_000)},
		{"Save As, 20 MB", withSize(generateSaveAs, 20_000_000)},
		{"tree copy", generateTreeCopy},
		{"scattered edit, 20 MB", generateScatteredEdit},
		{"patched pages", generatePatchedPages},
		{"mput, 4 files", withSize(t.generateNewFiles, 4)},
		{"mput, 8 files", withSize(t.generateNewFiles, 8)},
		{"mput, 15 files", withSize(t.generateNewFiles, 15)},
		{"backup, 500 kB", generateBackup},
		{"server-side copy", t.generateServerSideCopy},
	}
}

func generateRandomBytes(random *rand.Rand, size int) []byte {
	return workload.Version{ID: random.Uint64(), SizeBytes: int64(max(size, workload.MinFileBytes))}.GenerateContent()
}

func generateLine(random *rand.Rand, number int) []byte {
	return fmt.Appendf(nil, "#%d= IFCCARTESIANPOINT((%.4f,%.4f,%.1f));\n", number, 1000*random.Float64(), 1000*random.Float64(), float64(random.IntN(40)))
}

// generateText returns lines like those of an IFC model, with at least size bytes.
func generateText(random *rand.Rand, size int) (text []byte) {
	for number := 1; len(text) < size; number++ {
		text = append(text, generateLine(random, number)...)
	}
	return text
}

// editContiguously replaces 1% of text, at a random offset, by new lines of a slightly different length.
func editContiguously(random *rand.Rand, text []byte) []byte {
	length := len(text) / 100
	offset := random.IntN(len(text) - length)
	return slices.Concat(text[:offset], generateText(random, length+1), text[offset+length:])
}

func (s fileSet) countCompressedBytes() (totalBytes int) {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)) // The option is valid.
	for _, content := range s {
		totalBytes += len(encoder.EncodeAll(content, nil))
	}
	return totalBytes
}

// newSaveCase returns the case that saves each of saved in style.
func newSaveCase(existing, saved fileSet, style workload.SaveStyle) bytesCase {
	change := func(_ context.Context, share *smb2.Share) (err error) {
		for _, filePath := range saved.listPaths() {
			err = errors.Join(err, workload.SaveFile(share, filePath, style, saved[filePath]))
		}
		return err
	}
	return bytesCase{existing: existing, change: change, expected: saved, referenceBytes: saved.countCompressedBytes(), referenceName: "compressed"}
}

func generateSaveAs(random *rand.Rand, directory string, size int) bytesCase {
	text := generateText(random, size)
	c := newSaveCase(fileSet{directory + "/a/model.ifc": text}, fileSet{directory + "/b/option.ifc": editContiguously(random, text)}, workload.StyleInPlace)
	c.isForeign = random.IntN(2) == 0
	return c
}

func generateTreeCopy(random *rand.Rand, directory string) bytesCase {
	files, _ := generateProject(random, directory+"/original", 64_000_000, 0)
	originals, copies := fileSet{}, fileSet{}
	for _, file := range files {
		content := generateRandomBytes(random, int(file.sizeBytes))
		originals[file.path], copies[strings.Replace(file.path, "/original/", "/copy/", 1)] = content, content
	}
	c := newSaveCase(originals, copies, workload.StyleInPlace)
	c.isForeign = random.IntN(2) == 0
	return c
}

// generateScatteredEdit changes one line in a hundred.
func generateScatteredEdit(random *rand.Rand, directory string) bytesCase {
	text := generateText(random, 20_000_000)
	lines := bytes.SplitAfter(text, []byte("\n"))
	for index := random.IntN(100); index < len(lines); index += 100 {
		lines[index] = generateLine(random, index+1)
	}
	return newSaveCase(fileSet{directory + "/model.ifc": text}, fileSet{directory + "/model.ifc": bytes.Join(lines, nil)}, workload.StyleRename)
}

// generatePatchedPages overwrites pages of a large file in place, as a database does.
func generatePatchedPages(random *rand.Rand, directory string) bytesCase {
	const fileBytes, pageBytes, pageCount = 64 * mebibyte, 4096, 100
	filePath, original := directory+"/model.db", generateRandomBytes(random, fileBytes)
	patched, pageIndexes := slices.Clone(original), random.Perm(fileBytes / pageBytes)[:pageCount]
	for _, index := range pageIndexes {
		copy(patched[index*pageBytes:], generateRandomBytes(random, pageBytes))
	}
	change := func(_ context.Context, share *smb2.Share) error {
		file, err := share.OpenFile(filePath, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		for _, index := range pageIndexes {
			_, writeErr := file.WriteAt(patched[index*pageBytes:][:pageBytes], int64(index*pageBytes))
			err = errors.Join(err, writeErr)
		}
		return errors.Join(err, file.Close())
	}
	return bytesCase{existing: fileSet{filePath: original}, change: change, expected: fileSet{filePath: patched}, referenceBytes: pageCount * pageBytes, referenceName: "changed"}
}

// generateNewFiles copies fileCount files of 100 kB into one directory with the smbclient program.
func (t *trial) generateNewFiles(random *rand.Rand, directory string, fileCount int) bytesCase {
	files := fileSet{}
	for index := range fileCount {
		files[fmt.Sprintf("%s/photo%02d.jpg", directory, index)] = generateRandomBytes(random, 100_000)
	}
	change := func(ctx context.Context, _ *smb2.Share) error {
		localDirectory, err := t.createDirectory(directory)
		for filePath, content := range files {
			err = errors.Join(err, os.WriteFile(filepath.Join(t.directory, filePath), content, 0o644))
		}
		if err == nil {
			_, err = t.Description.GetEndpoint(t.getColdSiteIndex()).RunProgram(ctx, localDirectory, "prompt off; cd "+directory+"; mput *")
		}
		return err
	}
	return bytesCase{change: change, expected: files, referenceBytes: fileCount * 100_000, referenceName: "size"}
}

// generateBackup saves a 1% edit, and keeps the previous version under another name.
func generateBackup(random *rand.Rand, directory string) bytesCase {
	text := generateText(random, 500_000)
	edited := editContiguously(random, text)
	c := newSaveCase(fileSet{directory + "/plan.dwg": text}, fileSet{directory + "/plan.dwg": edited}, workload.StyleBackup)
	c.expected = fileSet{directory + "/plan.dwg": edited, directory + "/plan.bak": text}
	return c
}

// generateServerSideCopy copies a small and a large file that the site has not cached.
func (t *trial) generateServerSideCopy(random *rand.Rand, directory string) bytesCase {
	small, large := generateRandomBytes(random, 700_000), generateRandomBytes(random, 40_000_000)
	c := bytesCase{
		existing: fileSet{directory + "/a/small": small, directory + "/a/large": large}, isForeign: true, isUncached: true,
		expected: fileSet{directory + "/b/small": small, directory + "/b/large": large}, referenceBytes: len(small) + len(large), referenceName: "size",
	}
	c.change = func(ctx context.Context, _ *smb2.Share) error {
		commands := fmt.Sprintf("scopy %[1]s/a/small %[1]s/b/small; scopy %[1]s/a/large %[1]s/b/large", directory)
		_, err := t.Description.GetEndpoint(t.getColdSiteIndex()).RunProgram(ctx, t.directory, commands)
		return err
	}
	return c
}

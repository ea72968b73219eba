// Package scale measures sitefs at the size of a large firm: tens of millions of files, a long
// catch-up, and the import of an existing bucket.
package scale

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
	"sitefs/testbed/cluster"
)

const (
	// One directory of largeDirectoryFileCount files is generated per filesPerLargeDirectory files.
	largeDirectoryFileCount = 100_000
	filesPerLargeDirectory  = 5_000_000
	meanProjectFileCount    = 10_000
	userCount               = 2100
	maxSampleCount          = 200_000
)

var (
	words = strings.Fields(`Architectural Structural Mechanical Electrical Plumbing Landscape Civil Interior Facade Survey
		Drawings Models Renderings Specifications Correspondence Submittals Contracts Photographs Archive Consultants
		Level Basement Roof Podium Tower Lobby Stair Atrium Parking Courtyard Plan Section Elevation Detail Schedule
		Ceiling Foundation Demolition Lighting Drainage Tender Construction Planning Review Issued Superseded Draft Final
		Client Meeting Minutes Report Markup Sketch Option Study Coordination Fire Acoustic Façade Übersicht`)
	extensions = strings.Fields(".dwg .dwg .dwg .pdf .pdf .pdf .jpg .jpg .rvt .bak .docx .xlsx .msg .3dm .skp .psd .indd")
)

// treeDirectory is a generated directory.
type treeDirectory struct {
	id, parentID uint64
	name, path   string
	projectIndex int
}

// treeFile is a generated file.
type treeFile struct {
	directory *treeDirectory
	name      string
	size      int64
}

func (f treeFile) getPath() string { return path.Join(f.directory.path, f.name) }

// generator produces project trees: 3 to 9 levels, about 12 files a directory with a long tail, and
// names of about 45 characters.
type generator struct {
	random         *rand.Rand
	visitDirectory func(*treeDirectory)
	visitFile      func(treeFile)

	remainingCount, fileCount, directoryCount int
	lastID                                    uint64
	// samples is a uniform sample of the files.
	samples []treeFile
	// largestDirectory holds largestFileCount files.
	largestDirectory *treeDirectory
	largestFileCount int
}

func newGenerator(seed uint64) *generator {
	return &generator{random: rand.New(rand.NewPCG(seed, 0)), lastID: 1 << 40}
}

// generateFiles visits each directory before its content. Directory IDs increase, which makes an
// index faster to build but no different to read.
func (g *generator) generateFiles(ctx context.Context, fileCount int) {
	root := &treeDirectory{id: namespace.RootID}
	var year *treeDirectory
	largeDirectoryCount := 0
	for projectIndex := 0; g.fileCount < fileCount && ctx.Err() == nil; projectIndex++ {
		if projectIndex%300 == 0 {
			year = g.addDirectory(root, fmt.Sprintf("Projects %d", 2005+projectIndex/300), projectIndex)
		}
		project := g.addDirectory(year, fmt.Sprintf("%05d %s", projectIndex, g.generateWords(3)), projectIndex)
		if largeDirectoryCount < (g.fileCount+filesPerLargeDirectory-largeDirectoryFileCount)/filesPerLargeDirectory {
			largeDirectoryCount++
			g.remainingCount = fileCount - g.fileCount
			g.addFiles(g.addDirectory(project, "Site Photographs", projectIndex), largeDirectoryFileCount)
		}
		g.remainingCount = min(fileCount-g.fileCount, 1+int(g.random.ExpFloat64()*meanProjectFileCount))
		for number := 0; g.remainingCount > 0; number++ {
			g.addTree(project, number, 3)
		}
	}
}

func (g *generator) addTree(parent *treeDirectory, number, depth int) {
	directory := g.addDirectory(parent, fmt.Sprintf("%02d %s", number, g.generateWords(2)), parent.projectIndex)
	g.addFiles(directory, int(math.Exp(1.8+1.2*g.random.NormFloat64())))
	for child, childCount := 0, g.random.IntN(10-depth); child < childCount && g.remainingCount > 0; child++ {
		g.addTree(directory, child, depth+1)
	}
}

func (g *generator) addDirectory(parent *treeDirectory, name string, projectIndex int) *treeDirectory {
	g.lastID += 1 + g.random.Uint64N(1<<36)
	g.directoryCount++
	directory := &treeDirectory{id: g.lastID, parentID: parent.id, name: name, path: path.Join(parent.path, name), projectIndex: projectIndex}
	g.visitDirectory(directory)
	return directory
}

func (g *generator) addFiles(directory *treeDirectory, count int) {
	count = min(count, g.remainingCount)
	if g.remainingCount -= count; count > g.largestFileCount {
		g.largestDirectory, g.largestFileCount = directory, count
	}
	for number := range count {
		name := fmt.Sprintf("%05d-%c%03d %s Rev %c%s", directory.projectIndex, 'A'+g.random.IntN(6), number,
			g.generateWords(2+g.random.IntN(3)), 'A'+g.random.IntN(26), extensions[g.random.IntN(len(extensions))])
		file := treeFile{directory, name, int64(math.Exp(11.5 + 2*g.random.NormFloat64()))}
		if g.fileCount++; len(g.samples) < maxSampleCount {
			g.samples = append(g.samples, file)
		} else if index := g.random.IntN(g.fileCount); index < maxSampleCount {
			g.samples[index] = file
		}
		g.visitFile(file)
	}
}

func (g *generator) generateWords(count int) string {
	text := words[g.random.IntN(len(words))]
	for range count - 1 {
		text += " " + words[g.random.IntN(len(words))]
	}
	return text
}

// recordMaker makes the feed records of generated files. Every field that is random in production
// is random here, and version IDs have the length that S3 uses.
type recordMaker struct {
	random      *rand.Rand
	descriptors map[int][]byte
}

func newRecordMaker(seed uint64) *recordMaker {
	return &recordMaker{random: rand.New(rand.NewPCG(seed, 1)), descriptors: map[int][]byte{}}
}

func (m *recordMaker) generateBytes(count int) (data []byte) {
	for data = make([]byte, 0, count); len(data) < count; {
		data = binary.LittleEndian.AppendUint64(data, m.random.Uint64())
	}
	return data
}

// makeMetadata gives each project its own group and ten owners, so each has ten descriptors.
func (m *recordMaker) makeMetadata(projectIndex int, isDirectory bool, saveTime int64) (metadata *record.Metadata, user string) {
	member := m.random.IntN(10)
	user, descriptorKey := fmt.Sprintf("user%04d", (projectIndex*7+member)%userCount), projectIndex*11+member
	attributes := uint32(0x20)
	if isDirectory {
		descriptorKey, attributes = projectIndex*11+10, 0x10
	}
	if m.descriptors[descriptorKey] == nil {
		descriptor := security.NewDefaultDescriptor(isDirectory)
		descriptor.Owner = security.DeriveUserSID(user)
		descriptor.DACL.Entries = append(descriptor.DACL.Entries, security.ACE{Mask: security.FileAllAccess, SID: security.DeriveGroupSID(fmt.Sprint(projectIndex))})
		m.descriptors[descriptorKey] = descriptor.Encode()
	}
	writeTime := namespace.ConvertToFileTime(saveTime) - m.random.Int64N(1e6)
	return &record.Metadata{
		FileId: m.random.Uint64() >> 1, Attributes: attributes, SecurityDescriptor: m.descriptors[descriptorKey],
		WriteTime: writeTime, ChangeTime: writeTime, AccessTime: writeTime, CreationTime: writeTime - m.random.Int64N(1e14),
		AttributesStamp: saveTime, SecurityStamp: saveTime,
	}, user
}

func (m *recordMaker) generateTime() int64 {
	return time.Date(2015, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano() + m.random.Int64N(int64(10*365*24*time.Hour))
}

func (m *recordMaker) makeDirectoryRecord(directory *treeDirectory) *record.Record {
	metadata, _ := m.makeMetadata(directory.projectIndex, true, m.generateTime())
	return &record.Record{Kind: &record.Record_DirectoryOperation{DirectoryOperation: &record.DirectoryOperation{
		Kind: record.DirectoryOperation_KIND_MAKE, DirectoryId: directory.id, ParentId: directory.parentID, Name: directory.name, Metadata: metadata,
	}}}
}

// makeOutcomeRecord describes an entry object that does not exist, so the file cannot be read.
func (m *recordMaker) makeOutcomeRecord(file treeFile, generation uint64) *record.Record {
	saveTime := m.generateTime()
	metadata, user := m.makeMetadata(file.directory.projectIndex, false, saveTime)
	entry := &record.Entry{
		DirectoryId: file.directory.id, Generation: generation, Etag: hex.EncodeToString(m.generateBytes(16)),
		VersionId: strings.ReplaceAll(base64.RawURLEncoding.EncodeToString(m.generateBytes(24)), "-", "."),
		Version: &record.Version{
			SaveId: m.random.Uint64() >> 1, Name: file.name, Site: cluster.FormatSiteName(m.random.IntN(14)), User: user, SaveTime: saveTime,
			Metadata: metadata, Content: &record.Content{Size: file.size, Hash: m.generateBytes(32)},
		},
	}
	var clientGUID [16]byte // Each user has one device.
	copy(clientGUID[:], user)
	entry.Version.Author = namespace.NewAuthor(user, clientGUID, entry.Version.Site)
	return &record.Record{Kind: &record.Record_Outcome{Outcome: entry}}
}

// makeSaveRecords returns the intent and the outcome of one save.
func (m *recordMaker) makeSaveRecords(file treeFile, generation uint64) []*record.Record {
	intent := &record.Intent{DirectoryId: file.directory.id, Name: file.name, ExpectedEtag: hex.EncodeToString(m.generateBytes(16)), BaseGeneration: generation - 1}
	return []*record.Record{{Kind: &record.Record_Intent{Intent: intent}}, m.makeOutcomeRecord(file, generation)}
}

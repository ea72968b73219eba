package scenarios

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/record"
)

var staleSaveCount = flag.Int("stale-saves", 300, "number of seeds of TestEveryStaleSaveIsKept")

// The document of a stale save has staleBlockCount blocks. The colleague's edit is in editedBlock.
const staleBlockCount, staleBlockBytes, editedBlock = 8, 700, 4

// staleSave is one way in which the device B, which has loaded the original, replaces a colleague's edit.
type staleSave struct {
	// Style is one of saveStyles, "delete", or "rewrite" or "patch" through a handle.
	Style     string
	Colleague string
	// ScannedSave is the number of the colleague's save that the device reads in the background, or 0.
	ScannedSave                     int
	IsScanNotified, IsOpaque, IsOld bool
	IsStream                        bool
	// The other fields are about a handle. ReadBlockCount is what it reads first.
	ReadBlockCount                                         int
	Locks, Truncates, Flushes, Reopens, Restarts, IsMerged bool
	// OpensEarly is set if the handle is opened before the colleague's saves.
	OpensEarly bool
	// SplitIndex is the first block of the second part of a rewrite. PatchKind is how a patch replaces the edit.
	SplitIndex int
	PatchKind  string
	// EarlierPatchCount is how often the device and the colleague have written other blocks in turn.
	EarlierPatchCount int
}

func drawStaleSave(random *rand.Rand) (save staleSave) {
	drawFlag := func(odds int) bool { return random.IntN(odds) == 0 }
	save.Style = drawElement(random, "rewrite", "rewrite", "rewrite", "patch", "patch", "patch", "delete", "", "")
	save.Colleague, save.ScannedSave = drawElement(random, "A", "A", "B.colleague"), drawElement(random, 0, 0, 1, 2)
	save.IsScanNotified, save.IsOpaque, save.IsOld = save.ScannedSave > 0 && drawFlag(3), drawFlag(3), drawFlag(2)
	if save.Style == "" {
		save.Style = drawElement(random, slices.Sorted(maps.Keys(saveStyles))...)
	}
	if save.Style != "rewrite" && save.Style != "patch" {
		return save
	}
	save.IsStream, save.ReadBlockCount = drawFlag(5), drawElement(random, 0, 0, 1, 1, staleBlockCount)
	save.Locks, save.Flushes, save.Truncates = drawFlag(2), drawFlag(2), save.Style == "rewrite" && drawFlag(3)
	save.Reopens, save.IsMerged = drawFlag(5) && !save.Truncates, drawFlag(4)
	save.Restarts = drawFlag(4) && !save.IsMerged
	if save.Style == "patch" && !save.IsStream && drawFlag(3) {
		save.EarlierPatchCount = drawElement(random, 1, 5, 12)
	}
	save.OpensEarly, save.SplitIndex, save.PatchKind = drawFlag(4), drawElement(random, 2, 4, 6), drawElement(random, "write", "write", "resize", "zero")
	return save
}

// joinBlocks returns the content expression of the blocks with letters, from firstIndex on.
func joinBlocks(letters string, firstIndex int) string {
	var terms []string
	for index, letter := range letters {
		terms = append(terms, fmt.Sprintf("%c%d*%d", letter, firstIndex+index, staleBlockBytes))
	}
	return strings.Join(terms, "+")
}

func (s staleSave) getName() string {
	if s.IsStream {
		return "plan.dwg:notes"
	}
	return "plan.dwg"
}

// getContents returns the letters of the colleague's two saves, of which the second takes back a part of the first, and of the
// stale document.
func (s staleSave) getContents() (colleagueSaves []string, stale string) {
	if s.IsOpaque {
		return []string{"QQQQRQQQ", "SSSSRSSS"}, "AAAAAAAA"
	}
	return []string{"RoRoRooo", "RoooRooo"}, "ooooooAo"
}

func (s staleSave) listSteps() (steps []string) {
	add := func(isIncluded bool, format string, arguments ...any) {
		if isIncluded {
			steps = append(steps, fmt.Sprintf(format, arguments...))
		}
	}
	name := s.getName()
	colleagueSaves, stale := s.getContents()
	add(s.IsStream, "A write plan.dwg data")
	add(true, "A write %s %s; sync; B read %[1]s", name, joinBlocks("oooooooo", 0))
	// The first patch is of the block that the colleague edits last.
	for index := range s.EarlierPatchCount {
		offset := editedBlock*staleBlockBytes + index*index%2 + min(index, 1)*(staleBlockBytes+10*index)
		add(true, "B open h %s write; B write-at h %d patch; B close h; sync", name, offset)
		add(true, "%s read %s; %[1]s open g %[2]s write; %[1]s write-at g %[3]d turn; %[1]s close g; sync", s.Colleague, name, 7*staleBlockBytes+10*index)
	}
	add(s.OpensEarly, "B open h %s write; B store-record h", name)
	for index, letters := range colleagueSaves {
		add(true, "%s read %s; %[1]s write %[2]s %[3]s; sync; wait 5s; B.viewer read %[2]s", s.Colleague, name, joinBlocks(letters, 0))
		add(s.ScannedSave == index+1 && s.IsScanNotified, "B notify plan.dwg")
		add(s.ScannedSave == index+1, "B read %s; wait 5s", name)
	}
	add(s.IsOld, "wait 1m")
	switch s.Style {
	case "delete":
		return append(steps, "B delete "+name)
	case "rewrite", "patch":
	default:
		return append(steps, fmt.Sprintf("B save %s %s %s", s.Style, name, joinBlocks(stale, 0)))
	}
	open := func(isOpen bool) {
		add(!isOpen, "B open h %s write; B store-record h", name)
		add(s.Locks, "B lock h 1000000 1")
		add(s.ReadBlockCount > 0, "B read-at h 0 %d", s.ReadBlockCount*staleBlockBytes)
	}
	add(s.IsMerged, "B.third open t %s write", name)
	open(s.OpensEarly)
	add(s.Truncates, "B resize h 0")
	firstStart, firstEnd, secondStart, secondEnd := 0, s.SplitIndex, s.SplitIndex, staleBlockCount
	if s.Style == "patch" {
		firstStart, firstEnd, secondStart, secondEnd = 6, 7, editedBlock, editedBlock+1
	}
	add(true, "B write-at h %d %s", firstStart*staleBlockBytes, joinBlocks(stale[firstStart:firstEnd], firstStart))
	add(s.Flushes, "B flush h")
	add(s.Flushes && s.Restarts, "B kill; B reclaim")
	add(s.Flushes, "wait 25s")
	if s.Reopens {
		add(true, "B close h")
		open(false)
	}
	switch offset := secondStart * staleBlockBytes; {
	case s.Style == "patch" && s.PatchKind == "resize":
		add(true, "B resize h %d", offset+staleBlockBytes/2)
	case s.Style == "patch" && s.PatchKind == "zero":
		add(true, "B zero h %d %d", offset, staleBlockBytes)
	default:
		add(true, "B write-at h %d %s", offset, joinBlocks(stale[secondStart:secondEnd], secondStart))
	}
	add(s.IsMerged && s.Locks, "B unlock h 1000000 1; B.third lock t 1000000 1")
	add(s.IsMerged, "B.third read-handle t; B.third write-at t %d third; B.third close t", 7*staleBlockBytes)
	add(s.Restarts, "B kill; B reclaim")
	return append(steps, "B close h")
}

// listAllowedResults returns what may become of the colleague's edit.
func (s staleSave) listAllowedResults() []string {
	hasReadEdit, sharesHandle := s.ScannedSave == 2 || s.ReadBlockCount == staleBlockCount, s.OpensEarly && s.Colleague != "A"
	// A colleague's handle that merges the second half does not join it with the first.
	isPartial := s.Style == "patch" || s.SplitIndex == editedBlock && (s.Reopens || s.Flushes) && s.IsMerged
	switch {
	case s.Style == "delete" && hasReadEdit:
		return []string{"file", "notice", "nothing"}
	// The edit is in both saves, so a patch touches no change since the first.
	case isPartial && (hasReadEdit || s.ScannedSave == 1 && (s.IsMerged || sharesHandle)):
		return []string{"file", "notice", "auxiliary notice"}
	// A database in the colleague's office sends the same requests.
	case sharesHandle && s.Locks && s.ReadBlockCount == staleBlockCount:
		return []string{"file", "notice", "auxiliary notice"}
	case sharesHandle && s.ReadBlockCount > 0, s.ScannedSave == 1 && (isPartial || s.SplitIndex == editedBlock && s.Reopens):
		return []string{"file", "notice"}
	case hasReadEdit, s.Style == "delete", s.IsStream:
		return []string{"file", "notice"}
	case s.Locks && s.ReadBlockCount > 0 && s.Colleague != "A" && (s.Style == "patch" || s.IsMerged):
		return []string{"file", "notice"}
	}
	return []string{"file"}
}

// findColleagueEdit returns what has become of the colleague's edit.
func (c *cluster) findColleagueEdit(save staleSave) string {
	c.runScript("wait 1m; sync")
	observer, edit := c.gateways[0].getClient("observer"), c.parseContent(joinBlocks("R", editedBlock))
	isInFile := false
	err := observer.walk("", func(name string, info vfs.Info) error {
		// An application's next save deletes its backup.
		if isDocument := strings.HasSuffix(name, ".dwg"); !isDocument || info.IsDirectory {
			return nil
		}
		data, err := observer.read(name + strings.TrimPrefix(save.getName(), "plan.dwg"))
		isInFile = isInFile || bytes.Contains(data, edit)
		return err
	})
	reports, listErr := c.gateways[0].site.Index.ListReports()
	hasReport := func(kind record.Report_Kind) bool {
		return slices.ContainsFunc(reports, func(report *record.Report) bool {
			return report.Kind == kind && report.Site == "B" && !strings.HasPrefix(report.User, "colleague")
		})
	}
	switch {
	case err != nil || listErr != nil:
		c.t.Fatal(err, listErr)
	case isInFile:
		return "file"
	case hasReport(record.Report_KIND_POSSIBLY_OVERWRITTEN):
		return "notice"
	case hasReport(record.Report_KIND_UNPROVEN_SAVE):
		return "auxiliary notice"
	}
	return "nothing"
}

func TestEveryStaleSaveIsKept(t *testing.T) {
	for seed := range uint64(*staleSaveCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				save, c := drawStaleSave(rand.New(rand.NewPCG(seed, 0))), startCluster(t, true)
				c.gateways[2].cutPower(nil)
				script := strings.Join(save.listSteps(), "; ")
				c.runScript(script)
				result, allowed := c.findColleagueEdit(save), save.listAllowedResults()
				if t.Logf("result %q for %+v", result, save); !slices.Contains(allowed, result) {
					t.Errorf("expected one of %q after %s", allowed, script)
				}
			})
		})
	}
}

package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

// TestStalePatchBuildsOnLastLoad lets two editors take turns at writing one block, each after a load. The last two turns
// overlap, and write the same block. Both documents must be files, whatever the stale editor had written before its load.
func TestStalePatchBuildsOnLastLoad(t *testing.T) {
	const blockBytes, blockCount = 4096, 6
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, random := startCluster(t, true), rand.New(rand.NewPCG(seed, 0))
				editors := []string{"A.ana", []string{"A.ben", "B.ben"}[seed%2]}
				current, editCount := slices.Repeat([]string{"original*4096"}, blockCount), 0
				savePatch := func(editor string, loaded []string, blockIndex int) []string {
					editCount++
					document := slices.Clone(loaded)
					document[blockIndex] = fmt.Sprintf("edit%d*%d", editCount, blockBytes)
					c.runScript(fmt.Sprintf("%[1]s open h f write; %[1]s write-at h %d %s; %[1]s close h; wait 10s", editor, blockIndex*blockBytes, document[blockIndex]))
					return document
				}
				c.runScript("A.ana write f " + strings.Join(current, "+") + "; sync")
				for range 2 + random.IntN(8) {
					editor := editors[random.IntN(2)]
					c.runScript(editor + " read f")
					current = savePatch(editor, current, 1+random.IntN(3))
				}
				c.runScript("conflicts => 0; A.ana read f; " + editors[1] + " read f")
				blockIndex := 1 + random.IntN(blockCount-1)
				for _, document := range [][]string{savePatch(editors[1], current, blockIndex), savePatch(editors[0], current, blockIndex)} {
					c.parseContent(strings.Join(document, "+")) // has-content knows only parsed expressions.
					c.runScript("A has-content " + strings.Join(document, "+") + " => true")
				}
			})
		})
	}
}

// TestEachStaleEditorKeepsItsDocument checks that the editor's document and the colleague's are files after each script.
func TestEachStaleEditorKeepsItsDocument(t *testing.T) {
	const original = "a*4096+b*4096+c*4096+d*4096+e*4096+f*4096"
	for name, test := range map[string]struct{ script, editorDocument, colleagueDocument string }{
		"second patch after one of a block that had changed before the reload": {
			script: "$ read f; $ open h f write; $ write-at h 4096 ben1*4096; $ close h; wait 10s; A.ana read f; " +
				"$ open h f write; $ write-at h 12288 ben2*4096; $ close h; wait 10s; " +
				"A.ana open h f write; A.ana write-at h 4096 ana1*4096; A.ana close h; wait 10s; " +
				"A.ana open h f write; A.ana write-at h 12288 ana2*4096; A.ana close h",
			editorDocument:    "a*4096+ana1*4096+c*4096+ana2*4096+e*4096+f*4096",
			colleagueDocument: "a*4096+ben1*4096+c*4096+ben2*4096+e*4096+f*4096",
		},
		"patch after a load and a patch through one handle": {
			script: "$ read f; $ open h f write; $ write-at h 4096 ben1*4096; $ close h; wait 10s; " +
				"A.ana open h f write; A.ana read-handle h; A.ana write-at h 4096 ana1*4096; A.ana close h; wait 10s; " +
				"$ read f; $ open h f write; $ write-at h 12288 ben2*4096+ben3*4096; $ close h; wait 10s; " +
				"A.ana open h f write; A.ana write-at h 8192 ana2*4096; A.ana close h; wait 10s; " +
				"A.ana open h f write; A.ana write-at h 12288 ana3*4096; A.ana close h",
			editorDocument:    "a*4096+ana1*4096+ana2*4096+ana3*4096+e*4096+f*4096",
			colleagueDocument: "a*4096+ana1*4096+c*4096+ben2*4096+ben3*4096+f*4096",
		},
		"patch that sets the loaded size of a file that was shortened": {
			script: "$ read f; $ write f a*4096+b*4096+c*4096+ben*4096; wait 10s; " +
				"A.ana open h f write; A.ana write-at h 4096 ana*4096; A.ana resize h 24576; A.ana close h",
			editorDocument:    "a*4096+ana*4096+c*4096+d*4096+e*4096+f*4096",
			colleagueDocument: "a*4096+b*4096+c*4096+ben*4096",
		},
	} {
		for _, colleague := range []string{"A.ben", "B.ben"} {
			t.Run(name+"/"+colleague, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, true)
					c.runScript("A.ana write f " + original + "; sync; " + strings.ReplaceAll(test.script, "$", colleague) + "; wait 10s")
					c.parseContent(test.editorDocument)
					c.parseContent(test.colleagueDocument)
					c.runScript("A.reader read f => " + test.editorDocument + "; B has-content " + test.colleagueDocument + " => true; conflicts => 1")
				})
			})
		}
	}
}

// TestMixDoesNotSupersedeConflictCopy lets a stale editor write on top of a colleague's version. That save lacks the editor's
// previous one, so its conflict copy must not replace the copy of that.
func TestMixDoesNotSupersedeConflictCopy(t *testing.T) {
	for name, steps := range map[string]string{
		"patch after a read":        "$ read-at h 8192 100; $ write-at h 0 ben2*4096",
		"rewrite of over half":      "$ write-at h 0 ben2*4096+b*4096+c*4096+d*4096",
		"patch of an unchanged end": "$ write-at h 16384 ben2*4096",
	} {
		for _, editor := range []string{"A.ben", "B.ben"} {
			t.Run(name+"/"+editor, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					const body = "+b*4096+c*4096+d*4096+e*4096+"
					startCluster(t, true).runScript(strings.ReplaceAll("A.ana write f a*4096"+body+"f*4096; sync; $ read f; $ write f a*4096"+body+"ben1*4096; wait 10s; "+
						"A.ana write f ana1*4096"+body+"f*4096; wait 10s; $ open h f write; "+steps+"; $ close h; wait 10s; "+
						"A.ana write f ana2*4096"+body+"f*4096; wait 10s; B has-content a*4096"+body+"ben1*4096 => true", "$", editor))
				})
			})
		}
	}
}

// TestWholeSaveAfterHeaderUpdatesKeepsUnreadChange lets an editor read only the header of a colleague's version.
func TestWholeSaveAfterHeaderUpdatesKeepsUnreadChange(t *testing.T) {
	for _, colleague := range []string{"A.ben", "B.ben"} {
		for updateCount := range 4 {
			for _, hasReloaded := range []bool{false, true} {
				t.Run(fmt.Sprint(colleague, "/", updateCount, "/", hasReloaded), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) {
						const update, body = "A.ana open h f write; A.ana read-at h 0 4096; A.ana write-at h 0 %s; A.ana close h; wait 20s", "+c*4096+d*4096+e*4096+"
						c, header, tail := startCluster(t, true), "ben1*4096", "f*4096"
						c.runScript("A.ana write f a*4096+b*4096" + body + tail + "; " + fmt.Sprintf(update, "first*4096"))
						c.runScript(colleague + " read f; " + colleague + " write f ben1*4096+b*4096" + body + "ben2*4096; wait 20s")
						if hasReloaded {
							c.runScript("A.ana read f")
							tail = "ben2*4096"
						}
						for index := range updateCount {
							header = fmt.Sprintf("header%d*4096", index)
							c.runScript(fmt.Sprintf(update, header))
						}
						c.parseContent(header + "+b*4096" + body + "ben2*4096")
						if updateCount == 0 && !hasReloaded {
							c.runScript("A.ana write f first*4096+ana*4096" + body + tail)
						} else {
							c.runScript("A.ana write f " + header + "+ana*4096" + body + tail)
						}
						c.runScript(fmt.Sprintf("wait 20s; B has-content %s+b*4096%sben2*4096 => %t", header, body, !hasReloaded))
					})
				})
			}
		}
	}
}

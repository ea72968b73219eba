package scenarios

import (
	"strings"
	"testing"
	"testing/synctest"
)

func TestSaveOrDeleteThatDropsAnUnreadStreamIsReported(t *testing.T) {
	const notice = "POSSIBLY_OVERWRITTEN"
	for _, change := range []string{"truncate", "recreate", "rename-over", "delete-rename", "word", "excel", "macos", "fixed-name", "delete"} {
		for _, test := range []struct{ name, script, expectedReports string }{
			{"new stream", "$colleague write f.dwg:notes theirs", notice},
			{"rewritten stream", "A write f.dwg:notes base; sync; $colleague read f.dwg:notes; $colleague write f.dwg:notes theirs", notice},
			{"after a crash", "$colleague write f.dwg:notes theirs; sync; A crash", notice},
			{"read stream", "$colleague write f.dwg:notes theirs; sync; A read f.dwg:notes", ""},
			{"system stream", "$colleague write f.dwg:Zone.Identifier zone", ""},
			{"own stream", "A write f.dwg:notes own; sync; $colleague write f.dwg:Zone.Identifier zone", ""},
		} {
			for _, colleague := range []string{"A.colleague", "B.colleague"} {
				t.Run(change+" "+test.name+" "+colleague, func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						c, command := startCluster(t, true), "A save "+change+" f.dwg v2"
						if change == "delete" {
							command = "A delete f.dwg"
						}
						c.runScript("A write f.dwg v1; sync; " + strings.ReplaceAll(test.script, "$colleague", colleague) + "; sync; wait 1m")
						c.runScript(command + "; sync; wait 1m; conflicts => 0; reports => " + test.expectedReports)
					})
				})
			}
		}
	}
}

func TestChangeThatKeepsAStreamOrHadNoEarlierVersionIsNotReported(t *testing.T) {
	for _, script := range []string{
		"$write; A save in-place f.dwg v2",
		"A open h f.dwg write; A write-at h 0 V; $write; A close h; sync; C read f.dwg:notes => theirs",
		"A open h f.dwg write; A write-at h 0 V; A flush h; $write; A write-at h 1 2; A close h; sync; C read f.dwg:notes => theirs",
		"A open h f.dwg:other create; A write-at h 0 own; $write; A close h; sync; C read f.dwg:notes => theirs",
		"$write; A write f.dwg:other own",
		"$write; A rename f.dwg old.dwg; A write f.dwg new",
		"$write; A rename f.dwg f.tmp; A rename f.tmp f.dwg",
		"$write; A save autocad f.dwg v2",
		"$write; C.other delete f.dwg",
	} {
		t.Run(script, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				c.runScript("A write f.dwg v1; sync; " + strings.Replace(script, "$write", "B.colleague write f.dwg:notes theirs; wait 1m", 1))
				c.runScript("sync; wait 1m; conflicts => 0; reports =>")
			})
		})
	}
}

// This is an expected failure, as in open_bugs_test.go.
func TestSaveThatDropsAnUnreadStreamAfterARenameIsReported(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 A write f.dwg v1; A write f.dwg:notes base; sync; B.colleague read f.dwg:notes; B.colleague write f.dwg:notes theirs; sync
		repeat 1 $trigger; sync; wait 1m; A save truncate f.dwg v2; sync; wait 1m
		reports => POSSIBLY_OVERWRITTEN`, "A read f.dwg; A rename f.dwg g.dwg; sync; A rename g.dwg f.dwg", "A read f.dwg")
}

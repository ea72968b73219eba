package conflict

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestClassifySave(t *testing.T) {
	for name, test := range map[string]struct {
		evidence SaveEvidence
		expected Verdict
	}{
		"only the current version was loaded":  {SaveEvidence{Record: RecordCurrent, ArrivedRecently: true}, VerdictCurrent},
		"append without a load":                {SaveEvidence{Record: RecordOther, Handle: HandleCurrent, KeepsOtherBytes: true}, VerdictCurrent},
		"shared working copy":                  {SaveEvidence{Record: RecordOther, Handle: HandleShared, Lock: LockOlder}, VerdictCurrent},
		"reload after a notification":          {SaveEvidence{Record: RecordOther, Content: OriginNewer}, VerdictCurrent},
		"outdated handle writes the newer":     {SaveEvidence{Handle: HandleOutdated, Content: OriginNewer}, VerdictCurrent},
		"backup":                               {SaveEvidence{Record: RecordOther, DiscardsBackup: true}, VerdictCurrent},
		"opened under a new lock file":         {SaveEvidence{Record: RecordBoth, Lock: LockCurrent}, VerdictCurrent},
		"another spelling":                     {SaveEvidence{Record: RecordCurrent, IsOtherSpelling: true}, VerdictDiverged},
		"append through another spelling":      {SaveEvidence{Handle: HandleCurrent, KeepsOtherBytes: true, IsOtherSpelling: true}, VerdictCurrent},
		"older version":                        {SaveEvidence{Record: RecordOther}, VerdictDiverged},
		"older version through a new handle":   {SaveEvidence{Record: RecordOther, Handle: HandleCurrent}, VerdictDiverged},
		"lost record":                          {SaveEvidence{Record: RecordLost}, VerdictDiverged},
		"outdated handle after a load":         {SaveEvidence{Record: RecordCurrent, Handle: HandleOutdated}, VerdictDiverged},
		"append through an outdated handle":    {SaveEvidence{Handle: HandleOutdated, KeepsOtherBytes: true}, VerdictDiverged},
		"old lock file without a record":       {SaveEvidence{Lock: LockOlder}, VerdictDiverged},
		"both loaded, content shows the older": {SaveEvidence{Record: RecordBoth, Content: OriginOlder}, VerdictDiverged},
		"no record, just arrived":              {SaveEvidence{ArrivedRecently: true}, VerdictDiverged},
		"no record":                            {SaveEvidence{Handle: HandleCurrent}, VerdictAmbiguous},
		"both loaded":                          {SaveEvidence{Record: RecordBoth, ArrivedRecently: true}, VerdictAmbiguous},
	} {
		assert.Equal(t, test.expected, ClassifySave(test.evidence), name)
	}
	assert.Panics(t, func() { ClassifySave(SaveEvidence{KeepsOtherBytes: true}) })
	assert.Panics(t, func() { ClassifySave(SaveEvidence{Handle: HandleCurrent, DiscardsBackup: true}) })
}

func TestClassifyDelete(t *testing.T) {
	for evidence, expected := range map[DeleteEvidence]Verdict{
		{}:                                     VerdictAmbiguous,
		{ArrivedRecently: true}:                VerdictDiverged,
		{ArrivedRecently: true, WasRead: true}: VerdictCurrent,
		{ArrivedRecently: true, DiscardsBackup: true}: VerdictCurrent,
		{ArrivedRecently: true, IsConflictCopy: true}: VerdictAmbiguous,
	} {
		assert.Equal(t, expected, ClassifyDelete(evidence), "%+v", evidence)
	}
}

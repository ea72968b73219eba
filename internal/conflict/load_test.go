package conflict

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/record"
)

func TestIsLoad(t *testing.T) {
	for _, test := range []struct {
		readBytes, sizeBytes, partialBytes int64
		expected                           bool
	}{{0, 0, 0, true}, {50, 100, 0, true}, {49, 100, 0, false}, {20, 100, 20, true}, {19, 100, 20, false}, {5, 10, 20, true}} {
		assert.Equal(t, test.expected, IsLoad(test.readBytes, test.sizeBytes, test.partialBytes), "%+v", test)
	}
}

func TestAdvancesRecord(t *testing.T) {
	for _, test := range []struct {
		evidence ReadEvidence
		expected bool
	}{
		{ReadEvidence{IsLoad: true}, true},
		{ReadEvidence{Lock: LockCurrent}, false},
		{ReadEvidence{IsLoad: true, Lock: LockOlder}, false},
		{ReadEvidence{IsLoad: true, Lock: LockCurrent, HoldsOtherVersion: true}, false},
		{ReadEvidence{IsLoad: true, FollowsNotification: true}, false},
		{ReadEvidence{IsLoad: true, WasWithheld: true}, false},
		{ReadEvidence{IsLoad: true, Lock: LockCurrent, FollowsNotification: true, WasWithheld: true}, true},
	} {
		assert.Equal(t, test.expected, AdvancesRecord(test.evidence), "%+v", test.evidence)
	}
}

func TestSelectRecord(t *testing.T) {
	savedAt := func(saveTime int64) *record.LoadRecord {
		return &record.LoadRecord{SaveTime: saveTime, Time: -saveTime}
	}
	byPriority := []Candidate{
		{Record: savedAt(2), IsSameDevice: true, NamesCurrentVersion: true},
		{Record: savedAt(1), IsSameDevice: true, IsSameSite: true},
		{Record: savedAt(3), IsSameSite: true, IsSameAddress: true},
		{Record: savedAt(5), IsSameSite: true},
		{Record: savedAt(4), IsSameSite: true},
		{Record: savedAt(6), IsSameAddress: true},
	}
	sharedAccount := Candidate{Record: savedAt(7), NamesCurrentVersion: true}
	for index, expected := range byPriority {
		assert.Equal(t, expected, SelectRecord(append([]Candidate{sharedAccount}, byPriority[index:]...)), index)
	}
	assert.Nil(t, SelectRecord([]Candidate{sharedAccount}).Record)
}

func TestIsLockOf(t *testing.T) {
	for _, test := range []struct {
		lock, document string
		expected       bool
	}{
		{"~$x.docx", "x.docx", true},
		{"~$stdoc.docx", "testdoc.docx", true},
		{"~$doc.docx", "testdoc.docx", false},
		{"x.dwl2", "x.dwg", true},
		{"x.dwl", "xy.dwg", false},
		{"x.dwl", "x.psd", false},
		{"x.3dm.rhl", "x.3dm", true},
		{"x.lck", "x.pln", false},
		{"x.laccdb", "x.accdb", true},
		{".~lock.x.odt#", "x.odt", true},
		{"~broch~ab1(.idlk", "brochure.indd", true},
		{"~broch~ab1(.idlk", "brochure.pdf", false},
		{"~.idlk", "brochure.indd", false},
	} {
		assert.Equal(t, test.expected, IsLockOf(test.lock, test.document), "%+v", test)
	}
}

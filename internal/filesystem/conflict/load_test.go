package conflict

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/storage/record"
)

func TestGetLoadBytes(t *testing.T) {
	for _, test := range []struct{ sizeBytes, partialBytes, expected int64 }{{0, 0, 0}, {1, 0, 1}, {100, 0, 50}, {100, -1, 50}, {100, 20, 20}, {10, 20, 5}} {
		assert.Equal(t, test.expected, GetLoadBytes(test.sizeBytes, test.partialBytes), "%+v", test)
	}
}

func TestClassifyRead(t *testing.T) {
	for _, test := range []struct {
		evidence ReadEvidence
		expected ReadEffect
	}{
		{ReadEvidence{IsLoad: true}, ReadLoads},
		{ReadEvidence{Lock: LockCurrent}, ReadIgnored},
		{ReadEvidence{IsLoad: true, Lock: LockOlder}, ReadEndsLine},
		{ReadEvidence{IsLoad: true, Lock: LockOlder, FollowsNotification: true}, ReadIgnored},
		{ReadEvidence{IsLoad: true, Lock: LockCurrent, HoldsOtherVersion: true}, ReadIgnored},
		{ReadEvidence{IsLoad: true, FollowsNotification: true}, ReadEndsLine},
		{ReadEvidence{IsLoad: true, WasWithheld: true, ReopenDelay: time.Minute}, ReadEndsLine},
		{ReadEvidence{IsLoad: true, WasWithheld: true, ReopenDelay: time.Second}, ReadLoads},
		{ReadEvidence{IsLoad: true, Lock: LockCurrent, FollowsNotification: true, WasWithheld: true}, ReadLoads},
	} {
		assert.Equal(t, test.expected, ClassifyRead(test.evidence), "%+v", test.evidence)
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

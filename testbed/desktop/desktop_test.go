package desktop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormatsIdentifyEachVersion(t *testing.T) {
	for _, encoding := range append([]format{formatUpgraded, formatLog, formatPages, formatLarge}, defaultFormats...) {
		for _, document := range []editSet{firstVersion, 0b11, 0b101, 1<<maxEditCount - 1} {
			content := encoding.encode("seed", document)
			decoded, err := encoding.decode("seed", content)
			require.NoError(t, err, encoding.name)
			require.Equal(t, document, decoded, encoding.name)
			_, err = encoding.decode("seed", content[1:])
			require.Error(t, err, encoding.name)
			content[len(content)/2]++
			_, err = encoding.decode("seed", content)
			require.Error(t, err, encoding.name)
		}
	}
}

func TestCountFailures(t *testing.T) {
	lost := outcome{savedEdits: 0b111, editsInFiles: 0b100}
	retained := outcome{savedEdits: 0b111, editsInFiles: 0b101, retainedEdits: 0b011}
	reported := outcome{savedEdits: 0b111, editsInFiles: 0b101, retainedEdits: 0b011, noticeCount: 2}
	copied := outcome{savedEdits: 0b111, editsInFiles: 0b111, copyCount: 2, reportCount: 1}
	for _, test := range []struct {
		actual   outcome
		expected expectation
		counts   Counts
	}{
		{lost, expectCopy, Counts{LostEdits: 2, MissingCopies: 1}},
		{lost, expectCopyOrRetained, Counts{LostEdits: 2, MissingCopies: 1}},
		{retained, expectCopyOrRetained, Counts{MissingCopies: 1}},
		{reported, expectCopyOrRetained, Counts{}},
		{reported, expectRetained, Counts{NeedlessReports: 1, Notices: 1}},
		{retained, expectCopy, Counts{MissingCopies: 1}},
		{retained, expectNoConflict, Counts{MissingCopies: 1}},
		{retained, expectRetained, Counts{}},
		{copied, expectCopy, Counts{NeedlessCopies: 1}},
		{outcome{isTagRemoved: true}, expectNoConflict, Counts{LostEdits: 1}},
		{outcome{isTagRemoved: true, noticeCount: 3}, expectNoConflict, Counts{NeedlessReports: 1, Notices: 2}},
		{copied, expectRetained, Counts{NeedlessCopies: 2, NeedlessReports: 1}},
		{copied, expectNoConflict, Counts{NeedlessCopies: 2, NeedlessReports: 1}},
	} {
		test.counts.Cells = 1
		require.Equal(t, test.counts, countFailures(test.actual, test.expected, 1, 1), "%+v", test)
	}
}

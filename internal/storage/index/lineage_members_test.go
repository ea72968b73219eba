package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/record"
)

func encodeLineage(t testing.TB, memberCount int) []byte {
	lineage := &record.Lineage{Revocations: &record.Metadata{FileId: 7}, RevocationSequences: map[string]uint64{"london": 9}}
	for number := range memberCount {
		lineage.Members = append(lineage.Members, &record.FileName{DirectoryId: 1, Name: fmt.Sprintf("plan (conflict london %d).dwg", number)})
	}
	row, err := proto.MarshalOptions{Deterministic: true}.Marshal(lineage)
	require.NoError(t, err)
	return row
}

func TestLineageRevocationsAreDecodedWithoutTheMembers(t *testing.T) {
	countAllocations := func(row []byte) float64 {
		return testing.AllocsPerRun(10, func() {
			lineage, err := decodeLineageRevocations(row)
			if err != nil || len(lineage.Members) > 0 || lineage.Revocations.FileId != 7 || lineage.RevocationSequences["london"] != 9 {
				t.Fatalf("decoded %v with error %v, expected only the revocations", lineage, err)
			}
		})
	}
	require.Less(t, countAllocations(encodeLineage(t, 2000)), 2*countAllocations(encodeLineage(t, 0)))
}

func BenchmarkDecodeLineage(b *testing.B) {
	row := encodeLineage(b, 2000)
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			_, _ = decodeMessage[record.Lineage](nil, row)
		}
	})
	b.Run("revocations", func(b *testing.B) {
		for b.Loop() {
			_, _ = decodeLineageRevocations(row)
		}
	})
}

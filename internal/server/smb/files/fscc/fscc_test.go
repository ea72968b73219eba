package fscc

import (
	"bytes"
	"testing"

	"sitefs/internal/server/smb/wire"
)

func encodeAttributes(pairs ...string) []byte {
	chain := Chain{Alignment: 4}
	for index := 0; index < len(pairs); index += 2 {
		ExtendedAttribute{Name: pairs[index], Value: []byte(pairs[index+1])}.AppendTo(&chain)
	}
	return chain.Buffer
}

func TestMergeExtendedAttributes(t *testing.T) {
	merged, status := MergeExtendedAttributes(encodeAttributes("a", "1", "b", "2", "c", "3"), encodeAttributes("A", "4", "B", ""))
	if expected := encodeAttributes("c", "3", "A", "4"); status != wire.StatusSuccess || !bytes.Equal(merged, expected) {
		t.Fatalf("merged list is %q with %s, expected %q", merged, status, expected)
	}
	value := string(make([]byte, 40000))
	if _, status := MergeExtendedAttributes(encodeAttributes("a", value), encodeAttributes("b", value)); status != wire.StatusEATooLarge {
		t.Fatalf("merging past the size limit returned %s, expected EA_TOO_LARGE", status)
	}
}

func TestDiscardEntryRestoresChain(t *testing.T) {
	chain := Chain{Alignment: 4}
	ExtendedAttribute{Name: "a", Value: []byte("1")}.AppendTo(&chain)
	ExtendedAttribute{Name: "b", Value: []byte("2")}.AppendTo(&chain)
	if chain.DiscardEntry(); !bytes.Equal(chain.Buffer, encodeAttributes("a", "1")) {
		t.Fatalf("chain is %q, expected only the first entry", chain.Buffer)
	}
}

func FuzzExtendedAttributes(f *testing.F) {
	f.Add(encodeAttributes("a", "1", "name", "value"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		SelectExtendedAttributes(nil, encoded)
		merged, _ := MergeExtendedAttributes(nil, encoded)
		if again, status := MergeExtendedAttributes(merged, nil); status != wire.StatusSuccess || !bytes.Equal(again, merged) {
			t.Fatalf("stored list %q reads back as %q with %s", merged, again, status)
		}
	})
}

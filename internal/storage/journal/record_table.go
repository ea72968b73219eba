package journal

import (
	"maps"
	"math/bits"
	"slices"
)

const idsPerPage = 64

// recordTable holds the live records in pages of consecutive IDs. Every new segment lists the live IDs
// while clients wait, and a backlog has millions.
type recordTable struct {
	pages map[ID]*recordPage
}

type recordPage struct {
	// mask has a bit for each element of records that is not nil.
	mask    uint64
	records [idsPerPage]*liveRecord
}

func (t *recordTable) get(id ID) *liveRecord {
	if page := t.pages[id/idsPerPage]; page != nil {
		return page.records[id%idsPerPage]
	}
	return nil
}

// add requires that the ID of live is absent, and remove that id is present.
func (t *recordTable) add(live *liveRecord) {
	page := t.pages[live.id/idsPerPage]
	if page == nil {
		page = &recordPage{}
		t.pages[live.id/idsPerPage] = page
	}
	page.records[live.id%idsPerPage] = live
	page.mask |= 1 << (live.id % idsPerPage)
}

func (t *recordTable) remove(id ID) {
	page := t.pages[id/idsPerPage]
	page.records[id%idsPerPage] = nil
	if page.mask &^= 1 << (id % idsPerPage); page.mask == 0 {
		delete(t.pages, id/idsPerPage)
	}
}

// listRanges returns the maximal ranges of members, in order.
func (t *recordTable) listRanges() (ranges []idRange) {
	for _, pageIndex := range slices.Sorted(maps.Keys(t.pages)) {
		for word, id := t.pages[pageIndex].mask, pageIndex*idsPerPage; word != 0; {
			gap := bits.TrailingZeros64(word)
			length := bits.TrailingZeros64(^(word >> gap))
			first := id + ID(gap)
			word, id = word>>(gap+length), first+ID(length)
			if last := len(ranges) - 1; last >= 0 && ranges[last].end == first {
				ranges[last].end = id
			} else {
				ranges = append(ranges, idRange{first, id})
			}
		}
	}
	return ranges
}

package conflict

// maxDistanceSteps bounds the work of one measureDistance, to about 50 ms.
const maxDistanceSteps = 1 << 24

// leadsThrough reports whether a shortest edit script from older to saved passes newer. If there is a shorter one, the save
// is better explained as an edit of older. It is false if a distance takes too long to measure.
func leadsThrough(older, newer, saved []byte) bool {
	changeDistance, isChangeMeasured := measureDistance(older, newer)
	editDistance, isEditMeasured := measureDistance(newer, saved)
	if !isChangeMeasured || !isEditMeasured {
		return false
	}
	directDistance, isMeasured := measureDistance(older, saved)
	return isMeasured && directDistance == changeDistance+editDistance
}

// measureDistance returns the least number of bytes to insert and delete that turns a into b, unless that takes over
// maxDistanceSteps. It is the O(NP) algorithm of Wu, Manber, Myers and Miller, in which a long insertion is cheap. The hunks
// of listHunks are not minimal, and diff libraries give up exactness instead of bounding their work.
func measureDistance(a, b []byte) (distance int, isMeasured bool) {
	if len(a) > len(b) {
		a, b = b, a
	}
	const maxDeletionCount = 1 << 12 // Its square is maxDistanceSteps.
	excess, stepCount := len(b)-len(a), 0
	if excess > maxDistanceSteps {
		return 0, false
	}
	// ends[origin+k] is 1 more than the furthest offset in b that has been reached on the diagonal k, or 0.
	const origin = maxDeletionCount + 1
	ends := make([]int32, excess+2*origin+1)
	advance := func(diagonal int) {
		start := int(max(ends[origin+diagonal-1], ends[origin+diagonal+1]-1))
		end := start
		for end-diagonal < len(a) && end < len(b) && a[end-diagonal] == b[end] {
			end++
		}
		ends[origin+diagonal] = int32(end + 1)
		stepCount += 1 + (end-start)/16
	}
	for deletionCount := 0; deletionCount <= maxDeletionCount && stepCount <= maxDistanceSteps; deletionCount++ {
		for diagonal := -deletionCount; diagonal < excess; diagonal++ {
			advance(diagonal)
		}
		for diagonal := excess + deletionCount; diagonal >= excess; diagonal-- {
			advance(diagonal)
		}
		if int(ends[origin+excess]) > len(b) {
			return excess + 2*deletionCount, true
		}
	}
	return 0, false
}

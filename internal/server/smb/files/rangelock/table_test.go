package rangelock

import (
	"math"
	"testing"
)

func TestLockConflicts(t *testing.T) {
	for _, test := range []struct {
		name            string
		held, requested Lock
		isGranted       bool
	}{
		{"shared on shared", Lock{1, 0, 10, false}, Lock{2, 5, 10, false}, true},
		{"exclusive on own shared", Lock{1, 0, 10, false}, Lock{1, 5, 10, true}, false},
		{"shared on own exclusive", Lock{1, 0, 10, true}, Lock{1, 5, 10, false}, true},
		{"shared on other exclusive", Lock{1, 0, 10, true}, Lock{2, 9, 1, false}, false},
		{"adjacent", Lock{1, 0, 10, true}, Lock{2, 10, 1, true}, true},
		{"empty inside", Lock{1, 0, 10, true}, Lock{2, 5, 0, true}, false},
		{"empty at the start", Lock{1, 0, 10, true}, Lock{2, 0, 0, true}, true},
		{"last byte", Lock{1, math.MaxUint64, 1, true}, Lock{2, math.MaxUint64 - 1, 2, true}, false},
	} {
		var table Table
		table.TryLock([]Lock{test.held})
		if isGranted := table.TryLock([]Lock{test.requested}); isGranted != test.isGranted {
			t.Errorf("%s: granted is %t, expected %t", test.name, isGranted, test.isGranted)
		}
	}
}

func TestFailedRequestAddsNoLock(t *testing.T) {
	var table Table
	table.TryLock([]Lock{{1, 10, 1, true}})
	if table.TryLock([]Lock{{2, 0, 1, true}, {2, 10, 1, true}}) || table.CountLocks(2) != 0 {
		t.Fatalf("owner 2 holds %d locks, expected a refusal and none", table.CountLocks(2))
	}
}

func TestUnlockRemovesExclusiveLockFirst(t *testing.T) {
	var table Table
	table.TryLock([]Lock{{1, 0, 10, true}, {1, 0, 10, false}})
	if table.AllowsAccess(2, 9, 5, false) || table.Unlock(1, 0, 9) || !table.Unlock(1, 0, 10) {
		t.Fatal("expected a refused read, a refused partial unlock and an exact unlock")
	}
	if !table.AllowsAccess(2, 9, 5, false) || table.AllowsAccess(1, 9, 5, true) {
		t.Fatal("expected the remaining shared lock to allow reads and to forbid its owner's writes")
	}
}

package journal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
)

func openJournal(disk platform.Disk) (*Journal, error) {
	return Open(Config{Runtime: platform.System{}, Disk: disk, SegmentBytes: 2048})
}

func mustOpen(t testing.TB, disk platform.Disk) *Journal {
	t.Helper()
	opened, err := openJournal(disk)
	if err != nil {
		t.Fatal(err)
	}
	return opened
}

func makeRecord(name string) Record {
	return Record{Kind: KindChange, Label: name, Data: []byte(name), Payload: bytes.Repeat([]byte(name), 10)}
}

// readState returns the data of the live records and checks their payloads.
func readState(t testing.TB, opened *Journal) map[ID]string {
	t.Helper()
	state := map[ID]string{}
	err := opened.Replay(KindChange, func(id ID, data []byte) error {
		state[id] = string(data)
		expected := makeRecord(string(data)).Payload
		actual := make([]byte, len(expected))
		if err := opened.ReadPayload(id, actual, 0); err != nil || !bytes.Equal(actual, expected) {
			return fmt.Errorf("payload of record %d is %q, expected %q: %w", id, actual, expected, err)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return state
}

// runWorkload returns every state since the last successful Sync. A crash must yield one of them.
func runWorkload(opened *Journal, random *rand.Rand, state map[ID]string, stepCount int) []map[ID]string {
	allowed := []map[ID]string{maps.Clone(state)}
	for range stepCount {
		switch choice := random.IntN(10); {
		case choice < 3:
			var records []Record
			for range 1 + random.IntN(3) {
				records = append(records, makeRecord(fmt.Sprint("file", random.Uint32())))
			}
			ids, _ := opened.Append(records...)
			for index, id := range ids {
				state[id] = records[index].Label
			}
		case choice < 9 && len(state) > 0:
			ids := slices.Sorted(maps.Keys(state))
			id := ids[len(ids)-1-random.IntN(min(len(ids), 6))]
			opened.Retire(id)
			delete(state, id)
		case opened.Sync(context.Background()) == nil:
			allowed = allowed[:0]
		}
		allowed = append(allowed, maps.Clone(state))
	}
	return allowed
}

func assertRecovered(t *testing.T, disk platform.Disk, allowed []map[ID]string) (*Journal, map[ID]string) {
	t.Helper()
	opened := mustOpen(t, disk)
	state := readState(t, opened)
	if len(opened.Damaged()) > 0 || len(opened.DamagedSegments()) > 0 {
		t.Fatalf("a crash was reported as damage: %+v, %v", opened.Damaged(), opened.DamagedSegments())
	}
	if !slices.ContainsFunc(allowed, func(expected map[ID]string) bool { return maps.Equal(expected, state) }) {
		t.Fatalf("recovered %v, expected one of %d states from %v", state, len(allowed), allowed[0])
	}
	return opened, state
}

func TestRepeatedCrashesKeepAPrefix(t *testing.T) {
	for seed := range uint64(300) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), memdisk.New()
		opened, state := mustOpen(t, disk), map[ID]string{}
		for range 6 {
			allowed := runWorkload(opened, random, state, random.IntN(150))
			if random.IntN(3) == 0 {
				disk = disk.Clone()
			} else {
				disk = disk.CloneAfterPowerLoss(random)
			}
			opened, state = assertRecovered(t, disk, allowed)
		}
	}
}

// failOperation fails the operation with the given index, and reports whether it was reached.
func failOperation(disk *memdisk.Disk, index int64, failure error) func() bool {
	var count atomic.Int64
	disk.SetHook(func(memdisk.Operation, string) error {
		if count.Add(1) == index+1 {
			return failure
		}
		return nil
	})
	return func() bool { return count.Load() > index }
}

func TestEveryOperationFailsInTurn(t *testing.T) {
	for _, failure := range []error{syscall.EIO, syscall.ENOSPC} {
		for index, wasReached := int64(0), func() bool { return true }; wasReached(); index++ {
			disk := memdisk.New()
			opened := mustOpen(t, disk)
			wasReached = failOperation(disk, index, failure)
			allowed := runWorkload(opened, rand.New(rand.NewPCG(1, 0)), map[ID]string{}, 400)
			assertRecovered(t, disk.CloneAfterPowerLoss(rand.NewPCG(uint64(index), 1)), allowed)

			// What a restart has shown survives a later power loss, also after a failed fdatasync.
			restarted := disk.Clone()
			_, state := assertRecovered(t, restarted, allowed)
			assertRecovered(t, restarted.CloneAfterPowerLoss(nil), []map[ID]string{state})
		}
	}
}

func TestPowerLossWhileRecoveringFromAFailedSync(t *testing.T) {
	disk := memdisk.New()
	opened := mustOpen(t, disk)
	replacedID := commitRecord(t, opened, "replaced")
	allowed := []map[ID]string{readState(t, opened)}
	_, err := opened.Append(makeRecord("replacement"))
	requireNoError(t, err)
	opened.Retire(replacedID)
	disk.SetHook(func(operation memdisk.Operation, _ string) error {
		if operation == memdisk.OperationSync {
			return syscall.EIO
		}
		return nil
	})
	if err := opened.Sync(t.Context()); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync returned %v, expected EIO", err)
	}
	restarted := disk.Clone()
	allowed = append(allowed, readState(t, mustOpen(t, disk.Clone())), map[ID]string{})
	maps.Copy(allowed[2], allowed[0])
	maps.Copy(allowed[2], allowed[1])
	for index, wasReached := int64(0), func() bool { return true }; wasReached(); index++ {
		interrupted := restarted.Clone()
		wasReached = failOperation(interrupted, index, syscall.EROFS)
		_, _ = openJournal(interrupted)
		for seed := range uint64(20) {
			assertRecovered(t, interrupted.CloneAfterPowerLoss(rand.NewPCG(seed, 0)), allowed)
		}
	}
}

func TestCrashDuringRecovery(t *testing.T) {
	for seed := range uint64(30) {
		random, original := rand.New(rand.NewPCG(seed, 0)), memdisk.New()
		allowed := runWorkload(mustOpen(t, original), random, map[ID]string{}, 200)
		original = original.CloneAfterPowerLoss(random)
		for index, wasReached := int64(0), func() bool { return true }; wasReached(); index++ {
			disk := original.Clone()
			wasReached = failOperation(disk, index, syscall.EIO)
			if _, err := openJournal(disk); err != nil && !errors.Is(err, syscall.EIO) {
				t.Fatal(err)
			}
			assertRecovered(t, disk.CloneAfterPowerLoss(random), allowed)
		}
	}
}

package quota

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
)

func TestEachUserGetsHalfOfWhatOthersLeave(t *testing.T) {
	pool := &Pool{Limit: 64}
	var reservations []*Reservation
	var amounts []int
	for _, user := range []string{"alice", "alice", "bob", "carol"} {
		reservation, amount := &Reservation{Account: pool.GetAccount(security.DeriveUserSID(user))}, 0
		for reservation.Add(1) {
			amount++
		}
		reservations, amounts = append(reservations, reservation), append(amounts, amount)
	}
	require.Equal(t, []int{32, 0, 16, 8}, amounts)
	require.True(t, reservations[0].Add(-1))
	for _, reservation := range reservations {
		reservation.Release()
		reservation.Release()
		require.False(t, reservation.Add(-1))
	}
	used, refusedCount := pool.GetUsage()
	require.Zero(t, used)
	require.EqualValues(t, 4, refusedCount)
}

// Package quota shares a gateway-wide limit between users. A user may hold no more than then remains
// free: one user gets at most half of the limit, the next half of the rest, and so on. So the users who
// hold most are refused first, and the limit needs no estimate of the number of users.
package quota

import (
	"sync"
	"sync/atomic"

	"sitefs/internal/filesystem/security"
)

// Pool is one limited resource. Limit and MayHold must be set before use.
type Pool struct {
	Limit int64
	// MayHold, if not nil, further limits the amount that one user holds.
	MayHold            func(amount int64) bool
	used, refusedCount atomic.Int64
	accounts           sync.Map // security.SID to *Account.
}

// Account is one user's part of a Pool.
type Account struct {
	pool *Pool
	used atomic.Int64
}

// GetAccount returns the account of user.
func (p *Pool) GetAccount(user security.SID) *Account {
	account, _ := p.accounts.LoadOrStore(user, &Account{pool: p})
	return account.(*Account)
}

// GetUsage returns the amount that all users hold, and the number of refusals so far.
func (p *Pool) GetUsage() (used, refusedCount int64) { return p.used.Load(), p.refusedCount.Load() }

func (a *Account) add(amount int64) bool {
	held, free := a.used.Add(amount), a.pool.Limit-a.pool.used.Add(amount)
	if amount > 0 && (held > free || a.pool.MayHold != nil && !a.pool.MayHold(held)) {
		a.add(-amount)
		a.pool.refusedCount.Add(1)
		return false
	}
	return true
}

// Reservation is the amount that one object holds. Account must be set before Add. It is safe for
// concurrent use.
type Reservation struct {
	Account *Account

	mu         sync.Mutex
	amount     int64
	isReleased bool
}

// Add changes the reservation by amount, and reports whether it did. Before Release, only an increase
// can fail.
func (r *Reservation) Add(amount int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isReleased || !r.Account.add(int64(amount)) {
		return false
	}
	r.amount += int64(amount)
	return true
}

// Release returns the whole amount. It may be called repeatedly.
func (r *Reservation) Release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.amount != 0 {
		r.Account.add(-r.amount)
	}
	r.amount = 0
	r.isReleased = true
}

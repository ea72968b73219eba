package files

import (
	"testing"
	"time"

	"sitefs/internal/smb/wire"
)

func TestReopenAfterDiscardedWrites(t *testing.T) {
	leased := forOverwriting.withLease(1)
	durable := leased.withContext(contextDurable, make([]byte, 16))
	reopen := createOptions{access: forEditing.access, disposition: dispositionOpen}
	writeData := func(file testFile) { file.write("partial") }
	for name, testCase := range map[string]struct {
		options          createOptions
		beforeDisconnect func(testFile)
		beforeReopen     func(alice, bob *testClient)
		isRefused        bool
	}{
		"unflushed write":     {options: leased, beforeDisconnect: writeData, isRefused: true},
		"truncation":          {options: leased, isRefused: true},
		"disconnected handle": {options: durable, beforeDisconnect: writeData, isRefused: true},
		"expired handle": {options: durable, beforeDisconnect: writeData, isRefused: true, beforeReopen: func(_, _ *testClient) {
			time.Sleep(2 * defaultDurableTimeout)
		}},
		"after a read and another client's open": {options: leased, beforeDisconnect: writeData, isRefused: true, beforeReopen: func(alice, bob *testClient) {
			alice.requireContent("plan.dwg", "v1")
			bob.requireOpenStatus("plan.dwg", reopen, wire.StatusSuccess)
		}},
		"after a new save": {options: leased, beforeDisconnect: writeData, beforeReopen: func(alice, _ *testClient) { alice.save("plan.dwg", "v2") }},
		"flushed write":    {options: leased, beforeDisconnect: func(file testFile) { writeData(file); file.flush() }},
		"no write":         {options: forEditing.withLease(1)},
		"no lease":         {options: forOverwriting, beforeDisconnect: writeData},
	} {
		t.Run(name, func(t *testing.T) {
			runOneSite(t, func(_ *testing.T, alice, bob *testClient) {
				alice.save("plan.dwg", "v1")
				if file := alice.open("plan.dwg", testCase.options); testCase.beforeDisconnect != nil {
					testCase.beforeDisconnect(file)
				}
				alice.session.End(EndConnectionLost)
				alice.connect(defaultShare)
				if testCase.beforeReopen != nil {
					testCase.beforeReopen(alice, bob)
				}
				if testCase.isRefused {
					alice.requireOpenStatus("PLAN.dwg", reopen, wire.StatusUnexpectedNetworkError)
				}
				alice.requireOpenStatus("plan.dwg", reopen, wire.StatusSuccess)
			})
		})
	}
}

package uploader

import (
	"testing"
	"time"
)

func TestSelectDamageAction(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for evidence, expected := range map[damageEvidence]damageAction{
		{hasOwnBytes: true, waitDuration: year}:                          awaitRepair,
		{hasOwnBytes: true, hasBaseExpired: true}:                        salvageEdit,
		{hasBaseExpired: true}:                                           dropSave,
		{hasOwnBytes: true, blocksReplacement: true, waitDuration: year}: awaitRepairAsHistory,
		{hasOwnBytes: true, isSuperseded: true, waitDuration: time.Hour}: awaitRepair,
		{hasOwnBytes: true, isSuperseded: true, waitDuration: year}:      salvageEdit,
		{waitDuration: time.Minute}:                                      awaitRepair,
		{waitDuration: time.Hour}:                                        dropSave,
	} {
		if actual := selectDamageAction(evidence); actual != expected {
			t.Errorf("action for %+v is %d, expected %d", evidence, actual, expected)
		}
	}
}

//go:build interop

package mutation

import (
	"testing"

	"sitefs/testbed/simulation"
)

const (
	brokenPrefix  = "is no prefix of the writer's changes"
	unshownOrLost = "has not shown|is lost|under no name|no convergence"
	applyBatch    = "filesystem/namespace/apply_batch.go"
)

func TestBulkWorkFailsWithoutEachRuleOfBatches(t *testing.T) {
	checkMutations(t, map[string]mutation{
		"the outcomes of a batch apply together": {brokenPrefix + "|under no name", []edit{
			{applyBatch, "case mayRelease && !isBlocked[member.Component]:", "case mayRelease || true:"},
		}},
		"an outcome that another site publishes is held too": {brokenPrefix + "|under no name", []edit{
			{"filesystem/namespace/apply_file.go", "if a.isBatchOutcome(outcome) {", "if false {"},
		}},
		"a rename ties its names in an overdue batch": {"under no name", []edit{
			{"replication/putbatch/reduce.go", "components.join(indexesByID[step.ID], indexesByID[id])", "_, _ = id, step"},
			{"replication/putbatch/reduce.go", "summary.AwaitedCount = uint32(awaitedCount)", "_ = awaitedCount"},
		}},
		"a delete waits for earlier saves in an overdue batch": {"has overtaken", []edit{
			{"replication/putbatch/reduce.go", "summary.AwaitedCount = uint32(awaitedCount)", "_ = awaitedCount"},
		}},
		"an overdue batch applies without a put that hangs": {"has not shown", []edit{
			{applyBatch, "mayRelease := isOverdue || len(isBlocked) == 0", "mayRelease := len(isBlocked) == 0"},
		}},
		"a swap keeps its file IDs": {"has file ID", []edit{
			{applyBatch, "installer.replaced[key] = old", "_ = old"},
		}},
		"a repeated intent does not open its batch again": {"repeated intents", []edit{
			{applyBatch, "return a.mayStillWin(intent.Batch, member)", "return true"},
		}},
		"the object is stored before any put": {unshownOrLost + "|" + brokenPrefix, []edit{
			{"replication/feed/batch_commit.go", "if err := e.storeObject(ctx); err != nil {\n\t\treturn err\n\t}\n\treturn c.completeBatch(ctx, e)", "return errors.Join(c.completeBatch(ctx, e), e.storeObject(ctx))"},
		}},
		"a canceled batch cannot be stored": {unshownOrLost + "|" + brokenPrefix, []edit{
			{"replication/feed/batch_execution.go", "_, err = e.readBatch(ctx, e.id)", "err = nil"},
		}},
		"a resolver makes the missing puts": {unshownOrLost, []edit{
			{"replication/feed/batch_resolver.go", "return c.completeBatch(ctx, e) }", "return nil }"},
		}},
		"a resolver gives a lost put a conflict copy": {"is lost|under no name|has not shown", []edit{
			{"replication/uploader/batch_resolver.go", "return u.copyLostPut(ctx, lost, header, winner)", "return true, nil"},
		}},
		"a resolver repeats a put that has lost to a fence": {"needless conflict copy", []edit{
			{"replication/uploader/batch_resolver.go", "if !isRacing {\n\t\treturn merge.KeepLocal", "if !isRacing {\n\t\treturn merge.KeepBoth"},
		}},
		"a lost member holds its batch until it is stored": {"under no name|has overtaken|" + brokenPrefix, []edit{
			{applyBatch, "member.State, others = record.BatchMember_STATE_LOST,", "member.State, others = record.BatchMember_STATE_DONE,"},
		}},
		"a cut splits no save": {brokenPrefix, []edit{
			{"replication/putbatch/cut.go", "return index >= 0 && g.steps[index].OpensGap &&", "return false && g.steps[index].OpensGap &&"},
		}},
		"a cut is a prefix": {brokenPrefix, []edit{
			{"replication/putbatch/cut.go", "mayBeOvertaken := rule == gapsStayBehind && g.steps[index].IsSaveStep;", "mayBeOvertaken := true;"},
		}},
	}, simulation.Options{HasBulkWork: true})
}

package node

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// checkShadowExit refuses to leave shadow mode by an edit of the cluster file while the output states are of data format 2. Those do not
// say that their requests were tests.
func checkShadowExit(recovered *storage.Recovered) error {
	hasOutputState := slices.ContainsFunc(recovered.Votes, func(vote model.Vote) bool { return vote.Value.Output.Present })
	if len(recovered.Configurations) > 0 || !hasOutputState || recovered.LastOutput.Kilowatts == 0 {
		return nil
	}
	return fmt.Errorf("the last process ran in shadow mode with a test output of %d kW, which policy.shadow=false would shed. "+
		"Start every controller with policy.shadow=true, and then leave shadow mode with `gridpact config apply`", recovered.LastOutput.Kilowatts)
}

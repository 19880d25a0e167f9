package node_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestSecurityEventsReachTheLogAtAnyLevel(t *testing.T) {
	const secret = "0123456789abcdef0123456789abcdef"
	cluster := newTestCluster(t, 3, 1)
	tokenPath := cluster.getPath("tokens", 2)
	testutil.RequireNoError(t, os.WriteFile(tokenPath, []byte("duty-engineer admin "+secret+"\n"), 0o600))
	cluster.startController(0, nil)
	cluster.startController(1, nil)
	cluster.startController(2, nil, "--api-token-file", tokenPath, "--log-level", "error")
	cluster.waitForLiveness(0, true)
	cluster.submitProposal(0)
	cluster.waitForEpoch(1, 0, 1)
	edited := cluster.saveConfiguration(0, "edited.yaml")
	editFile(t, edited, "depth: 2", "depth: 3")
	cluster.applyFile(0, edited, 0)
	address := "http://" + cluster.config.GetAPIAddress(2).String()
	runProgram(t, 0, []string{"block", "1", "--token-file", tokenPath, "--address", address})
	runProgram(t, 1, cluster.listClientArguments(2, "release"))
	for _, pattern := range []string{
		`security_event=command action=block outcome=decided user=duty-engineer interface=http target_id=1`,
		`msg="configuration changed".*security_event=configuration epoch=2 .*author=.?local`,
		`wrong token.*security_event=refused_credential client=127.0.0.1`,
	} {
		isLogged := func() bool { return regexp.MustCompile(pattern).MatchString(cluster.readLog(2)) }
		testutil.WaitUntil(t, conditionTimeout, "the log matches "+pattern, isLogged)
	}
}

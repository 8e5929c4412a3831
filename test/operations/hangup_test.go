package operations

import (
	"syscall"
	"testing"
)

func TestNodesIgnoreHangupSignal(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	for _, n := range d.listRunningNodes() {
		d.requireSuccess(syscall.Kill(n.GetPID(), syscall.SIGHUP))
	}
	d.saveEntry("carrier", "after SIGHUP")
	d.waitForAllNodes()
}

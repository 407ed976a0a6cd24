//go:build e2e

package web_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestCoordinatorsKeepTheirRowsWithoutAQuorum(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 2})
	coordinators, nodes := cluster.Processes(localcluster.RoleCoordinator), cluster.Processes(localcluster.RoleNode)
	slices.SortFunc(coordinators, func(a, b localcluster.Process) int { return strings.Compare(a.Address(), b.Address()) })
	page := openTab(t, nodes[0].HTTPURL+"/#cluster")
	waitForStates := func(states ...string) {
		expected := `^[^\n]*`
		for index, state := range states {
			expected += `\n` + regexp.QuoteMeta(coordinators[index].Address()) + `\t[^\n]*\t` + state
		}
		page.waitForText("#coordinators", expected+"$")
	}
	waitForStates("up", "up", "up")
	require.NoError(t, cluster.Kill(coordinators[0].Name))
	waitForStates("down", "up", "up")
	require.NoError(t, cluster.Kill(coordinators[1].Name))
	page.waitForText("#summary", "Last reply of the config store")
	waitForStates("down", "down", "up")

	// This node has never listed the coordinators, so it knows only the addresses of their members.
	openTab(t, nodes[1].HTTPURL+"/#cluster").waitForText("#coordinators", `^[^\n]*(\n[^\n]*\tdown){2}\n[^\n]*\tup$`)
}

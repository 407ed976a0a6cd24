//go:build e2e

package web_test

import (
	"testing"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestPlotWarnsOfConflicts(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	for index := range int64(2) {
		clustertest.WriteRun(t, connection, series.MakeRunID(index+1, 0), "a/V", []int64{firstTime}, []float64{float64(index)})
	}
	for name, selection := range map[string]string{"Stream": "stream=a/V", "Quantity": `quantity=2*"a/V"`} {
		t.Run(name, func(t *testing.T) {
			page := openTab(t, cluster.Processes(localcluster.RoleNode)[0].HTTPURL+"/#explorer?"+selection+"&start=2020-09-13T12:26:39Z&end=2020-09-13T12:26:41Z")
			page.waitForText("#plot-warning", "conflicting values")
		})
	}
}
